package dev.legate.cluster.shard;

import dev.legate.core.Outcome;
import dev.legate.core.ShardView;
import dev.legate.core.SiteSettings;
import dev.legate.core.kv.KeyValueReader;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.kv.ScanOrder;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.number.UniqueIds;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.Command;
import dev.legate.core.stream.LoggedRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The evaluated commands that the store lacks yet. A small command can copy large rows, so their
 * memory is measured by the bytes that they read and append.
 */
final class PendingWrite implements AutoCloseable {
  record Evaluation(Command command, Outcome outcome) {}

  private static final int TARGET_BYTES = 1 << 20;
  private static final int MAX_UNLOCKED_BYTES = 2 * TARGET_BYTES;

  /** Static because all shards share the heap, of which one command can take a large part. */
  private static final ReentrantLock LARGE_WRITE_LOCK = new ReentrantLock(/* fair= */ true);

  private final SmallTableCache cache;
  private final WriteBuffer buffer;
  private final List<Evaluation> evaluations = new ArrayList<>();
  private long byteCount;

  PendingWrite(KeyValueReader store) {
    cache = new SmallTableCache(store);
    buffer = new WriteBuffer(new CountingReader(cache));
  }

  WriteBuffer getBuffer() {
    return buffer;
  }

  MutableTables getShardTables() {
    return new MutableTables(buffer, ShardView.SHARD_TABLES_ID);
  }

  List<Evaluation> getEvaluations() {
    return evaluations;
  }

  void addEvaluation(Command command, Outcome outcome) {
    evaluations.add(new Evaluation(command, outcome));
    outcome.records().forEach(logged -> countBytes(logged.encoded().size()));
  }

  /** Returns whether the write issues a number or an ID that the witness does not cover yet. */
  boolean needsWitness(String site) {
    return UniqueIds.entersBlock(buffer, cache)
        || evaluations.stream().anyMatch(evaluation -> issuesNumber(evaluation, site));
  }

  private static boolean issuesNumber(Evaluation evaluation, String site) {
    for (LoggedRecord logged : evaluation.outcome().records()) {
      if (logged.record().getOrigin().equals(site)
          && logged.record().getChangesList().stream().anyMatch(Change::hasNumbers)) {
        return true;
      }
    }
    return evaluation.command().getLocalWrite().getMutationsList().stream()
        .anyMatch(mutation -> mutation.getKey().equals(SiteSettings.HOOK_COUNTER_KEY));
  }

  boolean isFull() {
    return byteCount >= TARGET_BYTES;
  }

  void clear() {
    cache.clear();
    buffer.clear();
    evaluations.clear();
    byteCount = 0;
    if (LARGE_WRITE_LOCK.isHeldByCurrentThread()) {
      LARGE_WRITE_LOCK.unlock();
    }
  }

  @Override
  public void close() {
    clear();
  }

  private void countBytes(int count) {
    byteCount += count;
    if (byteCount > MAX_UNLOCKED_BYTES && !LARGE_WRITE_LOCK.isHeldByCurrentThread()) {
      LARGE_WRITE_LOCK.lock();
    }
  }

  private final class CountingReader implements KeyValueReader {
    private final KeyValueReader base;

    CountingReader(KeyValueReader base) {
      this.base = base;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
      byte[] value = base.get(key);
      countBytes(key.length + (value == null ? 0 : value.length));
      return value;
    }

    @Override
    public void scan(
        byte[] startKey, byte[] endKey, ScanOrder order, BiPredicate<byte[], byte[]> visitor) {
      base.scan(
          startKey,
          endKey,
          order,
          (key, value) -> {
            countBytes(key.length + value.length);
            return visitor.test(key, value);
          });
    }
  }
}
