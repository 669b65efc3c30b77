package dev.legate.testing.history;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import dev.legate.testing.history.Action.CreateProject;

/** Each acknowledged project exists on every node under a unique ID, and no refused one does. */
final class ProjectCheck extends Check {
  ProjectCheck(History history) {
    super(history);
  }

  @Override
  void run() {
    Ledger projects = new Ledger(this, "project");
    for (Operation<CreateProject> creation : history.selectAll(CreateProject.class)) {
      if (!DeletionClient.isCreatedForDeletion(creation.project())) {
        projects.addAttempt(creation.project(), creation.action().id(), creation);
      }
    }
    for (ProjectState state : history.listReferenceStates()) {
      if (ProjectClient.isCreatedByClient(state.project())) {
        projects.addEffect(state.project(), state.id());
      }
    }
    projects.checkEntries();
    checkPresenceOnAllNodes();
  }

  private void checkPresenceOnAllNodes() {
    long nodeCount = history.finalStates().stream().map(ProjectState::node).distinct().count();
    history.finalStates().stream()
        .collect(groupingBy(ProjectState::project, mapping(ProjectState::node, toList())))
        .forEach((project, nodes) -> {
          if (nodes.size() != nodeCount) {
            report(Promise.P1, "A project exists on only some nodes", project, nodes);
          }
        });
  }
}
