package dev.legate.server.diff;

import dev.legate.server.diff.FileDiff.Content;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import org.eclipse.jgit.diff.DiffEntry.ChangeType;
import org.jspecify.annotations.Nullable;

/**
 * Separates the author's edits from the target branch's in a diff between two revisions.
 *
 * <p>An edit is attributed to the rebase only if the diff between the two bases has the same edit,
 * on lines that neither revision touches. So a conflict resolution is always shown, and an
 * ambiguous alignment shows too much, never too little.
 *
 * <p>A revision that overrides a change of the target may leave no trace of that between the heads.
 * Such a file is shown against the new base, which is the change that a merge makes.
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
        touchedPaths.addAll(listPaths(file));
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
  List<FileDiff> apply(TreeDiff headDiff, TreeDiff baseDiff) {
    Map<String, FileDiff> baseFiles = indexByPath(baseDiff);
    Map<String, FileDiff> shownFiles = new TreeMap<>();
    Set<FileChange> keptChanges = new HashSet<>();
    for (FileDiff file : headDiff.files()) {
      FileDiff upstream = findUpstream(file.change(), baseFiles);
      FileDiff marked = upstream == null ? file : markRebaseEdits(file, upstream);
      if (upstream != null && containsChange(marked, upstream)) {
        keptChanges.add(upstream.change());
      }
      if (upstream == null || hasOtherChange(marked, upstream)) {
        shownFiles.put(file.path(), marked);
      }
    }
    Set<String> overriddenPaths = new HashSet<>();
    for (FileDiff upstream : baseDiff.files()) {
      if (!keptChanges.contains(upstream.change())) {
        overriddenPaths.addAll(listPaths(upstream));
      }
    }
    for (FileDiff own : newRevisionFiles.values()) {
      if (listPaths(own).stream().anyMatch(overriddenPaths::contains)) {
        shownFiles.put(own.path(), own.markAgainstBase());
      }
    }
    return List.copyOf(shownFiles.values());
  }

  /** Returns the change between the bases of the file that has {@code change} between the heads. */
  private @Nullable FileDiff findUpstream(FileChange change, Map<String, FileDiff> baseFiles) {
    FileDiff upstream = baseFiles.get(getBasePath(newRevisionFiles, change.newPath()));
    return upstream != null
            && upstream.change().oldPath().equals(getBasePath(oldRevisionFiles, change.oldPath()))
        ? upstream
        : null;
  }

  private FileDiff markRebaseEdits(FileDiff file, FileDiff upstream) {
    FileDiff oldOwn = oldRevisionFiles.get(file.change().oldPath());
    FileDiff newOwn = newRevisionFiles.get(file.change().newPath());
    if (!isText(oldOwn) || !isText(newOwn)) {
      return file;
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
    return new FileDiff(file.change(), file.content(), edits);
  }

  private static boolean containsChange(FileDiff marked, FileDiff upstream) {
    FileChange change = marked.change();
    FileChange expected = upstream.change();
    boolean hasContent =
        isText(upstream)
            ? marked.edits().stream().filter(LineEdit::fromRebase).count()
                == upstream.edits().size()
            : change.newId().equals(expected.newId());
    return hasContent
        && (expected.oldMode().equals(expected.newMode())
            || change.newMode().equals(expected.newMode()))
        && (expected.type() == ChangeType.MODIFY || hasSameTypeAndPaths(marked, upstream));
  }

  private static boolean hasOtherChange(FileDiff marked, FileDiff upstream) {
    FileChange change = marked.change();
    boolean hasUpstreamModes =
        change.oldMode().equals(upstream.change().oldMode())
            && change.newMode().equals(upstream.change().newMode());
    return !marked.edits().stream().allMatch(LineEdit::fromRebase)
        || (!isText(marked) && !change.oldId().equals(change.newId()))
        || (change.changesMode() && !hasUpstreamModes)
        || (change.type() != ChangeType.MODIFY && !hasSameTypeAndPaths(marked, upstream));
  }

  private static boolean hasSameTypeAndPaths(FileDiff left, FileDiff right) {
    return left.change().type() == right.change().type()
        && listPaths(left).equals(listPaths(right));
  }

  private static String getBasePath(Map<String, FileDiff> revisionFiles, String headPath) {
    FileDiff own = revisionFiles.get(headPath);
    return own == null ? headPath : own.change().oldPath();
  }

  private static List<String> listPaths(FileDiff file) {
    return List.of(file.change().oldPath(), file.change().newPath());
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
