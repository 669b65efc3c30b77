package dev.legate.storage;

import dev.legate.core.kv.KeyValueReader;
import dev.legate.core.kv.ScanOrder;
import dev.legate.storage.admission.Admission;
import dev.legate.storage.admission.WorkingSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Adds the rows that a task reads to its {@link WorkingSet}. */
record MeteredReader(KeyValueReader reader, Admission admission) implements KeyValueReader {
  /** The most that the objects of a decoded row need besides its text. */
  private static final int MAX_ROW_OVERHEAD_BYTES = 1024;

  @Override
  public byte @Nullable [] get(byte[] key) {
    byte[] value = reader.get(key);
    if (value != null) {
      admission.getCurrentTask().getWorkingSet().addRow(value.length);
    }
    return value;
  }

  @Override
  public void scan(
      byte[] startKey, byte[] endKey, ScanOrder order, BiPredicate<byte[], byte[]> visitor) {
    WorkingSet workingSet = admission.getCurrentTask().getWorkingSet();
    reader.scan(
        startKey,
        endKey,
        order,
        (key, value) -> {
          workingSet.addRow(value.length);
          return visitor.test(key, value);
        });
  }

  /** The estimate for a scan has an upper bound, which the size of a list does not. */
  @Override
  public void collect(
      byte[] startKey, byte[] endKey, ScanOrder order, BiPredicate<byte[], byte[]> visitor) {
    WorkingSet workingSet = admission.getCurrentTask().getWorkingSet();
    AtomicLong heapBytes = new AtomicLong();
    scan(
        startKey,
        endKey,
        order,
        (key, value) -> {
          workingSet.reserveTemporary(
              heapBytes.addAndGet(
                  (long) Character.BYTES * value.length
                      + Math.min(3L * value.length, MAX_ROW_OVERHEAD_BYTES)));
          return visitor.test(key, value);
        });
  }
}
