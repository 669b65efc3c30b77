package dev.legate.server.merge.threeway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.ArrayList;
import java.util.List;
import org.eclipse.jgit.diff.DiffAlgorithm;
import org.eclipse.jgit.diff.EditList;
import org.eclipse.jgit.diff.RawText;
import org.eclipse.jgit.diff.Sequence;
import org.eclipse.jgit.diff.SequenceComparator;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.lib.Repository;
import org.eclipse.jgit.util.RawParseUtils;

/** Compares the exact lines of two {@link RawText}s, with the edits of {@code git blame}. */
public final class BlameDiff extends DiffAlgorithm {
  /** For two texts with more lines, Git has further heuristics. */
  private static final int MAX_LINE_COUNT = 65_000;

  private static final int MAX_BYTES = 8 << 20;
  private static final int HEAP_BYTES_PER_LINE = 200;
  private static final int TAIL_BLOCK_BYTES = 1024;

  private final Repository repository;
  private final DiffAlgorithm largeTextDiff;
  private final Runnable deadlineCheck;

  /** {@code deadlineCheck} runs before each comparison. */
  public BlameDiff(Repository repository, DiffAlgorithm largeTextDiff, Runnable deadlineCheck) {
    this.repository = repository;
    this.largeTextDiff = largeTextDiff;
    this.deadlineCheck = deadlineCheck;
  }

  @Override
  public <S extends Sequence> EditList diff(
      SequenceComparator<? super S> comparator, S oldText, S newText) {
    deadlineCheck.run();
    byte[] oldBytes = ((RawText) oldText).getRawContent();
    byte[] newBytes = ((RawText) newText).getRawContent();
    long lineCount = (long) oldText.size() + newText.size();
    long byteCount = (long) oldBytes.length + newBytes.length;
    if (lineCount > MAX_LINE_COUNT || byteCount > MAX_BYTES) {
      return largeTextDiff.diff(comparator, oldText, newText);
    }
    try (ObjectReader reader = repository.newObjectReader()) {
      MergeBudget budget = new MergeBudget(reader);
      budget.recordTransientBytes(HEAP_BYTES_PER_LINE * lineCount + byteCount);
      int tailLength = measureIgnoredTail(oldBytes, newBytes);
      EditList edits = new EditList();
      edits.addAll(
          LineDiff.listMyersEdits(
              splitLines(oldBytes, tailLength), splitLines(newBytes, tailLength), budget));
      return edits;
    }
  }

  @Override
  public <S extends Sequence> EditList diffNonCommon(
      SequenceComparator<? super S> comparator, S oldText, S newText) {
    return diff(comparator, oldText, newText);
  }

  /** Git cuts the common end off in blocks, and then restores the rest of the line that it cut. */
  private static int measureIgnoredTail(byte[] oldBytes, byte[] newBytes) {
    int length = 0;
    while (length < Math.min(oldBytes.length, newBytes.length)
        && oldBytes[oldBytes.length - 1 - length] == newBytes[newBytes.length - 1 - length]) {
      length++;
    }
    int cutIndex = oldBytes.length - length + length % TAIL_BLOCK_BYTES;
    return oldBytes.length - RawParseUtils.nextLF(oldBytes, cutIndex);
  }

  private static List<String> splitLines(byte[] bytes, int tailLength) {
    List<String> lines = new ArrayList<>();
    for (int start = 0; start < bytes.length - tailLength; start += lines.getLast().length()) {
      lines.add(new String(bytes, start, RawParseUtils.nextLF(bytes, start) - start, ISO_8859_1));
    }
    return lines;
  }
}
