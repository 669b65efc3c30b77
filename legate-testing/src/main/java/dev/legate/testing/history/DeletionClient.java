package dev.legate.testing.history;

import dev.legate.testing.client.PackBuilder;
import dev.legate.testing.client.RefCommand;
import dev.legate.testing.client.SyntheticCommit;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import dev.legate.testing.history.Action.DeleteProject;
import dev.legate.testing.history.Action.PushAroundDeletion;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import org.eclipse.jgit.lib.ObjectId;

/**
 * Creates a project, deletes it, and pushes to it before and afterwards. Each client has its own
 * user, which keeps these projects out of the final states, and the notices below a site's limit of
 * 1,000 for each user.
 */
final class DeletionClient {
  private static final String NAME_PREFIX = "deleted-";

  private final ClientContext context;
  private final TestUser user;
  private final Queue<TestProject> createdProjects = new ArrayDeque<>();

  DeletionClient(ClientContext context, TestUser user) {
    this.context = context;
    this.user = user;
  }

  static boolean isCreatedForDeletion(String fullName) {
    return fullName.contains("/" + NAME_PREFIX);
  }

  static DeletionCheck.SiteState readSiteState(TestSite site, List<TestUser> users) {
    Set<String> projects = new HashSet<>();
    Set<ProjectKey<String>> notifiedRefs = new HashSet<>();
    for (TestUser user : users) {
      site.api(user)
          .getAllPages("/api/v3/user/repos")
          .forEach(project -> projects.add(project.path("full_name").asText()));
      site.api(user)
          .get("/api/legate/v1/rescue-notices")
          .forEach(notice ->
              notifiedRefs.add(
                  new ProjectKey<>(notice.path("project").asText(), notice.path("ref").asText())));
    }
    return new DeletionCheck.SiteState(site.name(), projects, notifiedRefs);
  }

  /** Often leaves the deletion to the next call, because a project is never created in a cut. */
  void deleteAndPush() {
    if (!createdProjects.isEmpty() || (createProject() && context.drawPercent(50))) {
      TestProject project = createdProjects.remove();
      deleteProject(context.forkAt(context.drawSite()).openSession(project));
      createBranch(project, "after");
    }
  }

  private boolean createProject() {
    TestProject project = new TestProject(user.login(), NAME_PREFIX + context.drawUniqueName());
    boolean created =
        context.sendWithRepeats(
            () -> ProjectClient.createProject(context.openSession(project), user));
    if (created) {
      createBranch(project, "before");
      createdProjects.add(project);
    }
    return created;
  }

  private void deleteProject(ClientSession session) {
    String key = "delete-" + session.project().name();
    session.execute(
        new DeleteProject(),
        () -> {
          var _ =
              session
                  .api(user)
                  .send(
                      "DELETE", session.project().apiPath(""), null, Map.of("Idempotency-Key", key))
                  .requireSuccess();
          return new DeleteProject();
        });
  }

  private void createBranch(TestProject project, String name) {
    PackBuilder pack = new PackBuilder();
    ObjectId id = SyntheticCommit.createRoot(pack, "data", context.drawBytes(64), "Start").id();
    PushAroundDeletion push =
        new PushAroundDeletion("refs/heads/" + context.site().name() + "/" + name);
    ClientSession session = context.openSession(project);
    session.execute(
        push,
        () -> {
          BranchClient.requireAcknowledged(
              session.smartHttp(user).push(RefCommand.create(push.ref(), id), pack.build()));
          return push;
        });
  }
}
