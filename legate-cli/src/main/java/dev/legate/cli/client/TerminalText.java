package dev.legate.cli.client;

import com.google.common.base.CharMatcher;
import java.util.regex.Pattern;

/** Keeps users' text from reaching the terminal as escape sequences. */
public final class TerminalText {
  private static final CharMatcher CONTROL_CHARACTERS =
      CharMatcher.javaIsoControl().and(CharMatcher.noneOf("\n\t"));
  private static final Pattern UNESCAPED_JSON_CONTROL = Pattern.compile("[\\x7f-\\x9f]");

  private TerminalText() {}

  public static String removeControlCharacters(CharSequence text) {
    return CONTROL_CHARACTERS.removeFrom(text);
  }

  /** Escapes the control characters that JSON allows in a string. */
  public static String escapeJson(String json) {
    return UNESCAPED_JSON_CONTROL
        .matcher(json)
        .replaceAll(match -> "\\\\u%04X".formatted((int) match.group().charAt(0)));
  }
}
