package dev.legate.server.web.page;

import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.RequestContext;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;

/** The fields of a submitted form or of a query string. An absent field reads as empty. */
public final class Form {
  private static final Splitter LIST_SPLITTER = Splitter.on(',').trimResults().omitEmptyStrings();

  private final Map<String, List<String>> fields;
  private final Set<String> unchangedNames;

  private Form(Map<String, List<String>> fields, Set<String> unchangedNames) {
    this.unchangedNames = unchangedNames;
    this.fields = fields;
  }

  public static Form fromBody(RequestContext request) {
    return new Form(request.readFormFields(), Set.of());
  }

  public static Form fromQuery(RequestContext request) {
    return new Form(request.http().queryParamMap(), Set.of());
  }

  Form markUnchanged(Set<String> names) {
    return new Form(fields, names);
  }

  /** Returns true unless {@link FormValues} found that the user left the field as it was. */
  public boolean isChanged(String name) {
    return !unchangedNames.contains(name);
  }

  /** Reads a changed field with {@code getter}. */
  public <T> Optional<T> findChange(String name, Function<String, T> getter) {
    return isChanged(name) ? Optional.of(getter.apply(name)) : Optional.empty();
  }

  /** Returns whether the field was sent, as a checked checkbox or the pressed button is. */
  public boolean has(String name) {
    return fields.containsKey(name);
  }

  /** Returns the exact value. */
  public String get(String name) {
    return getAll(name).stream().findFirst().orElse("");
  }

  public List<String> getAll(String name) {
    return fields.getOrDefault(name, List.of());
  }

  public String getTrimmed(String name) {
    return get(name).strip();
  }

  /** Returns the value of a text area, whose line breaks browsers send as CRLF. */
  public String getText(String name) {
    return get(name).replace("\r\n", "\n");
  }

  /** Returns the items of a field that separates them with commas. */
  public List<String> getList(String name) {
    return LIST_SPLITTER.splitToList(get(name));
  }

  /** Returns the trimmed lines of a text area, without blank ones. */
  public List<String> getLines(String name) {
    return get(name).lines().map(String::strip).filter(line -> !line.isEmpty()).toList();
  }

  /** Returns a test for text that contains the field's value, ignoring case. */
  public Predicate<String> getFilter(String name) {
    String value = getTrimmed(name).toLowerCase(Locale.ROOT);
    return text -> text.toLowerCase(Locale.ROOT).contains(value);
  }

  public boolean getBoolean(String name) {
    return Boolean.parseBoolean(get(name));
  }

  /** Returns an integer that is not negative, or 0 for an empty field. */
  public int getInt(String name) {
    return (int) parseNumber(name, getTrimmed(name), Integer.MAX_VALUE);
  }

  /** Returns the integers of a field that separates them with commas. */
  public List<Integer> getIntList(String name) {
    return getList(name).stream()
        .map(item -> (int) parseNumber(name, item, Integer.MAX_VALUE))
        .toList();
  }

  /** Returns an integer that is not negative, or 0 for an empty field. */
  public long getLong(String name) {
    return parseNumber(name, getTrimmed(name), Long.MAX_VALUE);
  }

  /** Returns the one of {@code choices} that the field names, or the first for an empty field. */
  public <E extends Enum<E>> E getChoice(String name, List<E> choices) {
    String value = get(name);
    return choices.stream()
        .filter(choice -> value.isEmpty() || choice.name().equalsIgnoreCase(value))
        .findFirst()
        .orElseThrow(() ->
            HttpError.invalid(
                "field %s is \"%s\"; expected one of %s".formatted(name, value, choices)));
  }

  private static long parseNumber(String name, String value, long maxValue) {
    Long number = Longs.tryParse(value.isEmpty() ? "0" : value);
    if (number == null || number < 0 || number > maxValue) {
      throw HttpError.invalid(
          "field %s is \"%s\"; expected an integer from 0 to %d".formatted(name, value, maxValue));
    }
    return number;
  }
}
