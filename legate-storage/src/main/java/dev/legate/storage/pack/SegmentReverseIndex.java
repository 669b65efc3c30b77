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
  private static final int NEAR_RANK_COUNT = 1024;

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
    return search(offset, 0, (int) index.getObjectCount());
  }

  /** Like {@link #findPosition}, with fewer cache misses if the result is near {@code rank}. */
  int findPositionNear(long offset, int rank) {
    int last = (int) index.getObjectCount() - 1;
    // An aligned range repeats the probes of the previous call.
    int low = rank & -NEAR_RANK_COUNT;
    int high = Math.min(last, low + NEAR_RANK_COUNT - 1);
    return getOffset(low) <= offset && offset <= getOffset(high)
        ? search(offset, low, high + 1)
        : findPosition(offset);
  }

  private int search(long offset, int firstRank, int endRank) {
    int low = firstRank;
    int high = endRank;
    while (low < high) {
      int middle = (low + high) >>> 1;
      long middleOffset = getOffset(middle);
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
    return rank + 1 == index.getObjectCount() ? maxOffset : getOffset(rank + 1);
  }

  long getIndexPosition(int rank) {
    return segment.getAtIndex(SegmentPackIndex.INT, rank);
  }

  private long getOffset(int rank) {
    return index.getOffset(getIndexPosition(rank));
  }
}
