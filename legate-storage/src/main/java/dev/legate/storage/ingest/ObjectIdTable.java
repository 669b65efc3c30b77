package dev.legate.storage.ingest;

import static org.eclipse.jgit.lib.Constants.OBJECT_ID_LENGTH;

import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.storage.io.Disk;
import dev.legate.storage.io.RecordTable;
import java.io.Closeable;
import java.io.IOException;
import java.util.concurrent.ThreadLocalRandom;
import org.eclipse.jgit.lib.AnyObjectId;

/**
 * Records that each start with a different object ID, with a hash index. Both can exceed the heap.
 */
final class ObjectIdTable implements Closeable {
  /** Keeps the sizes in a pack's footer within 31 bits. */
  static final int MAX_OBJECT_COUNT = 50_000_000;

  private static final int INITIAL_SLOT_COUNT = 64;

  /** In the order of their addition. */
  final RecordTable records;

  private final Disk disk;
  private final int[] words = new int[OBJECT_ID_LENGTH / Integer.BYTES];

  /** Random, because a client can choose some bits of its IDs. */
  private final long hashMultiplier = ThreadLocalRandom.current().nextLong() | 1;

  /** Each slot is 0, or the index of a record plus 1. Collisions take the next slot. */
  private RecordTable slots;

  ObjectIdTable(Disk disk, int recordBytes) {
    this.disk = disk;
    records = disk.newRecordTable(recordBytes);
    slots = disk.newRecordTable(Integer.BYTES);
  }

  /** Returns the index of the record for {@code id}, or -1. */
  int findIndex(AnyObjectId id) {
    return slots.size() == 0 ? -1 : slots.getInt(findSlot(id), 0) - 1;
  }

  /** Adds a record for {@code id}, which must be new, and returns its index. */
  int addRecord(AnyObjectId id) throws IOException {
    if (records.size() == MAX_OBJECT_COUNT) {
      throw new RefusedException(
          Code.INVALID,
          "pack has or refers to more than %d objects; push the history in several parts"
              .formatted(MAX_OBJECT_COUNT));
    }
    if (2 * records.size() >= slots.size()) {
      growIndex();
    }
    int index = records.appendRecords(1);
    records.putId(index, 0, id);
    indexRecord(index);
    return index;
  }

  @Override
  public void close() {
    slots.close();
    records.close();
  }

  private void growIndex() throws IOException {
    int slotCount = Math.max(INITIAL_SLOT_COUNT, 2 * slots.size());
    slots.close();
    slots = disk.newRecordTable(Integer.BYTES);
    slots.appendRecords(slotCount);
    for (int index = 0; index < records.size(); index++) {
      indexRecord(index);
    }
  }

  private void indexRecord(int index) {
    int slot = computeSlot(records.getLong(index, 0));
    while (slots.getInt(slot, 0) != 0) {
      slot = (slot + 1) & (slots.size() - 1);
    }
    slots.putInt(slot, 0, index + 1);
  }

  /** Returns the slot that has {@code id}, or an empty one. */
  private int findSlot(AnyObjectId id) {
    id.copyRawTo(words, 0);
    long prefix = joinWords(0);
    for (int slot = computeSlot(prefix); ; slot = (slot + 1) & (slots.size() - 1)) {
      int index = slots.getInt(slot, 0) - 1;
      if (index < 0
          || (records.getLong(index, 0) == prefix
              && records.getLong(index, 8) == joinWords(2)
              && records.getInt(index, 16) == words[4])) {
        return slot;
      }
    }
  }

  private int computeSlot(long idPrefix) {
    return (int) ((idPrefix * hashMultiplier) >>> Long.numberOfLeadingZeros(slots.size() - 1L));
  }

  private long joinWords(int firstIndex) {
    return ((long) words[firstIndex] << Integer.SIZE)
        | Integer.toUnsignedLong(words[firstIndex + 1]);
  }
}
