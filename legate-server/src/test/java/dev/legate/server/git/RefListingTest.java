package dev.legate.server.git;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.eclipse.jgit.lib.ObjectId;

class RefListingTest {
  @Property(tries = 50)
  void matchesASortedMapAfterAnyChanges(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    Map<ByteString, ListedRef> expected =
        new TreeMap<>(ByteString.unsignedLexicographicalComparator());
    RefListing listing = RefListing.of(List.of());
    for (int round = 0; round < 20; round++) {
      Map<ByteString, Optional<ListedRef>> changes = createChanges(random);
      changes.forEach((name, ref) -> expected.compute(name, (_, _) -> ref.orElse(null)));
      listing = listing.withChanges(changes);

      String name = createName(random);
      String prefix = name.substring(0, random.nextInt(name.length() - 3, name.length() + 1));
      ByteArrayOutputStream matches = new ByteArrayOutputStream();
      listing.writeMatching(prefix, /* peel= */ true, matches);
      assertThat(parseLines(matches))
          .isEqualTo(
              expected.values().stream()
                  .filter(ref -> ref.name().toStringUtf8().startsWith(prefix))
                  .map(ListedRef::formatIdAndName)
                  .toList());
      assertThat(listing.list("")).isEqualTo(List.copyOf(expected.values()));
      assertThat(listing.find(name))
          .isEqualTo(Optional.ofNullable(expected.get(ByteString.copyFromUtf8(name))));
    }
  }

  private static Map<ByteString, Optional<ListedRef>> createChanges(Random random) {
    Map<ByteString, Optional<ListedRef>> changes = new HashMap<>();
    double deletionProbability = random.nextInt(3) / 2.0;
    for (int count = 1 << random.nextInt(12); count > 0; count--) {
      ByteString name = ByteString.copyFromUtf8(createName(random));
      ListedRef ref = new ListedRef(name, ObjectId.fromRaw(random.ints(5).toArray()), null);
      changes.put(
          name, random.nextDouble() < deletionProbability ? Optional.empty() : Optional.of(ref));
    }
    return changes;
  }

  private static String createName(Random random) {
    return "refs/heads/" + random.nextInt(5 * RefListing.CHUNK_SIZE);
  }

  private static List<String> parseLines(ByteArrayOutputStream packets) {
    return packets.toString(UTF_8).lines().map(line -> line.substring(4)).toList();
  }
}
