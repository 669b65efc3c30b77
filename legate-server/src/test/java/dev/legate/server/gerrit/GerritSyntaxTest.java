package dev.legate.server.gerrit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GerritSyntaxTest {
  @Test
  void splitsWordsByGerritsQuotingRules() {
    assertThat(CommandWords.split(" -m 'a \\b\n'\"c \\\"d\\\"\"  e\\ f '' "))
        .containsExactly("-m", "a \\b\nc \"d\"", "e f", "");
  }

  @Test
  void splitsALongMessageWithManyEscapes() {
    assertThat(CommandWords.split('"' + "a\\\"".repeat(30_000) + '"'))
        .containsExactly("a\"".repeat(30_000));
  }

  @Test
  void refusesAnOpenQuote() {
    assertThatThrownBy(() -> CommandWords.split("-m 'a")).hasMessageContaining("index 3");
  }

  @Test
  void translatesAConjunction() {
    assertThat(
            ChangeQuery.parse(
                "status:abandoned AND branch:refs/heads/main NOT topic:{a b} -is:wip limit:9 limit:7 a/b~12"))
        .isEqualTo(
            new ChangeQuery(
                "is:closed is:unmerged branch:\"main\" -topic:\"a b\" -is:draft project:\"a/b\" number:\"12\"",
                7,
                false));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "status:open OR status:merged",
        "(status:open)",
        "label:Verified=1",
        "-status:abandoned",
        "project:^a.*",
        "owner:a@example.com",
        "message:fix",
        "limit:0",
        "fix"
      })
  void refusesATermWithoutAnExactEquivalent(String query) {
    assertThatThrownBy(() -> ChangeQuery.parse(query))
        .hasMessageContaining("unsupported query term");
  }
}
