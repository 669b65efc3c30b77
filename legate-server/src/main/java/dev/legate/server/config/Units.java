package dev.legate.server.config;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses quantities with a unit. Invalid text throws {@link IllegalArgumentException}. */
public final class Units {
  private static final Pattern QUANTITY = Pattern.compile("(\\d{1,19})\\s*([a-z]*)");
  private static final Map<String, Long> MILLIS_PER_UNIT =
      Map.of("ms", 1L, "s", 1_000L, "m", 60_000L, "h", 3_600_000L, "d", 86_400_000L);
  private static final Map<String, Long> BYTES_PER_UNIT =
      Map.of("", 1L, "kib", 1L << 10, "mib", 1L << 20, "gib", 1L << 30, "tib", 1L << 40);

  private Units() {}

  /** Parses text such as {@code 190ms} or {@code 72h}. */
  public static Duration parseDuration(String text) {
    return Duration.ofMillis(
        parseQuantity(text, MILLIS_PER_UNIT, "an integer followed by ms, s, m, h or d"));
  }

  /** Parses text such as {@code 4096} or {@code 10MiB}. */
  public static long parseSize(String text) {
    return parseQuantity(
        text, BYTES_PER_UNIT, "an integer, optionally followed by KiB, MiB, GiB or TiB");
  }

  private static long parseQuantity(String text, Map<String, Long> factors, String expectedForm) {
    Matcher matcher = QUANTITY.matcher(text.strip().toLowerCase(Locale.ROOT));
    Long factor = matcher.matches() ? factors.get(matcher.group(2)) : null;
    checkArgument(factor != null, "expected %s, found \"%s\"", expectedForm, text);
    try {
      return Math.multiplyExact(Long.parseLong(matcher.group(1)), factor);
    } catch (ArithmeticException | NumberFormatException e) {
      throw new IllegalArgumentException("\"%s\" is too large".formatted(text), e);
    }
  }
}
