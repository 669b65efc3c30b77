package dev.legate.cli.client;

import com.google.common.base.CharMatcher;

/** Keeps users' text from reaching the terminal as escape sequences. */
public final class TerminalText {
  private static final CharMatcher CONTROL_CHARACTERS =
      CharMatcher.javaIsoControl().and(CharMatcher.noneOf("\n\t"));

  private TerminalText() {}

  public static String removeControlCharacters(CharSequence text) {
    return CONTROL_CHARACTERS.removeFrom(text);
  }
}
