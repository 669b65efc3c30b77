package dev.legate.storage.pack;

import dev.legate.storage.io.CorruptDataException;
import dev.legate.storage.io.PagedFile;
import dev.legate.storage.io.RandomAccessBytes;
import dev.legate.storage.proto.BitmapDirectory;
import dev.legate.storage.proto.PackInfo;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.eclipse.jgit.internal.storage.file.PackBitmapIndex;
import org.jspecify.annotations.Nullable;

/** The verified indexes of a stored pack. Instances are shared and hold no file descriptor. */
final class IndexedPack {
  /** Smaller indexes are copied to the heap, because a process has a limited number of mappings. */
  private static final int MIN_MAPPED_BYTES = 256 << 10;

  final Path path;
  final PackFooter footer;
  final SegmentPackIndex index;
  final SegmentReverseIndex reverseIndex;
  final MemorySegment indexes;
  private final int heapBytes;
  private @Nullable PackBitmapIndex bitmaps;
  private @Nullable BitmapDirectory bitmapDirectory;

  IndexedPack(Path path, long fileSize) throws IOException {
    this.path = path;
    try (var file = new PagedFile(path, fileSize)) {
      footer = verifyIndexes(path, file);
      int size = footer.indexSize() + footer.reverseIndexSize();
      indexes =
          size < MIN_MAPPED_BYTES
              ? MemorySegment.ofArray(file.readBytes(footer.packSize(), size))
              : map(path, footer.packSize(), size);
      index = new SegmentPackIndex(indexes.asSlice(0, footer.indexSize()));
      reverseIndex = new SegmentReverseIndex(index, indexes.asSlice(footer.indexSize()));
      // Bitmaps for several packs are read on demand.
      heapBytes =
          footer.kind() == PackInfo.Kind.BITMAPS_VALUE
              ? MIN_MAPPED_BYTES
              : Math.min(size, MIN_MAPPED_BYTES) + 2 * footer.bitmapSize();
    }
  }

  /** Returns the footer. */
  static PackFooter verifyIndexes(Path path, PagedFile file) throws IOException {
    PackFooter footer = PackFooter.read(file);
    if (PackFooter.computeCrc(file, footer.packSize(), footer.getBitmapStart())
        != footer.indexesCrc()) {
      throw new CorruptDataException("index checksum mismatch in %s", path.getFileName());
    }
    return footer;
  }

  int estimateHeapBytes() {
    return heapBytes;
  }

  synchronized PackBitmapIndex loadBitmaps(RandomAccessBytes file) throws IOException {
    if (bitmaps == null) {
      long start = footer.getBitmapStart();
      long end = verifyBitmapSection(file);
      bitmaps =
          PackBitmapIndex.read(
              new BufferedInputStream(file.openRange(start, end)), index, reverseIndex);
    }
    return bitmaps;
  }

  synchronized BitmapDirectory loadBitmapDirectory(RandomAccessBytes file) throws IOException {
    if (bitmapDirectory == null) {
      bitmapDirectory = MultiPackBitmaps.readDirectory(file, verifyBitmapSection(file));
    }
    return bitmapDirectory;
  }

  /** Returns the offset at which the section ends. */
  private long verifyBitmapSection(RandomAccessBytes file) throws IOException {
    long end = footer.getBitmapStart() + footer.bitmapSize();
    if (PackFooter.computeCrc(file, footer.getBitmapStart(), end) != footer.bitmapCrc()) {
      throw new CorruptDataException("bitmap checksum mismatch in %s", path.getFileName());
    }
    return end;
  }

  private static MemorySegment map(Path path, long start, long size) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      return channel.map(FileChannel.MapMode.READ_ONLY, start, size, Arena.ofAuto());
    }
  }
}
