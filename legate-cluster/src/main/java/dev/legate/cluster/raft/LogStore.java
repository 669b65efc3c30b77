package dev.legate.cluster.raft;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Ints;
import dev.legate.cluster.DurableFiles;
import dev.legate.cluster.proto.RaftEntry;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The segment files of an open log. It is not thread-safe, and unusable after a failed write. */
final class LogStore implements Closeable {
  /** A sync of overwritten zeros, unlike that of an append, needs no commit of the file's size. */
  private static final int PREALLOCATION_BYTES = 1 << 20;

  /** After a larger write, Linux would cache and sync the file in units of that size. */
  private static final byte[] ZERO_PAGE = new byte[4 << 10];

  private static final class IndexedSegment {
    Segment segment;
    int entryCount;

    /** The start of each entry, and the end of the last. */
    int[] offsets = {SegmentFormat.HEADER.size()};

    IndexedSegment(Segment segment) {
      this.segment = segment;
    }

    void addEntry(RaftEntry entry) {
      offsets = Ints.ensureCapacity(offsets, entryCount + 2, entryCount);
      offsets[entryCount + 1] = getSize() + SegmentFormat.computeSize(entry);
      entryCount++;
    }

    int getOffset(long index) {
      return offsets[(int) (index - segment.startIndex())];
    }

    int getSize() {
      return offsets[entryCount];
    }

    long getNextIndex() {
      return segment.startIndex() + entryCount;
    }
  }

  private final Path directory;
  private final long targetSegmentBytes;
  private final NavigableMap<Long, IndexedSegment> segmentsByStartIndex = new TreeMap<>();

  /** The last segment, once it has been written. */
  private @Nullable RandomAccessFile file;

  private long allocatedBytes;

  LogStore(Path directory, long targetSegmentBytes) {
    this.directory = directory;
    this.targetSegmentBytes = targetSegmentBytes;
  }

  /** Adds an existing segment after the earlier ones, and passes its entries to {@code visitor}. */
  void loadSegment(Segment segment, Consumer<RaftEntry> visitor) throws IOException {
    SegmentFormat.Contents contents = segment.readContents();
    IndexedSegment indexed = new IndexedSegment(segment);
    contents.entries().forEach(indexed::addEntry);
    if (contents.damaged()
        || segment.endIndex().filter(end -> end >= indexed.getNextIndex()).isPresent()
        || findLast().filter(last -> last.getNextIndex() != segment.startIndex()).isPresent()) {
      throw new IOException(segment.path() + " is damaged, or the segment before it is missing");
    }
    segmentsByStartIndex.put(segment.startIndex(), indexed);
    contents.entries().forEach(visitor);
  }

  /** Durably stores {@code entries}, in the place of any entries from their first index on. */
  void writeEntries(List<RaftEntry> entries) throws IOException {
    if (entries.isEmpty()) {
      return;
    }
    truncateFrom(entries.getFirst().getIndex());
    int end = 0;
    while (end < entries.size()) {
      int start = end;
      IndexedSegment last = prepareSegment(entries.get(start));
      int offset = last.getSize();
      do {
        last.addEntry(entries.get(end++));
      } while (end < entries.size() && hasRoom(last, entries.get(end)));
      RandomAccessFile output = openFile(last);
      output.seek(offset);
      output.write(SegmentFormat.encodeEntries(entries.subList(start, end)));
      preallocateAfter(output, last.getSize());
      output.getChannel().force(/* metaData= */ false);
    }
  }

  /** Returns the first entries of the inclusive range, and at least one. */
  List<RaftEntry> readEntries(long firstIndex, long maxIndex) throws IOException {
    Map.Entry<Long, IndexedSegment> floor = segmentsByStartIndex.floorEntry(firstIndex);
    if (floor == null || floor.getValue().getNextIndex() <= firstIndex) {
      throw new MissingEntryException(firstIndex);
    }
    IndexedSegment indexed = floor.getValue();
    int start = indexed.getOffset(firstIndex);
    long lastIndex = firstIndex;
    while (lastIndex < Math.min(maxIndex, indexed.getNextIndex() - 1)
        && indexed.getOffset(lastIndex + 1) - start < RaftLog.TARGET_READ_BYTES) {
      lastIndex++;
    }
    byte[] bytes = new byte[indexed.getOffset(lastIndex + 1) - start];
    try (RandomAccessFile input = new RandomAccessFile(indexed.segment.path().toFile(), "r")) {
      input.seek(start);
      input.readFully(bytes);
    }
    List<RaftEntry> entries =
        SegmentFormat.decodeEntries(bytes, 0, firstIndex, lastIndex).entries();
    if (firstIndex + entries.size() <= lastIndex) {
      throw new IOException(
          "%s is damaged: index=%d".formatted(indexed.segment.path(), firstIndex + entries.size()));
    }
    return entries;
  }

