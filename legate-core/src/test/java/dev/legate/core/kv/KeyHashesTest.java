package dev.legate.core.kv;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class KeyHashesTest {
  @Property
  void behavesLikeASet(@ForAll List<Integer> values) {
    KeyHashes hashes = new KeyHashes();
    Set<Integer> expected = new HashSet<>();
    for (int value : values) {
      assertThat(hashes.contains(value)).isEqualTo(!expected.add(value));
      hashes.add(value);
    }

    assertThat(hashes.size()).isEqualTo(expected.size());
    assertThat(hashes.stream().boxed().toList()).containsExactlyInAnyOrderElementsOf(expected);
  }
}
