package dev.legate.server.merge.threeway;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.eclipse.jgit.diff.Edit;
import org.jspecify.annotations.Nullable;

/**
 * Compares a region in which {@link LineDiff} found no rare common line, by the linear-space
 * algorithm of Myers, "An O(ND) Difference Algorithm and Its Variations", section 4b.
 */
final class MyersDiff {
  /** After this many edits from each end, Git switches to heuristics. */
  private static final int MAX_SEARCH_DEPTH = 256;

  private static final int MAX_FREQUENT_LINE_THRESHOLD = 1024;
  private static final int NEIGHBORHOOD_LINE_COUNT = 100;

  private final Candidates oldLines;
  private final Candidates newLines;
  private final MergeBudget budget;
  private final boolean approximates;

  private MyersDiff(
      LineSequence oldText,
      LineSequence newText,
      Edit region,
      boolean approximates,
      MergeBudget budget) {
    List<Integer> oldIds = Ints.asList(oldText.ids).subList(region.getBeginA(), region.getEndA());
    List<Integer> newIds = Ints.asList(newText.ids).subList(region.getBeginB(), region.getEndB());
    int prefix = countCommonPrefix(oldIds, newIds);
    int suffix =
        Math.min(
            countCommonPrefix(oldIds.reversed(), newIds.reversed()),
            Math.min(oldIds.size(), newIds.size()) - prefix);
    this.oldLines =
        new Candidates(oldText, region.getBeginA(), countMatches(oldIds, newIds), prefix, suffix);
    this.newLines =
        new Candidates(newText, region.getBeginB(), countMatches(newIds, oldIds), prefix, suffix);
    this.budget = budget;
    this.approximates = approximates;
  }

  static void markChanges(
      LineSequence oldText, LineSequence newText, Edit region, MergeBudget budget) {
    new MyersDiff(oldText, newText, region, /* approximates= */ false, budget).compareCandidates();
  }

  /** Compares whole texts, and splits a region with too many edits instead of refusing it. */
  static void markApproximateChanges(
      LineSequence oldText, LineSequence newText, MergeBudget budget) {
    Edit region = new Edit(0, oldText.ids.length, 0, newText.ids.length);
    new MyersDiff(oldText, newText, region, /* approximates= */ true, budget).compareCandidates();
  }

  private void compareCandidates() {
    compareRegion(new Edit(0, oldLines.indexes.length, 0, newLines.indexes.length));
  }

  private static int countCommonPrefix(List<Integer> ids, List<Integer> otherIds) {
    int count = 0;
    while (count < Math.min(ids.size(), otherIds.size())
        && ids.get(count).equals(otherIds.get(count))) {
      count++;
    }
    return count;
  }

  private static int[] countMatches(List<Integer> ids, List<Integer> otherIds) {
    Multiset<Integer> otherCounts = HashMultiset.create(otherIds);
    return ids.stream().mapToInt(otherCounts::count).toArray();
  }

  private void compareRegion(Edit untrimmed) {
    Edit region = trimCommonLines(untrimmed);
    if (region.getType() == Edit.Type.REPLACE) {
      Edit midpoint = findMidpoint(region);
      compareRegion(region.before(midpoint));
      compareRegion(region.after(midpoint));
    } else {
      oldLines.markChanged(region.getBeginA(), region.getEndA());
      newLines.markChanged(region.getBeginB(), region.getEndB());
    }
  }

  private Edit trimCommonLines(Edit region) {
    int prefix = countCommonLines(region, region.getBeginA(), region.getBeginB(), 1);
    Edit rest = region.after(new Edit(region.getBeginA() + prefix, region.getBeginB() + prefix));
    int suffix = countCommonLines(rest, rest.getEndA(), rest.getEndB(), -1);
    return rest.before(new Edit(rest.getEndA() - suffix, rest.getEndB() - suffix));
  }

  /** Counts the equal lines after a position, or before it if {@code direction} is -1. */
  private int countCommonLines(Edit region, int oldIndex, int newIndex, int direction) {
    int maxCount =
        direction > 0
            ? Math.min(region.getEndA() - oldIndex, region.getEndB() - newIndex)
            : Math.min(oldIndex - region.getBeginA(), newIndex - region.getBeginB());
    int count = 0;
    for (int offset = Math.min(direction, 0);
        count < maxCount && oldLines.getId(oldIndex + offset) == newLines.getId(newIndex + offset);
        offset += direction) {
      count++;
    }
    budget.addSteps(count + 1);
    return count;
  }

  /** Returns an empty edit at the position where the searches from both ends meet. */
  private Edit findMidpoint(Edit region) {
    Search forward = new Search(region, region.getBeginA(), region.getBeginB(), 1);
    Search backward = new Search(region, region.getEndA(), region.getEndB(), -1);
    while (forward.depth < MAX_SEARCH_DEPTH) {
      Edit midpoint = forward.advanceToward(backward);
      if (midpoint == null) {
        midpoint = backward.advanceToward(forward);
      }
      if (midpoint != null) {
        return midpoint;
      }
    }
    if (approximates) {
      Edit forwardEnd = forward.findFurthestPosition();
      Edit backwardEnd = backward.findFurthestPosition();
      return forward.measureProgress(forwardEnd) > backward.measureProgress(backwardEnd)
          ? forwardEnd
          : backwardEnd;
    }
    throw new MergeLimitException(
        "a passage of repeated lines has more than %d edits".formatted(2 * MAX_SEARCH_DEPTH));
  }

