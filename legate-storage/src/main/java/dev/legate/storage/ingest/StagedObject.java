package dev.legate.storage.ingest;

import static org.eclipse.jgit.lib.Constants.OBJECT_ID_LENGTH;

import dev.legate.storage.io.RecordTable;
import dev.legate.storage.pack.PackFiles;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/**
 * One entry of a {@link StagedPack}, whose ID and object type are known.
 *
 * @param baseId set for a delta
 */
record StagedObject(ObjectId id, int type, EntryRange range, @Nullable ObjectId baseId) {
  private static final int TYPE_FIELD = PackFiles.OFFSET_FIELD + EntryRange.BYTES;
  private static final int BASE_ID_FIELD = TYPE_FIELD + Integer.BYTES;

  /** A record starts with the fields that {@link PackFiles} indexes. */
  static final int RECORD_BYTES = BASE_ID_FIELD + OBJECT_ID_LENGTH;

  static StagedObject readRecord(RecordTable records, int index) {
    ObjectId baseId = records.getId(index, BASE_ID_FIELD);
    return new StagedObject(
        records.getId(index, 0),
        readType(records, index),
        EntryRange.readField(records, index, PackFiles.OFFSET_FIELD),
        baseId.equals(ObjectId.zeroId()) ? null : baseId);
  }

  static int readType(RecordTable records, int index) {
    return records.getInt(index, TYPE_FIELD);
  }

  /** Completes a record that has only the ID. */
  void writeRecord(RecordTable records, int index) {
    range.writeField(records, index, PackFiles.OFFSET_FIELD);
    records.putInt(index, TYPE_FIELD, type);
    if (baseId != null) {
      records.putId(index, BASE_ID_FIELD, baseId);
    }
  }

  /** The bytes of an entry in its pack, header included. */
  record EntryRange(long offset, long endOffset, int crc32) {
    private static final int CRC_FIELD = PackFiles.CRC_FIELD - PackFiles.OFFSET_FIELD;
    private static final int END_FIELD = CRC_FIELD + Integer.BYTES;
    static final int BYTES = END_FIELD + Long.BYTES;

    static EntryRange readField(RecordTable records, int index, int field) {
      return new EntryRange(
          records.getLong(index, field),
          records.getLong(index, field + END_FIELD),
          records.getInt(index, field + CRC_FIELD));
    }

    void writeField(RecordTable records, int index, int field) {
      records.putLong(index, field, offset);
      records.putInt(index, field + CRC_FIELD, crc32);
      records.putLong(index, field + END_FIELD, endOffset);
    }
  }
}
