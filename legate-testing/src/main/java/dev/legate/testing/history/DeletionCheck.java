package dev.legate.testing.history;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import dev.legate.testing.history.Action.DeleteProject;
import dev.legate.testing.history.Action.PushAroundDeletion;
import java.util.List;
import java.util.Set;

/** A deletion completes unless it was refused, and the author of each later push is told. */
final class DeletionCheck extends Check {
  /** The projects and notices that a site shows to the users of {@link DeletionClient}. */
  record SiteState(String site, Set<String> projects, Set<ProjectKey<String>> notifiedRefs) {}

  private final List<SiteState> states;
  private final ListMultimap<String, Operation<PushAroundDeletion>> pushesByProject;

  DeletionCheck(History history, List<SiteState> states) {
    super(history);
    this.states = states;
    pushesByProject =
        Multimaps.index(history.selectAcknowledged(PushAroundDeletion.class), Operation::project);
  }

  @Override
  void run() {
    for (Operation<DeleteProject> deletion : history.selectAll(DeleteProject.class)) {
      states.forEach(state -> checkDeletion(deletion, state));
    }
  }

  private void checkDeletion(Operation<DeleteProject> deletion, SiteState state) {
    boolean exists = state.projects().contains(deletion.project());
    if (deletion.wasRefused() && !exists) {
      report(Promise.P6, "A refused deletion of a project took effect", state.site(), deletion);
    } else if (deletion.wasAcknowledged() && exists) {
      report(Promise.P1, "The deletion of a project did not complete", state.site(), deletion);
    } else if (deletion.wasAcknowledged()) {
      for (Operation<PushAroundDeletion> push : pushesByProject.get(deletion.project())) {
        if (deletion.endedBefore(push)
            && !state.notifiedRefs().contains(push.qualify(push.action().ref()))) {
          report(
              Promise.P1,
              "A push was deleted with its project, without a notice",
              state.site(),
              push,
              deletion);
        }
      }
    }
  }
}
