package dev.legate.server.ruleset;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import dev.legate.core.proto.Rule;
import dev.legate.core.proto.Ruleset;
import dev.legate.core.ruleset.Rulesets;

/**
 * One broken rule.
 *
 * @param subject a ref or a commit
 * @param problem continues the sentence that {@code subject} starts
 */
record Violation(Rule rule, String subject, String problem) {
  private static final int MAX_QUOTED_LENGTH = 200;

  /** Returns a user's text as one short line. */
  static String quote(String text) {
    return '"'
        + Ascii.truncate(
            CharMatcher.javaIsoControl().replaceFrom(text, ' '), MAX_QUOTED_LENGTH, "...")
        + '"';
  }

  String formatMessage(Ruleset ruleset) {
    return "%s %s (rule %s of the ruleset %s)"
        .formatted(
            subject, problem, Rulesets.getTypeName(rule), quote(ruleset.getDefinition().getName()));
  }
}
