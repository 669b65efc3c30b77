package dev.legate.server.git;

import com.google.common.base.CharMatcher;

/** Puts users' text into commands that we print for a POSIX shell. */
public final class ShellWords {
  private static final CharMatcher SAFE =
      CharMatcher.forPredicate(Character::isLetterOrDigit).or(CharMatcher.anyOf("/:._-+@%=,"));

  private ShellWords() {}

  public static String quoteWord(String word) {
    return !word.isEmpty() && SAFE.matchesAllOf(word)
        ? word
        : "'" + word.replace("'", "'\\''") + "'";
  }
}
