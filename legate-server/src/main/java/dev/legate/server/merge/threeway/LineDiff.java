package dev.legate.server.merge.threeway;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.eclipse.jgit.diff.Edit;

/**
 * The histogram diff, with the edits that Git chooses. JGit's first strips the common start and end
 * and shifts edits differently, which moves merged lines in a text with repeated lines.
 */
final class LineDiff {
  /** A common run is an anchor only if one of its lines occurs at most this often. */
  private static final int MAX_OCCURRENCE_COUNT = 64;

  private static final int NO_INDEX = Integer.MAX_VALUE;

  private final LineSequence oldText;
  private final LineSequence newText;
  private final MergeBudget budget;

  // The index of the old lines of the current region: by line ID, by line ID, by line index.
  private final int[] occurrenceCounts;
  private final int[] firstOccurrences;
  private final int[] nextOccurrences;

  /** Lines that both texts have, and how often the rarest of them occurs in the old region. */
  private record CommonRun(Edit range, int occurrenceCount) {
    static final CommonRun NONE = new CommonRun(new Edit(0, 0), MAX_OCCURRENCE_COUNT + 1);
  }

  private LineDiff(List<String> oldLines, List<String> newLines, MergeBudget budget) {
    Map<String, Integer> idsByLine = new HashMap<>();
    this.oldText = new LineSequence(oldLines, idsByLine);
    this.newText = new LineSequence(newLines, idsByLine);
    this.budget = budget;
    this.occurrenceCounts = new int[idsByLine.size()];
    this.firstOccurrences = new int[idsByLine.size()];
    this.nextOccurrences = new int[oldLines.size()];
  }

  static List<Edit> listEdits(
      List<String> oldLines, List<String> newLines, DiffVariant variant, MergeBudget budget) {
    LineDiff diff = new LineDiff(oldLines, newLines, budget);
    Deque<Edit> regions = new ArrayDeque<>();
    regions.push(new Edit(0, oldLines.size(), 0, newLines.size()));
    while (!regions.isEmpty()) {
      diff.compareRegion(regions.pop()).forEach(regions::push);
    }
    diff.oldText.normalizeRuns(diff.newText, variant, /* heuristic= */ null, budget);
    diff.newText.normalizeRuns(diff.oldText, variant, /* heuristic= */ null, budget);
    return diff.collectEdits();
  }

  /** Returns the edits of Git's default diff, which is Myers's with the indent heuristic. */
  static List<Edit> listMyersEdits(
      List<String> oldLines, List<String> newLines, MergeBudget budget) {
    LineDiff diff = new LineDiff(oldLines, newLines, budget);
    MyersDiff.markApproximateChanges(diff.oldText, diff.newText, budget);
    DiffVariant variant = new DiffVariant(/* refinesShiftedEdits= */ false);
    diff.oldText.normalizeRuns(diff.newText, variant, new IndentHeuristic(oldLines), budget);
    diff.newText.normalizeRuns(diff.oldText, variant, new IndentHeuristic(newLines), budget);
    return diff.collectEdits();
  }

  /** Marks the changed lines of {@code region}, or returns the two regions around its anchor. */
  private List<Edit> compareRegion(Edit region) {
    indexRegion(region);
    CommonRun anchor = findAnchor(region);
    if (anchor.occurrenceCount() <= MAX_OCCURRENCE_COUNT) {
      return List.of(region.before(anchor.range()), region.after(anchor.range()));
    }
    MyersDiff.markChanges(oldText, newText, region, budget);
    return List.of();
  }

  private void indexRegion(Edit region) {
    budget.addSteps(2L * (region.getLengthA() + region.getLengthB()));
    clearIndex(oldText, region.getBeginA(), region.getEndA());
    clearIndex(newText, region.getBeginB(), region.getEndB());
    for (int index = region.getEndA() - 1; index >= region.getBeginA(); index--) {
      int id = oldText.ids[index];
      nextOccurrences[index] = firstOccurrences[id];
      firstOccurrences[id] = index;
      occurrenceCounts[id]++;
    }
  }

  private void clearIndex(LineSequence text, int start, int end) {
    for (int index = start; index < end; index++) {
      occurrenceCounts[text.ids[index]] = 0;
      firstOccurrences[text.ids[index]] = NO_INDEX;
    }
  }

  /** Scans the new lines in order; a run replaces the best so far if it is longer or rarer. */
  private CommonRun findAnchor(Edit region) {
    CommonRun best = CommonRun.NONE;
    int newIndex = region.getBeginB();
    while (newIndex < region.getEndB()) {
      int id = newText.ids[newIndex];
      int oldIndex =
          occurrenceCounts[id] > best.occurrenceCount() ? NO_INDEX : firstOccurrences[id];
      int scannedOldEnd = 0;
      int scannedNewEnd = newIndex + 1;
      for (; oldIndex != NO_INDEX; oldIndex = nextOccurrences[oldIndex]) {
        if (oldIndex >= scannedOldEnd) {
          CommonRun run = extendMatch(region, oldIndex, newIndex);
          scannedOldEnd = run.range().getEndA();
          scannedNewEnd = Math.max(scannedNewEnd, run.range().getEndB());
          if (run.range().getLengthA() > best.range().getLengthA()
              || run.occurrenceCount() < best.occurrenceCount()) {
            best = run;
          }
        }
      }
      newIndex = scannedNewEnd;
    }
    return best;
  }

  private CommonRun extendMatch(Edit region, int oldIndex, int newIndex) {
    int offset = newIndex - oldIndex;
    int minStart = Math.max(region.getBeginA(), region.getBeginB() - offset);
    int maxEnd = Math.min(region.getEndA(), region.getEndB() - offset);
    int start = oldIndex;
    while (start > minStart && oldText.ids[start - 1] == newText.ids[start - 1 + offset]) {
      start--;
    }
    int end = start;
    int occurrenceCount = Integer.MAX_VALUE;
    while (end < maxEnd && oldText.ids[end] == newText.ids[end + offset]) {
      occurrenceCount = Math.min(occurrenceCount, occurrenceCounts[oldText.ids[end++]]);
    }
    budget.addSteps(end - start);
    return new CommonRun(new Edit(start, end, start + offset, end + offset), occurrenceCount);
  }

  private List<Edit> collectEdits() {
    List<Edit> edits = new ArrayList<>();
    int oldIndex = 0;
    int newIndex = 0;
    while (oldIndex <= oldText.ids.length) {
      Edit edit =
          new Edit(
              oldIndex, oldText.skipChanged(oldIndex), newIndex, newText.skipChanged(newIndex));
      if (!edit.isEmpty()) {
        edits.add(edit);
      }
      oldIndex = edit.getEndA() + 1;
      newIndex = edit.getEndB() + 1;
    }
    return edits;
  }
}
