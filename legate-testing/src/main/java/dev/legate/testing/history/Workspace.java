package dev.legate.testing.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.RateLimiter;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.local.Polling;
import dev.legate.testing.client.OpenSsh;
import dev.legate.testing.client.PackBuilder;
import dev.legate.testing.client.RefCommand;
import dev.legate.testing.client.SyntheticCommit;
import dev.legate.testing.cluster.ClusterClient;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/**
 * The users and projects of a run. Every project's protected branch starts at {@code root}.
 *
 * @param branchCreators the only users who have aliases, so the author sees the stored names
 * @param autoMergeProject has no hooks and no other writers, because an automatic merge is never
 *     acknowledged, and so may be lost with its site while the clients are paused
 * @param requestLock held for reading during each request, so that the write lock pauses all
 *     clients
 * @param hasShortRetention whether the cluster was configured by {@link ShortRetention}
 */
record Workspace(
    ClusterClient cluster,
    TestUser author,
    TestUser reviewer,
    TestUser tokenOwner,
    List<TestUser> branchCreators,
    List<TestProject> projects,
    TestProject autoMergeProject,
    SyntheticCommit root,
    Map<String, OpenSsh> sshClientsBySite,
    Map<String, WebForms> webFormsBySite,
    Membership membership,
    ReadWriteLock requestLock,
    RateLimiter largePushLimiter,
    boolean hasShortRetention,
    boolean changesSubscriptions) {
  static final String PROTECTED_REF = "refs/heads/main";
  static final String REQUIRED_STATUS = "ci";

  private static final Duration LARGE_PUSH_INTERVAL = Duration.ofMinutes(2);

  static Workspace create(
      ClusterClient cluster,
      int projectCount,
      boolean hasShortRetention,
      boolean changesSubscriptions,
      Path directory)
      throws IOException {
    TestUser author = cluster.createUser("author");
    TestUser reviewer = cluster.createUser("reviewer");
    List<TestUser> branchCreators = List.of(cluster.createUser("asha"), cluster.createUser("ben"));
    Map<String, OpenSsh> sshClients = new HashMap<>();
    Map<String, WebForms> webForms = new HashMap<>();
    for (TestSite site : cluster.sites()) {
      OpenSsh ssh =
          OpenSsh.create(Files.createTempDirectory(directory.toAbsolutePath(), "ssh"), "ed25519");
      ssh.register(cluster.primary(), author);
      sshClients.put(site.name(), ssh);
      webForms.put(site.name(), WebForms.signIn(site, reviewer));
    }
    PackBuilder pack = new PackBuilder();
    SyntheticCommit root =
        SyntheticCommit.createRoot(pack, "README", "History check\n".getBytes(UTF_8), "Start");
    List<TestProject> projects = new ArrayList<>();
    for (int index = 0; index < projectCount + 1; index++) {
      TestProject project =
          cluster.createProject(
              author, reviewer, branchCreators.getFirst(), branchCreators.getLast());
      cluster
          .primary()
          .smartHttp(author, project)
          .push(RefCommand.create(PROTECTED_REF, root.id()), pack.build())
          .requireAcknowledged();
      cluster
          .primary()
          .api(author)
          .put(
              project.apiPath("/branches/main/protection"),
              Map.of(
                  "required_pull_request_reviews",
                  Map.of("required_approving_review_count", 1),
                  "required_status_checks",
                  Map.of("contexts", List.of(REQUIRED_STATUS))));
      projects.add(project);
    }
    cluster.awaitConvergence();
    return new Workspace(
        cluster,
        author,
        reviewer,
        cluster.createUser("owner"),
        branchCreators,
        projects.subList(0, projectCount),
        projects.getLast(),
        root,
        sshClients,
        webForms,
        new Membership(cluster),
        new ReentrantReadWriteLock(),
        RateLimiter.create(1.0 / LARGE_PUSH_INTERVAL.toSeconds()),
        hasShortRetention,
        changesSubscriptions);
  }

  /** Returns false if a request to merge when ready is still open at the timeout. */
  boolean awaitAutoMerges() {
    RestClient api = cluster.primary().api(author);
    String path = autoMergeProject.apiPath("/pulls?state=open");
    return Polling.waitUntil(
        ClusterClient.TIMEOUT,
        () -> api.getAllPages(path).valueStream().noneMatch(pull -> pull.hasNonNull("auto_merge")));
  }

  boolean isInitialProject(TestProject project) {
    return projects.contains(project) || autoMergeProject.equals(project);
  }
}
