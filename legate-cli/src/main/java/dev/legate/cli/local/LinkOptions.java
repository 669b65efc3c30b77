package dev.legate.cli.local;

import dev.legate.cli.local.network.NetworkConditions;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** Options for the link between sites. An omitted option keeps the current value. */
final class LinkOptions {
  private static final Pattern QUANTITY =
      Pattern.compile("(\\d{1,9}(?:\\.\\d+)?) ?([a-z]*)(?:/s)?");

  @Option(
      names = "--rtt",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description = "Round-trip time between sites. Initially 190ms.")
  private @Nullable Duration roundTripTime;

  @Option(
      names = "--bandwidth",
      paramLabel = "RATE",
      converter = BandwidthConverter.class,
      description = "Bandwidth in each direction, or 'unlimited'. Initially 1gbit.")
  private @Nullable Long bitsPerSecond;

  NetworkConditions applyTo(NetworkConditions current) {
    return new NetworkConditions(
        roundTripTime == null ? current.roundTripTime() : roundTripTime,
        bitsPerSecond == null ? current.bitsPerSecond() : bitsPerSecond,
        current.blockedRoutes());
  }

  static String describeLink(NetworkConditions conditions) {
    BigDecimal megabits = BigDecimal.valueOf(conditions.bitsPerSecond(), 6).stripTrailingZeros();
    return "Link: %s, %d ms round trip, %s"
        .formatted(
            conditions.blockedRoutes().isEmpty() ? "up" : "cut",
            conditions.roundTripTime().toMillis(),
            conditions.bitsPerSecond() == NetworkConditions.UNLIMITED_BANDWIDTH
                ? "unlimited bandwidth"
                : megabits.toPlainString() + " Mbit/s");
  }

  private static long parseQuantity(String text, Map<String, Double> units, String examples) {
    Matcher matcher = QUANTITY.matcher(text.toLowerCase(Locale.ROOT));
    Double unit = matcher.matches() ? units.get(matcher.group(2)) : null;
    if (unit == null) {
      throw new TypeConversionException("'%s' is not of the form %s".formatted(text, examples));
    }
    return Math.round(Double.parseDouble(matcher.group(1)) * unit);
  }

  static final class DurationConverter implements ITypeConverter<Duration> {
    @Override
    public Duration convert(String text) {
      return text.equals("0")
          ? Duration.ZERO
          : Duration.ofNanos(parseQuantity(text, Map.of("ms", 1e6, "s", 1e9), "190ms or 1.5s"));
    }
  }

  static final class BandwidthConverter implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      if (text.equalsIgnoreCase("unlimited")) {
        return NetworkConditions.UNLIMITED_BANDWIDTH;
      }
      Map<String, Double> units = Map.of("kbit", 1e3, "mbit", 1e6, "gbit", 1e9);
      long bitsPerSecond = parseQuantity(text, units, "500kbit, 200mbit, 1gbit or unlimited");
      if (bitsPerSecond == 0) {
        throw new TypeConversionException("'%s' is not positive".formatted(text));
      }
      return bitsPerSecond;
    }
  }
}
