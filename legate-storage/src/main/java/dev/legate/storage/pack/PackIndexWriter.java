package dev.legate.storage.pack;

import com.google.common.primitives.Ints;
import dev.legate.storage.admission.Reservation;
import dev.legate.storage.admission.Task;
import dev.legate.storage.io.RecordTable;
import dev.legate.storage.io.Spool;
import java.io.IOException;
import java.util.AbstractList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.eclipse.jgit.internal.storage.file.BasePackIndexWriter;
import org.eclipse.jgit.transport.PackedObjectInfo;

/** Writes the index and the reverse index of a pack, with little heap for any number of entries. */
final class PackIndexWriter {
  private static final int MAX_BUCKET_COUNT = 1 << 16;

  /** Boxed indexes while one bucket is sorted. */
  private static final long HEAP_BYTES_PER_SORTED_ENTRY = 32;

  private final ObjectSource source;
  private final RecordTable entries;
  private final int bucketCount;

  /** {@code entries} have the fields that {@link PackFiles} defines, and any order. */
  PackIndexWriter(ObjectSource source, RecordTable entries) {
    this.source = source;
    this.entries = entries;
    bucketCount = Math.min(MAX_BUCKET_COUNT, 1 + entries.size() / 16);
  }

  /** Appends both indexes to a complete pack. */
  void appendIndexes(Spool pack) throws IOException {
    long packSize = pack.size();
    byte[] trailer = pack.readBytes(packSize - PackFormat.TRAILER_BYTES, PackFormat.TRAILER_BYTES);
    try (RecordTable byId = source.disk().newRecordTable(Integer.BYTES);
        RecordTable byOffset = source.disk().newRecordTable(Integer.BYTES)) {
      sortIndexes(
          byId,
          index ->
              (int)
                  ((Integer.toUnsignedLong(entries.getInt(index, 0)) * bucketCount)
                      >>> Integer.SIZE),
          Comparator.comparing(index -> entries.getId(index, 0)));
      BasePackIndexWriter.createVersion(pack, PackFiles.INDEX_VERSION)
          .write(viewEntries(byId), trailer);
      sortIndexes(
          byOffset,
          position -> (int) (getOffset(byId, position) * bucketCount / packSize),
          Comparator.comparingLong(position -> getOffset(byId, position)));
      for (int rank = 0; rank < entries.size(); rank++) {
        pack.write(Ints.toByteArray(byOffset.getInt(rank, 0)));
      }
    }
  }

  private long getOffset(RecordTable order, int position) {
    return entries.getLong(order.getInt(position, 0), PackFiles.OFFSET_FIELD);
  }

  private List<PackedObjectInfo> viewEntries(RecordTable order) {
    return new AbstractList<>() {
      @Override
      public PackedObjectInfo get(int position) {
        int index = order.getInt(position, 0);
        var entry = new PackedObjectInfo(entries.getId(index, 0));
        entry.setOffset(getOffset(order, position));
        entry.setCRC(entries.getInt(index, PackFiles.CRC_FIELD));
        return entry;
      }

      @Override
      public int size() {
        return entries.size();
      }
    };
  }

  /**
   * Fills {@code sorted} with the numbers below the entry count, in the given {@code order}, with
   * which {@code buckets} must agree.
   */
  private void sortIndexes(RecordTable sorted, IntUnaryOperator buckets, Comparator<Integer> order)
      throws IOException {
    int[] positions = new int[bucketCount + 1];
    for (int value = 0; value < entries.size(); value++) {
      positions[buckets.applyAsInt(value) + 1]++;
    }
    for (int bucket = 1; bucket <= bucketCount; bucket++) {
      positions[bucket] += positions[bucket - 1];
    }
    sorted.appendRecords(entries.size());
    Task task = source.getTask();
    for (int value = 0; value < entries.size(); value++) {
      task.checkpoint();
      sorted.putInt(positions[buckets.applyAsInt(value)]++, 0, value);
    }
    try (Reservation reservation = task.newReservation()) {
      int position = 0;
      for (int end : positions) {
        task.checkpoint();
        reservation.growTo(HEAP_BYTES_PER_SORTED_ENTRY * (end - position));
        for (int value :
            IntStream.range(position, end)
                .mapToObj(index -> sorted.getInt(index, 0))
                .sorted(order)
                .toList()) {
          sorted.putInt(position++, 0, value);
        }
      }
    }
  }
}
