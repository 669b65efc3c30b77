package dev.legate.storage.pack;

import dev.legate.storage.io.Disk;
import dev.legate.storage.io.RecordTable;
import java.io.IOException;

/**
 * Maps the offsets of copied entries to their offsets in the output. It has one record for each run
 * of adjacent entries that have moved by the same distance.
 */
final class OffsetMap implements AutoCloseable {
  private static final int START_FIELD = 0;
  private static final int END_FIELD = START_FIELD + Long.BYTES;
  private static final int SHIFT_FIELD = END_FIELD + Long.BYTES;

  private final RecordTable runs;

  OffsetMap(Disk disk) {
    runs = disk.newRecordTable(SHIFT_FIELD + Long.BYTES);
  }

  /** Entries must be added in the order of their offsets. */
  void addEntry(long offset, long endOffset, long outputOffset) throws IOException {
    int index = runs.size() - 1;
    if (index < 0
        || runs.getLong(index, END_FIELD) != offset
        || runs.getLong(index, SHIFT_FIELD) != outputOffset - offset) {
      index = runs.appendRecords(1);
      runs.putLong(index, START_FIELD, offset);
      runs.putLong(index, SHIFT_FIELD, outputOffset - offset);
    }
    runs.putLong(index, END_FIELD, endOffset);
  }

  /** Returns -1 if the entry at {@code offset} was not copied. */
  long findOutputOffset(long offset) {
    int low = 0;
    int high = runs.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (offset < runs.getLong(middle, START_FIELD)) {
        high = middle;
      } else if (offset >= runs.getLong(middle, END_FIELD)) {
        low = middle + 1;
      } else {
        return offset + runs.getLong(middle, SHIFT_FIELD);
      }
    }
    return -1;
  }

  @Override
  public void close() {
    runs.close();
  }
}
