package dev.legate.server.diff;

import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Control characters, and the marks that make source code display in a misleading order. */
public final class InvisibleCharacters {
  private static final Pattern CHARACTER =
      Pattern.compile("[\\x00-\\x08\\x0a-\\x1f\\x7f\\u202a-\\u202e\\u2066-\\u2069]");

  private InvisibleCharacters() {}

  /** Replaces the characters that could hide what a line of code does with their code points. */
  public static String revealAll(String line) {
    return CHARACTER
        .matcher(line)
        .replaceAll(match -> "<U+%04X>".formatted((int) match.group().charAt(0)));
  }

  public static List<String> listDistinct(String text) {
    return CHARACTER.matcher(text).results().map(MatchResult::group).distinct().toList();
  }
}
