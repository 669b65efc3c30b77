package dev.legate.server.merge.threeway;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.collect.Lists;
import dev.legate.core.codeowners.Wildcards;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** A pattern of gitattributes(5), matched against the bytes of a file's path. */
final class AttributePattern {
  private static final String NAMED_CLASS =
      "\\[:(alnum|alpha|blank|cntrl|digit|graph|lower|print|punct|space|upper|xdigit):]";
  private static final Pattern TOKEN =
      Pattern.compile(
          "\\[(?<negation>[!^]?+)(?<members>]?+(?:" + NAMED_CLASS + "|\\\\.|[^]])*+)]|\\\\?.",
          Pattern.DOTALL);
  private static final Pattern CLASS_MEMBER =
      Pattern.compile(NAMED_CLASS + "|\\\\?(?<first>.)(?:-\\\\?(?<last>.))?", Pattern.DOTALL);

  /** Matches one item, or any number of items if {@code isWildcard}. */
  private record Element<T>(boolean isWildcard, BiPredicate<T, MergeBudget> matcher) {
    static <T> Element<T> createWildcard() {
      return new Element<>(true, (_, _) -> true);
    }
  }

  private final List<Element<String>> segments = new ArrayList<>();

  private final boolean directoryOnly;

  AttributePattern(String text) {
    directoryOnly = text.endsWith("/");
    String pattern = directoryOnly ? text.substring(0, text.length() - 1) : text;
    String anchored = pattern.contains("/") ? pattern.replaceFirst("^/", "") : "**/" + pattern;
    List<Element<Character>> tokens = new ArrayList<>();
    for (MatchResult token : TOKEN.matcher(anchored).results().toList()) {
      if (token.group().equals("/")) {
        segments.add(createSegment(List.copyOf(tokens)));
        tokens.clear();
      } else {
        tokens.add(parseToken(token));
      }
    }
    segments.add(createSegment(tokens));
    // "a/**" matches everything inside a, but not a itself.
    if (segments.getLast().isWildcard()) {
      segments.add(createSegment(List.of(Element.createWildcard())));
    }
  }

  /** {@code path} is relative to the directory of the pattern's file. */
  boolean matchesPath(List<String> path, boolean isDirectory, MergeBudget budget) {
    return (isDirectory || !directoryOnly) && matchesAll(segments, path, budget);
  }

  private static <T> boolean matchesAll(
      List<Element<T>> elements, List<T> items, MergeBudget budget) {
    return Wildcards.matchSequence(
        elements.size(),
        items.size(),
        index -> elements.get(index).isWildcard(),
        (index, itemIndex) -> {
          budget.addSteps(4);
          return elements.get(index).matcher().test(items.get(itemIndex), budget);
        });
  }

  private static Element<String> createSegment(List<Element<Character>> tokens) {
    if (tokens.size() > 1 && tokens.stream().allMatch(Element::isWildcard)) {
      return Element.createWildcard();
    }
    return new Element<>(
        false, (name, budget) -> matchesAll(tokens, Lists.charactersOf(name), budget));
  }

  private static Element<Character> parseToken(MatchResult token) {
    String text = token.group();
    CharMatcher matcher =
        switch (text) {
          case "*", "?" -> CharMatcher.any();
          // An unterminated class or escape makes the pattern match nothing.
          case "[", "\\" -> CharMatcher.none();
          default ->
              text.startsWith("[")
                  ? parseClass(token)
                  : CharMatcher.is(text.charAt(text.length() - 1));
        };
    return new Element<>(text.equals("*"), (character, _) -> matcher.matches(character));
  }

  private static CharMatcher parseClass(MatchResult token) {
    CharMatcher members =
        CLASS_MEMBER
            .matcher(token.group("members"))
            .results()
            .map(AttributePattern::parseClassMember)
            .reduce(CharMatcher.none(), CharMatcher::or);
    return token.group("negation").isEmpty() ? members : members.negate();
  }

  private static CharMatcher parseClassMember(MatchResult member) {
    String name = member.group(1);
    if (name != null) {
      int capitalCount = name.equals("xdigit") ? 2 : 1;
      Pattern posixClass =
          Pattern.compile(
              "\\p{%s%s}"
                  .formatted(
                      Ascii.toUpperCase(name.substring(0, capitalCount)),
                      name.substring(capitalCount)));
      return CharMatcher.forPredicate(value -> posixClass.matcher(value.toString()).matches());
    }
    char first = member.group("first").charAt(0);
    char last = member.group("last") == null ? first : member.group("last").charAt(0);
    return last < first ? CharMatcher.is(first) : CharMatcher.inRange(first, last);
  }
}
