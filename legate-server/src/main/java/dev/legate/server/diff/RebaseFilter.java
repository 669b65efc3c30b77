package dev.legate.server.diff;

import dev.legate.server.diff.FileDiff.Content;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import org.eclipse.jgit.diff.DiffEntry.ChangeType;
import org.jspecify.annotations.Nullable;

/**
 * Separates the author's edits from the target branch's in a diff between two revisions.
 *
 * <p>An edit is attributed to the rebase only if the diff between the two bases has the same edit,
 * on lines that neither revision touches. So a conflict resolution is always shown, and an
 * ambiguous alignment shows too much, never too little.
 */
final class RebaseFilter {
  private final Map<String, FileDiff> oldRevisionFiles;
  private final Map<String, FileDiff> newRevisionFiles;
  private final Set<String> touchedPaths = new HashSet<>();

  RebaseFilter(TreeDiff oldRevision, TreeDiff newRevision) {
    oldRevisionFiles = indexByPath(oldRevision);
    newRevisionFiles = indexByPath(newRevision);
    for (TreeDiff revision : List.of(oldRevision, newRevision)) {
      for (FileDiff file : revision.files()) {
        touchedPaths.add(file.change().oldPath());
        touchedPaths.add(file.change().newPath());
      }
    }
  }

  /** Returns the paths that either revision changes. Any other difference is the rebase's. */
  Set<String> touchedPaths() {
    return touchedPaths;
  }

  /**
   * Marks the edits of {@code headDiff} that {@code baseDiff} explains; omits files with no other.
   */
  TreeDiff apply(TreeDiff headDiff, TreeDiff baseDiff) {
    Map<String, FileDiff> baseFiles = indexByPath(baseDiff);
    return new TreeDiff(
        headDiff.files().stream().flatMap(file -> filterFile(file, baseFiles).stream()).toList(),
        headDiff.truncated());
  }

  private Optional<FileDiff> filterFile(FileDiff file, Map<String, FileDiff> baseFiles) {
    FileChange change = file.change();
    FileDiff oldOwn = oldRevisionFiles.get(change.oldPath());
    FileDiff newOwn = newRevisionFiles.get(change.newPath());
    FileDiff upstream =
        baseFiles.get(newOwn == null ? change.newPath() : newOwn.change().oldPath());
    String oldBasePath = oldOwn == null ? change.oldPath() : oldOwn.change().oldPath();
    if (upstream == null
        || !upstream.change().oldPath().equals(oldBasePath)
        || !isText(file)
        || !isText(oldOwn)
        || !isText(newOwn)) {
      return Optional.of(file);
    }

    Set<LineEdit> rebaseEdits = new HashSet<>();
    OffsetCursor oldOffsets = new OffsetCursor(oldOwn);
    OffsetCursor newOffsets = new OffsetCursor(newOwn);
    for (LineEdit edit : upstream.edits()) {
      OptionalInt oldOffset = oldOffsets.findOffset(edit.oldStart(), edit.oldEnd());
      OptionalInt newOffset = newOffsets.findOffset(edit.newStart(), edit.newEnd());
      if (oldOffset.isPresent() && newOffset.isPresent()) {
        rebaseEdits.add(shiftEdit(edit, oldOffset.getAsInt(), newOffset.getAsInt()));
      }
    }
    List<LineEdit> edits =
        file.edits().stream()
            .map(edit -> rebaseEdits.contains(edit) ? edit.markFromRebase() : edit)
            .toList();
    boolean onlyRebase =
        change.type() == ChangeType.MODIFY
            && !change.changesMode()
            && edits.stream().allMatch(LineEdit::fromRebase);
    return onlyRebase ? Optional.empty() : Optional.of(new FileDiff(change, file.content(), edits));
  }

  private static boolean isText(@Nullable FileDiff file) {
    return file == null || file.content() == Content.TEXT;
  }

  private static LineEdit shiftEdit(LineEdit edit, int oldOffset, int newOffset) {
    return new LineEdit(
        edit.oldStart() + oldOffset,
        edit.oldEnd() + oldOffset,
        edit.newStart() + newOffset,
        edit.newEnd() + newOffset,
        false);
  }

  private static Map<String, FileDiff> indexByPath(TreeDiff diff) {
    Map<String, FileDiff> files = new HashMap<>();
    diff.files().forEach(file -> files.put(file.path(), file));
    return files;
  }

  /** Maps ascending line ranges of a revision's base to its head. */
  private static final class OffsetCursor {
    private final List<LineEdit> edits;
    private int index;
    private int offset;

    OffsetCursor(@Nullable FileDiff file) {
      edits = file == null ? List.of() : file.edits();
    }

    /** Returns how far the lines {@code [start, end)} moved, or empty if an edit overlaps them. */
    OptionalInt findOffset(int start, int end) {
      while (index < edits.size() && edits.get(index).oldEnd() <= start) {
        LineEdit edit = edits.get(index++);
        offset = edit.newEnd() - edit.oldEnd();
      }
      boolean overlaps = index < edits.size() && edits.get(index).oldStart() < end;
      return overlaps ? OptionalInt.empty() : OptionalInt.of(offset);
    }
  }
}
