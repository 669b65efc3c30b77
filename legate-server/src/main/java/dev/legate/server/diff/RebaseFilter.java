package dev.legate.server.diff;

import dev.legate.server.diff.FileDiff.Content;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.eclipse.jgit.diff.DiffEntry.ChangeType;
import org.jspecify.annotations.Nullable;

/**
 * Separates the author's edits from the target branch's in a diff between two revisions.
 *
 * <p>A line is attributed to the rebase only if the diff between the two bases adds or deletes it,
 * and its revision does not touch it. So a conflict resolution is always shown, and an ambiguous
 * alignment shows too much, never too little.
 *
 * <p>A revision that overrides a change of the target may leave no trace of that between the heads.
 * Such a file is also shown against the new base, which is the change that a merge makes.
 */
final class RebaseFilter {
  private final Map<String, FileDiff> oldRevisionFiles;
  private final Map<String, FileDiff> newRevisionFiles;
  private final Set<String> touchedPaths = new HashSet<>();

  RebaseFilter(TreeDiff oldRevision, TreeDiff newRevision) {
    oldRevisionFiles = oldRevision.indexByPath();
    newRevisionFiles = newRevision.indexByPath();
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
    Map<String, FileDiff> baseFiles = baseDiff.indexByPath();
    List<FileDiff> shownFiles = new ArrayList<>();
    Set<FileChange> keptChanges = new HashSet<>();
    for (FileDiff file : headDiff.files()) {
      FileDiff upstream = findUpstream(file.change(), baseFiles);
      FileDiff marked = upstream == null ? file : markRebaseEdits(file, upstream);
      if (upstream != null && containsChange(marked, upstream)) {
        keptChanges.add(upstream.change());
      }
      if (upstream == null || hasOtherChange(marked, upstream)) {
        shownFiles.add(marked);
      }
    }
    Set<String> overriddenPaths = new HashSet<>();
    for (FileDiff upstream : baseDiff.files()) {
      if (!keptChanges.contains(upstream.change())) {
        overriddenPaths.addAll(listPaths(upstream));
      }
    }
    return combineDiffs(
        shownFiles,
        newRevisionFiles.values().stream()
            .filter(own -> listPaths(own).stream().anyMatch(overriddenPaths::contains))
            .toList());
  }

  /** Returns the files of both diffs by path, each one between the heads before its supplement. */
  static List<FileDiff> combineDiffs(List<FileDiff> betweenHeads, List<FileDiff> againstBase) {
    List<FileDiff> files = new ArrayList<>(betweenHeads);
    Set<String> paths = betweenHeads.stream().map(FileDiff::path).collect(Collectors.toSet());
    for (FileDiff file : againstBase) {
      files.add(paths.contains(file.path()) ? file.markAsSupplement() : file.markAgainstBase());
    }
    files.sort(Comparator.comparing(FileDiff::path));
    return List.copyOf(files);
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
    BitSet deletedLines = new BitSet();
    BitSet addedLines = new BitSet();
    LineCursor oldLines = new LineCursor(oldOwn);
    LineCursor newLines = new LineCursor(newOwn);
    for (LineEdit edit : upstream.edits()) {
      oldLines.mapLines(edit.oldStart(), edit.oldEnd(), deletedLines);
      newLines.mapLines(edit.newStart(), edit.newEnd(), addedLines);
    }
    List<LineEdit> edits = new ArrayList<>();
    file.edits().forEach(edit -> edits.addAll(splitEdit(edit, deletedLines, addedLines)));
    return new FileDiff(file.change(), file.content(), List.copyOf(edits));
  }

  /** Splits {@code edit} into runs of the target's lines, which are set, and of the author's. */
  private static List<LineEdit> splitEdit(LineEdit edit, BitSet deletedLines, BitSet addedLines) {
    List<LineEdit> runs = new ArrayList<>();
    int oldStart = edit.oldStart();
    int newStart = edit.newStart();
    for (boolean fromRebase = true;
        oldStart < edit.oldEnd() || newStart < edit.newEnd();
        fromRebase = !fromRebase) {
      int oldEnd = findRunEnd(deletedLines, fromRebase, oldStart, edit.oldEnd());
      int newEnd = findRunEnd(addedLines, fromRebase, newStart, edit.newEnd());
      if (oldEnd > oldStart || newEnd > newStart) {
        runs.add(new LineEdit(oldStart, oldEnd, newStart, newEnd, fromRebase));
      }
      oldStart = oldEnd;
      newStart = newEnd;
    }
    return runs;
  }

  private static int findRunEnd(BitSet lines, boolean value, int start, int limit) {
    int end = start;
    while (end < limit && lines.get(end) == value) {
      end++;
    }
    return end;
  }

  private static boolean containsChange(FileDiff marked, FileDiff upstream) {
    FileChange change = marked.change();
    FileChange expected = upstream.change();
    boolean hasContent =
        isText(upstream)
            ? marked.edits().stream()
                    .filter(LineEdit::fromRebase)
                    .mapToInt(edit -> edit.addedCount() + edit.deletedCount())
                    .sum()
                == upstream.additions() + upstream.deletions()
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

  /** Maps ascending line ranges of a revision's base to its head. */
  private static final class LineCursor {
    private final List<LineEdit> edits;
    private int index;
    private int offset;

    LineCursor(@Nullable FileDiff file) {
      edits = file == null ? List.of() : file.edits();
    }

    /** Sets in {@code headLines} those of {@code [start, end)} that the revision keeps. */
    void mapLines(int start, int end, BitSet headLines) {
      for (int line = start; line < end; line++) {
        while (index < edits.size() && edits.get(index).oldEnd() <= line) {
          LineEdit edit = edits.get(index++);
          offset = edit.newEnd() - edit.oldEnd();
        }
        if (index == edits.size() || line < edits.get(index).oldStart()) {
          headLines.set(line + offset);
        }
      }
    }
  }
}
