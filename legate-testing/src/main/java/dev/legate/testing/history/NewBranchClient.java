package dev.legate.testing.history;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.testing.client.PackBuilder;
import dev.legate.testing.client.RefCommand;
import dev.legate.testing.client.SyntheticCommit;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import dev.legate.testing.history.Action.CreateBranch;
import dev.legate.testing.history.Action.ReadOwnBranch;
import dev.legate.testing.history.Action.UpdateOwnBranch;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.eclipse.jgit.lib.ObjectId;

/**
 * Creates branches with plain pushes, under names that users of all sites sometimes compete for.
 */
final class NewBranchClient {
  private static final String MARKER = "plain-";

  /** Long enough for a cut to separate two creations of one name. */
  private static final Duration NAME_INTERVAL = Duration.ofSeconds(10);

  private final ClientContext context;
  private final BranchClient branches;

  NewBranchClient(ClientContext context, BranchClient branches) {
    this.context = context;
    this.branches = branches;
  }

  /** Also recognizes the stored names of these branches. */
  static boolean isOwnRef(String ref) {
    return ref.contains(MARKER);
  }

  void createAndUpdate() {
    TestProject project = context.drawProject();
    TestUser user = context.drawElement(context.workspace().branchCreators());
    String ref = drawRef();
    PackBuilder pack = new PackBuilder();
    SyntheticCommit first =
        context.workspace().root().createChild(pack, "data", context.drawBytes(64), "Start");
    CreateBranch creation = new CreateBranch(ref, user.login(), first.id().name());
    if (!sendPush(project, user, creation, RefCommand.create(ref, first.id()), pack)) {
      return;
    }
    readBranch(project, user, creation);
    // Falls before, during or after the claim.
    context.sleepAround(Duration.ofMillis(200));
    pack = new PackBuilder();
    ObjectId secondId = first.createChild(pack, "data", context.drawBytes(64), "Continue").id();
    sendPush(
        project,
        user,
        new UpdateOwnBranch(ref, creation.commitId(), secondId.name()),
        new RefCommand(ref, first.id(), secondId),
        pack);
    readBranch(project, user, creation);
  }

  private String drawRef() {
    long index = context.recorder().getElapsedNanos() / NAME_INTERVAL.toNanos();
    return branches.getSharedPrefix()
        + MARKER
        + (context.drawPercent(50)
            ? context.drawUniqueName()
            : index + context.drawElement(List.of("", "", "/a")));
  }

  @CanIgnoreReturnValue
  private boolean sendPush(
      TestProject project, TestUser user, Action action, RefCommand command, PackBuilder pack) {
    ClientSession session = context.openSession(project);
    return session
        .execute(
            action,
            () -> {
              BranchClient.requireAcknowledged(session.smartHttp(user).push(command, pack.build()));
              return action;
            })
        .wasAcknowledged();
  }

  private void readBranch(TestProject project, TestUser user, CreateBranch creation) {
    ClientSession session = context.openSession(project);
    String ref = creation.ref();
    session.execute(
        new ReadOwnBranch(ref, creation.commitId(), ""),
        () -> {
          Map<String, ObjectId> refs =
              context.drawPercent(50)
                  ? session.smartHttp(user).listRefsForPush()
                  : session.smartHttp(user).listRefs(ref);
          return new ReadOwnBranch(
              ref, creation.commitId(), refs.getOrDefault(ref, ObjectId.zeroId()).name());
        });
  }
}
