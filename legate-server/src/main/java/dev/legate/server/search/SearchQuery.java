package dev.legate.server.search;

import static com.google.common.base.Strings.nullToEmpty;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.CharMatcher;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.RefusedException;
import dev.legate.core.catalog.CatalogNames;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.review.ReviewLimits;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * A parsed query such as {@code is:open author:@me -label:"on hold" login}. All terms must hold.
 */
record SearchQuery(List<Condition> conditions, Order order) {
  private static final int MAX_LENGTH = 1000;
  private static final int MAX_CONDITION_COUNT = 100;
  private static final Set<String> STATES =
      Set.of("open", "closed", "merged", "unmerged", "draft", "pr", "issue");

  /** GitHub's filters that Legate lacks. As text they would silently match nothing. */
  private static final Set<String> UNSUPPORTED_QUALIFIERS =
      Set.of(
          "archived",
          "closed",
          "comments",
          "created",
          "in",
          "interactions",
          "involves",
          "language",
          "linked",
          "mentions",
          "merged",
          "milestone",
          "no",
          "reactions",
          "review",
          "team",
          "team-review-requested",
          "updated",
          "user-review-requested");

  private static final Set<String> SELF_ALIASES = Set.of("@me", "self");
  static final Pattern TOKEN =
      Pattern.compile(
          "(?U)(?<negation>-(?=\\S))?(?<term>(?:(?<qualifier>[a-zA-Z][a-zA-Z-]*+):)?(?:\"(?<quoted>[^\"]*+)\"?|(?<plain>\\S++)))");

  /**
   * @param value is {@linkplain #normalize normalized}
   * @param synonyms other values that match, which are the other logins of a renamed user
   */
  record Condition(SearchField field, String value, boolean negated, List<String> synonyms) {
    Condition(SearchField field, String value, boolean negated) {
      this(field, value, negated, List.of());
    }
  }

  /** The order of results. */
  enum Order {
    UPDATED_DESC,
    UPDATED_ASC,
    CREATED_DESC,
    CREATED_ASC
  }

  /** Parses {@code text} for the user {@code login}. A word with an unknown qualifier is text. */
  @CanIgnoreReturnValue
  static SearchQuery parse(String text, String login) {
    ReviewLimits.checkCount("characters in the query", text.length(), MAX_LENGTH);
    List<Condition> conditions = new ArrayList<>();
    Order order = Order.UPDATED_DESC;
    for (Matcher token = TOKEN.matcher(text); token.find(); ) {
      String qualifier = nullToEmpty(token.group("qualifier"));
      String value = normalize(requireNonNullElse(token.group("quoted"), token.group("plain")));
      boolean negated = token.group("negation") != null;
      SearchField field = SearchField.findByQualifier(qualifier).orElse(SearchField.TEXT);
      if (qualifier.equalsIgnoreCase("sort")) {
        order = parseOrder(value);
      } else if (qualifier.equalsIgnoreCase("draft") && value.matches("true|false")) {
        conditions.add(new Condition(SearchField.STATE, "draft", negated == value.equals("true")));
      } else if (UNSUPPORTED_QUALIFIERS.contains(normalize(qualifier))) {
        throw new RefusedException(
            Code.INVALID,
            "the qualifier %s: is not supported; quote the term to search for it as text"
                .formatted(qualifier));
      } else if (field == SearchField.LABEL
          && token.group("plain") != null
          && value.contains(",")) {
        throw new RefusedException(
            Code.INVALID,
            "label:%s names alternatives, which is not supported; quote a label with a comma"
                .formatted(value));
      } else if (field == SearchField.TEXT) {
        conditions.add(
            new Condition(
                field, qualifier.isEmpty() ? value : normalize(token.group("term")), negated));
      } else {
        conditions.add(new Condition(field, resolveValue(field, value, login), negated));
      }
    }
    ReviewLimits.checkCount("terms in the query", conditions.size(), MAX_CONDITION_COUNT);
    return new SearchQuery(List.copyOf(conditions), order);
  }

  /** Makes each term that names a user match all logins that the user has had. */
  SearchQuery expandLogins(CatalogView catalog) {
    return new SearchQuery(
        conditions.stream().map(condition -> expandLogin(catalog, condition)).toList(), order);
  }

  private static Condition expandLogin(CatalogView catalog, Condition condition) {
    if (!condition.field().namesUser()) {
      return condition;
    }
    List<String> synonyms =
        catalog.expandLogins(List.of(condition.value())).stream()
            .map(SearchQuery::normalize)
            .filter(login -> !login.equals(condition.value()))
            .toList();
    return new Condition(condition.field(), condition.value(), condition.negated(), synonyms);
  }

  /** Returns the form in which values are indexed and compared. */
  static String normalize(String value) {
    return Normalizer.normalize(value, Normalizer.Form.NFC).toLowerCase(Locale.ROOT);
  }

  /** Several project terms are alternatives, because no review is in two projects. */
  boolean matchesProject(Project project) {
    Map<Boolean, List<Condition>> byNegation =
        conditions.stream()
            .filter(condition -> condition.field().namesProject())
            .collect(Collectors.partitioningBy(Condition::negated));
    List<Condition> included = byNegation.getOrDefault(false, List.of());
    return (included.isEmpty()
            || included.stream().anyMatch(condition -> namesProject(condition, project)))
        && byNegation.getOrDefault(true, List.of()).stream()
            .noneMatch(condition -> namesProject(condition, project));
  }

  private static boolean namesProject(Condition condition, Project project) {
    String value = condition.value();
    return condition.field() == SearchField.PROJECT_OWNER
        ? value.equalsIgnoreCase(project.getOwnerLogin())
        : value.equalsIgnoreCase(project.getName())
            || value.equalsIgnoreCase(CatalogNames.formatFullName(project));
  }

  private static String resolveValue(SearchField field, String value, String login) {
    if (field == SearchField.STATE && !STATES.contains(value)) {
      throw new RefusedException(
          Code.INVALID,
          "is:%s is unknown; use open, closed, merged, unmerged or draft".formatted(value));
    }
    if (field.namesUser()) {
      return SELF_ALIASES.contains(value)
          ? normalize(login)
          : CharMatcher.is('@').trimLeadingFrom(value);
    }
    return value;
  }

  private static Order parseOrder(String value) {
    return switch (value) {
      case "updated", "updated-desc" -> Order.UPDATED_DESC;
      case "updated-asc" -> Order.UPDATED_ASC;
      case "created", "created-desc" -> Order.CREATED_DESC;
      case "created-asc" -> Order.CREATED_ASC;
      default ->
          throw new RefusedException(
              Code.INVALID,
              "sort:%s is unknown; use updated, updated-asc, created or created-asc"
                  .formatted(value));
    };
  }
}
