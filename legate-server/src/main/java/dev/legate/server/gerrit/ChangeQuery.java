package dev.legate.server.gerrit;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import dev.legate.core.RefusedException;
import dev.legate.core.catalog.CatalogNames;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.ref.RefNames;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A Gerrit query in the terms of Legate's search. An operator without an exact equivalent is
 * refused, because a CI system acts on the result.
 *
 * @param hasGlobalNumber the query names a number but no project. Gerrit's numbers are unique on a
 *     server, and Legate's in a project.
 */
record ChangeQuery(String searchText, int limit, boolean hasGlobalNumber) {
  private static final int DEFAULT_LIMIT = 500;
  private static final Pattern TERM =
      Pattern.compile(
          "(?<negation>-|NOT\\s+)?(?:(?<operator>[a-z_]+):)?(?:\"(?<quoted>[^\"]*)\"|\\{(?<braced>[^\"}]*)}|(?<plain>\\S+))");
  private static final Pattern PROJECT_AND_NUMBER = Pattern.compile("(.+)~(\\d+)");

  static ChangeQuery parse(String query) {
    List<String> terms = new ArrayList<>();
    int limit = Integer.MAX_VALUE;
    for (Matcher term = TERM.matcher(query); term.find(); ) {
      String operator = Strings.nullToEmpty(term.group("operator"));
      String value =
          Stream.of("quoted", "braced", "plain")
              .map(term::group)
              .filter(Objects::nonNull)
              .findFirst()
              .orElseThrow();
      if (term.group("plain") != null && CharMatcher.anyOf("()\"").matchesAnyOf(value)) {
        throw refuse(term.group());
      } else if (operator.equals("limit") && value.matches("[1-9]\\d{0,8}")) {
        limit = Math.min(limit, Integer.parseInt(value));
      } else if (!term.group().equals("AND")) {
        List<String> translated = translateTerm(operator, value);
        boolean negated = term.group("negation") != null;
        if (translated.isEmpty() || (negated && translated.size() > 1)) {
          throw refuse(term.group());
        }
        translated.forEach(text -> terms.add(negated ? "-" + text : text));
      }
    }
    long projectCount =
        terms.stream().filter(term -> term.startsWith("project:")).distinct().count();
    if (projectCount > 1) {
      throw new RefusedException(Code.INVALID, "no change is in several projects");
    }
    return new ChangeQuery(
        String.join(" ", terms),
        limit == Integer.MAX_VALUE ? DEFAULT_LIMIT : limit,
        projectCount == 0 && terms.stream().anyMatch(term -> term.startsWith("number:")));
  }

  /** Returns the terms that must all hold, or none for an unsupported term. */
  private static List<String> translateTerm(String operator, String value) {
    return switch (operator) {
      case "" ->
          value.matches("[0-9a-f]{7,40}") && !value.matches("\\d{1,9}")
              ? formatTerm("commit", value)
              : translateIdentifier(value);
      case "change" -> translateIdentifier(value);
      case "status", "is" -> translateState(value);
      case "commit" -> value.matches("\\p{XDigit}{7,40}") ? formatTerm(operator, value) : List.of();
      case "project" ->
          value.startsWith("^") ? List.of() : formatTerm(operator, CatalogNames.flattenPath(value));
      case "topic" -> value.startsWith("^") ? List.of() : formatTerm(operator, value);
      case "branch" ->
          value.startsWith("^") ? List.of() : formatTerm(operator, RefNames.shortenBranch(value));
      case "owner", "reviewer" -> value.contains("@") ? List.of() : formatTerm(operator, value);
      case "hashtag" -> formatTerm("label", value);
      default -> List.of();
    };
  }

  private static List<String> translateIdentifier(String identifier) {
    Matcher qualified = PROJECT_AND_NUMBER.matcher(identifier);
    if (qualified.matches()) {
      return List.of(
          formatTerm("project", CatalogNames.flattenPath(qualified.group(1))).getFirst(),
          formatTerm("number", qualified.group(2)).getFirst());
    } else if (identifier.matches("\\d+")) {
      return formatTerm("number", identifier);
    }
    return identifier.matches("I\\p{XDigit}{40}") ? formatTerm("change", identifier) : List.of();
  }

  private static List<String> translateState(String state) {
    return switch (Ascii.toLowerCase(state)) {
      case "open", "new", "pending" -> List.of("is:open");
      case "closed" -> List.of("is:closed");
      case "merged" -> List.of("is:merged");
      case "abandoned" -> List.of("is:closed", "is:unmerged");
      case "wip" -> List.of("is:draft");
      case "owner" -> List.of("owner:self");
      case "reviewer" -> List.of("reviewer:self");
      default -> List.of();
    };
  }

  private static List<String> formatTerm(String qualifier, String value) {
    return List.of("%s:\"%s\"".formatted(qualifier, value));
  }

  private static RefusedException refuse(String term) {
    return new RefusedException(
        Code.INVALID,
        "unsupported query term %s; use change, commit, project, branch, topic, hashtag, owner, reviewer, status and limit, with exact values and without OR or parentheses"
            .formatted(term));
  }
}
