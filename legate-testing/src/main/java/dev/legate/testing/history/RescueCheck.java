package dev.legate.testing.history;

import dev.legate.testing.history.Action.CreateBranch;
import dev.legate.testing.history.Action.Merge;
import dev.legate.testing.history.Action.Push;
import dev.legate.testing.history.Action.PushRevision;
import dev.legate.testing.history.Action.UpdateOwnBranch;
import dev.legate.testing.history.Action.Vote;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Each write that a lost site acknowledged is in the surviving history or under a rescue ref, and
 * no refused one is under a rescue ref.
 */
final class RescueCheck extends Check {
  private final Map<String, Set<String>> rescuedIdsByProject = new HashMap<>();
  private final Map<String, Set<String>> keptIdsByProject = new HashMap<>();
  private final Map<String, String> secondIdsByFirstId = new HashMap<>();

  RescueCheck(History history) {
    super(history);
    for (ProjectState state : history.listReferenceStates()) {
      String project = ProjectClient.getRequestedName(state.project());
      rescuedIdsByProject
          .computeIfAbsent(project, _ -> new HashSet<>())
          .addAll(state.listRescuedIds());
      Set<String> keptIds = keptIdsByProject.computeIfAbsent(project, _ -> new HashSet<>());
      keptIds.addAll(state.refs().values());
      state.histories().values().stream()
          .flatMap(List::stream)
          .forEach(change -> keptIds.add(change.newId()));
    }
    history
        .selectAll(UpdateOwnBranch.class)
        .forEach(
            update -> secondIdsByFirstId.put(update.action().oldId(), update.action().newId()));
  }

  @Override
  void run() {
    for (Operation<?> write : history.operations()) {
      if (write.wasAcknowledged() && history.isInFork(write) && !isKept(write)) {
        report(Promise.P1, "A write of a lost site was not rescued", write);
      }
      if (write.wasRefused()
          && listPushedIds(write.action()).stream()
              .anyMatch(rescuedIdsByProject.getOrDefault(write.project(), Set.of())::contains)) {
        report(Promise.P6, "A refused push was rescued", write);
      }
    }
    if (history.faults().stream().allMatch(fault -> fault.forks().isEmpty())) {
      checkNoRescueRefs();
    }
  }

  private boolean isKept(Operation<?> write) {
    Set<String> keptIds = keptIdsByProject.getOrDefault(write.project(), Set.of());
    return switch (write.action()) {
      // The final state has only the tips of these branches, whose names can change.
      case CreateBranch creation ->
          keptIds.contains(creation.commitId())
              || keptIds.contains(secondIdsByFirstId.getOrDefault(creation.commitId(), ""));
      case Merge merge -> write.client() == Client.WEB_FORM || keptIds.contains(merge.commitId());
      case Vote vote ->
          streamReview(write.project(), vote.number())
              .flatMap(review -> review.comments().stream())
              .anyMatch(comment -> comment.body().equals(vote.body()));
      default -> keptIds.containsAll(listPushedIds(write.action()));
    };
  }

  /** Only an automatic merge can be an orphan while the clients are paused. */
  private void checkNoRescueRefs() {
    for (ProjectState state : history.listReferenceStates()) {
      state.refs().keySet().stream()
          .filter(ref -> ProjectState.isRescueRef(ref) && !ref.endsWith("/heads/main"))
          .forEach(
              ref -> report(Promise.P1, "A push was rescued without a fork", state.project(), ref));
    }
  }

  private Stream<ProjectState.Review> streamReview(String project, int number) {
    return history.getReferenceState(project).reviews().stream()
        .filter(review -> review.number() == number);
  }

  private static List<String> listPushedIds(Action action) {
    return switch (action) {
      case Push push ->
          push.changes().stream()
              .filter(change -> !change.isDeletion())
              .map(RefChange::newId)
              .toList();
      case CreateBranch creation -> List.of(creation.commitId());
      case UpdateOwnBranch update -> List.of(update.newId());
      case PushRevision push -> List.of(push.commitId());
      default -> List.of();
    };
  }
}
