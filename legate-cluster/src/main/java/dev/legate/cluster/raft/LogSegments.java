package dev.legate.cluster.raft;

import com.google.common.io.MoreFiles;
import dev.legate.cluster.DurableFiles;
import dev.legate.cluster.proto.RaftEntry;
import dev.legate.storage.LogPosition;
import dev.legate.storage.io.Disk;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks and repairs the segment files of a log that is not open.
 *
 * <p>Dropping entries is safe here because {@link RecoveryGuard} treats every log as possibly
 * incomplete.
 */
final class LogSegments {
  static final String DISCARDED_DIRECTORY = "discarded";

  private static final Logger logger = LoggerFactory.getLogger(LogSegments.class);

  /** Records, before it happens, that entries which may have been acknowledged are dropped. */
  interface LossRecorder {
    void recordLoss() throws IOException;
  }

  private final Path directory;
  private final LossRecorder lossRecorder;

  LogSegments(Path directory, LossRecorder lossRecorder) {
    this.directory = directory;
    this.lossRecorder = lossRecorder;
  }

  Path directory() {
    return directory;
  }

  /** Opens the prepared log, and passes all of its entries to {@code visitor}. */
  LogStore openStore(LogPosition applied, long targetSegmentBytes, Consumer<RaftEntry> visitor)
      throws IOException {
    LogStore store = new LogStore(directory, targetSegmentBytes);
    try {
      for (Segment segment : listSegments()) {
        store.loadSegment(segment, visitor);
      }
    } catch (IOException e) {
      discardDamaged(applied);
      throw new IOException("Cannot open the Raft log in " + directory, e);
    }
    return store;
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
      SegmentFormat.Contents contents = segment.readContents();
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

  /** Returns the entries that continue the state at {@code applied}, without repairing the log. */
  List<RaftEntry> readEntriesAfter(LogPosition applied) throws IOException {
    List<RaftEntry> entries = new ArrayList<>();
    for (Segment segment : listSegments()) {
      for (RaftEntry entry : segment.readContents().entries()) {
        if (entry.getIndex() == applied.index() && entry.getTerm() != applied.term()) {
          return List.of();
        }
        if (entry.getIndex() == applied.index() + entries.size() + 1) {
          entries.add(entry);
        }
      }
    }
    return entries;
  }

  /** Deletes from the end, so that an interruption leaves a prefix of the log. */
  void deleteAll() throws IOException {
    deleteSegments(listSegments().reversed());
    Disk.deleteRecursively(directory.resolveSibling(DISCARDED_DIRECTORY));
  }

  void applyAll(LogApplier applier) throws IOException {
    for (Segment segment : listSegments()) {
      for (RaftEntry entry : segment.readContents().entries()) {
        if (entry.getIndex() == applier.getAppliedPosition().index() + 1) {
          var _ = applier.applyEntries(List.of(RaftLog.toCommittedEntry(entry)));
        }
      }
    }
  }

  /**
   * Cuts off a torn tail. It also writes the rest again, because a member takes all that it reads
   * for durable, while after a crash or a failed fsync some may exist only in the page cache.
   */
  private void rewriteOpenSegment(Segment segment, LogPosition applied) throws IOException {
    SegmentFormat.Contents contents = segment.readContents();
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
    int length = SegmentFormat.HEADER.size();
    for (RaftEntry entry : contents.entries()) {
      length += SegmentFormat.computeSize(entry);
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
        return segment.readContents().entries().stream()
            .map(RaftLog::getPosition)
            .anyMatch(position::equals);
      }
    }
    return false;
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
    return Files.createDirectories(directory.resolveSibling(DISCARDED_DIRECTORY))
        .resolve(segment.path().getFileName());
  }

  private void deleteSegments(List<Segment> segments) throws IOException {
    for (Segment segment : segments) {
      Files.delete(segment.path());
    }
    DurableFiles.syncDirectory(directory);
  }
}
