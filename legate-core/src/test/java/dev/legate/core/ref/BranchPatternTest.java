package dev.legate.core.ref;

import static org.assertj.core.api.Assertions.assertThat;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.StringLength;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BranchPatternTest {
  @Property(seed = "1", tries = 50_000)
  void agreesWithRegularExpression(
      @ForAll @Chars({'a', 'b', '/', '*', '?', '!'}) @StringLength(max = 6) String symbols,
      @ForAll @Chars({'a', 'b', '/'}) @StringLength(max = 5) String branch) {
    String expression =
        symbols
            .replace("?", "%")
            .replaceAll("(?<=^|/)\\*\\*/", "(#/)?")
            .replaceAll("\\*{2,}", "#")
            .replace("*", "%*")
            .replace("%", "[^/]")
            .replace("!", "[^a/]")
            .replace("#", ".*");

    assertThat(new BranchPattern(symbols.replace("!", "[!a]")).matches("refs/heads/" + branch))
        .isEqualTo(branch.matches(expression));
  }

  @ParameterizedTest
  @CsvSource({
    "qa/**/*, heads/qa/x, heads/qa",
    "qa/**/*, heads/qa/a/b/c, heads/qa2/a",
    "qa**/**/*, heads/qa2/x, heads/qa2",
    "**/stable, heads/stable, heads/unstable",
    "release-[0-9]*, heads/release-12.x, heads/release-next",
    "v?.x, heads/v1.x, heads/v10.x",
    "v?.x, heads/v😀.x, heads/v/.x",
    "a[^b-c-], heads/ad, heads/a-",
    "v*, heads/v1, tags/v1",
    "refs/tags/v*, tags/v1.0, heads/v1.0"
  })
  void followsFnmatch(String pattern, String matchingName, String otherName) {
    assertThat(new BranchPattern(pattern).matches("refs/" + matchingName)).isTrue();
    assertThat(new BranchPattern(pattern).matches("refs/" + otherName)).isFalse();
  }

  @Test
  void findsNarrowestEnclosingScope() {
    assertThat(new BranchPattern("a/v[0-9]/b").getEnclosingScope()).isEqualTo("refs/heads/a");
    assertThat(new BranchPattern("release/v*").getEnclosingScope()).isEqualTo("refs/heads/release");
    assertThat(new BranchPattern("release-*").getEnclosingScope())
        .isEqualTo("refs/heads/release-*");
    assertThat(new BranchPattern("main").getEnclosingScope()).isEqualTo("refs/heads/main");
  }

  @Test
  void matchesBelowScopeOnlyIfWildcardCanCrossIt() {
    assertThat(new BranchPattern("*").matchesBelow("refs/heads/team")).isFalse();
    assertThat(new BranchPattern("*/stable").matchesBelow("refs/heads/team")).isTrue();
    assertThat(new BranchPattern("**").matchesBelow("refs/heads/team/a")).isTrue();
  }
}
