package dev.legate.server.diff;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.legate.server.diff.FileDiff.Content;
import dev.legate.storage.admission.WorkingSet;
import dev.legate.storage.pack.ReaderMemory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.eclipse.jgit.diff.DiffEntry.ChangeType;
import org.eclipse.jgit.diff.DiffFormatter;
import org.eclipse.jgit.diff.EditList;
import org.eclipse.jgit.diff.RawText;
import org.eclipse.jgit.diff.RawTextComparator;
import org.eclipse.jgit.lib.Config;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.treewalk.filter.AndTreeFilter;
import org.eclipse.jgit.treewalk.filter.TreeFilter;
import org.eclipse.jgit.util.io.NullOutputStream;
import org.jspecify.annotations.Nullable;

/** Computes one {@link TreeDiff} within the limits of {@link DiffService}. */
final class TreeDiffer {
  static final int HEAP_BYTES_PER_EDIT = 40;

  private final ObjectReader reader;
  private final long deadlineNanos = System.nanoTime() + DiffService.TIMEOUT.toNanos();
  private long remainingBytes = DiffService.MAX_TOTAL_BYTES;

  TreeDiffer(ObjectReader reader) {
    this.reader = reader;
  }

  TreeDiff diffTrees(@Nullable ObjectId oldTree, ObjectId newTree, TreeFilter pathFilter)
      throws IOException {
    List<FileChange> changes = new ArrayList<>();
    var limit = new TruncatingFilter();
    try (DiffFormatter scanner = new DiffFormatter(NullOutputStream.INSTANCE)) {
      scanner.setReader(reader, new Config());
      scanner.setPathFilter(AndTreeFilter.create(List.of(pathFilter, TreeFilter.ANY_DIFF, limit)));
      scanner.setDetectRenames(true);
      scanner.getRenameDetector().setBigFileThreshold(DiffService.MAX_FILE_BYTES);
      scanner.scan(oldTree, newTree).stream()
          .map(FileChange::from)
          .sorted(Comparator.comparing(FileChange::newPath).thenComparing(FileChange::type))
          .forEach(change -> appendChange(changes, change));
    }
    List<FileDiff> files = new ArrayList<>();
    for (FileChange change : changes) {
      if (files.size() == DiffService.MAX_FILE_COUNT) {
        break;
      }
      files.add(diffFile(change));
    }
    return new TreeDiff(
        List.copyOf(files), changes.size() - files.size() + limit.getOmittedFileCount());
  }

  private FileDiff diffFile(FileChange change) throws IOException {
    long oldSize = readSize(change.oldId(), change.oldMode());
    long newSize = readSize(change.newId(), change.newMode());
    if (Math.max(oldSize, newSize) > DiffService.MAX_FILE_BYTES
        || oldSize + newSize > remainingBytes
        || System.nanoTime() - deadlineNanos > 0) {
      return new FileDiff(change, Content.TOO_LARGE, List.of());
    }
    remainingBytes -= oldSize + newSize;
    byte[] oldBytes = readContent(reader, change.oldId(), change.oldMode());
    byte[] newBytes = readContent(reader, change.newId(), change.newMode());
    if (DiffService.isBinary(oldBytes) || DiffService.isBinary(newBytes)) {
      return new FileDiff(change, Content.BINARY, List.of());
    }
    var oldText = new RawText(oldBytes);
    var newText = new RawText(newBytes);
    WorkingSet workingSet = ReaderMemory.getWorkingSet(reader);
    workingSet.reserveTemporary(BoundedDiff.estimateHeapBytes(oldText, newText));
    EditList edits = new BoundedDiff().diff(RawTextComparator.DEFAULT, oldText, newText);
    workingSet.reserveResult((long) HEAP_BYTES_PER_EDIT * edits.size());
    return new FileDiff(change, Content.TEXT, edits.stream().map(LineEdit::from).toList());
  }

  static byte[] readContent(ObjectReader reader, ObjectId id, FileMode mode) throws IOException {
    return switch (mode.getObjectType()) {
      case Constants.OBJ_BLOB ->
          reader.open(id, Constants.OBJ_BLOB).getCachedBytes(DiffService.MAX_FILE_BYTES);
      case Constants.OBJ_COMMIT -> ("Subproject commit " + id.name() + "\n").getBytes(UTF_8);
      default -> new byte[0];
    };
  }

  private long readSize(ObjectId id, FileMode mode) throws IOException {
    return mode.getObjectType() == Constants.OBJ_BLOB
        ? reader.getObjectSize(id, Constants.OBJ_BLOB)
        : 0;
  }

  /** JGit reports a file that became a symbolic link as a deletion and an addition of one path. */
  private static void appendChange(List<FileChange> changes, FileChange change) {
    boolean changesType =
        change.type() == ChangeType.DELETE
            && !changes.isEmpty()
            && changes.getLast().type() == ChangeType.ADD
            && changes.getLast().newPath().equals(change.oldPath());
    if (!changesType) {
      changes.add(change);
      return;
    }
    FileChange addition = changes.removeLast();
    changes.add(
        new FileChange(
            ChangeType.MODIFY,
            change.oldPath(),
            addition.newPath(),
            change.oldId(),
            addition.newId(),
            change.oldMode(),
            addition.newMode()));
  }
}
