package dev.legate.testing.history;

import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import dev.legate.testing.history.Action.Comment;
import dev.legate.testing.history.Action.CreateProject;
import dev.legate.testing.history.Action.OpenReview;
import dev.legate.testing.history.Action.Push;
import dev.legate.testing.history.Action.RevokeToken;
import dev.legate.testing.history.Action.SetAutoMerge;
import dev.legate.testing.history.Action.SetProtection;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Reduces a history with forks to one without, to which all other checks apply. An acknowledged
 * write in a fork counts as unknown, unless a rescue must keep it unchanged. {@link RescueCheck}
 * covers the other forms in which it may be kept.
 */
final class SurvivingHistory {
  private final History history;
  private final Map<String, Set<String>> rescuedIdsByProject;
  private final Set<ProjectKey<RefChange>> changesInForks;
  private final Set<ProjectKey<Integer>> endedAutoMerges;

  private SurvivingHistory(History history) {
    this.history = history;
    rescuedIdsByProject =
        history.listReferenceStates().stream()
            .collect(toMap(ProjectState::project, ProjectState::listRescuedIds));
    changesInForks =
        history.selectAll(Push.class).stream()
            .filter(this::mayBeOrphan)
            .flatMap(push -> push.action().changes().stream().map(push::qualify))
            .collect(toSet());
    endedAutoMerges =
        history.selectAll(SetAutoMerge.class).stream()
            .filter(request -> request.action().enabled())
            .filter(request -> history.isInFork(request) || mayHaveLeftSince(request))
            .map(request -> request.qualify(request.action().number()))
            .collect(toSet());
  }

  static History derive(History history) {
    SurvivingHistory surviving = new SurvivingHistory(history);
    return new History(
        history.primarySite(),
        history.operations().stream()
            .filter(operation -> !surviving.cancelsEndedRequest(operation))
            .<Operation<?>>map(surviving::weakenOutcome)
            .toList(),
        history.faults(),
        history.hooks(),
        history.deliveries().stream().filter(delivery -> !surviving.isOrphan(delivery)).toList(),
        history.finalStates().stream()
            .filter(state -> !surviving.isSecondCreation(state.project()))
            .map(ProjectState::omitRescueRefs)
            .toList());
  }

  private Operation<?> weakenOutcome(Operation<?> operation) {
    boolean isKeptUnchanged =
        switch (operation.action()) {
          case OpenReview _, Comment _, CreateProject _, RevokeToken _ -> true;
          case SetProtection change -> change.enabled();
          default -> false;
        };
    boolean mayBeCanceled =
        operation.action() instanceof SetAutoMerge request
            && request.enabled()
            && mayHaveLeftSince(operation);
    return operation.wasAcknowledged()
            && (mayBeCanceled || (history.isInFork(operation) && !isKeptUnchanged))
        ? operation.withOutcome(Outcome.UNKNOWN)
        : operation;
  }

  /** A site that leaves a project cancels the requests that it has yet to carry out. */
  private boolean mayHaveLeftSince(Operation<?> request) {
    return history.faults().stream()
        .anyMatch(fault ->
            fault.changesSubscription(request.site(), request.project())
                && request.startNanos() < fault.endNanos());
  }

  /** A seal ends the site's requests to merge when ready, which looks like a cancellation. */
  private boolean cancelsEndedRequest(Operation<?> operation) {
    return operation.action() instanceof SetAutoMerge request
        && !request.enabled()
        && endedAutoMerges.contains(operation.qualify(request.number()));
  }

  /** A write at any site may be an orphan if its forward to the lost site got no answer. */
  private boolean mayBeOrphan(Operation<?> write) {
    return history.isInFork(write)
        ? !write.wasRefused()
        : write.outcome() == Outcome.UNKNOWN
            && history.faults().stream()
                .anyMatch(fault -> !fault.forks().isEmpty() && fault.overlaps(write));
  }

  /** The lost site's hook has announced updates that the surviving history does not have. */
  private boolean isOrphan(Delivery delivery) {
    RefChange change = delivery.change();
    boolean wasSealed =
        history.listRejoins(delivery.site()).stream().anyMatch(fault -> !fault.forks().isEmpty());
    return wasSealed
        && (changesInForks.contains(new ProjectKey<>(delivery.project(), change))
            || rescuedIdsByProject
                .getOrDefault(delivery.project(), Set.of())
                .contains(change.newId()))
        && !history.getReferenceState(delivery.project()).getHistory(change.ref()).contains(change);
  }

  /** The repeat of a creation whose first attempt is an orphan creates the project again. */
  private boolean isSecondCreation(String project) {
    String requestedName = ProjectClient.getRequestedName(project);
    if (requestedName.equals(project)) {
      return false;
    }
    List<Operation<CreateProject>> attempts =
        history.selectAll(CreateProject.class).stream()
            .filter(creation -> creation.project().equals(requestedName))
            .toList();
    return attempts.size() > 1 && mayBeOrphan(attempts.getFirst());
  }
}