  /** The furthest old index on each diagonal (old minus new index) after {@code depth} edits. */
  private final class Search {
    private final Edit region;
    private final int direction;
    private final int startDiagonal;
    private final int[] oldIndexes = new int[2 * MAX_SEARCH_DEPTH + 1];
    private int depth;

    Search(Edit region, int oldIndex, int newIndex, int direction) {
      this.region = region;
      this.direction = direction;
      this.startDiagonal = oldIndex - newIndex;
      oldIndexes[toSlot(startDiagonal)] = oldIndex;
    }

    @Nullable Edit advanceToward(Search opposite) {
      for (int offset = depth + 1; offset >= -depth - 1; offset -= 2) {
        int diagonal = startDiagonal + offset;
        if (isInRegion(diagonal)) {
          int oldIndex = applyBestEdit(diagonal);
          oldIndex +=
              direction * countCommonLines(region, oldIndex, oldIndex - diagonal, direction);
          oldIndexes[toSlot(diagonal)] = oldIndex;
          if (opposite.hasReached(diagonal)
              && direction * (oldIndex - opposite.getOldIndex(diagonal)) >= 0) {
            return new Edit(oldIndex, oldIndex - diagonal);
          }
        }
      }
      depth++;
      return null;
    }

    Edit findFurthestPosition() {
      return IntStream.rangeClosed(-depth, depth)
          .map(offset -> startDiagonal - offset)
          .filter(this::hasReached)
          .mapToObj(this::getPositionInRegion)
          .max(Comparator.comparingInt(this::measureProgress))
          .orElseThrow();
    }

    int measureProgress(Edit position) {
      Edit passed = direction > 0 ? region.before(position) : region.after(position);
      return passed.getLengthA() + passed.getLengthB();
    }

    private Edit getPositionInRegion(int diagonal) {
      int oldIndex =
          Math.clamp(
              getOldIndex(diagonal),
              Math.max(region.getBeginA(), region.getBeginB() + diagonal),
              Math.min(region.getEndA(), region.getEndB() + diagonal));
      return new Edit(oldIndex, oldIndex - diagonal);
    }

    /** Returns the old index after the deletion or insertion that gets furthest on a diagonal. */
    private int applyBestEdit(int diagonal) {
      int beforeDeletion = diagonal - direction;
      int beforeInsertion = diagonal + direction;
      boolean deletes =
          !hasReached(beforeInsertion)
              || (hasReached(beforeDeletion)
                  && direction * (getOldIndex(beforeDeletion) - getOldIndex(beforeInsertion)) >= 0);
      return deletes ? getOldIndex(beforeDeletion) + direction : getOldIndex(beforeInsertion);
    }

    private boolean hasReached(int diagonal) {
      int distance = Math.abs(diagonal - startDiagonal);
      return distance <= depth && (depth - distance) % 2 == 0 && isInRegion(diagonal);
    }

    private boolean isInRegion(int diagonal) {
      return diagonal >= region.getBeginA() - region.getEndB()
          && diagonal <= region.getEndA() - region.getBeginB();
    }

    private int getOldIndex(int diagonal) {
      return oldIndexes[toSlot(diagonal)];
    }

    private int toSlot(int diagonal) {
      return diagonal - startDiagonal + MAX_SEARCH_DEPTH;
    }
  }

  /** The lines of a region that take part in the search. The others are marked as changed. */
  private static final class Candidates {
    private final LineSequence text;
    private final int[] indexes;

    /**
     * {@code regionCounts} says how often each line from {@code regionStart} is in the other
     * region. The first {@code prefix} and the last {@code suffix} lines are unchanged.
     */
    Candidates(LineSequence text, int regionStart, int[] regionCounts, int prefix, int suffix) {
      int start = regionStart + prefix;
      int[] matchCounts = Arrays.copyOfRange(regionCounts, prefix, regionCounts.length - suffix);
      // The least power of two whose square exceeds the line count.
      int threshold = 1 << ((33 - Integer.numberOfLeadingZeros(regionCounts.length)) / 2);
      IntStream.Builder selected = IntStream.builder();
      for (int index = 0; index < matchCounts.length; index++) {
        if (isDiscarded(matchCounts, index, Math.min(threshold, MAX_FREQUENT_LINE_THRESHOLD))) {
          text.markChanged(start + index, start + index + 1);
        } else {
          selected.add(start + index);
        }
      }
      this.text = text;
      this.indexes = selected.build().toArray();
    }

    int getId(int position) {
      return text.ids[indexes[position]];
    }

    void markChanged(int start, int end) {
      Arrays.stream(indexes, start, end).forEach(index -> text.markChanged(index, index + 1));
    }

    /** Discards a line without a match, and a frequent line amid mostly unmatched ones. */
    private static boolean isDiscarded(int[] matchCounts, int index, int frequentThreshold) {
      if (matchCounts[index] < frequentThreshold) {
        return matchCounts[index] == 0;
      }
      int unmatchedCount = 0;
      int frequentCount = 0;
      for (int direction : new int[] {-1, 1}) {
        int previousUnmatchedCount = unmatchedCount;
        for (int neighbor = index;
            neighbor >= 0
                && neighbor < matchCounts.length
                && Math.abs(neighbor - index) <= NEIGHBORHOOD_LINE_COUNT;
            neighbor += direction) {
          if (matchCounts[neighbor] == 0) {
            unmatchedCount++;
          } else if (matchCounts[neighbor] >= frequentThreshold) {
            frequentCount++;
          } else {
            break;
          }
        }
        if (unmatchedCount == previousUnmatchedCount) {
          return false;
        }
      }
      return unmatchedCount > 3 * frequentCount;
    }
  }
}
