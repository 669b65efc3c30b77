package dev.legate.server.webhook;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.proto.Actor;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.RefChange;
import dev.legate.core.proto.StreamHead;
import dev.legate.core.proto.VersionVector;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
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
        List<RecordId> missing = chain.stream().filter(id -> !sorted.contains(id)).toList();
        for (int index = missing.size() - 1; index >= 0; index--) {
          sorter.addChange(
              missing.get(index), Actor.getDefaultInstance(), Change.getDefaultInstance());
          sorter.requireOrder(missing.get(Math.max(0, index - 1)), missing.get(index));
        }
      }
      sorter.drainRecords().forEach(record -> sorted.add(RecordId.of(record)));
    } while (sorter.isTruncated());

    for (List<RecordId> chain : chains) {
      assertThat(sorted.stream().filter(Set.copyOf(chain)::contains).toList()).isEqualTo(chain);
    }
  }

  @Test
  void sortsTheUpdatesOfOneRefInOneRecordByVersion() {
    RecordSorter sorter = new RecordSorter(VersionVector.getDefaultInstance());
    for (long version = 3; version > 0; version--) {
      RefChange.Builder ref = RefChange.newBuilder().setName("refs/heads/main").setVersion(version);
      sorter.addChange(
          new RecordId("site", 1, 0),
          Actor.getDefaultInstance(),
          Change.newBuilder().setRef(ref).build());
    }

    assertThat(sorter.drainRecords().getFirst().getChangesList())
        .map(change -> change.getRef().getVersion())
        .containsExactly(1L, 2L, 3L);
  }

  @Test
  void sortsLargeRecordsWholeByLogicalTimeInPassesOfBoundedSize() {
    Random random = new Random(2);
    List<RecordId> ids =
        LongStream.range(1, 2000)
            .mapToObj(
                sequence -> new RecordId("site" + random.nextInt(2), sequence, random.nextLong()))
            .toList();
    Change change =
        Change.newBuilder().setRef(RefChange.newBuilder().setName("a".repeat(60_000))).build();

    List<RecordId> sorted = new ArrayList<>();
    while (sorted.size() < ids.size()) {
      RecordSorter sorter = new RecordSorter(VersionVector.getDefaultInstance());
      List<RecordId> additions = new ArrayList<>(ids.subList(sorted.size(), ids.size()));
      additions.addAll(List.copyOf(additions));
      Collections.shuffle(additions, random);
      additions.forEach(
          id -> sorter.addChange(id, Actor.getDefaultInstance(), change, id.sequence()));
      List<ProjectRecord> records = sorter.drainRecords();

      assertThat(records)
          .map(ProjectRecord::getChangesCount)
          .hasSizeBetween(1, 110)
          .containsOnly(2);
      records.forEach(record -> sorted.add(RecordId.of(record)));
    }

    assertThat(sorted).isEqualTo(ids);
  }
}
