package dev.legate.testing.federation;

import static dev.legate.testing.federation.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.client.PackBuilder;
import dev.legate.testing.client.RefCommand;
import dev.legate.testing.client.SmartHttpClient;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.client.SyntheticCommit;
import dev.legate.testing.client.WebSession;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MembershipTest {
  private static final String NOTICES_PATH = "/api/legate/v1/rescue-notices";
  private static final String RESCUE_REF = "refs/rescue/bangalore/heads/topic";

  @Test
  void addedSiteCatchesUpFromSnapshotsAndReachesOtherReplicasThroughThePrimary() {
    try (TestCluster cluster =
        TestCluster.builder()
            .nodesPerSite(1)
            .spareSites("austin")
            .config("frankfurt:cluster.payloadRetention", "1s")
            .config("frankfurt:cluster.recordRetention", "1s")
            .start()) {
      TestSite austin = cluster.site("austin");
      TestUser user = cluster.createUser("asha");
      TestProject project = cluster.createProject(user);
      TrackedBranch main = new TrackedBranch(user, project, "main");
      main.tryPush(cluster.primary(), 3 << 20).requireAcknowledged();
      cluster.awaitConvergence();
      TrackedBranch topic = main.fork("bangalore/topic");
      int earlierNumber = topic.push(cluster.replica(), "review.create").reviewNumbers().getFirst();
      waitUntil(
          "log trimming",
          () ->
              cluster
                      .primary()
                      .api(user)
                      .get(project.legateApiPath("/outbox"))
                      .path("retainedRecords")
                      .asLong(-1)
                  == 0);

      String deletedPath = cluster.createProject(user).apiPath("");
      long deletedId = cluster.primary().api(user).get(deletedPath).path("id").asLong();
      cluster.primary().api(user).send("DELETE", deletedPath, null).requireSuccess();
      waitUntil(
          "the deletion",
          () -> cluster.primary().api(user).send("GET", deletedPath, null).status() == 404);

      cluster.startNode(austin.node(0));
      cluster.primary().runCli(cluster.admin(), "site", "add", "austin").requireSuccess();
      cluster.awaitReady(austin.node(0));

      topic.verifyContent(austin);
      assertThat(
              austin
                  .api(user)
                  .get(project.apiPath("/pulls/" + earlierNumber))
                  .path("state")
                  .asText())
          .isEqualTo("open");
      TrackedBranch local = main.fork("austin/topic");
      assertThat(local.push(austin, "review.create").reviewNumbers())
          .hasSize(1)
          .doesNotContain(earlierNumber);
      topic.tryPush(austin, 3 << 20).requireAcknowledged();
      topic.moveLease(austin, austin);
      topic.push(cluster.replica());
      cluster.awaitConvergence();
      for (TestSite site : cluster.sites()) {
        List.of(main, topic, local).forEach(branch -> branch.verifyContent(site));
      }
      assertThat(topic.readHistory(austin).findValuesAsText("site"))
          .containsExactly("bangalore", "bangalore", "austin");
      assertThat(
              cluster.primary().runCli(cluster.admin(), "site", "verify").requireSuccess().stdout())
          .contains(" 0 different");
      // Austin never gets the deleted project, so a recovery must not wait for it.
      assertThat(
              cluster
                  .primary()
                  .api(cluster.admin())
                  .post("/api/legate/v1/sites/austin/verify?after=" + (deletedId - 1), null)
                  .findValuesAsText("result"))
          .containsExactly("equal");
    }
  }

  @Test
  void undeliveredPushOfARetiredSiteBecomesARescueRefAndNotifiesItsAuthor(@TempDir Path directory)
      throws IOException {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(1).start()) {
      TestSite frankfurt = cluster.primary();
      TestSite bangalore = cluster.replica();
      TestUser user = cluster.createUser("asha");
      TestProject project = cluster.createProjectWithMain(user);
      TrackedBranch branch = new TrackedBranch(user, project, "topic");
      branch.push(bangalore);
      cluster.awaitConvergence();
      cluster.cutLinkAndAwaitDetection();
      SmartHttpClient replica = bangalore.smartHttp(user, project);
      PackBuilder pack = new PackBuilder();
      ObjectId lateId = SyntheticCommit.createRoot(pack, "late", new byte[1], "Late").id();
      replica
          .push(
              new RefCommand(branch.ref(), replica.listRefs().get(branch.ref()), lateId),
              pack.build())
          .requireAcknowledged();

      assertThat(
              frankfurt
                  .runCli(cluster.admin(), "site", "retire", "bangalore", "--confirm", "yes")
                  .isSuccessful())
          .isFalse();
      frankfurt
          .runCli(cluster.admin(), "site", "retire", "bangalore", "--confirm", "bangalore")
          .requireSuccess();
      branch.push(frankfurt);
      cluster.healLink();
      cluster.awaitState(bangalore, "detached");
      assertThat(
              bangalore
                  .api(user)
                  .send("PATCH", project.apiPath(""), Map.of("description", "x"))
                  .status())
          .isEqualTo(503);
      cluster.rejoinSite(bangalore);

      SmartHttpClient primary = frankfurt.smartHttp(user, project);
      waitUntil("rescue", () -> lateId.equals(primary.listRefs("refs/rescue/").get(RESCUE_REF)));
      assertThat(primary.fetch(List.of(lateId), List.of()).verify()).contains(lateId);
      branch.verifyContent(frankfurt);
      waitUntil("rescue notice", () -> !frankfurt.api(user).get(NOTICES_PATH).isEmpty());
      assertThat(frankfurt.api(user).get(NOTICES_PATH).findValuesAsText("objectId"))
          .containsExactly(lateId.name());
      assertThat(frankfurt.api(cluster.admin()).get(NOTICES_PATH)).isEmpty();
      StockGit git = StockGit.init(directory, frankfurt.remoteUrl(user, project));
      git.commitFile("a.txt", "text", "Add a file");
      assertThat(git.tryRun("push", "origin", "HEAD:refs/heads/first").requireSuccess().stderr())
          .contains(RESCUE_REF);
      WebSession session = WebSession.signIn(frankfurt.url(), user.token());
      assertThat(session.get("/").body()).contains(RESCUE_REF);

      session.post("/-/rescue-notices/dismiss", Map.of("_csrf", session.readCsrfToken("/")));
      assertThat(session.get("/").body()).doesNotContain(RESCUE_REF);
      assertThat(git.tryRun("push", "origin", "HEAD:refs/heads/second").requireSuccess().stderr())
          .doesNotContain(RESCUE_REF);

      new TrackedBranch(user, project, "bangalore/probe").push(bangalore);
    }
  }
}
