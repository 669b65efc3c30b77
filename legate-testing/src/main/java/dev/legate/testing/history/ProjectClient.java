package dev.legate.testing.history;

import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import dev.legate.testing.history.Action.CreateProject;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Creates projects, which writes to the catalog, and pushes new branches to each. */
final class ProjectClient {
  private static final String NAME_PREFIX = "created-";

  /**
   * The command that creates this many long names is below the size limit, and its record above.
   */
  private static final int LARGE_PUSH_REF_COUNT = 2_100;

  private static final String LONG_SUFFIX = ("/" + "x".repeat(245)).repeat(4);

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

  /** Removes the suffix that a rescue adds if both histories have created the project. */
  static String getRequestedName(String fullName) {
    return fullName.replaceFirst("-rescued-1$", "");
  }

  void createAndPush() {
    TestProject project = new TestProject(user.login(), NAME_PREFIX + context.drawUniqueName());
    if (!context.sendWithRepeats(() -> createProject(context.openSession(project), user))) {
      return;
    }
    String prefix = "refs/heads/" + context.site().name() + "/";
    branches.createBranches(project, List.of(prefix + "first"));
    if (context.workspace().largePushLimiter().tryAcquire()) {
      branches.createBranches(
          project,
          IntStream.range(0, LARGE_PUSH_REF_COUNT)
              .mapToObj(index -> prefix + index + LONG_SUFFIX)
              .toList());
    }
    new PushCopyClient(context, branches).pushDeleteAndCopy(project);
    // No site has a lease row for the personal name yet, and at most one may create it.
    for (TestSite site : context.workspace().cluster().sites()) {
      new BranchClient(context.forkAt(site))
          .createBranches(project, List.of("refs/heads/" + user.login() + "/first"));
    }
  }

  static Operation<CreateProject> createProject(ClientSession session, TestUser user) {
    TestProject project = session.project();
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
