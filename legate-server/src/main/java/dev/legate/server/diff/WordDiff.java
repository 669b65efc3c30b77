package dev.legate.server.diff;

import dev.legate.server.diff.DiffLine.Span;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.eclipse.jgit.diff.Edit;
import org.eclipse.jgit.diff.HistogramDiff;
import org.eclipse.jgit.diff.Sequence;
import org.eclipse.jgit.diff.SequenceComparator;

/** The words that differ inside one replacement edit, as one list of spans for each line. */
record WordDiff(List<List<Span>> oldSpans, List<List<Span>> newSpans) {
  private static final Pattern TOKEN =
      Pattern.compile("[\\p{L}\\p{M}\\p{N}_]+|\\s+|.", Pattern.DOTALL);
  private static final int MAX_CHARACTER_COUNT = 10_000;

  /** Above this fraction the lines were rewritten, and highlighting words would only add noise. */
  private static final double MAX_CHANGED_FRACTION = 0.7;

  static WordDiff compute(List<String> oldLines, List<String> newLines) {
    WordDiff none =
        new WordDiff(
            Collections.nCopies(oldLines.size(), List.of()),
            Collections.nCopies(newLines.size(), List.of()));
    int characterCount = countCharacters(oldLines) + countCharacters(newLines);
    if (oldLines.isEmpty() || newLines.isEmpty() || characterCount > MAX_CHARACTER_COUNT) {
      return none;
    }
    Tokens oldTokens = new Tokens(oldLines);
    Tokens newTokens = new Tokens(newLines);
    int changedCount = 0;
    for (Edit edit : new HistogramDiff().diff(new TokenComparator(), oldTokens, newTokens)) {
      changedCount += oldTokens.markChanged(edit.getBeginA(), edit.getEndA());
      changedCount += newTokens.markChanged(edit.getBeginB(), edit.getEndB());
    }
    return changedCount > characterCount * MAX_CHANGED_FRACTION
        ? none
        : new WordDiff(oldTokens.spansByLine, newTokens.spansByLine);
  }

  private static int countCharacters(List<String> lines) {
    return lines.stream().mapToInt(String::length).sum();
  }

  private record Token(int lineIndex, int start, String text) {}

  private static final class Tokens extends Sequence {
    private final List<Token> tokens = new ArrayList<>();
    private final List<List<Span>> spansByLine = new ArrayList<>();

    Tokens(List<String> lines) {
      for (String line : lines) {
        for (Matcher matcher = TOKEN.matcher(line); matcher.find(); ) {
          tokens.add(new Token(spansByLine.size(), matcher.start(), matcher.group()));
        }
        spansByLine.add(new ArrayList<>());
      }
    }

    /** Adds spans for the tokens {@code [from, to)} and returns their character count. */
    int markChanged(int from, int to) {
      int characterCount = 0;
      for (Token token : tokens.subList(from, to)) {
        List<Span> spans = spansByLine.get(token.lineIndex());
        // Spans at most one character apart are joined, so that a changed phrase is one span.
        boolean adjacent = !spans.isEmpty() && token.start() - spans.getLast().end() <= 1;
        int start = adjacent ? spans.removeLast().start() : token.start();
        spans.add(new Span(start, token.start() + token.text().length()));
        characterCount += token.text().length();
      }
      return characterCount;
    }

    @Override
    public int size() {
      return tokens.size();
    }
  }

  private static final class TokenComparator extends SequenceComparator<Tokens> {
    @Override
    public boolean equals(Tokens left, int leftIndex, Tokens right, int rightIndex) {
      return left.tokens.get(leftIndex).text().equals(right.tokens.get(rightIndex).text());
    }

    @Override
    public int hash(Tokens sequence, int index) {
      return sequence.tokens.get(index).text().hashCode();
    }
  }
}
