package dev.legate.server.webhook;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.proto.Actor;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.StreamHead;
import dev.legate.core.proto.VersionVector;
import dev.legate.server.webhook.RecordSorter.RecordChange;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RecordSorterTest {
  private static final int RECORD_COUNT = 50_000;
  private static final long CLOCK_SKEW_MILLIS = 7_200_000;

  @Test
  void keepsOrderOfEachChainAcrossPassesDespiteClockSkew() {
    Random random = new Random(1);
    List<List<RecordId>> chains =
        Stream.<List<RecordId>>generate(ArrayList::new).limit(20).toList();
    VersionVector.Builder applied = VersionVector.newBuilder();
    long[] sequences = new long[3];
    for (int index = 0; index < RECORD_COUNT; index++) {
      int site = random.nextInt(sequences.length);
      RecordId id =
          new RecordId("site" + site, ++sequences[site], index + site * CLOCK_SKEW_MILLIS);
      chains.get(random.nextInt(chains.size())).add(id);
      applied.putHeads(id.origin(), StreamHead.newBuilder().setSequence(id.sequence()).build());
    }

    Set<RecordId> sorted = new LinkedHashSet<>();
    RecordSorter sorter;
    do {
      sorter = new RecordSorter(applied.build());
      for (List<RecordId> chain : chains) {
        sorter.addChain(
            chain.stream()
                .filter(id -> !sorted.contains(id))
                .map(id ->
                    new RecordChange(id, Actor.getDefaultInstance(), Change.getDefaultInstance()))
                .toList());
      }
      sorter.drainRecords().forEach(record -> sorted.add(RecordId.of(record)));
    } while (sorter.isTruncated());

    for (List<RecordId> chain : chains) {
      assertThat(sorted.stream().filter(Set.copyOf(chain)::contains).toList()).isEqualTo(chain);
    }
  }
}
