package dev.legate.testing.history;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Everything that was observed in a run.
 *
 * @param hooks the project and site of each webhook
 * @param finalStates each project on each node. A project's first entry, from the primary, is the
 *     reference that operations and the other entries are checked against.
 */
record History(
    String primarySite,
    List<Operation<?>> operations,
    List<Fault> faults,
    List<ProjectKey<String>> hooks,
    List<Delivery> deliveries,
    List<ProjectState> finalStates) {

  @SuppressWarnings("unchecked") // Guarded by isInstance.
  <A extends Action> List<Operation<A>> selectAll(Class<A> type) {
    List<Operation<A>> selected = new ArrayList<>();
    for (Operation<?> operation : operations) {
      if (type.isInstance(operation.action())) {
        selected.add((Operation<A>) operation);
      }
    }
    return selected;
  }

  <A extends Action> List<Operation<A>> selectAcknowledged(Class<A> type) {
    return selectAll(type).stream().filter(Operation::wasAcknowledged).toList();
  }

  List<ProjectState> listReferenceStates() {
    Map<String, ProjectState> states = new LinkedHashMap<>();
    finalStates.forEach(state -> states.putIfAbsent(state.project(), state));
    return List.copyOf(states.values());
  }

  /** Returns an empty state if {@code project} does not exist. */
  ProjectState getReferenceState(String project) {
    return finalStates.stream()
        .filter(state -> state.project().equals(project))
        .findFirst()
        .orElseGet(() -> new ProjectState("", project, 0, Map.of(), Map.of(), List.of()));
  }

  /** Returns the faults during which {@code site} may have rejoined. */
  List<Fault> listRejoins(String site) {
    return faults.stream()
        .filter(fault ->
            switch (fault.kind()) {
              case RESTORE_SITE -> fault.target().equals(site);
              case FAIL_OVER -> true;
              default -> fault.forks().stream().anyMatch(fork -> fork.site().equals(site));
            })
        .toList();
  }

  /** Returns whether {@code operation} may have written or read an orphan. */
  boolean isInFork(Operation<?> operation) {
    return faults.stream()
        .anyMatch(fault ->
            fault.forks().stream()
                .anyMatch(fork ->
                    fork.overlaps(operation)
                        && (fork.site().equals(operation.site())
                            || (fault.kind().movesPrimary() && mayBeRelayed(operation)))));
  }

  /** Returns whether the site of {@code operation} may have had no lease and no copy for it. */
  boolean mayBeRelayed(Operation<?> operation) {
    return faults.stream()
        .anyMatch(fault ->
            fault.overlaps(operation)
                && fault.changesSubscription(operation.site(), operation.project()));
  }
}
