package dev.legate.storage.ingest;

import static org.eclipse.jgit.lib.Constants.OBJECT_ID_LENGTH;

import com.google.common.collect.Iterators;
import dev.legate.storage.ingest.StagedObject.EntryRange;
import dev.legate.storage.io.CorruptDataException;
import dev.legate.storage.io.Disk;
import dev.legate.storage.io.RecordTable;
import dev.legate.storage.pack.EntryHeader;
import java.io.Closeable;
import java.io.IOException;
import java.util.Collections;
import java.util.Iterator;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.eclipse.jgit.lib.ObjectId;

/** The deltas of a pack that wait for their bases, as one linked list for each base. */
final class PendingDeltas implements Closeable {
  /** Links hold the index of a delta plus 1, so that 0 ends a list. */
  private static final int FIRST_LINK_FIELD = OBJECT_ID_LENGTH;

  private static final int NEXT_LINK_FIELD = EntryRange.BYTES;

  private final RecordTable deltas;
  private final ObjectIdTable listsById;
  private final ObjectIdTable listsByOffset;

  PendingDeltas(Disk disk) {
    deltas = disk.newRecordTable(NEXT_LINK_FIELD + Integer.BYTES);
    listsById = new ObjectIdTable(disk, FIRST_LINK_FIELD + Integer.BYTES);
    listsByOffset = new ObjectIdTable(disk, FIRST_LINK_FIELD + Integer.BYTES);
  }

  void addDelta(EntryHeader header, EntryRange range) throws IOException {
    ObjectId baseId = header.baseId();
    ObjectIdTable lists = baseId != null ? listsById : listsByOffset;
    ObjectId key = baseId != null ? baseId : encodeOffset(range.offset() - header.baseDistance());
    int listIndex = lists.findIndex(key);
    if (listIndex < 0) {
      listIndex = lists.addRecord(key);
    }
    int deltaIndex = deltas.appendRecords(1);
    range.writeField(deltas, deltaIndex, 0);
    deltas.putInt(deltaIndex, NEXT_LINK_FIELD, lists.records.getInt(listIndex, FIRST_LINK_FIELD));
    lists.records.putInt(listIndex, FIRST_LINK_FIELD, deltaIndex + 1);
  }

  /** Removes and returns the deltas of {@code base}. */
  Iterator<EntryRange> takeDeltas(StagedObject base) {
    return Iterators.concat(
        takeList(listsByOffset, encodeOffset(base.range().offset())), takeDeltas(base.id()));
  }

  Iterator<EntryRange> takeDeltas(ObjectId baseId) {
    return takeList(listsById, baseId);
  }

  /** Returns a lazy view of the IDs for which deltas wait. */
  Iterator<ObjectId> listBaseIds() {
    return listPendingIndexes(listsById)
        .mapToObj(index -> listsById.records.getId(index, 0))
        .iterator();
  }

  void requireNoneLeft() throws CorruptDataException {
    Iterator<ObjectId> ids = listBaseIds();
    if (ids.hasNext()) {
      throw new CorruptDataException("delta base %s is missing", ids.next().name());
    }
    OptionalInt index = listPendingIndexes(listsByOffset).findFirst();
    if (index.isPresent()) {
      throw new CorruptDataException(
          "no delta base starts at offset %d", listsByOffset.records.getLong(index.getAsInt(), 0));
    }
  }

  @Override
  public void close() {
    deltas.close();
    listsById.close();
    listsByOffset.close();
  }

  private static IntStream listPendingIndexes(ObjectIdTable lists) {
    return IntStream.range(0, lists.records.size())
        .filter(index -> lists.records.getInt(index, FIRST_LINK_FIELD) != 0);
  }

  private Iterator<EntryRange> takeList(ObjectIdTable lists, ObjectId key) {
    int listIndex = lists.findIndex(key);
    if (listIndex < 0) {
      return Collections.emptyIterator();
    }
    int firstLink = lists.records.getInt(listIndex, FIRST_LINK_FIELD);
    lists.records.putInt(listIndex, FIRST_LINK_FIELD, 0);
    return IntStream.iterate(
            firstLink, link -> link != 0, link -> deltas.getInt(link - 1, NEXT_LINK_FIELD))
        .mapToObj(link -> EntryRange.readField(deltas, link - 1, 0))
        .iterator();
  }

  private static ObjectId encodeOffset(long offset) {
    return new ObjectId((int) (offset >>> Integer.SIZE), (int) offset, 0, 0, 0);
  }
}
