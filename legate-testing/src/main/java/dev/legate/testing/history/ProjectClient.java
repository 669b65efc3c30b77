package dev.legate.testing.history;

import dev.legate.testing.client.PackBuilder;
import dev.legate.testing.client.RefCommand;
import dev.legate.testing.client.SyntheticCommit;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import dev.legate.testing.history.Action.CreateProject;
import java.util.List;
import java.util.Map;

/** Creates projects, which writes to the catalog, and pushes one branch to each. */
final class ProjectClient {
  private static final String NAME_PREFIX = "created-";

  private final ClientContext context;
  private final BranchClient branches;
  private final TestUser user;

  ProjectClient(ClientContext context, BranchClient branches) {
    this.context = context;
    this.branches = branches;
    user = context.workspace().author();
  }

  static boolean isCreatedByClient(String fullName) {
    return fullName.contains("/" + NAME_PREFIX);
  }

  void createAndPush() {
    TestProject project = new TestProject(user.login(), NAME_PREFIX + context.drawUniqueName());
    if (context.sendWithRepeats(() -> createProject(project))) {
      PackBuilder pack = new PackBuilder();
      SyntheticCommit root =
          SyntheticCommit.createRoot(pack, "data", context.drawBytes(64), "Start");
      String ref = "refs/heads/" + context.site().name() + "/first";
      branches.sendPush(
          project, List.of(RefCommand.create(ref, root.id())), pack, /* discardsCommits= */ false);
    }
  }

  private Operation<CreateProject> createProject(TestProject project) {
    ClientSession session = context.openSession(project);
    Map<String, String> body = Map.of("name", project.name());
    return session.execute(
        new CreateProject(0),
        () ->
            new CreateProject(
                session
                    .sendIdempotent(user, "POST", "/api/v3/user/repos", body, project.name())
                    .path("id")
                    .asLong()));
  }
}
