package dev.legate.storage.pack;

import dev.legate.storage.io.CorruptDataException;
import dev.legate.storage.io.PagedFile;
import dev.legate.storage.io.RandomAccessBytes;
import dev.legate.storage.proto.PackInfo;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.util.BitSet;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;
import org.eclipse.jgit.internal.storage.file.PackBitmapIndex;
import org.eclipse.jgit.internal.storage.pack.PackOutputStream;
import org.eclipse.jgit.lib.AnyObjectId;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/** One reader's access to a stored pack. Once open, it outlives the deletion of the file. */
final class PackHandle implements Pack, Closeable {
  final PackInfo info;
  final IndexedPack indexes;
  private @Nullable PagedFile file;
  private int lastRank;

  PackHandle(PackInfo info, IndexedPack indexes) {
    this.info = info;
    this.indexes = indexes;
  }

  @Override
  public long findOffset(AnyObjectId id) {
    return indexes.index.findOffset(id);
  }

  @Override
  public RandomAccessBytes getData() throws IOException {
    if (file == null) {
      file = new PagedFile(indexes.path, info.getSize());
    }
    return file;
  }

  @Override
  public Object getCacheKey() {
    return info.getSha256();
  }

  long getObjectCount() {
    return indexes.index.getObjectCount();
  }

  PackBitmapIndex loadBitmaps() throws IOException {
    return indexes.loadBitmaps(getData());
  }

  ObjectId getIdAt(long offset) throws CorruptDataException {
    ObjectId id = indexes.reverseIndex.findObject(offset);
    if (id == null) {
      throw new CorruptDataException("no entry at offset=%d in pack %s", offset, info.getSha256());
    }
    return id;
  }

  long getEndOffset(StoredEntry entry) {
    return indexes.reverseIndex.findNextOffset(entry.offset(), indexes.footer.getEntriesEnd());
  }

  /** Returns the index of the object's entry in the order of offsets, or -1. */
  int findRank(AnyObjectId id) {
    long offset = findOffset(id);
    if (offset < 0) {
      return -1;
    }
    // A walk reads a pack roughly in order.
    lastRank = indexes.reverseIndex.findPositionNear(offset, lastRank);
    return lastRank;
  }

  boolean isAmong(AnyObjectId id, BitSet ranks) {
    int rank = findRank(id);
    return rank >= 0 && ranks.get(rank);
  }

  /** Returns where the entry of {@code rank} starts, which is where the one before it ends. */
  long getOffset(int rank) {
    return indexes.reverseIndex.getEndOffset(rank - 1, indexes.footer.getEntriesEnd());
  }

  /** Copies the compressed data of one entry. */
  void copyEntryData(StoredEntry entry, PackOutputStream output) throws IOException {
    copyEntryData(
        entry, indexes.reverseIndex.findPosition(entry.offset()), output, output.getCopyBuffer());
  }

  void copyEntryData(StoredEntry entry, int rank, OutputStream output, byte[] buffer)
      throws IOException {
    var crc = new CRC32();
    crc.update(getData().readBytes(entry.offset(), (int) (entry.dataOffset() - entry.offset())));
    copyVerified(
        entry.dataOffset(),
        getOffset(rank + 1),
        crc,
        (int) indexes.index.getCrc32(indexes.reverseIndex.getIndexPosition(rank)),
        output,
        buffer);
  }

  void copyAllEntries(OutputStream output, byte[] buffer) throws IOException {
    copyVerified(
        PackFormat.HEADER_BYTES,
        indexes.footer.getEntriesEnd(),
        new CRC32C(),
        indexes.footer.entriesCrc(),
        output,
        buffer);
  }

  /** A mismatch aborts the output before its trailer, so no client accepts what was copied. */
  private void copyVerified(
      long start,
      long end,
      Checksum checksum,
      int expectedChecksum,
      OutputStream output,
      byte[] buffer)
      throws IOException {
    for (long position = start; position < end; position += buffer.length) {
      int count = (int) Math.min(buffer.length, end - position);
      getData().readFully(position, buffer, 0, count);
      checksum.update(buffer, 0, count);
      output.write(buffer, 0, count);
    }
    if ((int) checksum.getValue() != expectedChecksum) {
      throw new CorruptDataException(
          "checksum mismatch at offset=%d in pack %s", start, info.getSha256());
    }
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
      file = null;
    }
  }
}
