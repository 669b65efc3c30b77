package dev.legate.server.archive;

import com.google.common.base.CharMatcher;
import java.util.Optional;

/**
 * Wraps and pads text as {@code git log --format} does. A result is empty for text with a character
 * whose width depends on Git's Unicode tables.
 */
final class TextLayout {
  /** ASCII, and Latin and Cyrillic letters. */
  private static final CharMatcher ONE_COLUMN =
      CharMatcher.inRange(' ', '~')
          .or(CharMatcher.inRange('À', 'ɏ'))
          .or(CharMatcher.inRange('Ѐ', 'џ'));

  private static final CharMatcher SEPARATOR = CharMatcher.anyOf(" \t\n");
  private static final int TAB_WIDTH = 8;
  private static final String ELLIPSIS = "..";

  /** The parameters of {@code %w}. A {@code width} of 0 only indents. */
  record Wrapping(int width, int firstIndent, int laterIndent) {
    static final Wrapping NONE = new Wrapping(0, 0, 0);
  }

  private TextLayout() {}

  /**
   * {@code alignment} is {@code <}, {@code >} or {@code ><}. {@code truncation} is empty, {@code
   * trunc}, {@code ltrunc} or {@code mtrunc}.
   */
  static Optional<String> padText(String text, String alignment, int width, String truncation) {
    if (!ONE_COLUMN.matchesAllOf(text) || width < ELLIPSIS.length()) {
      return Optional.empty();
    }
    int spareWidth = width - text.length();
    if (spareWidth >= 0) {
      int leftWidth =
          switch (alignment) {
            case "<" -> 0;
            case ">" -> spareWidth;
            default -> spareWidth / 2;
          };
      return Optional.of(" ".repeat(leftWidth) + text + " ".repeat(spareWidth - leftWidth));
    }
    if (truncation.isEmpty()) {
      return Optional.of(text);
    }
    int keptLength = width - ELLIPSIS.length();
    int prefixLength =
        switch (truncation) {
          case "ltrunc" -> 0;
          case "mtrunc" -> keptLength / 2;
          default -> keptLength;
        };
    return Optional.of(
        text.substring(0, prefixLength)
            + ELLIPSIS
            + text.substring(text.length() - keptLength + prefixLength));
  }

  static Optional<String> wrapText(String text, Wrapping wrapping) {
    if (!ONE_COLUMN.or(SEPARATOR).matchesAllOf(text)) {
      return Optional.empty();
    }
    return Optional.of(
        wrapping.width() == 0 ? indentLines(text, wrapping) : fillLines(text, wrapping));
  }

  private static String indentLines(String text, Wrapping wrapping) {
    return text.isEmpty()
        ? ""
        : " ".repeat(wrapping.firstIndent())
            + text.replaceAll("\n(?!\\z)", "\n" + " ".repeat(wrapping.laterIndent()));
  }

  private static String fillLines(String text, Wrapping wrapping) {
    StringBuilder output = new StringBuilder();
    int indent = wrapping.firstIndent();
    for (int index = 0; index < text.length(); indent = wrapping.laterIndent()) {
      index = fillLine(text, index, output.repeat(' ', indent), wrapping.width() - indent, indent);
    }
    return output.toString();
  }

  /** Appends the words from {@code start} that fit, and returns the start of the next line. */
  private static int fillLine(
      String text, int start, StringBuilder output, int freeWidth, int indent) {
    int column = 0;
    // The text from here to the next word is the separator that precedes that word.
    int copyStart = start;
    for (int wordStart = start; ; ) {
      int separatorIndex = SEPARATOR.indexIn(text, wordStart);
      int wordEnd = separatorIndex < 0 ? text.length() : separatorIndex;
      column += wordEnd - wordStart;
      if (column > freeWidth && wordStart > start) {
        output.append('\n');
        return wordStart;
      }
      output.append(text, copyStart, wordEnd);
      if (separatorIndex < 0) {
        return wordEnd;
      }
      copyStart = wordEnd;
      wordStart = wordEnd + 1;
      if (text.charAt(wordEnd) == '\t') {
        column += TAB_WIDTH - 1 - (indent + column) % TAB_WIDTH;
      } else if (text.charAt(wordEnd) == '\n') {
        char next = wordStart < text.length() ? text.charAt(wordStart) : '\0';
        // Only a line that starts with an ASCII letter or digit joins the previous one.
        if (next > 'z' || !Character.isLetterOrDigit(next)) {
          output.append(next == '\n' ? "\n\n" : "\n");
          return SEPARATOR.matches(next) ? wordStart + 1 : wordStart;
        }
        output.append(' ');
        copyStart = wordStart;
      }
      column++;
    }
  }
}