  /** Deletes the full segments that end by {@code maxIndex}, and returns their last index. */
  OptionalLong purgeThrough(long maxIndex) throws IOException {
    return deleteSegments(maxIndex, /* minSegmentCount= */ 1);
  }

  /** Like {@link #purgeThrough}, but seals the last segment, so that it can be deleted too. */
  OptionalLong eraseThrough(long maxIndex) throws IOException {
    IndexedSegment last = findLast().orElse(null);
    if (last != null && last.segment.startIndex() <= maxIndex) {
      sealSegment(last);
    }
    OptionalLong purgedIndex = deleteSegments(maxIndex, /* minSegmentCount= */ 0);
    DurableFiles.syncDirectory(directory);
    return purgedIndex;
  }

  private OptionalLong deleteSegments(long maxIndex, int minSegmentCount) throws IOException {
    OptionalLong purgedIndex = OptionalLong.empty();
    while (segmentsByStartIndex.size() > minSegmentCount) {
      IndexedSegment first = segmentsByStartIndex.firstEntry().getValue();
      if (first.getNextIndex() > maxIndex + 1) {
        break;
      }
      deleteSegment(first);
      purgedIndex = OptionalLong.of(first.getNextIndex() - 1);
    }
    return purgedIndex;
  }

  @Override
  public void close() throws IOException {
    try (var _ = file) {
      file = null;
    }
  }

  private Optional<IndexedSegment> findLast() {
    return Optional.ofNullable(segmentsByStartIndex.lastEntry()).map(Map.Entry::getValue);
  }

  private boolean hasRoom(IndexedSegment last, RaftEntry entry) {
    return last.getSize() + SegmentFormat.computeSize(entry) <= targetSegmentBytes;
  }

  private IndexedSegment prepareSegment(RaftEntry entry) throws IOException {
    IndexedSegment last = findLast().orElse(null);
    if (last != null) {
      checkState(
          last.getNextIndex() == entry.getIndex(),
          "Non-contiguous log: index=%s, expected %s",
          entry.getIndex(),
          last.getNextIndex());
      if (last.segment.isOpen() && hasRoom(last, entry)) {
        return last;
      }
      sealSegment(last);
    }
    IndexedSegment created = new IndexedSegment(Segment.ofOpen(directory, entry.getIndex()));
    openFile(created).write(SegmentFormat.HEADER.toByteArray());
    DurableFiles.syncDirectory(directory);
    segmentsByStartIndex.put(entry.getIndex(), created);
    return created;
  }

  private void sealSegment(IndexedSegment last) throws IOException {
    if (last.segment.isOpen()) {
      openFile(last).setLength(last.getSize());
      close();
      renameSegment(last, last.segment.withEndIndex(last.getNextIndex() - 1));
    }
  }

  /** Each step leaves a prefix of the log on the disk. */
  private void truncateFrom(long index) throws IOException {
    IndexedSegment last;
    while ((last = findLast().orElse(null)) != null && last.getNextIndex() > index) {
      close();
      long startIndex = last.segment.startIndex();
      if (startIndex >= index) {
        deleteSegment(last);
        DurableFiles.syncDirectory(directory);
      } else {
        renameSegment(last, Segment.ofOpen(directory, startIndex));
        last.entryCount = (int) (index - startIndex);
        openFile(last).setLength(last.getSize());
        openFile(last).getChannel().force(/* metaData= */ true);
      }
    }
  }

  private RandomAccessFile openFile(IndexedSegment last) throws IOException {
    if (file == null) {
      file = new RandomAccessFile(last.segment.path().toFile(), "rw");
      allocatedBytes = file.length();
    }
    return file;
  }

  private void preallocateAfter(RandomAccessFile output, int size) throws IOException {
    if (size > allocatedBytes) {
      long targetBytes = Math.min(size + PREALLOCATION_BYTES, targetSegmentBytes);
      for (allocatedBytes = size;
          allocatedBytes < targetBytes;
          allocatedBytes += ZERO_PAGE.length) {
        output.write(ZERO_PAGE);
      }
    }
  }

  private void renameSegment(IndexedSegment indexed, Segment renamed) throws IOException {
    DurableFiles.move(indexed.segment.path(), renamed.path());
    indexed.segment = renamed;
  }

  private void deleteSegment(IndexedSegment indexed) throws IOException {
    Files.delete(indexed.segment.path());
    segmentsByStartIndex.remove(indexed.segment.startIndex());
  }

  /** The entry was purged or truncated after its reader had chosen it. */
  static final class MissingEntryException extends IOException {
    private static final long serialVersionUID = 1L;

    MissingEntryException(long index) {
      super("The log has no entry at index=" + index);
    }
  }
}
