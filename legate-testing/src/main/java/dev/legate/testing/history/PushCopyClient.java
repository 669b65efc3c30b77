package dev.legate.testing.history;

import dev.legate.testing.client.PackBuilder;
import dev.legate.testing.client.RefCommand;
import dev.legate.testing.client.SyntheticCommit;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import dev.legate.testing.history.Action.CopyPush;
import dev.legate.testing.history.Action.Push;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.locks.Lock;
import org.eclipse.jgit.lib.ObjectId;

/** Sends a push twice, as Git does when its connection breaks, and deletes its ref in between. */
final class PushCopyClient {
  private final ClientContext context;
  private final BranchClient branches;
  private final TestUser user;

  PushCopyClient(ClientContext context, BranchClient branches) {
    this.context = context;
    this.branches = branches;
    user = context.workspace().author();
  }

  /** No other client may push to {@code project}: four refusals end the recognition of copies. */
  void pushDeleteAndCopy(TestProject project) {
    // A restore forgets the refusals that are newer than its backup.
    Lock restoreLock = context.workspace().requestLock().readLock();
    restoreLock.lock();
    try {
      pushDeleteAndCopy(project, context.openSession(project).smartHttp(user).negotiateAsGit());
    } catch (IOException _) {
      // Without an advertisement, Git sends nothing.
    } finally {
      restoreLock.unlock();
    }
  }

  private void pushDeleteAndCopy(TestProject project, List<String> capabilities) {
    PackBuilder pack = new PackBuilder();
    ObjectId id = SyntheticCommit.createRoot(pack, "data", context.drawBytes(64), "Start").id();
    RefCommand creation =
        RefCommand.create("refs/heads/" + context.drawSite().name() + "/copied", id);
    GitRequest request = new GitRequest(user, creation, pack, capabilities);
    RefChange change = BranchClient.toChange(creation);
    Operation<Push> original =
        request.send(
            context.openSession(project), new Push(List.of(change), /* discardsCommits= */ false));
    // A failed access check, or an unavailable node, refuses only its own copy.
    if (original.error().startsWith("HTTP ")) {
      return;
    }
    // Only this copy can be acknowledged, because the deletion removes the push's effect.
    var _ = request.send(context.openSession(project), new CopyPush(change));
    RefCommand deletion = new RefCommand(creation.ref(), id, ObjectId.zeroId());
    branches.sendPush(project, List.of(deletion), new PackBuilder(), /* discardsCommits= */ true);
    var _ = request.send(context.openSession(project), new CopyPush(change));
  }

  private record GitRequest(
      TestUser user, RefCommand command, PackBuilder pack, List<String> capabilities) {
    <A extends Action> Operation<A> send(ClientSession session, A action) {
      return session.execute(
          action,
          () -> {
            BranchClient.requireAcknowledged(
                session.smartHttp(user).pushAsGit(command, pack.build(), capabilities));
            return action;
          });
    }
  }
}
