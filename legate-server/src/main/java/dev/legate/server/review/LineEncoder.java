package dev.legate.server.review;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Utf8;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.server.diff.InvisibleCharacters;
import java.nio.charset.Charset;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Turns suggested text into bytes of a file. People suggest by editing the lines that a page shows,
 * so this undoes the page's decoding. <em>Raw</em> text holds each byte as one character.
 */
final class LineEncoder {
  private final String replacedText;
  private final List<Charset> charsets;

  LineEncoder(List<String> replacedRawLines, Charset fileCharset) {
    replacedText =
        replacedRawLines.stream().map(LineEncoder::decodeLine).collect(Collectors.joining());
    List<Charset> replacedCharsets =
        replacedRawLines.stream()
            .filter(line -> !CharMatcher.ascii().matchesAllOf(line))
            .map(LineEncoder::selectCharset)
            .distinct()
            .toList();
    charsets = replacedCharsets.isEmpty() ? List.of(fileCharset) : replacedCharsets;
  }

  /** Returns a line without its terminator as the pages show it. */
  static String formatForDisplay(String rawLine) {
    return InvisibleCharacters.revealAll(decodeLine(rawLine));
  }

  /** Returns the raw text of {@code line}, or refuses if its bytes would be a guess. */
  String encodeLine(String line) {
    String text = line;
    for (String character : InvisibleCharacters.listDistinct(replacedText)) {
      String notation = InvisibleCharacters.revealAll(character);
      if (text.contains(notation) && replacedText.contains(notation)) {
        throw createRefusal(
            "its lines have %s both as text and as a character".formatted(notation));
      }
      text = text.replace(notation, character);
    }
    if (charsets.size() > 1 && !CharMatcher.ascii().matchesAllOf(text)) {
      throw createRefusal("its lines have different encodings");
    }
    if (!charsets.getFirst().newEncoder().canEncode(text)) {
      throw createRefusal("the file is not UTF-8, and the new text has characters outside Latin-1");
    }
    return new String(text.getBytes(charsets.getFirst()), ISO_8859_1);
  }

  private static String decodeLine(String rawLine) {
    return new String(rawLine.getBytes(ISO_8859_1), selectCharset(rawLine));
  }

  static Charset selectCharset(String rawText) {
    return Utf8.isWellFormed(rawText.getBytes(ISO_8859_1)) ? UTF_8 : ISO_8859_1;
  }

  private static RefusedException createRefusal(String cause) {
    return new RefusedException(Code.INVALID, "apply this suggestion with Git: " + cause);
  }
}
