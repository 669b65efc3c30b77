package dev.legate.server.web.page;

import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Formats values for display. All results are plain text, which templates escape. */
public final class Formats {
  private static final int ABBREVIATED_ID_LENGTH = 8;
  private static final Duration MAX_RELATIVE_AGE = Duration.ofDays(30);
  private static final DateTimeFormatter DATE =
      DateTimeFormatter.ofPattern("d MMM uuuu", Locale.US).withZone(ZoneOffset.UTC);
  private static final List<String> BYTE_UNITS = List.of("KiB", "MiB", "GiB", "TiB", "PiB", "EiB");
  private static final Pattern PLAIN_WORD = Pattern.compile("[a-z]+( |$)");

  private Formats() {}

  public static String abbreviateId(String objectId) {
    return objectId.substring(0, Math.min(objectId.length(), ABBREVIATED_ID_LENGTH));
  }

  public static String formatNumber(long number) {
    return number < 1000 ? Long.toString(number) : String.format(Locale.US, "%,d", number);
  }

  /** Returns "1 file" or "2 files" for a noun with a regular plural. */
  public static String formatCount(long count, String noun) {
    return formatNumber(count) + " " + noun + (count == 1 ? "" : "s");
  }

  public static String formatBytes(long bytes) {
    if (bytes < 1024) {
      return formatCount(bytes, "byte");
    }
    int exponent = (Long.SIZE - 1 - Long.numberOfLeadingZeros(bytes)) / 10;
    return String.format(
        Locale.US,
        "%.1f %s",
        (double) bytes / (1L << (10 * exponent)),
        BYTE_UNITS.get(exponent - 1));
  }

  public static String formatDuration(Duration duration) {
    if (duration.toDays() >= 2) {
      return formatCount(duration.toDays(), "day");
    }
    if (duration.toHours() >= 2) {
      return formatCount(duration.toHours(), "hour");
    }
    if (duration.toMinutes() >= 1) {
      return formatCount(duration.toMinutes(), "minute");
    }
    return duration.toSeconds() >= 2 ? duration.toSeconds() + " s" : duration.toMillis() + " ms";
  }

  /** Returns a recent time as its age, and any other as its date in UTC. */
  public static String formatTime(Instant time) {
    Duration age = Duration.between(time, Instant.now());
    if (age.toMinutes() == 0) {
      return "just now";
    }
    return age.isNegative() || age.compareTo(MAX_RELATIVE_AGE) > 0
        ? DATE.format(time)
        : formatDuration(age) + " ago";
  }

  /** Capitalizes a service's message, unless it starts with a name such as a ref or a field. */
  public static String formatSentence(String message) {
    return PLAIN_WORD.matcher(message).lookingAt()
        ? Character.toUpperCase(message.charAt(0)) + message.substring(1)
        : message;
  }

  /** Returns "changes requested" for the constant {@code CHANGES_REQUESTED}. */
  public static String formatConstant(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }

  /** Returns the value of an {@code aria-current} attribute, which null omits. */
  public static @Nullable String formatCurrent(boolean current) {
    return current ? "page" : null;
  }
}
