package dev.legate.server.catalog;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import dev.legate.core.RefusedException;
import dev.legate.core.catalog.CatalogNames;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.server.http.Parameters;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** GitHub's repository search syntax. All terms must match, except that owners are alternatives. */
public final class ProjectQuery {
  private static final int MAX_QUERY_LENGTH = 256;

  private ProjectQuery() {}

  public static Predicate<Project> parse(String query) {
    if (query.length() > MAX_QUERY_LENGTH) {
      throw new RefusedException(
          Code.INVALID, "q is limited to %d characters".formatted(MAX_QUERY_LENGTH));
    }
    Set<String> owners = new HashSet<>();
    Predicate<Project> filter =
        project ->
            owners.isEmpty() || owners.contains(CatalogNames.normalize(project.getOwnerLogin()));
    for (String term :
        Splitter.on(CharMatcher.whitespace())
            .omitEmptyStrings()
            .split(query.toLowerCase(Locale.ROOT))) {
      String qualifier = term.substring(0, term.indexOf(':') + 1);
      String value = term.substring(qualifier.length());
      if (qualifier.equals("org:") || qualifier.equals("user:")) {
        owners.add(value);
      } else {
        filter = filter.and(parseTerm(qualifier, value));
      }
    }
    return filter;
  }

  private static Predicate<Project> parseTerm(String qualifier, String value) {
    return switch (qualifier) {
      case "" ->
          project ->
              CatalogNames.normalize(CatalogNames.formatFullName(project)).contains(value)
                  || project.getDescription().toLowerCase(Locale.ROOT).contains(value)
                  || project.getTopicsList().contains(value);
      case "repo:" -> project -> CatalogNames.formatFullName(project).equalsIgnoreCase(value);
      case "topic:" -> project -> project.getTopicsList().contains(value);
      case "-topic:" -> project -> !project.getTopicsList().contains(value);
      case "is:" -> {
        boolean isPrivate =
            Parameters.parseChoice(
                qualifier, value, Map.of("private", true, "internal", false, "public", false));
        yield project -> (project.getVisibility() == Project.Visibility.PRIVATE) == isPrivate;
      }
      case "archived:" -> {
        boolean archived =
            Parameters.parseChoice(qualifier, value, Map.of("true", true, "false", false));
        yield project -> (project.getLifecycle() == Project.Lifecycle.ARCHIVED) == archived;
      }
      case "fork:" -> {
        boolean includesSources =
            Parameters.parseChoice(
                qualifier, value, Map.of("true", true, "false", true, "only", false));
        yield _ -> includesSources;
      }
      default ->
          throw new RefusedException(Code.INVALID, "unsupported search qualifier " + qualifier);
    };
  }
}
