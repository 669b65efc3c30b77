package dev.legate.testing.federation;

import static dev.legate.testing.federation.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.client.RestClient;
import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** Three sites lose their primary twice. Each test continues from the previous one. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class PromotionTest {
  private static final String API_PATH = "/api/legate/v1";

  private static TestCluster cluster;
  private static TestSite frankfurt;
  private static TestSite bangalore;
  private static TestSite austin;
  private static TestUser admin;
  private static TrackedBranch main;
  private static TrackedBranch austinTopic;
  private static TrackedBranch orphanedTopic;
  private static TrackedBranch inOrphanedProject;
  private static TestUser suspendedUser;

  @BeforeAll
  static void startCluster() {
    cluster =
        TestCluster.builder()
            .sites("frankfurt", "bangalore", "austin")
            .nodesPerSite(1)
            // One broken link must keep records from one replica.
            .config("federation.tunnelBytesPerSecond", 0)
            .start();
    frankfurt = cluster.site("frankfurt");
    bangalore = cluster.site("bangalore");
    austin = cluster.site("austin");
    admin = cluster.admin();
    suspendedUser = cluster.createUser("leaver");
    main = new TrackedBranch(admin, cluster.createProject(admin), "main");
    main.push(frankfurt);
    austinTopic = main.fork("austin/topic");
    orphanedTopic = main.fork("frankfurt/topic");
    cluster.awaitConvergence();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  @Order(1)
  void refusesWhileThePrimaryServesOrAReplicaRuns() {
    assertThat(
            bangalore
                .api(admin)
                .send("POST", API_PATH + "/sites/bangalore/promote", Map.of())
                .body())
        .contains("frankfurt is the primary");
    assertThat(
            frankfurt.api(admin).send("POST", API_PATH + "/sites/austin/rejoin", Map.of()).body())
        .contains("--replace");
    assertThat(getStatus(austin).path("state").asText()).isEqualTo("serving");
  }

  @Test
  @Order(2)
  void promotedSiteCollectsWhatOnlyTheOtherSurvivorReceived() {
    cluster.local().cutLink(List.of("frankfurt", "bangalore"));
    main.push(frankfurt);
    waitUntil("the push at austin", () -> main.readHistory(austin).size() == 2);
    cluster.local().cutLink(List.of("frankfurt", "austin"));
    austinTopic.push(austin, "review.create");
    orphanedTopic.push(frankfurt, "review.create");
    frankfurt.api(admin).put("/api/v3/users/" + suspendedUser.login() + "/suspended", Map.of());
    frankfurt.api(admin).post("/api/v3/user/repos", Map.of("name", "orphaned", "private", true));
    inOrphanedProject =
        new TrackedBranch(admin, new TestProject(admin.login(), "orphaned"), "frankfurt/work");
    inOrphanedProject.push(frankfurt);

    cluster.promoteSite(bangalore, frankfurt);
    cluster.awaitState(bangalore, "serving");
    main.push(austin);
    austinTopic.push(austin);
    main.fork("bangalore/topic").push(bangalore, "review.create");
    awaitSurvivors();

    for (TestSite site : List.of(bangalore, austin)) {
      assertThat(getStatus(site).path("primary").asText()).isEqualTo("bangalore");
      main.verifyContent(site);
      austinTopic.verifyContent(site);
    }
  }

  @Test
  @Order(3)
  void partitionedPrimaryStopsWhenItLearnsOfItsSealAndRejoinsWithEveryWrite() {
    cluster.healLink();
    cluster.awaitState(frankfurt, "detached");
    assertThat(
            frankfurt
                .api(cluster.admin())
                .get("/api/legate/v1/status")
                .findValues("bytesPerSecond"))
        .isNotEmpty()
        .allMatch(rate -> rate.asLong() == 0);
    // The new primary could have issued this token.
    RestClient stranger = new RestClient(frankfurt.url(), "lgt_unknown");
    assertThat(stranger.send("GET", "/api/v3/user", null).status()).isEqualTo(503);

    cluster.rejoinSite(frankfurt);
    cluster.awaitState(frankfurt, "serving");
    orphanedTopic.push(frankfurt);
    main.push(frankfurt);
    cluster.awaitConvergence();
    cluster.awaitConvergence();

    for (TestSite site : cluster.sites()) {
      List.of(main, austinTopic, orphanedTopic, inOrphanedProject)
          .forEach(branch -> branch.verifyContent(site));
      assertThat(
              site.api(admin)
                  .get(main.project().apiPath("/pulls"))
                  .valueStream()
                  .map(review -> review.path("number").asInt()))
          .hasSize(3)
          .doesNotHaveDuplicates();
      assertThat(site.api(suspendedUser).send("GET", "/api/v3/user", null).isSuccessful())
          .isFalse();
    }
  }

  @Test
  @Order(4)
  void formerPrimaryIsPromotedAgainAndAWipedSiteRejoins() {
    cluster.local().wipeSite("bangalore");

    cluster.promoteSite(frankfurt, bangalore);
    cluster.awaitState(frankfurt, "serving");
    TestProject created = new TestProject(admin.login(), "later");
    frankfurt.api(admin).post("/api/v3/user/repos", Map.of("name", "later", "private", true));
    TrackedBranch inCreatedProject = new TrackedBranch(admin, created, "main");
    inCreatedProject.push(frankfurt);
    cluster.rejoinSite(bangalore);
    cluster.awaitState(bangalore, "serving");
    main.push(bangalore);
    TrackedBranch topic = inCreatedProject.fork("bangalore/topic");
    topic.push(bangalore, "review.create");
    cluster.awaitConvergence();

    assertThat(topic.getOwner(frankfurt)).isEqualTo("bangalore");
    for (TestSite site : cluster.sites()) {
      List.of(main, austinTopic, inCreatedProject, topic)
          .forEach(branch -> branch.verifyContent(site));
    }
  }

  private static void awaitSurvivors() {
    for (TestSite site : List.of(austin, bangalore)) {
      waitUntil(
          "the backlog of " + site.name(),
          () ->
              getStatus(site)
                  .path("peers")
                  .valueStream()
                  .allMatch(peer -> peer.path("pendingRecords").asLong() == 0));
    }
  }

  private static JsonNode getStatus(TestSite site) {
    return site.api(admin).get(API_PATH + "/status");
  }
}
