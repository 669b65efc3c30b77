package dev.legate.storage.pack;

import static org.eclipse.jgit.lib.Constants.OBJECT_ID_LENGTH;

import com.google.common.base.Strings;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.Iterator;
import java.util.Set;
import org.eclipse.jgit.errors.MissingObjectException;
import org.eclipse.jgit.internal.storage.file.PackIndex;
import org.eclipse.jgit.lib.AbbreviatedObjectId;
import org.eclipse.jgit.lib.AnyObjectId;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;

/** Searches a version 2 pack index where it lies, so a mapped index costs no heap. */
final class SegmentPackIndex implements PackIndex {
  static final ValueLayout.OfInt INT =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);
  private static final ValueLayout.OfLong LONG =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);
  private static final long FANOUT_START = 8;
  private static final long IDS_START = FANOUT_START + 256L * Integer.BYTES;

  private final MemorySegment segment;
  private final int count;
  private final long crcsStart;
  private final long offsetsStart;
  private final long largeOffsetsStart;

  SegmentPackIndex(MemorySegment segment) {
    this.segment = segment;
    count = countIdsBelow(256);
    crcsStart = IDS_START + (long) count * OBJECT_ID_LENGTH;
    offsetsStart = crcsStart + (long) count * Integer.BYTES;
    largeOffsetsStart = offsetsStart + (long) count * Integer.BYTES;
  }

  @Override
  public long getObjectCount() {
    return count;
  }

  @Override
  public long getOffset64Count() {
    return (getTrailerStart() - largeOffsetsStart) / Long.BYTES;
  }

  @Override
  public ObjectId getObjectId(long position) {
    return new ObjectId(
        getIdWord(position, 0),
        getIdWord(position, 1),
        getIdWord(position, 2),
        getIdWord(position, 3),
        getIdWord(position, 4));
  }

  @Override
  public long getOffset(long position) {
    int offset = segment.get(INT, offsetsStart + position * Integer.BYTES);
    return offset >= 0
        ? offset
        : segment.get(LONG, largeOffsetsStart + (long) (offset & Integer.MAX_VALUE) * Long.BYTES);
  }

  @Override
  public long findOffset(AnyObjectId id) {
    int position = search(id);
    return position < 0 ? -1 : getOffset(position);
  }

  @Override
  public int findPosition(AnyObjectId id) {
    return Math.max(search(id), -1);
  }

  @Override
  public long findCRC32(AnyObjectId id) throws MissingObjectException {
    int position = search(id);
    if (position < 0) {
      throw new MissingObjectException(id.copy(), "object");
    }
    return getCrc32(position);
  }

  long getCrc32(long position) {
    return Integer.toUnsignedLong(segment.get(INT, crcsStart + position * Integer.BYTES));
  }

  @Override
  public boolean hasCRC32Support() {
    return true;
  }

  @Override
  public void resolve(Set<ObjectId> matches, AbbreviatedObjectId prefix, int limit) {
    int found =
        search(
            ObjectId.fromString(
                Strings.padEnd(prefix.name(), Constants.OBJECT_ID_STRING_LENGTH, '0')));
    for (long position = found < 0 ? ~found : found;
        position < count && matches.size() < limit;
        position++) {
      ObjectId id = getObjectId(position);
      if (!id.startsWith(prefix)) {
        return;
      }
      matches.add(id);
    }
  }

  @Override
  public byte[] getChecksum() {
    return segment
        .asSlice(getTrailerStart(), PackFormat.TRAILER_BYTES)
        .toArray(ValueLayout.JAVA_BYTE);
  }

  @Override
  public Iterator<MutableEntry> iterator() {
    return new EntriesIterator(count) {
      private final byte[] rawId = new byte[OBJECT_ID_LENGTH];
      private long position;

      @Override
      protected void readNext() {
        getObjectId(position).copyRawTo(rawId, 0);
        setIdBuffer(rawId, 0);
        setOffset(getOffset(position++));
      }
    };
  }

  /** Returns the position of {@code id}, or the complement of its insertion point. */
  private int search(AnyObjectId id) {
    int[] words = new int[OBJECT_ID_LENGTH / Integer.BYTES];
    id.copyRawTo(words, 0);
    int low = countIdsBelow(id.getFirstByte());
    int high = countIdsBelow(id.getFirstByte() + 1);
    while (low < high) {
      int middle = (low + high) >>> 1;
      int order = 0;
      for (int word = 0; word < words.length && order == 0; word++) {
        order = Integer.compareUnsigned(words[word], getIdWord(middle, word));
      }
      if (order == 0) {
        return middle;
      } else if (order < 0) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return ~low;
  }

  private int countIdsBelow(int firstByte) {
    return firstByte == 0 ? 0 : segment.get(INT, FANOUT_START + (firstByte - 1L) * Integer.BYTES);
  }

  private int getIdWord(long position, long word) {
    return segment.get(INT, IDS_START + position * OBJECT_ID_LENGTH + word * Integer.BYTES);
  }

  private long getTrailerStart() {
    return segment.byteSize() - 2L * PackFormat.TRAILER_BYTES;
  }
}
