package dev.legate.server.merge.threeway;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.eclipse.jgit.diff.Edit;
import org.jspecify.annotations.Nullable;

/** One text of a {@link LineDiff}: an ID for each line, and which lines the other text lacks. */
final class LineSequence {
  private static final int NO_RUN = -1;

  /** Equal lines of both texts have the same ID. */
  final int[] ids;

  private final boolean[] changed;

  LineSequence(List<String> lines, Map<String, Integer> idsByLine) {
    ids =
        lines.stream()
            .mapToInt(line -> idsByLine.computeIfAbsent(line, _ -> idsByLine.size()))
            .toArray();
    changed = new boolean[ids.length];
  }

  void markChanged(int start, int end) {
    Arrays.fill(changed, start, end, true);
  }

  /** Returns the index of the first unchanged line from {@code index} on, or the line count. */
  int skipChanged(int index) {
    int end = index;
    while (end < ids.length && changed[end]) {
      end++;
    }
    return end;
  }

  /**
   * A run of changed lines can shift where the lines around it repeat. This moves each to the last
   * position at which it faces a change of {@code other}, or else to the one that {@code heuristic}
   * chooses, by default the last.
   */
  void normalizeRuns(
      LineSequence other,
      DiffVariant variant,
      @Nullable IndentHeuristic heuristic,
      MergeBudget budget) {
    int[] otherStarts = other.findRunStarts();
    for (Run run = new Run(); run.start < ids.length; run.advance()) {
      if (run.end == run.start) {
        continue;
      }
      int originalStart = run.start;
      int originalEnd = run.end;
      int firstGap = run.absorbNeighbors(budget);
      int facingGap = run.gap;
      while (facingGap >= firstGap && otherStarts[facingGap] == NO_RUN) {
        facingGap--;
      }
      if (facingGap < firstGap) {
        int shift =
            heuristic == null ? 0 : heuristic.chooseShift(run.start, run.end, run.gap - firstGap);
        for (; shift > 0; shift--) {
          run.shiftUp();
        }
        continue;
      }
      while (run.gap > facingGap) {
        run.shiftUp();
      }
      if (variant.refinesShiftedEdits() && (run.start != originalStart || run.end != originalEnd)) {
        int otherStart = otherStarts[run.gap];
        int commonLineCount =
            refineEdit(
                other,
                new Edit(run.start, run.end, otherStart, other.skipChanged(otherStart)),
                budget);
        if (commonLineCount > 0) {
          variant.recordRefinedEdit();
          run.gap += commonLineCount;
          budget.addSteps(other.ids.length);
          otherStarts = other.findRunStarts();
        }
      }
    }
  }

  /** Unmarks the lines that both sides of {@code edit} have, and returns their count. */
  private int refineEdit(LineSequence other, Edit edit, MergeBudget budget) {
    budget.addSteps(edit.getLengthA() + edit.getLengthB());
    Arrays.fill(changed, edit.getBeginA(), edit.getEndA(), false);
    Arrays.fill(other.changed, edit.getBeginB(), edit.getEndB(), false);
    MyersDiff.markChanges(this, other, edit, budget);
    return (int)
        IntStream.range(edit.getBeginA(), edit.getEndA()).filter(index -> !changed[index]).count();
  }

  /** Returns, for each count of unchanged lines, where the changed lines after that many start. */
  private int[] findRunStarts() {
    int[] starts = new int[ids.length + 1];
    Arrays.fill(starts, NO_RUN);
    for (Run run = new Run(); run.start < ids.length; run.advance()) {
      if (run.end > run.start) {
        starts[run.gap] = run.start;
      }
    }
    return starts;
  }

  /** The changed lines, possibly none, that follow the first {@code gap} unchanged ones. */
  private final class Run {
    int gap;
    int start;
    int end = skipChanged(0);

    void advance() {
      gap++;
      start = end + 1;
      end = skipChanged(start);
    }

    /** Joins all runs within reach, stops at the last position, and returns the first one's gap. */
    int absorbNeighbors(MergeBudget budget) {
      int firstGap;
      int length;
      do {
        length = end - start;
        while (start > 0 && ids[start - 1] == ids[end - 1]) {
          shiftUp();
        }
        firstGap = gap;
        while (end < ids.length && ids[start] == ids[end]) {
          shiftDown();
        }
        budget.addSteps(gap - firstGap);
      } while (length != end - start);
      return firstGap;
    }

    void shiftUp() {
      gap--;
      changed[--start] = true;
      changed[--end] = false;
      while (start > 0 && changed[start - 1]) {
        start--;
      }
    }

    void shiftDown() {
      gap++;
      changed[start++] = false;
      changed[end] = true;
      end = skipChanged(end);
    }
  }
}
