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

  /** Returns whether any site took a new incarnation during the run. */
  boolean hasRejoin() {
    return faults().stream()
        .map(Fault::kind)
        .anyMatch(kind -> kind == Fault.Kind.RESTORE_SITE || kind == Fault.Kind.FAIL_OVER);
  }
}
