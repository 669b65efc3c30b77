package dev.legate.storage.db;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReadCacheTest {
  private static final int WRITER_COUNT = 3;
  private static final int WRITE_COUNT = 30_000;

  /** The database: the value of each writer's key, by sequence number. */
  private final ConcurrentSkipListMap<Long, int[]> versions =
      new ConcurrentSkipListMap<>(Map.of(0L, new int[WRITER_COUNT]));

  /** Has fewer slots than keys, so that writers collide. */
  private final ReadCache cache = new ReadCache(2, versions::lastKey);

  @Test
  void concurrentReadsSeeExactlyTheirSnapshot() {
    List<CompletableFuture<Void>> writers =
        IntStream.range(0, WRITER_COUNT)
            .mapToObj(key ->
                CompletableFuture.runAsync(() -> writeAndRead(key), Thread.ofPlatform()::start))
            .toList();

    assertThat(writers)
        .allSatisfy(writer -> assertThat(writer).succeedsWithin(Duration.ofMinutes(2)));
  }

  private void writeAndRead(int ownKey) {
    for (int value = 1; value <= WRITE_COUNT; value++) {
      write(ownKey, value);
      assertThat(read(ownKey, ReadCache.LATEST)).isEqualTo(value);
      for (int key = 0; key < WRITER_COUNT; key++) {
        long sequence = Math.max(0, versions.lastKey() - value % 3);
        assertThat(read(key, sequence)).isEqualTo(versions.get(sequence)[key]);
      }
    }
  }

  private void write(int key, int value) {
    if (value % 100 == 0) {
      cache.writeAndClear(() -> commit(key, value));
    } else {
      var row =
          new ReadCache.Row(Keyspace.Family.STATE, Ints.toByteArray(key), Ints.toByteArray(value));
      cache.writeThrough(List.of(row), () -> commit(key, value));
    }
  }

  private synchronized void commit(int key, int value) {
    int[] values = versions.lastEntry().getValue().clone();
    values[key] = value;
    versions.put(versions.lastKey() + 1, values);
  }

  private int read(int key, long sequence) {
    return Ints.fromByteArray(
        cache.get(
            Keyspace.Family.STATE,
            Ints.toByteArray(key),
            sequence,
            () -> Ints.toByteArray(versions.floorEntry(sequence).getValue()[key])));
  }
}
