package dev.legate.core.catalog;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSet;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.AccountOrBuilder;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Refusal.Code;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The rules for names. Names keep their letter case for display, and compare without it. */
public final class CatalogNames {
  /** The order in which {@link CatalogView} lists projects. */
  public static final Comparator<Project> PROJECT_ORDER =
      Comparator.comparing((Project project) -> normalize(project.getOwnerLogin()))
          .thenComparing(project -> normalize(project.getName()));

  /** First segments of routes, and branch names that must not become a personal scope. */
  private static final ImmutableSet<String> RESERVED_LOGINS =
      ImmutableSet.of(
          "api",
          "assets",
          "avatars",
          "changes",
          "dashboard",
          "favicon.ico",
          "head",
          "healthz",
          "login",
          "logout",
          "main",
          "master",
          "metrics",
          "new",
          "organizations",
          "projects",
          "readyz",
          "refs",
          "reviews",
          "robots.txt",
          "search",
          "settings",
          "sites",
          "static",
          "tools",
          "users");

  /** A login is also a ref name component, so Git's restrictions on dots apply. */
  private static final Pattern LOGIN =
      Pattern.compile("(?i)(?!.*(\\.\\.|\\.$|\\.lock$))[a-z0-9][a-z0-9._-]{0,38}");

  private static final Pattern PROJECT_NAME =
      Pattern.compile("(?i)(?!\\.+$|-|.*\\.git$)[a-z0-9._-]{1,100}");
  private static final Pattern TOPIC = Pattern.compile("[a-z0-9][a-z0-9-]{0,49}");
  private static final Pattern SLUG_SEPARATORS = Pattern.compile("[^a-z0-9_]+");
  private static final int MAX_TEXT_LENGTH = 1000;

  private CatalogNames() {}

  /** Folds ASCII letters only, so that no other character, such as U+212A, aliases a name. */
  public static String normalize(String name) {
    return Ascii.toLowerCase(name);
  }

  public static boolean isReservedLogin(String login) {
    return RESERVED_LOGINS.contains(normalize(login));
  }

  /** Returns the account's login and its former ones, any of which a project's records can have. */
  public static List<String> listLogins(AccountOrBuilder account) {
    return Stream.concat(Stream.of(account.getLogin()), account.getFormerLoginsList().stream())
        .toList();
  }

  public static String formatFullName(Project project) {
    return project.getOwnerLogin() + "/" + project.getName();
  }

  /**
   * Returns the {@code OWNER/NAME} that another host's nested path means: {@code a/b/c} is {@code
   * a/b-c}. A path with fewer segments is unchanged.
   */
  public static String flattenPath(String path) {
    int nameIndex = path.indexOf('/') + 1;
    return path.substring(0, nameIndex) + path.substring(nameIndex).replace('/', '-');
  }

  static void checkLogin(ProjectView catalog, String login) {
    checkValid(
        login.length() <= MAX_TEXT_LENGTH && LOGIN.matcher(login).matches(),
        "login must have 1 to 39 ASCII letters, digits, '-', '_' or single inner dots, and start"
            + " with a letter or digit",
        login);
    checkValid(!isReservedLogin(login), "login is reserved", login);
    checkValid(catalog.findSite(normalize(login)).isEmpty(), "login is the name of a site", login);
  }

  /** Returns the stored form of a subscription's pattern, or refuses an invalid one. */
  static String normalizePattern(String pattern) {
    List<String> parts = Splitter.on('/').limit(2).splitToList(pattern);
    boolean wholeOwner = parts.size() == 1 || parts.getLast().equals("*");
    checkValid(
        pattern.equals("*")
            || (pattern.length() <= MAX_TEXT_LENGTH
                && LOGIN.matcher(parts.getFirst()).matches()
                && (wholeOwner || PROJECT_NAME.matcher(parts.getLast()).matches())),
        "a pattern must be OWNER/NAME, OWNER or *",
        pattern);
    return normalize(wholeOwner ? parts.getFirst() : pattern);
  }

  static void checkProjectName(String name) {
    checkValid(
        PROJECT_NAME.matcher(name).matches(),
        "name must have 1 to 100 ASCII letters, digits, '.', '-' or '_', and neither start with"
            + " '-' nor end with '.git'",
        name);
  }

  static void checkTopic(String topic) {
    checkValid(
        TOPIC.matcher(topic).matches(),
        "topic must have 1 to 50 lowercase ASCII letters, digits or '-'",
        topic);
  }

  /** Checks a single line of free text, such as a description. */
  static void checkText(String field, String text) {
    checkValid(
        text.length() <= MAX_TEXT_LENGTH && CharMatcher.javaIsoControl().matchesNoneOf(text),
        "%s must be one line of at most %d characters".formatted(field, MAX_TEXT_LENGTH),
        text);
  }

  public static String createSlug(String teamName) {
    String slug =
        CharMatcher.is('-')
            .trimFrom(SLUG_SEPARATORS.matcher(teamName.toLowerCase(Locale.ROOT)).replaceAll("-"));
    checkValid(!slug.isEmpty(), "name must contain an ASCII letter or digit", teamName);
    return slug;
  }

  private static void checkValid(boolean valid, String rule, String value) {
    if (!valid) {
      throw new RefusedException(
          Code.INVALID, "%s: \"%s\"".formatted(rule, Ascii.truncate(value, 120, "...")));
    }
  }
}
