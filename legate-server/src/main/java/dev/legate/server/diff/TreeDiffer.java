package dev.legate.server.diff;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.legate.server.diff.FileDiff.Content;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.eclipse.jgit.diff.DiffEntry;
import org.eclipse.jgit.diff.DiffEntry.ChangeType;
import org.eclipse.jgit.diff.DiffFormatter;
import org.eclipse.jgit.diff.HistogramDiff;
import org.eclipse.jgit.diff.RawText;
import org.eclipse.jgit.diff.RawTextComparator;
import org.eclipse.jgit.lib.Config;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.treewalk.filter.TreeFilter;
import org.eclipse.jgit.util.io.NullOutputStream;
import org.jspecify.annotations.Nullable;

/** Computes one {@link TreeDiff} within the limits of {@link DiffService}. */
final class TreeDiffer {
  /** Myers, the fallback for highly repetitive text, is quadratic in the line count. */
  private static final int MAX_MYERS_LINE_COUNT = 10_000;

  private final ObjectReader reader;
  private long remainingBytes = DiffService.MAX_TOTAL_BYTES;

  TreeDiffer(ObjectReader reader) {
    this.reader = reader;
  }

  TreeDiff diffTrees(@Nullable ObjectId oldTree, ObjectId newTree, TreeFilter pathFilter)
      throws IOException {
    Map<String, FileChange> changes = new TreeMap<>();
    try (DiffFormatter scanner = new DiffFormatter(NullOutputStream.INSTANCE)) {
      scanner.setReader(reader, new Config());
      scanner.setPathFilter(pathFilter);
      scanner.setDetectRenames(true);
      scanner.getRenameDetector().setBigFileThreshold(DiffService.MAX_FILE_BYTES);
      for (DiffEntry entry : scanner.scan(oldTree, newTree)) {
        FileChange change = FileChange.from(entry);
        changes.merge(change.newPath(), change, TreeDiffer::joinTypeChange);
      }
    }
    List<FileDiff> files = new ArrayList<>();
    for (FileChange change : changes.values()) {
      if (files.size() == DiffService.MAX_FILE_COUNT) {
        break;
      }
      files.add(diffFile(change));
    }
    return new TreeDiff(List.copyOf(files), files.size() < changes.size());
  }

  FileDiff diffFile(FileChange change) throws IOException {
    long oldSize = readSize(change.oldId(), change.oldMode());
    long newSize = readSize(change.newId(), change.newMode());
    if (Math.max(oldSize, newSize) > DiffService.MAX_FILE_BYTES
        || oldSize + newSize > remainingBytes) {
      return new FileDiff(change, Content.TOO_LARGE, List.of());
    }
    remainingBytes -= oldSize + newSize;
    byte[] oldBytes = readContent(reader, change.oldId(), change.oldMode());
    byte[] newBytes = readContent(reader, change.newId(), change.newMode());
    if (DiffService.isBinary(oldBytes) || DiffService.isBinary(newBytes)) {
      return new FileDiff(change, Content.BINARY, List.of());
    }
    return new FileDiff(
        change, Content.TEXT, computeEdits(new RawText(oldBytes), new RawText(newBytes)));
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

  private static List<LineEdit> computeEdits(RawText oldText, RawText newText) {
    HistogramDiff algorithm = new HistogramDiff();
    if (oldText.size() + newText.size() > MAX_MYERS_LINE_COUNT) {
      algorithm.setFallbackAlgorithm(null);
    }
    return algorithm.diff(RawTextComparator.DEFAULT, oldText, newText).stream()
        .map(edit ->
            new LineEdit(edit.getBeginA(), edit.getEndA(), edit.getBeginB(), edit.getEndB(), false))
        .toList();
  }

  /** JGit reports a file that became a symbolic link as a deletion and an addition of one path. */
  private static FileChange joinTypeChange(FileChange first, FileChange second) {
    FileChange deletion = first.type() == ChangeType.DELETE ? first : second;
    FileChange addition = first.type() == ChangeType.DELETE ? second : first;
    return new FileChange(
        ChangeType.MODIFY,
        deletion.oldPath(),
        addition.newPath(),
        deletion.oldId(),
        addition.newId(),
        deletion.oldMode(),
        addition.newMode());
  }
}
