package dev.legate.testing.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cli.client.RestClient;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestoreSettingsTest {
  private static final String REF = "refs/heads/main";

  @Test
  void eachSiteRecoversTheSettingsThatChangedAfterItsBackup(@TempDir Path directory)
      throws IOException {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(1).start()) {
      for (TestSite site : cluster.sites()) {
        try (WebhookReceiver receiver = new WebhookReceiver();
            WebhookReceiver backlogReceiver = new WebhookReceiver()) {
          verifyRecovery(cluster, site, receiver, backlogReceiver, directory.resolve(site.name()));
        }
      }
    }
  }

  @Test
  void reactivatedHookGetsTheEventsOfEachActivePeriodAgain(@TempDir Path directory)
      throws IOException {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(1).start();
        WebhookReceiver receiver = new WebhookReceiver()) {
      TestSite site = cluster.primary();
      TestUser admin = cluster.admin();
      TestProject project = cluster.createProject(admin);
      RestClient api = site.api(admin);
      StockGit git = StockGit.init(directory.resolve("work"), site.remoteUrl(admin, project));
      String hooksPath = project.apiPath("/hooks");
      JsonNode hook = api.post(hooksPath, Map.of("config", Map.of("url", receiver.getUrl())));
      String hookPath = hooksPath + "/" + hook.path("id");
      Path backup = directory.resolve("backup");
      site.runCli(admin, "backup", "create", backup.toString()).requireSuccess();
      List<String> expectedIds = new ArrayList<>();
      for (int index = 0; index < 2; index++) {
        expectedIds.add(pushCommit(git, "active " + index));
        api.patch(hookPath, Map.of("active", false));
        pushCommit(git, "inactive " + index);
        api.patch(hookPath, Map.of("active", true));
      }
      expectedIds.add(pushCommit(git, "reactivated"));
      cluster.awaitConvergence();

      cluster.restoreSite(site, backup);
      receiver.clearDeliveries();
      cluster.recoverSite(site);

      var _ = receiver.awaitBodyContaining(expectedIds.getLast());
      assertThat(receiver.listPushedIds(REF)).as("pushes after the restore").isEqualTo(expectedIds);
    }
  }

  @Test
  void reactivatedHookGetsTheBacklogsThatArrivedWhileItWasActive(@TempDir Path directory)
      throws IOException {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(1).start();
        WebhookReceiver receiver = new WebhookReceiver()) {
      TestSite site = cluster.replica();
      TestUser admin = cluster.admin();
      TestProject project = cluster.createProject(admin);
      RestClient api = site.api(admin);
      StockGit git =
          StockGit.init(directory.resolve("work"), cluster.primary().remoteUrl(admin, project));
      pushCommit(git, "before the hook");
      cluster.awaitConvergence();
      Path backup = directory.resolve("backup");
      site.runCli(admin, "backup", "create", backup.toString()).requireSuccess();
      cluster.cutLinkAndAwaitDetection();
      String arrivedActiveId = pushCommit(git, "written before the period, and arrives in it");
      String hooksPath = project.apiPath("/hooks");
      JsonNode hook = api.post(hooksPath, Map.of("config", Map.of("url", receiver.getUrl())));
      String hookPath = hooksPath + "/" + hook.path("id");
      cluster.healLink();
      cluster.awaitConvergence();
      cluster.cutLinkAndAwaitDetection();
      pushCommit(git, "written in the period, and arrives after it");
      api.patch(hookPath, Map.of("active", false));
      cluster.healLink();
      cluster.awaitConvergence();
      api.patch(hookPath, Map.of("active", true));
      String lastId = pushCommit(git, "reactivated");
      cluster.awaitConvergence();

      cluster.restoreSite(site, backup);
      receiver.clearDeliveries();
      cluster.recoverSite(site);

      var _ = receiver.awaitBodyContaining(lastId);
      assertThat(receiver.listPushedIds(REF)).containsExactly(arrivedActiveId, lastId);
    }
  }

  @Test
  void organizationHookRebuildsTheEventsOfACutForNewAndTransferredProjects(@TempDir Path directory)
      throws IOException {
    try (TestCluster cluster =
            TestCluster.builder()
                .nodesPerSite(1)
                .config("cluster.payloadRetention", "1s")
                .config("cluster.recordRetention", "1s")
                .start();
        WebhookReceiver receiver = new WebhookReceiver()) {
      TestSite site = cluster.replica();
      TestUser admin = cluster.admin();
      RestClient primaryApi = cluster.primary().api(admin);
      primaryApi.post(
          "/api/v3/admin/organizations", Map.of("login", "acme", "admin", admin.login()));
      cluster.awaitConvergence();
      Path backup = directory.resolve("backup");
      site.runCli(admin, "backup", "create", backup.toString()).requireSuccess();
      cluster.cutLinkAndAwaitDetection();
      primaryApi.post("/api/v3/orgs/acme/repos", Map.of("name", "app"));
      TestProject project = new TestProject("acme", "app");
      StockGit git =
          StockGit.init(directory.resolve("work"), cluster.primary().remoteUrl(admin, project));
      String backlogId = pushCommit(git, "in the cut");
      site.api(admin)
          .post("/api/v3/orgs/acme/hooks", Map.of("config", Map.of("url", receiver.getUrl())));
      cluster.healLink();
      cluster.awaitConvergence();
      restoreReplicaBySnapshot(cluster, project, backup, receiver);

      String laterId = pushCommit(git, "after the restore");
      var _ = receiver.awaitBodyContaining(laterId);
      assertThat(receiver.listPushedIds(REF)).containsExactly(backlogId, laterId);

      verifyRebuildAfterTransfer(cluster, receiver, directory.resolve("transfer"));
    }
  }

  /** The push in the cut is older than the transfer by the clock, but concurrent with it. */
  private static void verifyRebuildAfterTransfer(
      TestCluster cluster, WebhookReceiver receiver, Path directory) throws IOException {
    TestUser admin = cluster.admin();
    TestProject project = cluster.createProject(admin);
    TestProject transferred = new TestProject("acme", project.name());
    cluster.awaitConvergence();
    Path backup = Files.createDirectories(directory).resolve("backup");
    cluster.replica().runCli(admin, "backup", "create", backup.toString()).requireSuccess();
    StockGit git =
        StockGit.init(directory.resolve("work"), cluster.primary().remoteUrl(admin, project));
    pushCommit(git, "for the former owner");
    cluster.awaitConvergence();
    cluster.cutLinkAndAwaitDetection();
    git.run("push", cluster.replica().remoteUrl(admin, project), "HEAD:refs/heads/bangalore/cut");
    cluster.primary().api(admin).post(project.apiPath("/transfer"), Map.of("new_owner", "acme"));
    cluster.healLink();
    cluster.awaitConvergence();

    restoreReplicaBySnapshot(cluster, transferred, backup, receiver);

    String laterId = pushCommit(git, "for the new owner");
    var _ = receiver.awaitBodyContaining(laterId);
    assertThat(receiver.listPushedIds(REF)).containsExactly(laterId);
    assertThat(receiver.listPushedIds("refs/heads/bangalore/cut")).hasSize(1);
  }

  private static void restoreReplicaBySnapshot(
      TestCluster cluster, TestProject project, Path backup, WebhookReceiver receiver)
      throws IOException {
    TestSite site = cluster.replica();
    RestClient primaryApi = cluster.primary().api(cluster.admin());
    String outboxPath = project.legateApiPath("/outbox");
    await("trimming of the log")
        .atMost(TestCluster.TIMEOUT)
        .until(() -> primaryApi.get(outboxPath).path("retainedRecords").asLong(-1) == 0);

    cluster.restoreSite(site, backup);
    receiver.clearDeliveries();
    // Only the sender must have trimmed its log. The hook's cursor can take seconds to start.
    File configFile = cluster.local().getDirectory().configFile(site.node(0).name()).toFile();
    YAMLMapper yaml = new YAMLMapper();
    ObjectNode config = yaml.readValue(configFile, ObjectNode.class);
    config.withObject("/cluster").remove(List.of("payloadRetention", "recordRetention"));
    yaml.writeValue(configFile, config);
    cluster.recoverSite(site);
  }

  private static void verifyRecovery(
      TestCluster cluster,
      TestSite site,
      WebhookReceiver receiver,
      WebhookReceiver backlogReceiver,
      Path directory) {
    TestUser admin = cluster.admin();
    TestUser suspended = cluster.createUser("suspended");
    TestProject project = cluster.createProject(admin);
    RestClient api = site.api(admin);
    String hooks = project.apiPath("/hooks");
    StockGit git = StockGit.init(directory.resolve("work"), site.remoteUrl(admin, project));
    pushCommit(git, "before the hook");
    JsonNode deleted = api.post(hooks, Map.of("config", Map.of("url", receiver.getUrl() + "old")));
    TestProject leaking = cluster.createProject(admin);
    StockGit leaker = StockGit.init(directory.resolve("leak"), site.remoteUrl(admin, leaking));
    pushCommit(leaker, "public");
    leaker.commitFile("file", "secret", "Leak");
    leaker.run("push", "origin", "HEAD:refs/for/main");
    Path backup = directory.resolve("backup.zip");
    site.runCli(admin, "backup", "create", backup.toString()).requireSuccess();

    api.delete(hooks + "/" + deleted.path("id"));
    pushCommit(git, "between the backup and the hook");
    JsonNode created =
        api.post(hooks, Map.of("config", Map.of("url", receiver.getUrl(), "secret", "secret")));
    String firstId = pushCommit(git, "after the hook");
    site.runCli(admin, "user", "suspend", "--local", suspended.login()).requireSuccess();
    leaker.commitFile("other", "text", "Build on the leak");
    leaker.run("push", "origin", "HEAD:refs/for/main");
    api.put(leaking.legateApiPath("/purges/" + leaker.resolveRevision("HEAD:file")), Map.of());
    awaitPurge(api, leaking);
    String foreignBranch = "peer/topic";
    TestProject lagging = cluster.createProject(admin);
    TestSite peer = site.equals(cluster.primary()) ? cluster.replica() : cluster.primary();
    String peerRef = "refs/heads/" + peer.name() + "/topic";
    git.run("push", peer.remoteUrl(admin, lagging), "HEAD~:" + peerRef);
    api.post(project.legateApiPath("/leases/grant"), Map.of("scope", "peer", "site", peer.name()));
    cluster.awaitConvergence();
    cluster.cutLinkAndAwaitDetection();
    // This push precedes the hook by the clock, but follows it at the hook's site.
    git.run("push", peer.remoteUrl(admin, lagging), "HEAD:" + peerRef);
    api.post(lagging.apiPath("/hooks"), Map.of("config", Map.of("url", backlogReceiver.getUrl())));
    // The peer's branch takes the name, so the alias must outlast the restore.
    git.run("push", "origin", "HEAD:refs/heads/" + foreignBranch);
    git.run("push", peer.remoteUrl(admin, project), "HEAD~:refs/heads/" + foreignBranch);
    cluster.healLink();
    cluster.awaitConvergence();
    cluster.restoreSite(site, backup);
    receiver.clearDeliveries();
    backlogReceiver.clearDeliveries();
    cluster.recoverSite(site);

    receiver.awaitDeliveries(200, 2);
    backlogReceiver.awaitDeliveries(200, 1);
    assertThat(backlogReceiver.listPushedIds(peerRef)).containsOnly(firstId);
    assertThat(api.get(hooks)).containsExactly(created);
    String secondId = pushCommit(git, "after the restore");
    var _ = receiver.awaitBodyContaining(secondId);
    assertThat(receiver.listPushedIds(REF)).containsExactly(firstId, secondId);
    git.run("push", "origin", "HEAD:refs/heads/" + foreignBranch);
    assertThat(git.listRemoteRefs("origin"))
        .containsEntry("refs/heads/" + site.name() + "/" + foreignBranch, secondId);
    awaitPurge(api, leaking);
    leaker.run("fetch", "origin", "refs/changes/*:refs/changes/*");
    assertThat(leaker.run("log", "--glob=refs/changes").stdout())
        .contains("purged")
        .doesNotContain("Leak");
    for (TestSite other : cluster.sites()) {
      assertThat(other.api(suspended).send("GET", "/api/v3/user", null).status())
          .isEqualTo(other.equals(site) ? 401 : 200);
    }
  }

  private static void awaitPurge(RestClient api, TestProject project) {
    await()
        .atMost(TestCluster.TIMEOUT)
        .untilAsserted(() ->
            assertThat(api.get(project.legateApiPath("/purges")).at("/0/sites"))
                .map(JsonNode::asText)
                .containsExactly("removed", "removed"));
  }

  @CanIgnoreReturnValue
  private static String pushCommit(StockGit git, String content) {
    String commitId = git.commitFile("file", content, "Change the file");
    git.run("push", "origin", REF);
    return commitId;
  }
}
