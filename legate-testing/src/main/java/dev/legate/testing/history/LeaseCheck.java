package dev.legate.testing.history;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import dev.legate.cli.client.RestClient;
import dev.legate.testing.history.Action.MoveLease;
import java.util.List;

/** No refused lease change took effect, and every lease is where the rules put it. */
final class LeaseCheck extends Check {
  private final RestClient api;
  private final ListMultimap<ProjectKey<String>, Operation<MoveLease>> movesByScope;

  /** Leases return in the background, so this check reads their present state from {@code api}. */
  LeaseCheck(History history, RestClient api) {
    super(history);
    this.api = api;
    movesByScope =
        Multimaps.index(
            history.selectAll(MoveLease.class), move -> move.qualify(move.action().scope()));
  }

  @Override
  void run() {
    for (ProjectState state : history.listReferenceStates()) {
      api.getAllPages("/api/legate/v1/repos/%s/leases?per_page=100".formatted(state.project()))
          .forEach(lease -> checkLease(state.project(), lease));
    }
  }

  private void checkLease(String project, JsonNode lease) {
    String owner = lease.path("site").asText();
    List<Operation<MoveLease>> moves =
        movesByScope.get(new ProjectKey<>(project, lease.path("scope").asText()));
    if (moves.stream().anyMatch(move -> move.wasRefused() && move.action().unusedScope())) {
      report(Promise.P6, "A refused lease change took effect", lease, moves);
    } else if (lease.hasNonNull("returnsTo")) {
      report(Promise.RECOVERY, "A borrowed lease did not return", project, lease);
    } else if (lease.hasNonNull("pinnedTo")
        && !lease.path("pinnedTo").asText().equals(owner)
        && moves.stream()
            .allMatch(move -> move.wasRefused() || !move.action().site().equals(owner))) {
      report(Promise.P6, "A pinned lease moved without an accepted request", project, lease, moves);
    }
  }
}
