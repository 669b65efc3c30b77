package dev.legate.server.ruleset;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.math.LongMath;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Rule;
import dev.legate.core.proto.Rule.TextPattern;
import java.util.Optional;

/** Evaluates the rules that compare a text with a pattern. RE2/J matches in linear time. */
final class TextPatterns {
  /** The time for each character of the text grows with the size of the compiled expression. */
  private static final int MAX_PROGRAM_SIZE = 2000;

  /** Nested counts multiply, and the compiler would allocate their product. */
  private static final long MAX_GROUP_COUNT_PRODUCT = 100;

  private static final Pattern REPETITION_COUNT = Pattern.compile("\\{(?:\\d+,)?(\\d{1,4}),?\\}");
  private static final LoadingCache<String, Pattern> EXPRESSIONS =
      Caffeine.newBuilder().maximumSize(1000).build(Pattern::compile);

  private TextPatterns() {}

  static Optional<TextPattern> findPattern(Rule rule) {
    return rule.getAllFields().values().stream()
        .filter(TextPattern.class::isInstance)
        .map(TextPattern.class::cast)
        .findFirst();
  }

  /** Returns what {@code rule} expects, such as {@code ends with "x"}, if {@code text} fails it. */
  static Optional<String> findMismatch(Rule rule, String text) {
    TextPattern pattern = findPattern(rule).orElseThrow();
    return matches(pattern, text) == pattern.getNegate()
        ? Optional.of(describePattern(pattern))
        : Optional.empty();
  }

  static void checkExpression(String expression) {
    long countProduct = 1;
    for (var counts = REPETITION_COUNT.matcher(expression); counts.find(); ) {
      // Only the count of a group can apply to another count.
      if (expression.startsWith(")", counts.start() - 1)) {
        countProduct =
            LongMath.saturatedMultiply(countProduct, Math.max(1, Long.parseLong(counts.group(1))));
      }
    }
    try {
      if (countProduct > MAX_GROUP_COUNT_PRODUCT
          || Pattern.compile(expression).programSize() > MAX_PROGRAM_SIZE) {
        throw new RefusedException(
            Code.INVALID,
            "the regular expression %s is too large; lower its repetition counts"
                .formatted(Violation.quote(expression)));
      }
    } catch (PatternSyntaxException e) {
      throw new RefusedException(
          Code.INVALID,
          "%s is not a regular expression in RE2 syntax, which has no lookaround or back references: %s"
              .formatted(Violation.quote(expression), e.getDescription()));
    }
  }

  private static boolean matches(TextPattern pattern, String text) {
    return switch (pattern.getOperator()) {
      case STARTS_WITH -> text.startsWith(pattern.getPattern());
      case ENDS_WITH -> text.endsWith(pattern.getPattern());
      case CONTAINS -> text.contains(pattern.getPattern());
      case REGEX -> EXPRESSIONS.get(pattern.getPattern()).matcher(text).find();
      case UNSPECIFIED, UNRECOGNIZED ->
          throw new RefusedException(Code.INVALID, "a ruleset has an unknown operator");
    };
  }

  private static String describePattern(TextPattern pattern) {
    String verb =
        switch (pattern.getOperator()) {
          case STARTS_WITH -> pattern.getNegate() ? "does not start with" : "starts with";
          case ENDS_WITH -> pattern.getNegate() ? "does not end with" : "ends with";
          case CONTAINS -> pattern.getNegate() ? "does not contain" : "contains";
          default -> pattern.getNegate() ? "does not match" : "matches";
        };
    String expectation = verb + " " + Violation.quote(pattern.getPattern());
    return pattern.getName().isEmpty()
        ? expectation
        : expectation + ": " + Violation.quote(pattern.getName());
  }
}
