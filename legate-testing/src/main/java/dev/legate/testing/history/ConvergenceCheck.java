package dev.legate.testing.history;

import com.google.common.collect.MapDifference;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/** The final state is well formed, and the same on every node of every site. */
final class ConvergenceCheck extends Check {
  ConvergenceCheck(History history) {
    super(history);
  }

  @Override
  void run() {
    for (ProjectState state : history.listReferenceStates()) {
      state.histories().forEach((ref, changes) -> checkChain(state, ref, changes));
      checkNoNestedRefs(state);
    }
    history.finalStates().forEach(this::checkEqualsReference);
  }

  private void checkChain(ProjectState state, String ref, List<RefChange> changes) {
    String id = RefChange.ABSENT;
    for (RefChange change : changes) {
      if (!change.oldId().equals(id)) {
        report(Promise.P2, "A ref's history is not a chain", state.project(), id, change);
      }
      id = change.newId();
    }
    if (!state.refs().getOrDefault(ref, RefChange.ABSENT).equals(id)) {
      report(Promise.P1, "A ref differs from the end of its history", state.project(), ref, id);
    }
  }

  private void checkNoNestedRefs(ProjectState state) {
    NavigableSet<String> refs = new TreeSet<>(state.refs().keySet());
    for (String ref : refs) {
      String successor = refs.ceiling(ref + "/");
      if (successor != null && successor.startsWith(ref + "/")) {
        report(Promise.P2, "A ref exists below another", state.project(), ref, successor);
      }
    }
  }

  private void checkEqualsReference(ProjectState state) {
    ProjectState reference = history.getReferenceState(state.project());
    String context = "%s on %s and %s".formatted(state.project(), reference.node(), state.node());
    checkEqualMaps("Refs did not converge", context, reference.refs(), state.refs());
    checkEqualMaps("Histories did not converge", context, reference.histories(), state.histories());
    Set<ProjectState.Review> difference =
        Sets.symmetricDifference(Set.copyOf(reference.reviews()), Set.copyOf(state.reviews()));
    if (!difference.isEmpty()) {
      report(Promise.P1, "Reviews did not converge", context, difference);
    }
  }

  private <V> void checkEqualMaps(
      String summary, String context, Map<String, V> expected, Map<String, V> actual) {
    MapDifference<String, V> difference = Maps.difference(expected, actual);
    if (!difference.areEqual()) {
      report(Promise.P1, summary, context, difference);
    }
  }
}
