package dev.legate.testing.client;

import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * The server's answer to every command of a push.
 *
 * @param rejections the reason for each ref that was not acknowledged
 * @param messages the text that Git prints as {@code remote:} lines
 */
public record PushReport(Map<String, String> rejections, String messages) {
  private static final Pattern REVIEW_URL = Pattern.compile("/pull/(\\d+)\\b");

  /** Returns the numbers in the review URLs of a push's {@code output}, in order. */
  public static List<Integer> parseReviewNumbers(String output) {
    return REVIEW_URL.matcher(output).results().map(url -> Integer.valueOf(url.group(1))).toList();
  }

  public boolean isAcknowledged() {
    return rejections.isEmpty();
  }

  public boolean isOutcomeUnknown() {
    return rejections.values().stream().anyMatch(reason -> reason.contains("outcome unknown"));
  }

  public List<Integer> reviewNumbers() {
    return parseReviewNumbers(messages);
  }

  public PushReport requireAcknowledged() {
    if (!isAcknowledged()) {
      throw new AssertionError("Push rejected: %s%n%s".formatted(rejections, messages));
    }
    return this;
  }
}
