package dev.legate.server.merge.threeway;

import java.util.List;

/** Positions a run of changed lines by the weights of Git's {@code diff.indentHeuristic}. */
final class IndentHeuristic {
  private static final int BLANK = -1;
  private static final int TAB_WIDTH = 8;
  private static final int MAX_INDENT = 200;
  private static final int MAX_BLANK_COUNT = 20;
  private static final int MAX_SHIFT = 100;

  private static final int INDENT_WEIGHT = 60;
  private static final int BLANK_BEFORE_PENALTY = -30;
  private static final int BLANK_AFTER_PENALTY = -24;
  private static final int FILE_START_PENALTY = 1;
  private static final int FILE_END_PENALTY = 21;

  /** How the first text after a boundary is indented relative to the last text before it. */
  private enum Transition {
    NONE(0, 0),
    INDENT(-4, 10),
    BLOCK_START(24, 17),
    BLOCK_END(23, 17);

    private final int penalty;
    private final int penaltyWithBlanks;

    Transition(int penalty, int penaltyWithBlanks) {
      this.penalty = penalty;
      this.penaltyWithBlanks = penaltyWithBlanks;
    }
  }

  private record Score(int indent, int penalty) {
    Score add(Score other) {
      return new Score(indent + other.indent, penalty + other.penalty);
    }

    boolean isWorseThan(Score other) {
      return INDENT_WEIGHT * Integer.signum(indent - other.indent) + penalty > other.penalty;
    }
  }

  private final int[] indents;

  IndentHeuristic(List<String> lines) {
    indents = lines.stream().mapToInt(IndentHeuristic::measureIndent).toArray();
  }

  /** Returns by how many lines, up to {@code maxShift}, the run should move up. */
  int chooseShift(int start, int end, int maxShift) {
    int bestShift = Math.min(maxShift, Math.min(end - start + 1, MAX_SHIFT));
    for (int shift = bestShift - 1; shift >= 0; shift--) {
      if (!scoreRun(start - shift, end - shift)
          .isWorseThan(scoreRun(start - bestShift, end - bestShift))) {
        bestShift = shift;
      }
    }
    return bestShift;
  }

  private Score scoreRun(int start, int end) {
    return scoreBoundary(start).add(scoreBoundary(end));
  }

  /** Scores the boundary before the line {@code index}. */
  private Score scoreBoundary(int index) {
    int blanksBefore = countBlanks(index - 1, -1);
    int indentBefore = findIndent(index - 1, -1);
    int nextIndent = findIndent(index + 1, 1);
    boolean startsBlank = index == indents.length || indents[index] == BLANK;
    int blanksAfter = startsBlank ? 1 + countBlanks(index + 1, 1) : 0;
    int indent = startsBlank ? nextIndent : indents[index];

    Transition transition;
    if (indent == BLANK || indentBefore == BLANK || indent == indentBefore) {
      transition = Transition.NONE;
    } else if (indent > indentBefore) {
      transition = Transition.INDENT;
    } else {
      transition = nextIndent > indent ? Transition.BLOCK_START : Transition.BLOCK_END;
    }
    return new Score(
        indent,
        (index == 0 ? FILE_START_PENALTY : 0)
            + (index == indents.length ? FILE_END_PENALTY : 0)
            + BLANK_BEFORE_PENALTY * blanksBefore
            + BLANK_AFTER_PENALTY * blanksAfter
            + (blanksBefore + blanksAfter > 0 ? transition.penaltyWithBlanks : transition.penalty));
  }

  private int countBlanks(int start, int direction) {
    int count = 0;
    for (int index = start;
        hasLine(index) && indents[index] == BLANK && count < MAX_BLANK_COUNT;
        index += direction) {
      count++;
    }
    return count;
  }

  /** Returns the indent of the first line from {@code start} on that is not blank. */
  private int findIndent(int start, int direction) {
    int blankCount = countBlanks(start, direction);
    if (blankCount == MAX_BLANK_COUNT) {
      return 0;
    }
    int index = start + direction * blankCount;
    return hasLine(index) ? indents[index] : BLANK;
  }

  private boolean hasLine(int index) {
    return index >= 0 && index < indents.length;
  }

  private static int measureIndent(String line) {
    int indent = 0;
    for (int index = 0; index < line.length() && indent < MAX_INDENT; index++) {
      switch (line.charAt(index)) {
        case ' ' -> indent++;
        case '\t' -> indent += TAB_WIDTH - indent % TAB_WIDTH;
        case '\r', '\n' -> {}
        default -> {
          return indent;
        }
      }
    }
    return indent < MAX_INDENT ? BLANK : MAX_INDENT;
  }
}
