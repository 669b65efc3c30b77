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
import dev.legate.testsupport.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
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
      String commitId = api.get(project.apiPath("/git/refs/heads/main")).at("/object/sha").asText();
      cluster.awaitConvergence();
      frankfurt.runCli(admin, "backup", "create", backup.toString()).requireSuccess();
      cluster.cutLinkAndAwaitDetection();
      main.fork("bangalore/undelivered").push(bangalore);
      frankfurt
          .runCli(admin, "site", "retire", "bangalore", "--confirm=bangalore")
          .requireSuccess();
      cluster.healLink();
      waitUntil(
          "the refusal of writes at the retired site",
          () ->
              bangalore
                      .api(admin)
                      .send(
                          "POST",
                          project.apiPath("/statuses/" + commitId),
                          Map.of("state", "success"))
                      .status()
                  == 403);
      cluster.startNode(austin.node(0));
      frankfurt.runCli(admin, "site", "add", "austin").requireSuccess();
      cluster.awaitReady(austin.node(0));
      main.push(frankfurt);
      frankfurt.runCli(admin, "site", "status", "--wait").requireSuccess();
      cluster.killSite(austin);

      cluster.restoreSite(frankfurt, backup);
      cluster.startNode(frankfurt.node(0));

      waitUntil(
          "the recovery's end or its request",
          () ->
              frankfurt.node(0).isReady()
                  || api.get(STATUS_PATH).toString().contains("legate site retire bangalore"));
      assertThat(frankfurt.node(0).isReady()).as("readiness without austin").isFalse();
      cluster.startNode(austin.node(0));
      frankfurt.runCli(admin, "site", "add", "austin", "--no-wait").requireSuccess();
      frankfurt
          .runCli(admin, "site", "retire", "bangalore", "--confirm=bangalore")
          .requireSuccess();
      cluster.awaitReady(frankfurt.node(0));
      main.verifyContent(frankfurt);
      waitUntil(
          "the rescue",
          () -> frankfurt.smartHttp(admin, project).listRefs("refs/rescue/").size() == 1);
      assertThat(frankfurt.smartHttp(admin, project).listRefs("refs/heads/bangalore/")).isEmpty();
      assertThat(api.get(STATUS_PATH).path("stoppedStreams")).isEmpty();
    }
  }

  @Test
  @ExpectedFailure(
      journal = "bugs/recovery-from-retired-site.md",
      message = "branches of the retired site")
  void retirementThatReachedNoOtherSiteSurvivesTheRestore(@TempDir Path backup) throws IOException {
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
      cluster.startSite(frankfurt);

      assertThat(frankfurt.smartHttp(admin, project).listRefs("refs/heads/bangalore/"))
          .as("branches of the retired site")
          .isEmpty();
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
      cluster.startSite(bangalore);
      waitUntil(
          "the wait for austin",
          () -> api.get(STATUS_PATH).path("recoveryWaitReason").asText().contains("austin"));
      cluster.startSite(austin);

      waitUntil(
          "the recovery's end or a fault",
          () ->
              frankfurt.node(0).isReady()
                  || !api.get(STATUS_PATH).path("stoppedStreams").isEmpty());
      assertThat(api.get(STATUS_PATH).path("stoppedStreams")).as("stopped streams").isEmpty();
      topic.verifyContent(frankfurt);
      waitUntil(
          "the rescue",
          () -> frankfurt.smartHttp(admin, project).listRefs("refs/rescue/").size() == 1);
    }
  }
}
