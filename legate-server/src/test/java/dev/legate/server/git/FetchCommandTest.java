package dev.legate.server.git;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.Size;
import net.jqwik.api.constraints.StringLength;

class FetchCommandTest {
  @Property
  void readsSuccessiveCommandsOfASession(
      @ForAll @Size(max = 8)
          List<@Chars({'a', ' ', 'é'}) @StringLength(min = 1, max = 20) String> arguments)
      throws IOException {
    FetchCommand first = new FetchCommand("ls-refs", arguments);
    FetchCommand second = new FetchCommand("fetch", arguments.reversed());
    InputStream input = new ByteArrayInputStream(Bytes.concat(first.encode(), second.encode()));

    assertThat(FetchCommand.read(input)).hasValue(first);
    assertThat(FetchCommand.read(input)).hasValue(second);
    assertThat(FetchCommand.read(input)).isEmpty();
  }

  @Example
  void refusesATruncatedCommand() {
    assertThatThrownBy(() ->
            FetchCommand.read(
                new ByteArrayInputStream("0011command=fetch00010008done".getBytes(UTF_8))))
        .hasMessageContaining("ends within the command fetch");
  }

  @Property
  void eachMatchingNameMatchesExactlyOneRemainingPrefix(
      @ForAll @Size(min = 1, max = 6)
          List<@Chars({'a', 'b'}) @StringLength(max = 3) String> prefixes,
      @ForAll @Chars({'a', 'b'}) @StringLength(max = 4) String name) {
    assertThat(FetchAdvertiser.removeRedundantPrefixes(prefixes))
        .filteredOn(name::startsWith)
        .hasSize(prefixes.stream().anyMatch(name::startsWith) ? 1 : 0);
  }
}
