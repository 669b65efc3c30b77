package dev.legate.testing.history;

import static dev.legate.testing.history.HistoryBuilder.PRIMARY;
import static dev.legate.testing.history.HistoryBuilder.PROJECT;
import static dev.legate.testing.history.HistoryBuilder.REPLICA;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.testing.history.Action.DeleteProject;
import dev.legate.testing.history.Action.PushAroundDeletion;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeletionCheckTest {
  private static final String LATE_REF = "refs/heads/bangalore/after";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "ACKNOWLEDGED | false | true | ''",
        "ACKNOWLEDGED | false | false | A push was deleted with its project, without a notice",
        "ACKNOWLEDGED | true | false | The deletion of a project did not complete",
        "REFUSED | false | false | A refused deletion of a project took effect",
        "REFUSED | true | false | ''",
        "UNKNOWN | false | false | ''"
      })
  void comparesFinalStateWithOutcomeOfDeletion(
      Outcome outcome, boolean exists, boolean notified, String expectedSummary) {
    HistoryBuilder history = new HistoryBuilder();
    history.acknowledge(REPLICA, new PushAroundDeletion("refs/heads/bangalore/before"));
    history.add(PRIMARY, new DeleteProject(), outcome);
    history.acknowledge(REPLICA, new PushAroundDeletion(LATE_REF));
    var state =
        new DeletionCheck.SiteState(
            PRIMARY,
            exists ? Set.of(PROJECT) : Set.of(),
            notified ? Set.of(new ProjectKey<>(PROJECT, LATE_REF)) : Set.of());

    assertThat(new DeletionCheck(history.build(), List.of(state)).findViolations())
        .map(Violation::summary)
        .isEqualTo(expectedSummary.lines().toList());
  }
}
