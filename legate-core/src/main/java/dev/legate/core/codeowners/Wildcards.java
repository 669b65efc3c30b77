package dev.legate.core.codeowners;

import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Matches a sequence against a pattern whose wildcards stand for any number of elements. */
public final class Wildcards {
  private Wildcards() {}

  /** Backtracks only to the latest wildcard, so it takes quadratic time at worst. */
  public static boolean matchSequence(
      int patternLength, int inputLength, IntPredicate isWildcard, ElementMatcher matcher) {
    int patternIndex = 0;
    int inputIndex = 0;
    int wildcardIndex = -1;
    int resumeIndex = 0;
    while (inputIndex < inputLength) {
      if (patternIndex < patternLength && isWildcard.test(patternIndex)) {
        wildcardIndex = patternIndex++;
        resumeIndex = inputIndex;
      } else if (patternIndex < patternLength && matcher.matches(patternIndex, inputIndex)) {
        patternIndex++;
        inputIndex++;
      } else if (wildcardIndex >= 0) {
        patternIndex = wildcardIndex + 1;
        inputIndex = ++resumeIndex;
      } else {
        return false;
      }
    }
    return IntStream.range(patternIndex, patternLength).allMatch(isWildcard);
  }

  /** Compares a pattern element that is not a wildcard with an input element. */
  public interface ElementMatcher {
    boolean matches(int patternIndex, int inputIndex);
  }
}
