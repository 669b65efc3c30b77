package dev.legate.testing.history;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.legate.testing.history.Action.CopyPush;
import dev.legate.testing.history.Action.Push;
import java.util.Collections;
import java.util.List;

/** Final ref histories hold each acknowledged push once and in order, and no refused push. */
final class RefWriteCheck extends Check {
  /** Two clients can propose the same change only if it is a deletion. */
  private final ListMultimap<ProjectKey<RefChange>, Operation<Push>> pushesByChange =
      ArrayListMultimap.create();

  RefWriteCheck(History history) {
    super(history);
  }

  @Override
  void run() {
    for (Operation<Push> push : history.selectAll(Push.class)) {
      push.action().changes().forEach(change -> pushesByChange.put(push.qualify(change), push));
      checkEffect(push);
    }
    history.selectAll(CopyPush.class).forEach(this::checkCopy);

    for (ProjectState state : history.listReferenceStates()) {
      for (String ref : state.histories().keySet()) {
        if (!ref.equals(Workspace.PROTECTED_REF)) {
          checkOrigins(state.project(), state.getHistory(ref));
        }
      }
    }
  }

  private void checkEffect(Operation<Push> push) {
    ProjectState state = history.getReferenceState(push.project());
    int appliedCount = 0;
    for (RefChange change : push.action().changes()) {
      int count = Collections.frequency(state.getHistory(change.ref()), change);
      if (count > 1) {
        report(Promise.P1, "A push was applied more than once", push);
      } else if (count == 0 && push.wasAcknowledged()) {
        report(Promise.P1, "An acknowledged push was lost", push);
      }
      appliedCount += Math.min(count, 1);
    }
    if (appliedCount > 0 && appliedCount < push.action().changes().size()) {
      report(Promise.P1, "An atomic push was applied in part", push);
    }
  }

  /** The checks of the original cover a second effect, and an effect after a refusal. */
  private void checkCopy(Operation<CopyPush> copy) {
    RefChange change = copy.action().change();
    boolean tookEffect =
        history.getReferenceState(copy.project()).getHistory(change.ref()).contains(change);
    if (copy.wasAcknowledged() && !tookEffect) {
      report(Promise.P1, "An acknowledged push was lost", copy);
    } else if (copy.outcome() == Outcome.REFUSED && tookEffect) {
      report(Promise.P6, "A push took effect, but its copy was refused", copy);
    }
    RefChange deletion = new RefChange(change.ref(), change.newId(), RefChange.ABSENT);
    for (Operation<Push> push : pushesByChange.get(copy.qualify(deletion))) {
      if (copy.wasAcknowledged() && push.mustBeVisibleTo(copy)) {
        report(
            Promise.P1, "A copy of a push was acknowledged after its ref's deletion", copy, push);
      }
    }
  }

  private void checkOrigins(String project, List<RefChange> changes) {
    Operation<Push> latestStarted = null;
    for (RefChange change : changes) {
      List<Operation<Push>> pushes = pushesByChange.get(new ProjectKey<>(project, change));
      if (pushes.isEmpty()) {
        report(Promise.P2, "A ref has an update that no client sent", project, change);
      } else if (pushes.stream().allMatch(Operation::wasRefused)) {
        report(Promise.P6, "A refused push took effect", pushes);
      } else if (pushes.size() == 1) {
        Operation<Push> push = pushes.getFirst();
        if (latestStarted == null || push.startNanos() > latestStarted.startNanos()) {
          latestStarted = push;
        } else if (push.wasAcknowledged() && push.endedBefore(latestStarted)) {
          report(Promise.P1, "Pushes were applied out of order", push, latestStarted);
        }
      }
    }
  }
}
