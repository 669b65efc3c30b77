package dev.legate.testing.history;

import static dev.legate.testing.history.HistoryBuilder.PRIMARY;
import static dev.legate.testing.history.HistoryBuilder.REPLICA;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.testing.history.Action.MoveLease;
import dev.legate.testing.history.Action.SetProtection;
import dev.legate.testing.history.LeaseTable.Row;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeaseCheckTest {
  private static final String SCOPE = "refs/heads/topic";

  private final HistoryBuilder history = new HistoryBuilder();
  private final List<LeaseTable> tables = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({
    "ACKNOWLEDGED, frankfurt, ''",
    "ACKNOWLEDGED, bangalore, A lease is not where its last move put it",
    "REFUSED, frankfurt, A refused lease change took effect",
    "REFUSED, bangalore, ''",
    "UNKNOWN, frankfurt, ''",
    "UNKNOWN, bangalore, ''"
  })
  void comparesOwnerWithOutcomeOfRecall(Outcome outcome, String owner, String expected) {
    history.acknowledge(PRIMARY, new MoveLease(SCOPE, PRIMARY, REPLICA));
    history.add(PRIMARY, new MoveLease(SCOPE, REPLICA, PRIMARY), outcome);
    addTable(PRIMARY, new Row(SCOPE, owner, "", ""));

    assertViolation(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "true, ACKNOWLEDGED, ''",
    "true, REFUSED, A refused change of a protection rule took effect",
    "false, ACKNOWLEDGED, An acknowledged change of a protection rule was lost",
    "false, UNKNOWN, ''"
  })
  void comparesExistingRuleWithItsLastChange(boolean enabled, Outcome outcome, String expected) {
    history.acknowledge(PRIMARY, new MoveLease(SCOPE, PRIMARY, REPLICA));
    history.add(PRIMARY, new SetProtection(SCOPE, enabled), outcome);
    addTable(PRIMARY, new Row(SCOPE, PRIMARY, "", REPLICA), "topic/*");

    assertViolation(expected);
  }

  @Test
  void detectsProtectedScopeAtReplica() {
    history.acknowledge(PRIMARY, new MoveLease(SCOPE, PRIMARY, REPLICA));
    addTable(PRIMARY, new Row(SCOPE, REPLICA, "", ""), "topic/*");

    assertViolation("A replica owns a protected scope");
  }

  @Test
  void detectsLoanWithoutRule() {
    addTable(PRIMARY, new Row(SCOPE, PRIMARY, "", REPLICA));

    assertViolation("A borrowed lease did not return");
  }

  @Test
  void detectsSiteBranchAtOtherSite() {
    Row row = new Row("refs/heads/bangalore/work", PRIMARY, "", "");
    addTable(PRIMARY, row);
    addTable(REPLICA, row);

    assertViolation("A pinned lease moved without an accepted request");
  }

  @Test
  void detectsSitesThatNameEachOtherAsOwner() {
    addTable(PRIMARY, new Row(SCOPE, REPLICA, "", ""));
    addTable(REPLICA, new Row(SCOPE, PRIMARY, "", ""));

    assertViolation("Leases did not converge");
  }

  private void addTable(String site, Row row, String... patterns) {
    tables.add(new LeaseTable(site, HistoryBuilder.PROJECT, List.of(row), List.of(patterns)));
  }

  private void assertViolation(String expectedSummary) {
    assertThat(new LeaseCheck(history.build(), tables).findViolations())
        .map(Violation::summary)
        .isEqualTo(expectedSummary.lines().toList());
  }
}
