package dev.legate.cluster.raft;

import com.google.common.base.Throwables;
import com.google.common.io.MoreFiles;
import com.google.protobuf.CodedOutputStream;
import dev.legate.cluster.DurableFiles;
import dev.legate.storage.LogPosition;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks and repairs the segment files of a log that is not open.
 *
 * <p>Dropping entries is safe here because {@link RecoveryGuard} treats every log as possibly
 * incomplete.
 */
final class LogSegments {
  private static final Logger logger = LoggerFactory.getLogger(LogSegments.class);
  private static final Pattern SEGMENT_NAME =
      Pattern.compile("log_(?:inprogress_)?(\\d+)(?:-(\\d+))?");
  private static final int SEGMENT_HEADER_BYTES = 8;

  private record Segment(Path path, long startIndex, Optional<Long> endIndex) {
    static Optional<Segment> parse(Path path) {
      Matcher name = SEGMENT_NAME.matcher(path.getFileName().toString());
      return name.matches()
          ? Optional.of(
              new Segment(
                  path,
                  Long.parseLong(name.group(1)),
                  Optional.ofNullable(name.group(2)).map(Long::valueOf)))
          : Optional.empty();
    }

    boolean isOpen() {
      return endIndex.isEmpty();
    }
  }

  /** Records, before it happens, that entries which may have been acknowledged are dropped. */
  interface LossRecorder {
    void recordLoss() throws IOException;
  }

  /** The entries of a segment up to its end, or up to the first damaged one. */
  private record Contents(List<LogEntryProto> entries, boolean damaged) {}

  private final Path directory;
  private final LossRecorder lossRecorder;

  LogSegments(Path directory, LossRecorder lossRecorder) {
    this.directory = directory;
    this.lossRecorder = lossRecorder;
  }

  Path directory() {
    return directory;
  }

  Optional<Path> findOpenSegment() throws IOException {
    return listSegments().stream().filter(segment -> segment.isOpen()).map(Segment::path).findAny();
  }

  /** Makes the log durable, and a gap-free continuation of the state at {@code applied}. */
  void prepare(LogPosition applied) throws IOException {
    List<Segment> segments = listSegments();
    if (!segments.isEmpty() && segments.getLast().isOpen()) {
      rewriteOpenSegment(segments.getLast(), applied);
      segments = listSegments();
    }
    if (segments.isEmpty()) {
      return;
    }
    long firstIndex = segments.getFirst().startIndex();
    if (firstIndex > applied.index() + 1) {
      logger.warn(
          "The database is older than the log in {}: applied={}, firstIndex={}",
          directory,
          applied,
          firstIndex);
      discardUnapplied(segments);
    } else if (firstIndex <= applied.index() && !contains(segments, applied)) {
      // Either the log is damaged, or it was not yet replaced after the import of a snapshot.
      discardDamaged(applied);
      segments = listSegments();
      if (!segments.isEmpty() && segments.getFirst().startIndex() <= applied.index()) {
        deleteSegments(segments.reversed());
      }
    }
  }

  /**
   * Deletes the first damaged segment, with those before it if applied and otherwise those after.
   */
  void discardDamaged(LogPosition applied) throws IOException {
    List<Segment> segments = listSegments();
    for (int i = 0; i < segments.size(); i++) {
      Segment segment = segments.get(i);
      Contents contents = readSegment(segment);
      long nextIndex = segment.startIndex() + contents.entries().size();
      long expectedNextIndex =
          i + 1 < segments.size()
              ? segments.get(i + 1).startIndex()
              : segment.endIndex().orElse(nextIndex - 1) + 1;
      if (contents.damaged() || nextIndex != expectedNextIndex) {
        logger.error("Discarding the damaged Raft log segment {}", segment.path());
        if (expectedNextIndex <= applied.index() + 1) {
          deleteSegments(segments.subList(0, i + 1));
        } else {
          discardUnapplied(segments.subList(i, segments.size()));
        }
        return;
      }
    }
  }

  /** Returns the term of the last entry, or 0 if there is none. */
  long readLastTerm() throws IOException {
    List<Segment> segments = listSegments();
    return segments.isEmpty()
        ? 0
        : readSegment(segments.getLast()).entries().stream()
            .mapToLong(LogEntryProto::getTerm)
            .max()
            .orElse(0);
  }

