package dev.legate.server.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.kv.ScanOrder;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;

/** Parses request parameters. A value that cannot be honored is refused with 422 and its name. */
public final class Parameters {
  private static final ImmutableMap<String, Boolean> BOOLEANS =
      ImmutableMap.of("true", true, "1", true, "false", false, "0", false);

  private static final DateTimeFormatter TIME_FORMAT =
      new DateTimeFormatterBuilder()
          .parseCaseInsensitive()
          .append(DateTimeFormatter.ISO_LOCAL_DATE)
          .optionalStart()
          .appendLiteral('T')
          .append(DateTimeFormatter.ISO_LOCAL_TIME)
          .optionalEnd()
          .appendPattern("[XXX][X]")
          .parseDefaulting(ChronoField.HOUR_OF_DAY, 0)
          .parseDefaulting(ChronoField.OFFSET_SECONDS, 0)
          .toFormatter(Locale.ROOT)
          .withResolverStyle(ResolverStyle.STRICT);

  private Parameters() {}

  /** Returns the choice named {@code value}, ignoring case. */
  public static <T> T parseChoice(String name, String value, Map<String, T> choices) {
    return choices.entrySet().stream()
        .filter(choice -> choice.getKey().equalsIgnoreCase(value))
        .map(Map.Entry::getValue)
        .findFirst()
        .orElseThrow(() ->
            HttpError.invalid(
                "%s must be one of %s, not \"%s\""
                    .formatted(name, new TreeSet<>(choices.keySet()), value)));
  }

  public static <T> Optional<T> readChoice(
      RequestContext request, String name, Map<String, T> choices) {
    return request.queryParam(name).map(value -> parseChoice(name, value, choices));
  }

  /** Returns the query parameter {@code name} as it is spelled in {@code choices}. */
  @CanIgnoreReturnValue
  public static Optional<String> readChoice(
      RequestContext request, String name, List<String> choices) {
    return readChoice(request, name, Maps.toMap(choices, choice -> choice));
  }

  public static Optional<Boolean> readBoolean(RequestContext request, String name) {
    return readChoice(request, name, BOOLEANS);
  }

  public static Optional<ScanOrder> readOrder(RequestContext request, String name) {
    return readChoice(
        request, name, Map.of("asc", ScanOrder.ASCENDING, "desc", ScanOrder.DESCENDING));
  }

  /** Accepts an ISO 8601 date, with an optional time and offset. The default offset is UTC. */
  public static Optional<Long> readTimeMillis(RequestContext request, String name) {
    return request.queryParam(name).map(value -> parseTime(name, value).toInstant().toEpochMilli());
  }

  /** Parses a time in the format of {@link #readTimeMillis}. */
  public static OffsetDateTime parseTime(String name, String value) {
    try {
      OffsetDateTime time = TIME_FORMAT.parse(value, OffsetDateTime::from);
      // Throws for a time beyond the range of milliseconds.
      var _ = time.toInstant().toEpochMilli();
      return time;
    } catch (DateTimeParseException | ArithmeticException e) {
      throw HttpError.invalid(
          "%s must be a time such as 2030-01-31T12:00:00Z, not \"%s\"".formatted(name, value));
    }
  }

  public static Optional<Long> readLong(RequestContext request, String name) {
    return request
        .queryParam(name)
        .map(value ->
            Optional.ofNullable(Longs.tryParse(value))
                .orElseThrow(() ->
                    HttpError.invalid("%s must be an integer, not \"%s\"".formatted(name, value))));
  }

  /** Returns the ID after which a list starts, or 0. */
  public static long readSinceId(RequestContext request) {
    return Math.clamp(readLong(request, "since").orElse(0L), 0, Long.MAX_VALUE - 1);
  }

  /** Refuses query parameters that GitHub documents and Legate does not implement. */
  public static void rejectParameters(RequestContext request, String... names) {
    for (String name : names) {
      if (request.queryParam(name).isPresent()) {
        throw HttpError.invalid("The parameter %s is not supported".formatted(name));
      }
    }
  }

  /** Like {@link #rejectParameters}, for body fields that are not null, false, zero or empty. */
  public static void rejectFields(RequestContext request, String... names) {
    JsonNode body = request.readBody(JsonNode.class);
    for (String name : names) {
      JsonNode value = body.path(name);
      if (value.isTextual() ? !value.asText().isEmpty() : (value.asBoolean() || !value.isEmpty())) {
        throw HttpError.invalid("The field %s is not supported".formatted(name));
      }
    }
  }

  /** Refuses a body in which one of the fields {@code names} has {@code value}. */
  public static void rejectFieldValue(RequestContext request, String value, List<String> names) {
    JsonNode body = request.readBody(JsonNode.class);
    for (String name : names) {
      if (body.path(name).asText().equalsIgnoreCase(value)) {
        throw HttpError.invalid(
            "The value %s of the field %s is not supported".formatted(value, name));
      }
    }
  }
}
