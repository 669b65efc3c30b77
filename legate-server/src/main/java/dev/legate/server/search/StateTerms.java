package dev.legate.server.search;

import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The terms of a query that select open, merged or closed reviews. */
public final class StateTerms {
  private static final Pattern STATE_TERM =
      Pattern.compile("(?i)-?(?:is|state|status|type):\"?(?:open|closed|merged|unmerged)\"?");

  private StateTerms() {}

  /** Returns {@code query} with {@code state} instead of the states that it selects. */
  public static String replaceState(String query, String state) {
    return Stream.concat(
            Stream.of("is:" + state),
            streamTerms(query).filter(STATE_TERM.asMatchPredicate().negate()))
        .collect(Collectors.joining(" "));
  }

  public static boolean selectsOnly(String query, String state) {
    return streamTerms(query)
        .filter(STATE_TERM.asMatchPredicate())
        .toList()
        .equals(List.of("is:" + state));
  }

  private static Stream<String> streamTerms(String query) {
    return SearchQuery.TOKEN.matcher(query).results().map(MatchResult::group);
  }
}
