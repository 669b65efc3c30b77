package dev.legate.testing.history;

import dev.legate.testing.client.PackBuilder;
import dev.legate.testing.client.RefCommand;
import dev.legate.testing.client.SyntheticCommit;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.history.Action.PurgeObject;
import dev.legate.testing.history.Action.Push;
import dev.legate.testing.history.Action.ReadRef;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.Repository;

/** The requests that decide what a prune must keep: shared commits, renames and purges. */
final class RetentionClient {
  private final ClientContext context;
  private final Workspace workspace;
  private final BranchClient branches;

  RetentionClient(ClientContext context) {
    this.context = context;
    workspace = context.workspace();
    branches = new BranchClient(context);
  }

  /** Creates a branch or a tag at the root, or at a tip that other clients may then discard. */
  void shareCommit() {
    TestProject project = context.drawProject();
    Operation<ReadRef> read = branches.readRef(project, branches.drawRef());
    if (read.wasAcknowledged()) {
      ObjectId id =
          read.action().id().equals(RefChange.ABSENT)
              ? workspace.root().id()
              : ObjectId.fromString(read.action().id());
      String ref = context.drawPercent(50) ? drawBranch() : "refs/tags/" + context.drawUniqueName();
      var _ = sendPush(project, RefCommand.create(ref, id), new PackBuilder());
    }
  }

  /** Records the rename as the atomic push that has the same effect. */
  void createAndRename() {
    TestProject project = context.drawProject();
    String oldRef = drawBranch();
    String newRef = drawBranch();
    Optional<SyntheticCommit> commit = createBranch(project, oldRef);
    if (commit.isEmpty()) {
      return;
    }
    String id = commit.get().id().name();
    Push rename =
        new Push(
            List.of(
                new RefChange(oldRef, id, RefChange.ABSENT),
                new RefChange(newRef, RefChange.ABSENT, id)),
            /* discardsCommits= */ false);
    sendRequest(
        project,
        rename,
        "POST",
        project.apiPath("/branches/" + Repository.shortenRefName(oldRef) + "/rename"),
        Map.of("new_name", Repository.shortenRefName(newRef)));
  }

  void abandonAndPurge() {
    TestProject project = context.drawProject();
    abandonCommit(project)
        .map(commit -> commit.id().name())
        .ifPresent(id ->
            sendRequest(
                project,
                new PurgeObject(id),
                "PUT",
                project.legateApiPath("/purges/" + id),
                Map.of()));
  }

  /** Creates and deletes a branch, and returns its commit if both were acknowledged. */
  Optional<SyntheticCommit> abandonCommit(TestProject project) {
    String ref = drawBranch();
    return createBranch(project, ref)
        .filter(
            commit -> sendPush(project, RefCommand.delete(ref, commit.id()), new PackBuilder()));
  }

  private Optional<SyntheticCommit> createBranch(TestProject project, String ref) {
    PackBuilder pack = new PackBuilder();
    SyntheticCommit commit =
        workspace.root().createChild(pack, "data", context.drawBytes(64), "Add data");
    return sendPush(project, RefCommand.create(ref, commit.id()), pack)
        ? Optional.of(commit)
        : Optional.empty();
  }

  private boolean sendPush(TestProject project, RefCommand command, PackBuilder pack) {
    boolean isDeletion = command.newId().equals(ObjectId.zeroId());
    return branches.sendPush(project, List.of(command), pack, isDeletion).wasAcknowledged();
  }

  private <A extends Action> void sendRequest(
      TestProject project, A action, String method, String path, Map<String, String> body) {
    ClientSession session = context.openSession(project);
    session.execute(
        action,
        () -> {
          var _ = session.api(workspace.author()).send(method, path, body).requireSuccess();
          return action;
        });
  }

  private String drawBranch() {
    return "refs/heads/" + context.site().name() + "/" + context.drawUniqueName();
  }
}
