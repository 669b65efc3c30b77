package dev.legate.core.request;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.hash.Hashing;

/** The request IDs that a client can send again. Every other ID belongs to a single attempt. */
public final class RepeatableIds {
  private static final int LENGTH = 32;
  private static final CharMatcher HEX_DIGITS = CharMatcher.anyOf("0123456789abcdef");

  private RepeatableIds() {}

  public static String deriveId(String identity) {
    return Hashing.sha256().hashString(identity, UTF_8).toString().substring(0, LENGTH);
  }

  /** Also holds with a suffix, which tells the commands of one request apart. */
  public static boolean isRepeatable(String requestId) {
    return requestId.length() >= LENGTH && HEX_DIGITS.matchesAllOf(requestId.substring(0, LENGTH));
  }
}
