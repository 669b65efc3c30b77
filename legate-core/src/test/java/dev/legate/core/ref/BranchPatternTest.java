package dev.legate.core.ref;

import static org.assertj.core.api.Assertions.assertThat;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.StringLength;
import org.junit.jupiter.api.Test;

class BranchPatternTest {
  @Property(seed = "1", tries = 20_000)
  void agreesWithRegularExpression(
      @ForAll @Chars({'a', 'b', '/', '*'}) @StringLength(max = 5) String pattern,
      @ForAll @Chars({'a', 'b', '/'}) @StringLength(max = 5) String branch) {
    String expression = pattern.replaceAll("\\*{2,}", "#").replace("*", "[^/]*").replace("#", ".*");

    assertThat(new BranchPattern(pattern).matches("refs/heads/" + branch))
        .isEqualTo(branch.matches(expression));
  }

  @Test
  void findsNarrowestEnclosingScope() {
    assertThat(new BranchPattern("release/v*").getEnclosingScope()).isEqualTo("refs/heads/release");
    assertThat(new BranchPattern("release-*").getEnclosingScope()).isEqualTo("refs/heads");
    assertThat(new BranchPattern("main").getEnclosingScope()).isEqualTo("refs/heads/main");
  }

  @Test
  void matchesBelowScopeOnlyIfWildcardCanCrossIt() {
    assertThat(new BranchPattern("*").matchesBelow("refs/heads/team")).isFalse();
    assertThat(new BranchPattern("*/stable").matchesBelow("refs/heads/team")).isTrue();
    assertThat(new BranchPattern("**").matchesBelow("refs/heads/team/a")).isTrue();
  }
}
