package dev.legate.server.merge.threeway;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import org.eclipse.jgit.diff.Edit;

/** Merges the lines of three texts. Each line includes its terminator. */
final class TextMerge {
  /** Conflicts with at most this many lines between them are written as one. */
  private static final int MAX_JOINED_GAP_LINE_COUNT = 3;

  /** The lines before, between and after the two sides of a conflict, without terminators. */
  record Markers(String start, String separator, String end) {}

  private enum Resolution {
    OURS,
    THEIRS,
    CONFLICT
  }

  /** A changed passage. In {@code range}, A is our lines and B is theirs. */
  private record Chunk(Resolution resolution, Edit range) {}

  private final Versions<List<String>> lines;
  private final DiffVariant variant;
  private final MergeBudget budget;
  private final List<Chunk> chunks = new ArrayList<>();
  private boolean unionExact = true;

  TextMerge(Versions<List<String>> lines, DiffVariant variant, MergeBudget budget) {
    this.variant = variant;
    this.lines = lines;
    this.budget = budget;
    EditQueue ours = new EditQueue(LineDiff.listEdits(lines.base(), lines.ours(), variant, budget));
    EditQueue theirs =
        new EditQueue(LineDiff.listEdits(lines.base(), lines.theirs(), variant, budget));
    while (!ours.edits.isEmpty() || !theirs.edits.isEmpty()) {
      addNextChunk(ours, theirs);
    }
  }

  boolean hasConflict() {
    return chunks.stream().anyMatch(chunk -> chunk.resolution() == Resolution.CONFLICT);
  }

  /**
   * Returns whether the union of the conflicts has only the two sides' edits. Otherwise it keeps a
   * line that one side removed, or repeats the lines between two conflicts.
   */
  boolean isUnionExact() {
    return unionExact;
  }

  /** Returns the merged text, with our lines and then theirs for each conflict. */
  String formatText(Optional<Markers> markers) {
    StringBuilder text = new StringBuilder();
    int ourIndex = 0;
    for (Chunk chunk : narrowConflicts()) {
      Edit range = chunk.range();
      lines.ours().subList(ourIndex, range.getBeginA()).forEach(text::append);
      text.append(
          switch (chunk.resolution()) {
            case OURS -> getOurText(range);
            case THEIRS -> getTheirText(range);
            case CONFLICT -> formatConflict(range, markers);
          });
      ourIndex = range.getEndA();
    }
    lines.ours().subList(ourIndex, lines.ours().size()).forEach(text::append);
    return text.toString();
  }

  /** Consumes the next edit and all that overlap or adjoin it in the base. */
  private void addNextChunk(EditQueue ours, EditQueue theirs) {
    int end = Math.min(ours.getNextStart(), theirs.getNextStart());
    int start = end;
    int ourStart = end + ours.lineOffset;
    int theirStart = end + theirs.lineOffset;
    List<Edit> ourEdits = new ArrayList<>();
    List<Edit> theirEdits = new ArrayList<>();
    while (Math.min(ours.getNextStart(), theirs.getNextStart()) <= end) {
      boolean isOurs = ours.getNextStart() <= end;
      Edit edit = (isOurs ? ours : theirs).removeNext();
      (isOurs ? ourEdits : theirEdits).add(edit);
      end = Math.max(end, edit.getEndA());
    }
    Edit range = new Edit(ourStart, end + ours.lineOffset, theirStart, end + theirs.lineOffset);
    if (ourEdits.isEmpty()) {
      chunks.add(new Chunk(Resolution.THEIRS, range));
    } else if (!theirEdits.isEmpty() && !getOurText(range).equals(getTheirText(range))) {
      unionExact &=
          countRemovedLines(ourEdits) == end - start
              && countRemovedLines(theirEdits) == end - start
              && !joinsPreviousConflict(chunks, range);
      chunks.add(new Chunk(Resolution.CONFLICT, range));
    } else if (!replaceSameLines(ourEdits, theirEdits)) {
      chunks.add(new Chunk(Resolution.OURS, range));
    }
  }

  private static int countRemovedLines(List<Edit> edits) {
    return edits.stream().mapToInt(Edit::getLengthA).sum();
  }

