package dev.legate.storage.ingest;

import org.eclipse.jgit.lib.AnyObjectId;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.transport.PackedObjectInfo;
import org.jspecify.annotations.Nullable;

/** One entry of a {@link StagedPack}, whose ID and object type are known. */
final class StagedObject extends PackedObjectInfo {
  private static final long serialVersionUID = 1L;

  final long endOffset;

  /** Set for a delta. */
  final @Nullable ObjectId baseId;

  StagedObject(AnyObjectId id, int type, long size, EntryRange range, @Nullable ObjectId baseId) {
    super(id);
    setType(type);
    setFullSize(size);
    setOffset(range.offset());
    setCRC(range.crc32());
    this.endOffset = range.endOffset();
    this.baseId = baseId;
  }

  /** The bytes of an entry in its pack, header included. */
  record EntryRange(long offset, long endOffset, int crc32) {}
}
