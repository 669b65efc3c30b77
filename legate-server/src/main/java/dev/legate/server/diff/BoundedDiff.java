package dev.legate.server.diff;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.eclipse.jgit.diff.DiffAlgorithm;
import org.eclipse.jgit.diff.Edit;
import org.eclipse.jgit.diff.EditList;
import org.eclipse.jgit.diff.HistogramDiff;
import org.eclipse.jgit.diff.RawText;
import org.eclipse.jgit.diff.RawTextComparator;
import org.eclipse.jgit.diff.Sequence;
import org.eclipse.jgit.diff.SequenceComparator;
import org.eclipse.jgit.diff.Subsequence;
import org.eclipse.jgit.diff.SubsequenceComparator;
import org.jspecify.annotations.Nullable;

/**
 * Compares the exact lines of two {@link RawText}s in bounded time.
 *
 * <p>The histogram algorithm is quadratic when edits are evenly spaced, as in generated files. So a
 * long text is first split at lines that occur once on each side. A part that is still too long
 * becomes a single edit, which is correct but not minimal.
 */
public final class BoundedDiff extends DiffAlgorithm {
  /** Bounds the sum, over the compared parts, of the product of their line counts. */
  private static final long MAX_COST = 5000L * 5000;

  /** Bounds the memory for finding unique lines. Texts with more lines together are not split. */
  private static final int MAX_INDEXED_LINE_COUNT = 300_000;

  private static final int HEAP_BYTES_PER_INDEXED_LINE = 150;
  private static final int NOT_UNIQUE = -1;

  /** A line on both sides, linked to the previous one of its increasing subsequence. */
  private record Match(int oldIndex, int newIndex, @Nullable Match previous) {}

  @Override
  public <S extends Sequence> EditList diff(
      SequenceComparator<? super S> comparator, S oldText, S newText) {
    return (long) oldText.size() * newText.size() <= MAX_COST
        ? new HistogramDiff().diff(comparator, oldText, newText)
        : diffParts((RawText) oldText, (RawText) newText);
  }

  @Override
  public <S extends Sequence> EditList diffNonCommon(
      SequenceComparator<? super S> comparator, S oldText, S newText) {
    return diff(comparator, oldText, newText);
  }

  static long estimateHeapBytes(RawText oldText, RawText newText) {
    return (long) HEAP_BYTES_PER_INDEXED_LINE
        * Math.min(MAX_INDEXED_LINE_COUNT, oldText.size() + newText.size());
  }

  private static EditList diffParts(RawText oldText, RawText newText) {
    SubsequenceComparator<RawText> comparator =
        new SubsequenceComparator<>(RawTextComparator.DEFAULT);
    Subsequence<RawText> oldLines = new Subsequence<>(oldText, 0, oldText.size());
    Subsequence<RawText> newLines = new Subsequence<>(newText, 0, newText.size());
    EditList edits = new EditList();
    long remainingCost = MAX_COST;
    for (Edit untrimmed : splitAtUniqueLines(oldText, newText)) {
      Edit part = comparator.reduceCommonStartEnd(oldLines, newLines, untrimmed);
      if (estimateCost(part) > remainingCost) {
        edits.add(part);
      } else {
        remainingCost -= estimateCost(part);
        Subsequence<RawText> oldPart = Subsequence.a(oldText, part);
        Subsequence<RawText> newPart = Subsequence.b(newText, part);
        edits.addAll(
            Subsequence.toBase(
                new HistogramDiff().diff(comparator, oldPart, newPart), oldPart, newPart));
      }
    }
    return edits;
  }

  /** Returns the parts between the longest sequence of unique lines that is in the same order. */
  private static List<Edit> splitAtUniqueLines(RawText oldText, RawText newText) {
    if (oldText.size() + newText.size() > MAX_INDEXED_LINE_COUNT) {
      return List.of(new Edit(0, oldText.size(), 0, newText.size()));
    }
    Map<ByteBuffer, Integer> newIndexes = indexUniqueLines(newText);
    // For each length, the increasing subsequence with the smallest last index in the new text.
    NavigableMap<Integer, Match> tails = new TreeMap<>();
    indexUniqueLines(oldText)
        .forEach((line, oldIndex) -> {
          Integer newIndex = newIndexes.get(line);
          if (newIndex != null) {
            Map.Entry<Integer, Match> previous = tails.lowerEntry(newIndex);
            tails.tailMap(newIndex, false).pollFirstEntry();
            tails.put(
                newIndex,
                new Match(oldIndex, newIndex, previous == null ? null : previous.getValue()));
          }
        });

    List<Edit> parts = new ArrayList<>();
    int oldEnd = oldText.size();
    int newEnd = newText.size();
    Match match = tails.isEmpty() ? null : tails.lastEntry().getValue();
    for (; match != null; match = match.previous()) {
      parts.add(new Edit(match.oldIndex() + 1, oldEnd, match.newIndex() + 1, newEnd));
      oldEnd = match.oldIndex();
      newEnd = match.newIndex();
    }
    parts.add(new Edit(0, oldEnd, 0, newEnd));
    return parts.reversed();
  }

  /** Omits the last line, whose terminator may be missing. */
  private static Map<ByteBuffer, Integer> indexUniqueLines(RawText text) {
    Map<ByteBuffer, Integer> indexes = new LinkedHashMap<>();
    for (int index = 0; index < text.size() - 1; index++) {
      indexes.merge(text.getRawString(index), index, (_, _) -> NOT_UNIQUE);
    }
    indexes.values().removeIf(index -> index == NOT_UNIQUE);
    return indexes;
  }

  private static long estimateCost(Edit region) {
    return (long) region.getLengthA() * region.getLengthB();
  }
}
