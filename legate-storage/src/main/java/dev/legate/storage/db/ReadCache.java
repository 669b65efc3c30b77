package dev.legate.storage.db;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A direct-mapped, write-through cache of point reads, absent keys included, that also serves
 * snapshots. A push reads the same few keys dozens of times, and each native read costs
 * microseconds.
 *
 * <p>A slot is emptied and locked before any of its keys is written. So a cached value is always
 * the latest one, and it is also right for every snapshot from the slot's sequence number on.
 */
final class ReadCache {
  /** The sequence number of a read that is not from a snapshot. */
  static final long LATEST = Long.MAX_VALUE;

  private static final int MAX_VALUE_BYTES = 1024;

  /** An encoded key with its value, which is null for an absent key. Nobody modifies the arrays. */
  static final class Row {
    private final Keyspace.Family family;
    private final byte[] key;
    private final byte @Nullable [] value;
    private final boolean cacheable;

    Row(Keyspace.Family family, byte[] key, byte @Nullable [] value) {
      this.family = family;
      this.key = key;
      this.cacheable = value == null || value.length <= MAX_VALUE_BYTES;
      this.value = cacheable ? value : null;
    }
  }

  /** {@code sequence} is not below that of the last completed write to any key of the slot. */
  private record Slot(@Nullable Row row, long sequence, int writerCount) {}

  private final AtomicReferenceArray<Slot> slots;
  private final LongSupplier latestSequence;

  ReadCache(int slotCount, LongSupplier latestSequence) {
    Slot[] emptySlots = new Slot[slotCount];
    Arrays.fill(emptySlots, new Slot(null, 0, 0));
    this.slots = new AtomicReferenceArray<>(emptySlots);
    this.latestSequence = latestSequence;
  }

  /** Returns the value of {@code key} at {@code sequence}, from {@code loader} if necessary. */
  byte @Nullable [] get(
      Keyspace.Family family, byte[] key, long sequence, Supplier<byte @Nullable []> loader) {
    int index = computeIndex(key);
    Slot slot = slots.get(index);
    if (slot.writerCount() > 0 || slot.sequence() > sequence) {
      return loader.get();
    }
    Row cached = slot.row();
    if (cached != null && cached.family == family && Arrays.equals(cached.key, key)) {
      return cached.value;
    }
    byte[] value = loader.get();
    Row row = new Row(family, key, value);
    if (row.cacheable) {
      // Fails if a write has started since the slot was read.
      slots.compareAndSet(index, slot, new Slot(row, slot.sequence(), 0));
    }
    return value;
  }

  /** Runs {@code write}, which stores {@code rows}. Writes of one key must not overlap in time. */
  void writeThrough(List<Row> rows, Runnable write) {
    int[] indexes = new int[rows.size()];
    for (int i = 0; i < indexes.length; i++) {
      indexes[i] = computeIndex(rows.get(i).key);
      lockSlot(indexes[i]);
    }
    // After a failure the slots stay locked, so that the database alone answers for their keys.
    write.run();
    long sequence = latestSequence.getAsLong();
    for (int i = 0; i < indexes.length; i++) {
      unlockSlot(indexes[i], rows.get(i).cacheable ? rows.get(i) : null, sequence);
    }
  }

  /** Runs {@code write}, which may change any key. */
  void writeAndClear(Runnable write) {
    for (int index = 0; index < slots.length(); index++) {
      lockSlot(index);
    }
    write.run();
    long sequence = latestSequence.getAsLong();
    for (int index = 0; index < slots.length(); index++) {
      unlockSlot(index, null, sequence);
    }
  }

  private void lockSlot(int index) {
    slots.updateAndGet(index, slot -> new Slot(null, slot.sequence(), slot.writerCount() + 1));
  }

  private void unlockSlot(int index, @Nullable Row row, long sequence) {
    slots.updateAndGet(
        index, slot -> new Slot(row, Math.max(sequence, slot.sequence()), slot.writerCount() - 1));
  }

  private int computeIndex(byte[] key) {
    // Keys differ in a few low bytes, which Arrays.hashCode would map to colliding values.
    CRC32C checksum = new CRC32C();
    checksum.update(key);
    return (int) (checksum.getValue() % slots.length());
  }
}
