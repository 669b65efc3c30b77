package dev.legate.core.request;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.hash.Hashing;
import java.util.List;
import java.util.stream.IntStream;

/** The request IDs that a client can send again. Every other ID belongs to a single attempt. */
public final class RepeatableIds {
  static final char STEP_SEPARATOR = '/';

  private static final int LENGTH = 32;
  private static final CharMatcher HEX_DIGITS = CharMatcher.anyOf("0123456789abcdef");

  private RepeatableIds() {}

  public static String deriveId(String identity) {
    return Hashing.sha256().hashString(identity, UTF_8).toString().substring(0, LENGTH);
  }

  /** Returns {@code requestId}, and the ID of each request that it is a step of. */
  static List<String> listEnclosingIds(String requestId) {
    return IntStream.rangeClosed(LENGTH, requestId.length())
        .filter(end -> end == requestId.length() || requestId.charAt(end) == STEP_SEPARATOR)
        .mapToObj(end -> requestId.substring(0, end))
        .toList();
  }

  /** Also holds with a suffix, which tells the commands of one request apart. */
  public static boolean isRepeatable(String requestId) {
    return requestId.length() >= LENGTH && HEX_DIGITS.matchesAllOf(requestId.substring(0, LENGTH));
  }
}
