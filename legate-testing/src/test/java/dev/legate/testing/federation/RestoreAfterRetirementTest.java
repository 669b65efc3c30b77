package dev.legate.testing.federation;

import static dev.legate.testing.federation.Conditions.STATUS_PATH;
import static dev.legate.testing.federation.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.cli.client.RestClient;
import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestoreAfterRetirementTest {
  @Test
  void primaryRecoversFromTheReplacementAndNotFromTheRetiredSite(@TempDir Path backup)
      throws IOException {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(1).spareSites("austin").start()) {
      TestSite frankfurt = cluster.primary();
      TestSite bangalore = cluster.replica();
      TestSite austin = cluster.site("austin");
      TestUser admin = cluster.admin();
      RestClient api = frankfurt.api(admin);
      TestProject project = cluster.createProject(admin);
      TrackedBranch main = new TrackedBranch(admin, project, "main");
      main.push(frankfurt);
      cluster.awaitConvergence();
      frankfurt.runCli(admin, "backup", "create", backup.toString()).requireSuccess();
      cluster.cutLinkAndAwaitDetection();
      TrackedBranch undelivered = main.fork("bangalore/undelivered");
      undelivered.push(bangalore);
      frankfurt
          .runCli(admin, "site", "retire", "bangalore", "--confirm=bangalore")
          .requireSuccess();
      cluster.healLink();
      cluster.awaitState(bangalore, "detached");
      cluster.startNode(austin.node(0));
      frankfurt.runCli(admin, "site", "add", "austin").requireSuccess();
      cluster.awaitReady(austin.node(0));
      main.push(frankfurt);
      frankfurt.runCli(admin, "site", "status", "--wait").requireSuccess();
      cluster.killSite(austin);

      cluster.restoreSite(frankfurt, backup);
      cluster.startNode(frankfurt.node(0));

      cluster.awaitState(frankfurt, "detached");
      assertThat(frankfurt.node(0).isReady()).as("readiness without austin").isFalse();

      cluster.startSite(austin);
      cluster.promoteSite(frankfurt);

      main.verifyContent(frankfurt);
      assertThat(frankfurt.smartHttp(admin, project).listRefs("refs/heads/bangalore/")).isEmpty();
      cluster.rejoinSite(bangalore);
      undelivered.verifyContent(frankfurt);
      assertThat(api.get(STATUS_PATH).path("stoppedStreams")).isEmpty();
    }
  }

  /** The backlog before the seal lets the retired site's record reach the candidate first. */
  @Test
  void retiredSitesCatalogRecordDoesNotOvertakeItsSeal(@TempDir Path backup) {
    try (TestCluster cluster =
        TestCluster.builder().sites("frankfurt", "bangalore", "austin").nodesPerSite(1).start()) {
      TestSite frankfurt = cluster.primary();
      TestSite bangalore = cluster.site("bangalore");
      TestUser admin = cluster.admin();
      RestClient api = frankfurt.api(admin);
      TestUser suspended = cluster.createUser("suspended");
      TrackedBranch late =
          new TrackedBranch(admin, cluster.createProjectWithMain(admin), "bangalore/late");
      cluster.awaitConvergence();
      frankfurt.runCli(admin, "backup", "create", backup.toString()).requireSuccess();
      cluster.cutLinkAndAwaitDetection();
      late.push(bangalore);
      bangalore.runCli(admin, "user", "suspend", "--local", suspended.login());
      cluster.killSite(bangalore);
      for (int index = 0; index < 300; index++) {
        api.post(
            "/api/v3/admin/organizations",
            Map.of("login", "org-" + UUID.randomUUID().toString().substring(0, 23)));
      }
      cluster.healLink();
      frankfurt
          .runCli(admin, "site", "retire", "bangalore", "--confirm=bangalore")
          .requireSuccess();
      frankfurt.runCli(admin, "site", "status", "--wait").requireSuccess();
      cluster.killSite(cluster.site("austin"));
      cluster.restoreSite(frankfurt, backup);
      cluster.startSite(bangalore);
      cluster.startNode(frankfurt.node(0));
      cluster.awaitState(frankfurt, "detached");
      cluster.startNode(cluster.site("austin").node(0));
      cluster.setBandwidth(500_000);

      cluster.promoteSite(frankfurt);

      cluster.setBandwidth(100_000_000);
      cluster.rejoinSite(bangalore);
      late.verifyContent(frankfurt);
      assertThat(bangalore.api(suspended).send("GET", "/api/v3/user", null).status())
          .isEqualTo(401);
    }
  }

  @Test
  void restoredPrimaryTakesNoRecordsOfASiteThatItNamesAsLost(@TempDir Path backup)
      throws IOException {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(1).start()) {
      TestSite frankfurt = cluster.primary();
      TestUser admin = cluster.admin();
      TestProject project = cluster.createProject(admin);
      cluster.awaitConvergence();
      frankfurt.runCli(admin, "backup", "create", backup.toString()).requireSuccess();
      cluster.cutLinkAndAwaitDetection();
      frankfurt
          .api(admin)
          .post("/api/legate/v1/sites/bangalore/retire", Map.of("confirm", "bangalore"));
      new TrackedBranch(admin, project, "bangalore/late").push(cluster.replica());

      cluster.restoreSite(frankfurt, backup);
      cluster.healLink();
      cluster.promoteSite(frankfurt, cluster.replica());
      cluster.awaitState(cluster.replica(), "detached");

      assertThat(frankfurt.smartHttp(admin, project).listRefs("refs/heads/bangalore/"))
          .as("branches of the retired site")
          .isEmpty();
    }
  }

  /** No site has the seal, so the retirement is lost like any other write of the primary. */
  @Test
  void siteWhoseRetirementOnlyTheRestoredPrimaryKnewSurvivesWithItsWrites(@TempDir Path backup) {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(1).start()) {
      TestSite frankfurt = cluster.primary();
      TestUser admin = cluster.admin();
      TrackedBranch late =
          new TrackedBranch(admin, cluster.createProjectWithMain(admin), "bangalore/late");
      cluster.awaitConvergence();
      frankfurt.runCli(admin, "backup", "create", backup.toString()).requireSuccess();
      cluster.cutLinkAndAwaitDetection();
      frankfurt
          .api(admin)
          .post("/api/legate/v1/sites/bangalore/retire", Map.of("confirm", "bangalore"));
      late.push(cluster.replica());
      cluster.restoreSite(frankfurt, backup);
      cluster.healLink();

      cluster.promoteSite(frankfurt);

      late.push(cluster.replica());
      cluster.awaitConvergence();
      late.verifyContent(frankfurt);
      assertThat(frankfurt.api(admin).get("/api/legate/v1/sites").findValuesAsText("role"))
          .containsExactly("primary", "replica");
    }
  }

  @Test
  void retiredSiteThatFirstReturnsDuringTheRecoveryIsRescued(@TempDir Path backup)
      throws IOException {
    try (TestCluster cluster =
        TestCluster.builder().sites("frankfurt", "bangalore", "austin").nodesPerSite(1).start()) {
      TestSite frankfurt = cluster.primary();
      TestSite bangalore = cluster.site("bangalore");
      TestSite austin = cluster.site("austin");
      TestUser admin = cluster.admin();
      RestClient api = frankfurt.api(admin);
      TestProject project = cluster.createProject(admin);
      TrackedBranch main = new TrackedBranch(admin, project, "main");
      main.push(frankfurt);
      cluster.awaitConvergence();
      frankfurt.runCli(admin, "backup", "create", backup.toString()).requireSuccess();
      cluster.cutLinkAndAwaitDetection();
      main.fork("bangalore/topic").push(bangalore);
      cluster.killSite(bangalore);
      cluster.healLink();
      frankfurt
          .runCli(admin, "site", "retire", "bangalore", "--confirm=bangalore")
          .requireSuccess();
      TrackedBranch topic = main.fork("bangalore/topic");
      topic.push(frankfurt);
      waitUntil(
          "the push at austin",
          () -> austin.smartHttp(admin, project).listRefs().containsKey(topic.ref()));
      frankfurt.runCli(admin, "site", "status", "--wait").requireSuccess();
      cluster.killSite(austin);

      cluster.restoreSite(frankfurt, backup);
      cluster.startNode(frankfurt.node(0));
      cluster.startNode(bangalore.node(0));
      cluster.awaitState(frankfurt, "detached");
      assertThat(frankfurt.runCli(admin, "site", "promote", "--confirm=frankfurt").stderr())
          .contains("error: ", "austin");
      cluster.startSite(austin);
      cluster.promoteSite(frankfurt);
      cluster.rejoinSite(bangalore);

      assertThat(api.get(STATUS_PATH).path("stoppedStreams")).as("stopped streams").isEmpty();
      topic.verifyContent(frankfurt);
      assertThat(frankfurt.smartHttp(admin, project).listRefs("refs/rescue/")).hasSize(1);
    }
  }
}
