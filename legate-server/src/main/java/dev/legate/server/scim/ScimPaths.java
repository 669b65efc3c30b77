package dev.legate.server.scim;

import com.unboundid.scim2.common.Path;
import com.unboundid.scim2.common.exceptions.BadRequestException;
import com.unboundid.scim2.common.filters.Filter;
import com.unboundid.scim2.common.filters.FilterType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** Parses attribute paths and filters, in the forms that directories send. */
final class ScimPaths {
  /** Bounds the nesting, which the parser and the evaluator follow recursively. */
  private static final int MAX_LENGTH = 1000;

  /** The library takes every schema URN for that of an extension. */
  private static final Pattern CORE_PREFIX =
      Pattern.compile(
          "(?i)(?<![^\\s(])" + Pattern.quote(ScimJson.CORE_SCHEMA_PREFIX) + "(User|Group)(:|$)");

  /** Entra ID's {@code emails[type eq "work"].value eq "x"}, which the RFC's grammar lacks. */
  private static final Pattern TRAILING_COMPARISON =
      Pattern.compile("(?i)(?<=\")]\\.(\\w++ eq \"(?:[^\"\\\\]++|\\\\.)*+\")");

  /** The complex attributes that have the sub-attribute {@code value}. */
  private static final Pattern VALUED_ATTRIBUTE =
      Pattern.compile("(?i)members|groups|emails|phoneNumbers|ims|photos|entitlements|roles");

  private ScimPaths() {}

  static Path parsePath(String text) throws BadRequestException {
    if (text.equalsIgnoreCase(ScimJson.ENTERPRISE_SCHEMA)) {
      return Path.root(ScimJson.ENTERPRISE_SCHEMA);
    }
    if (text.length() > MAX_LENGTH) {
      throw BadRequestException.invalidPath(
          "a path has at most %d characters".formatted(MAX_LENGTH));
    }
    String relative = CORE_PREFIX.matcher(text.strip()).replaceAll("");
    return relative.isEmpty() ? Path.root() : Path.fromString(relative);
  }

  static Filter parseFilter(String text) throws BadRequestException {
    if (text.length() > MAX_LENGTH) {
      throw BadRequestException.invalidFilter(
          "a filter has at most %d characters".formatted(MAX_LENGTH));
    }
    return selectValues(
        Filter.fromString(
            TRAILING_COMPARISON
                .matcher(CORE_PREFIX.matcher(text).replaceAll(""))
                .replaceAll(" and $1]")));
  }

  /** Reads {@code members eq "7"} as {@code members.value eq "7"}, which the library does not. */
  private static Filter selectValues(Filter filter) throws BadRequestException {
    if (filter.isCombiningFilter()) {
      List<Filter> parts = new ArrayList<>();
      for (Filter part : filter.getCombinedFilters()) {
        parts.add(selectValues(part));
      }
      return filter.getFilterType() == FilterType.AND ? Filter.and(parts) : Filter.or(parts);
    }
    if (filter.isNotFilter()) {
      return Filter.not(selectValues(filter.getInvertedFilter()));
    }
    if (!filter.isComparisonFilter()) {
      return filter;
    }
    String path = filter.getAttributePath().toString();
    String comparison =
        " %s %s".formatted(filter.getFilterType().getStringValue(), filter.getComparisonValue());
    if (VALUED_ATTRIBUTE.matcher(path).matches()) {
      return Filter.fromString(path + ".value" + comparison);
    }
    if (!path.equalsIgnoreCase("manager") || filter.getFilterType() != FilterType.EQUAL) {
      return filter;
    }
    // Entra ID writes the manager with or without its schema, and as an ID or as an object.
    return Filter.fromString(
        "manager%s or manager.value%1$s or %s:manager%1$s or %2$s:manager.value%1$s"
            .formatted(comparison, ScimJson.ENTERPRISE_SCHEMA));
  }

  /** Returns the value that {@code attribute} has in every match of {@code filter}. */
  static Optional<String> findRequiredValue(Filter filter, String attribute) {
    if (filter.getFilterType() == FilterType.AND) {
      return filter.getCombinedFilters().stream()
          .flatMap(part -> findRequiredValue(part, attribute).stream())
          .findFirst();
    }
    return filter.getFilterType() == FilterType.EQUAL
            && filter.getAttributePath().toString().equalsIgnoreCase(attribute)
        ? Optional.ofNullable(filter.getComparisonValue().textValue())
        : Optional.empty();
  }
}
