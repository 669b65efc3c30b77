package dev.legate.storage.pack;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.eclipse.jgit.internal.storage.file.PackReverseIndex;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/** The index positions of a pack's entries, as 32-bit integers in the order of their offsets. */
final class SegmentReverseIndex implements PackReverseIndex {
  private final SegmentPackIndex index;
  private final MemorySegment segment;

  SegmentReverseIndex(SegmentPackIndex index, MemorySegment segment) {
    this.index = index;
    this.segment = segment;
  }

  static byte[] encode(SegmentPackIndex index) {
    long[] offsets =
        LongStream.range(0, index.getObjectCount()).map(index::getOffset).sorted().toArray();
    ByteBuffer encoded = ByteBuffer.allocate(offsets.length * Integer.BYTES);
    for (int position = 0; position < offsets.length; position++) {
      encoded.putInt(
          Arrays.binarySearch(offsets, index.getOffset(position)) * Integer.BYTES, position);
    }
    return encoded.array();
  }

  /** Returns the rank, by offset, of the entry at {@code offset}, or -1. */
  @Override
  public int findPosition(long offset) {
    int low = 0;
    int high = (int) index.getObjectCount();
    while (low < high) {
      int middle = (low + high) >>> 1;
      long middleOffset = index.getOffset(getIndexPosition(middle));
      if (offset == middleOffset) {
        return middle;
      } else if (offset < middleOffset) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return -1;
  }

  @Override
  public @Nullable ObjectId findObject(long offset) {
    int rank = findPosition(offset);
    return rank < 0 ? null : findObjectByPosition(rank);
  }

  @Override
  public ObjectId findObjectByPosition(int rank) {
    return index.getObjectId(getIndexPosition(rank));
  }

  @Override
  public long findNextOffset(long offset, long maxOffset) {
    return getEndOffset(findPosition(offset), maxOffset);
  }

  /** Does nothing: the reverse index is in the same file as its pack. */
  @Override
  public void verifyPackChecksum(String packPath) {}

  long getEndOffset(int rank, long maxOffset) {
    return rank + 1 == index.getObjectCount()
        ? maxOffset
        : index.getOffset(getIndexPosition(rank + 1));
  }

  long getIndexPosition(int rank) {
    return segment.getAtIndex(SegmentPackIndex.INT, rank);
  }
}