  void applyAll(LogApplier applier) throws IOException {
    for (Segment segment : listSegments()) {
      for (LogEntryProto entry : readSegment(segment).entries()) {
        if (entry.getIndex() == applier.getAppliedPosition().index() + 1) {
          applier.apply(RatisTypes.getPosition(entry), RatisTypes.getContent(entry));
        }
      }
    }
  }

  /**
   * Cuts off a torn tail. It also writes the rest again, because Ratis takes all that it reads for
   * durable, while after a crash or a failed fsync some may exist only in the page cache.
   */
  private void rewriteOpenSegment(Segment segment, LogPosition applied) throws IOException {
    Contents contents = readSegment(segment);
    if (contents.damaged()) {
      // An applied entry had been flushed, so damage to it is no torn write.
      if (segment.startIndex() + contents.entries().size() <= applied.index()) {
        lossRecorder.recordLoss();
      }
      Files.copy(
          segment.path(), resolveDiscardedPath(segment), StandardCopyOption.REPLACE_EXISTING);
      logger.warn(
          "Truncating {} after {} intact entries", segment.path(), contents.entries().size());
    }
    if (contents.entries().isEmpty()) {
      Files.delete(segment.path());
      return;
    }
    int length = SEGMENT_HEADER_BYTES;
    for (LogEntryProto entry : contents.entries()) {
      int size = entry.getSerializedSize();
      length += CodedOutputStream.computeUInt32SizeNoTag(size) + size + Integer.BYTES;
    }
    byte[] intact;
    try (InputStream input = Files.newInputStream(segment.path())) {
      intact = input.readNBytes(length);
    }
    DurableFiles.write(segment.path(), intact);
  }

  private static boolean contains(List<Segment> segments, LogPosition position) throws IOException {
    for (Segment segment : segments.reversed()) {
      if (segment.startIndex() <= position.index()) {
        return readSegment(segment).entries().stream()
            .map(RatisTypes::getPosition)
            .anyMatch(position::equals);
      }
    }
    return false;
  }

  private static Contents readSegment(Segment segment) throws IOException {
    if (Files.size(segment.path()) == 0) {
      return new Contents(List.of(), !segment.isOpen());
    }
    List<LogEntryProto> entries = new ArrayList<>();
    try {
      LogSegment.readSegmentFile(
          segment.path().toFile(),
          LogSegmentPath.matchLogSegment(segment.path()).getStartEnd(),
          RatisProperties.MAX_ENTRY_SIZE,
          CorruptionPolicy.EXCEPTION,
          null,
          entries::add);
      return new Contents(entries, false);
    } catch (IOException | IllegalStateException e) {
      // An interrupt or a failure to open the file says nothing about its content.
      if (Thread.currentThread().isInterrupted()
          || Throwables.getRootCause(e) instanceof FileSystemException) {
        throw new IOException("Cannot read " + segment.path(), e);
      }
      return new Contents(entries, true);
    }
  }

  private List<Segment> listSegments() throws IOException {
    return MoreFiles.listFiles(directory).stream()
        .flatMap(path -> Segment.parse(path).stream())
        .sorted(Comparator.comparingLong(Segment::startIndex))
        .toList();
  }

  /** Keeps the files for an operator, because a site of one node has no other copy. */
  private void discardUnapplied(List<Segment> segments) throws IOException {
    lossRecorder.recordLoss();
    for (Segment segment : segments.reversed()) {
      Files.move(
          segment.path(), resolveDiscardedPath(segment), StandardCopyOption.REPLACE_EXISTING);
    }
    DurableFiles.syncDirectory(directory);
  }

  private Path resolveDiscardedPath(Segment segment) throws IOException {
    return Files.createDirectories(directory.resolveSibling("discarded"))
        .resolve(segment.path().getFileName());
  }

  private void deleteSegments(List<Segment> segments) throws IOException {
    for (Segment segment : segments) {
      Files.delete(segment.path());
    }
    DurableFiles.syncDirectory(directory);
  }
}
