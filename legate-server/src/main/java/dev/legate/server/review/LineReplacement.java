package dev.legate.server.review;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import java.nio.charset.Charset;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** Replaces the inclusive range of lines from {@code startLine} to {@code endLine}, from 1. */
record LineReplacement(int startLine, int endLine, List<String> lines) {
  private static final String BYTE_ORDER_MARK = new String("\uFEFF".getBytes(UTF_8), ISO_8859_1);
  private static final Splitter AFTER_LINE_FEEDS = Splitter.onPattern("(?<=\n)").omitEmptyStrings();

  /**
   * Returns {@code content} with all {@code replacements}. New lines take the file's encoding and
   * line ending; every other byte stays, as do a byte-order mark and a missing final line ending.
   */
  static byte[] applyAll(byte[] content, List<LineReplacement> replacements) {
    // ISO 8859-1 maps each byte to one character and back, whatever the file's encoding.
    String text = new String(content, ISO_8859_1);
    String prefix = text.startsWith(BYTE_ORDER_MARK) ? BYTE_ORDER_MARK : "";
    List<String> oldLines = AFTER_LINE_FEEDS.splitToList(text.substring(prefix.length()));
    Charset fileCharset = LineEncoder.selectCharset(text);
    StringBuilder result = new StringBuilder();
    int nextIndex = 0;
    for (LineReplacement replacement :
        replacements.stream()
            .sorted(Comparator.comparingInt(LineReplacement::startLine))
            .toList()) {
      if (replacement.startLine() <= nextIndex) {
        throw new RefusedException(
            Code.INVALID,
            "two suggestions change line %d; apply only one".formatted(replacement.startLine()));
      }
      oldLines.subList(nextIndex, replacement.startLine() - 1).forEach(result::append);
      result.append(replacement.formatLines(oldLines, fileCharset));
      nextIndex = Math.min(replacement.endLine(), oldLines.size());
    }
    oldLines.subList(nextIndex, oldLines.size()).forEach(result::append);
    return (result.indexOf(prefix) == 0 ? result.toString() : prefix + result).getBytes(ISO_8859_1);
  }

  /** Returns whether {@code content} has the new lines already, around the range that they keep. */
  boolean isPresentIn(byte[] content) {
    int addedCount = lines.size() - (endLine - startLine + 1);
    String text = new String(content, ISO_8859_1);
    List<String> nearbyLines =
        AFTER_LINE_FEEDS
            .splitToStream(
                text.startsWith(BYTE_ORDER_MARK) ? text.substring(BYTE_ORDER_MARK.length()) : text)
            .limit((long) endLine + Math.max(0, addedCount))
            .skip(Math.max(0, startLine - 1 - addedCount))
            .map(line -> LineEncoder.formatForDisplay(removeLineEnding(line)))
            .toList();
    return addedCount > 0 && Collections.indexOfSubList(nearbyLines, lines) >= 0;
  }

  /** A line that reads like a replaced one gets that line's bytes. */
  private String formatLines(List<String> oldLines, Charset fileCharset) {
    List<String> replaced = oldLines.subList(startLine - 1, Math.min(endLine, oldLines.size()));
    ListMultimap<String, String> replacedByText = LinkedListMultimap.create();
    replaced.forEach(
        line -> replacedByText.put(LineEncoder.formatForDisplay(removeLineEnding(line)), line));
    LineEncoder encoder =
        new LineEncoder(
            replaced.stream().map(LineReplacement::removeLineEnding).toList(), fileCharset);
    String lastEnding = endLine > oldLines.size() ? "" : getLineEnding(oldLines.get(endLine - 1));
    String previousEnding = endLine > 1 ? getLineEnding(oldLines.get(endLine - 2)) : "\n";
    String ending = lastEnding.isEmpty() ? previousEnding : lastEnding;
    StringBuilder text = new StringBuilder();
    for (String line : lines) {
      List<String> originals = replacedByText.get(line);
      String rawLine = originals.isEmpty() ? encoder.encodeLine(line) : originals.removeFirst();
      text.append(rawLine).append(rawLine.endsWith("\n") ? "" : ending);
    }
    return lastEnding.isEmpty() ? removeLineEnding(text.toString()) : text.toString();
  }

  private static String removeLineEnding(String line) {
    return line.substring(0, line.length() - getLineEnding(line).length());
  }

  private static String getLineEnding(String line) {
    if (line.endsWith("\r\n")) {
      return "\r\n";
    }
    return line.endsWith("\n") ? "\n" : "";
  }
}