  /** An edit that both sides made gets no chunk, so the conflicts around it can be joined. */
  private static boolean replaceSameLines(List<Edit> ourEdits, List<Edit> theirEdits) {
    return !theirEdits.isEmpty()
        && ourEdits.getFirst().getBeginA() == theirEdits.getFirst().getBeginA()
        && ourEdits.getFirst().getEndA() == theirEdits.getFirst().getEndA();
  }

  /** Returns the chunks with each conflict reduced to the lines in which the sides differ. */
  private List<Chunk> narrowConflicts() {
    List<Chunk> narrowed = new ArrayList<>();
    for (Chunk chunk : chunks) {
      if (chunk.resolution() != Resolution.CONFLICT) {
        narrowed.add(chunk);
        continue;
      }
      Edit range = chunk.range();
      for (Edit edit :
          LineDiff.listEdits(getOurLines(range), getTheirLines(range), variant, budget)) {
        appendConflict(
            narrowed,
            new Edit(
                range.getBeginA() + edit.getBeginA(),
                range.getBeginA() + edit.getEndA(),
                range.getBeginB() + edit.getBeginB(),
                range.getBeginB() + edit.getEndB()));
      }
    }
    return narrowed;
  }

  private static boolean joinsPreviousConflict(List<Chunk> chunks, Edit range) {
    return !chunks.isEmpty()
        && chunks.getLast().resolution() == Resolution.CONFLICT
        && range.getBeginA() - chunks.getLast().range().getEndA() <= MAX_JOINED_GAP_LINE_COUNT;
  }

  private static void appendConflict(List<Chunk> chunks, Edit range) {
    Edit first = joinsPreviousConflict(chunks, range) ? chunks.removeLast().range() : range;
    chunks.add(
        new Chunk(
            Resolution.CONFLICT,
            new Edit(first.getBeginA(), range.getEndA(), first.getBeginB(), range.getEndB())));
  }

  private String formatConflict(Edit range, Optional<Markers> markers) {
    boolean usesCrlf =
        !lines.base().isEmpty()
            && lines.base().getFirst().endsWith("\r\n")
            && !followsBareLineFeed(lines.ours(), range.getBeginA())
            && !followsBareLineFeed(lines.theirs(), range.getBeginB());
    String terminator = usesCrlf ? "\r\n" : "\n";
    String ourText = terminateText(getOurText(range), terminator);
    if (markers.isEmpty()) {
      return ourText + getTheirText(range);
    }
    return String.join(
        terminator,
        markers.get().start(),
        ourText + markers.get().separator(),
        terminateText(getTheirText(range), terminator) + markers.get().end(),
        "");
  }

  /** Tests the line before {@code index}, or the first line for index 0. */
  private static boolean followsBareLineFeed(List<String> text, int index) {
    String line = text.isEmpty() ? "" : text.get(Math.max(index - 1, 0));
    return line.endsWith("\n") && !line.endsWith("\r\n");
  }

  private static String terminateText(String text, String terminator) {
    return text.isEmpty() || text.endsWith("\n") ? text : text + terminator;
  }

  private List<String> getOurLines(Edit range) {
    return lines.ours().subList(range.getBeginA(), range.getEndA());
  }

  private List<String> getTheirLines(Edit range) {
    return lines.theirs().subList(range.getBeginB(), range.getEndB());
  }

  private String getOurText(Edit range) {
    return String.join("", getOurLines(range));
  }

  private String getTheirText(Edit range) {
    return String.join("", getTheirLines(range));
  }

  /** The remaining edits of one side. */
  private static final class EditQueue {
    private final Deque<Edit> edits;

    /** The side's index minus the base's, for the lines after the removed edits. */
    private int lineOffset;

    EditQueue(List<Edit> edits) {
      this.edits = new ArrayDeque<>(edits);
    }

    int getNextStart() {
      return edits.isEmpty() ? Integer.MAX_VALUE : edits.getFirst().getBeginA();
    }

    Edit removeNext() {
      Edit edit = edits.removeFirst();
      lineOffset = edit.getEndB() - edit.getEndA();
      return edit;
    }
  }
}
