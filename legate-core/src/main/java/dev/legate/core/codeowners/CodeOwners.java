package dev.legate.core.codeowners;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A parsed CODEOWNERS file in GitHub's syntax.
 *
 * @param rules the valid lines, in file order
 * @param errors one message for each invalid line. Ignoring such a line would silently waive an
 *     approval, so callers must not treat a file with errors as satisfied.
 * @param invalidRules what the errors may have meant, with {@link #ADMINISTRATOR} as the owner
 */
public record CodeOwners(List<Rule> rules, List<String> errors, List<Rule> invalidRules) {
  /** The owner of the paths that an invalid line may have assigned. No valid line can name it. */
  public static final String ADMINISTRATOR = "a project administrator";

  /** Where the file may be, in order of precedence. */
  public static final List<String> PATHS =
      List.of(".github/CODEOWNERS", "CODEOWNERS", "docs/CODEOWNERS", ".gitlab/CODEOWNERS");

  private static final char BYTE_ORDER_MARK = '\uFEFF';
  private static final String REPLACEMENT_CHARACTER = "\uFFFD";
  private static final Pattern OWNER = Pattern.compile("@[^@/,]+(/[^@/,]+)?|[^@/,]+@[^@/,]+");

  private static final Pattern ESCAPE = Pattern.compile("\\\\[^\\p{L}\\p{N}]");

  /**
   * Each describes the text of a pattern in which every escape is replaced by NUL, which no file
   * contains.
   */
  private static final List<Mistake> MISTAKES =
      List.of(
          new Mistake("\\\\", "has a '\\' that escapes nothing; separate directories with '/'"),
          new Mistake(
              "\\[",
              "has a character class, which is not supported; write one line for each name, or '\\[' for a bracket in a name"),
          new Mistake(
              "[,|;]|\\*\\.[{(]",
              "has alternatives, which are not supported; write one line for each, or '\\' before such a character in a name"),
          new Mistake(
              "\"|^['`\\p{Pi}\\p{Pf}\u201a\u201e]|['`\\p{Pi}\\p{Pf}]$",
              "has quotation marks; remove them, and write '\\ ' for a space in a name"),
          new Mistake(":$", "ends with ':'; separate it from the owners with a space only"),
          new Mistake(
              "^\\^|\\$$|^\\.\\*\\x00",
              "looks like a regular expression; use '*' for any text, or '\\' before a '^' or '$' in a name"),
          new Mistake("^~/", "starts with '~/'; start it with '/' for the root directory"),
          // Several scripts need the joiners U+200C and U+200D.
          new Mistake(
              "[\\p{Cf}&&[^\u200c\u200d]]",
              "has an invisible character; type it again, or write '\\' before that character"),
          new Mistake(
              "[\uff0a\uff0f]",
              "has a full-width '*' or '/'; use the ASCII character, or write '\\' before it in a name"));

  private record Mistake(Pattern syntax, String message) {
    Mistake(String syntax, String message) {
      this(Pattern.compile(syntax), message);
    }
  }

  /**
   * One line of the file.
   *
   * @param owners lowercase {@code @user}, {@code @organization/team} or email addresses; empty for
   *     a line that exempts its paths
   */
  public record Rule(int lineNumber, PathPattern pattern, List<String> owners) {}

  /** Parses UTF-8 {@code content}, which may have any line endings and a byte-order mark. */
  public static CodeOwners parse(byte[] content) {
    String text = new String(content, UTF_8);
    if (text.contains("\0")) {
      return createInvalid("is UTF-16 or binary; save it as UTF-8");
    }
    List<Rule> rules = new ArrayList<>();
    List<String> errors = new ArrayList<>();
    List<Rule> invalidRules = new ArrayList<>();
    List<String> lines = text.lines().toList();
    for (int index = 0; index < lines.size(); index++) {
      List<String> tokens = splitTokens(lines.get(index));
      if (tokens.isEmpty()) {
        continue;
      }
      try {
        rules.add(parseRule(index + 1, tokens));
      } catch (IllegalArgumentException e) {
        errors.add("line %d: %s".formatted(index + 1, e.getMessage()));
        invalidRules.add(createInvalidRule(index + 1, tokens));
      }
    }
    return new CodeOwners(List.copyOf(rules), List.copyOf(errors), List.copyOf(invalidRules));
  }

  /** Returns a file of which no line can be read. */
  public static CodeOwners createInvalid(String error) {
    return new CodeOwners(List.of(), List.of(error), List.of(createInvalidFileRule()));
  }

  /** Returns the last rule that matches the file at {@code path}. */
  public Optional<Rule> findRule(String path) {
    List<String> segments = PathPattern.splitPath(path);
    Predicate<Rule> matchesPath = rule -> rule.pattern().matches(segments);
    return Stream.concat(
            rules.reversed().stream().filter(matchesPath).findFirst().stream(),
            invalidRules.stream().filter(matchesPath))
        .max(Comparator.comparingInt(Rule::lineNumber));
  }

  private static Rule createInvalidRule(int lineNumber, List<String> tokens) {
    String pattern = tokens.getFirst();
    // A section also changes the meaning of the lines after it.
    return isSection(pattern)
            || pattern.contains(REPLACEMENT_CHARACTER)
            || findPatternError(tokens).isPresent()
        ? createInvalidFileRule()
        : new Rule(
            lineNumber, PathPattern.parse(pattern.replaceFirst("^!", "")), List.of(ADMINISTRATOR));
  }

  private static Rule createInvalidFileRule() {
    return new Rule(Integer.MAX_VALUE, PathPattern.parse("*"), List.of(ADMINISTRATOR));
  }

  private static boolean isSection(String pattern) {
    return pattern.startsWith("[") || pattern.startsWith("^[");
  }

  private static Rule parseRule(int lineNumber, List<String> tokens) {
    String pattern = tokens.getFirst();
    if (tokens.stream().anyMatch(token -> token.contains(REPLACEMENT_CHARACTER))) {
      throw new IllegalArgumentException("the text is not valid UTF-8; save the file as UTF-8");
    }
    if (pattern.startsWith("!")) {
      throw new IllegalArgumentException(
          "negated pattern '%s' is not supported".formatted(pattern));
    }
    if (isSection(pattern)) {
      throw new IllegalArgumentException(
          "sections are not supported; write '\\[' for a file name that starts with '['");
    }
    Optional<String> patternError = findPatternError(tokens);
    if (patternError.isPresent()) {
      throw new IllegalArgumentException("pattern '%s' %s".formatted(pattern, patternError.get()));
    }
    List<String> owners = new ArrayList<>();
    for (String owner : tokens.subList(1, tokens.size())) {
      if (!OWNER.matcher(owner).matches()) {
        throw new IllegalArgumentException(
            "owner '%s' is not @user, @organization/team or an email address".formatted(owner));
      }
      owners.add(owner.toLowerCase(Locale.ROOT));
    }
    return new Rule(lineNumber, PathPattern.parse(pattern), List.copyOf(owners));
  }

  /** Finds syntax of other tools. Taken literally, it would match none of the intended files. */
  private static Optional<String> findPatternError(List<String> tokens) {
    String pattern = tokens.getFirst();
    String unescaped = ESCAPE.matcher(pattern).replaceAll("\0");
    for (Mistake mistake : MISTAKES) {
      if (mistake.syntax().matcher(unescaped).find()) {
        return Optional.of(mistake.message());
      }
    }
    if (PathPattern.splitPath(pattern).stream().anyMatch(Set.of(".", "..")::contains)) {
      return Optional.of("has a segment '.' or '..'; start it with '/' for the root directory");
    }
    if (OWNER.matcher(unescaped).matches() && (tokens.size() == 1 || !unescaped.contains("*"))) {
      return Optional.of(
          "looks like an owner; put a pattern and a space before it, or write '\\@' for '@' in a name");
    }
    return Optional.empty();
  }

  /** Splits at unescaped whitespace and drops a trailing comment. Escapes stay in the tokens. */
  private static List<String> splitTokens(String line) {
    List<String> tokens = new ArrayList<>();
    int index = 0;
    while (index < line.length() && line.charAt(index) != '#') {
      int start = index;
      while (index < line.length() && !isSeparator(line.charAt(index))) {
        index += line.charAt(index) == '\\' && index + 1 < line.length() ? 2 : 1;
      }
      if (index > start) {
        tokens.add(line.substring(start, index));
      }
      index++;
    }
    return tokens;
  }

  private static boolean isSeparator(char character) {
    return Character.isWhitespace(character)
        || Character.isSpaceChar(character)
        || character == BYTE_ORDER_MARK;
  }
}
