package dev.legate.testing.federation;

import static dev.legate.testing.federation.Conditions.STATUS_PATH;
import static dev.legate.testing.federation.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.client.RestClient;
import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.catalog.WebhookReceiver;
import dev.legate.testing.client.WebSession;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** Three sites pass the primary role around. Each test continues from the previous one. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SwitchoverTest {
  private static final int MAX_SHORT_NUMBER = 100_000;

  private static TestCluster cluster;
  private static TestSite frankfurt;
  private static TestSite bangalore;
  private static TestSite austin;
  private static TestUser admin;
  private static TrackedBranch main;

  @BeforeAll
  static void startCluster() {
    cluster =
        TestCluster.builder()
            .sites("frankfurt", "bangalore", "austin")
            .nodesPerSite(1)
            .roundTripTime(Duration.ofMillis(40))
            .start();
    frankfurt = cluster.site("frankfurt");
    bangalore = cluster.site("bangalore");
    austin = cluster.site("austin");
    admin = cluster.admin();
    main = new TrackedBranch(admin, cluster.createProject(admin), "main");
    main.push(frankfurt);
    cluster.awaitConvergence();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  @Order(1)
  void noRequestFailsWhileTheRoleMovesBetweenAllSites(@TempDir Path directory) throws IOException {
    TestUser reviewer = cluster.createUser("reviewer");
    TestProject project = cluster.createProjectWithMain(admin, reviewer);
    cluster.awaitConvergence();
    try (WebhookReceiver receiver = new WebhookReceiver();
        SwitchoverLoad load = new SwitchoverLoad(cluster, project, reviewer, directory)) {
      frankfurt
          .api(admin)
          .post(project.apiPath("/hooks"), Map.of("config", Map.of("url", receiver.getUrl())));
      load.start();

      for (TestSite target : List.of(bangalore, austin, bangalore, frankfurt)) {
        load.awaitProgress();
        cluster.switchOver(target);
      }
      load.awaitProgress();
      load.stop();

      cluster.awaitConvergence();
      load.verifyResults();
      assertThat(load.listReviewNumbers())
          .doesNotHaveDuplicates()
          .allMatch(number -> number < MAX_SHORT_NUMBER);
      await()
          .atMost(TestCluster.TIMEOUT)
          .untilAsserted(() ->
              assertThat(receiver.listPushedIds("refs/heads/main"))
                  .containsExactlyInAnyOrderElementsOf(load.listMergeIds()));
    }
    frankfurt.runCli(admin, "site", "verify").requireSuccess();
  }

  @Test
  @Order(2)
  void formerPrimaryKeepsItsBranchesAndItsProtectedOnesFollowTheRole() {
    TrackedBranch topic = main.fork("topic");
    topic.push(frankfurt);
    assertThat(austin.runCli(admin, "site", "switchover", "bangalore").requireSuccess().stdout())
        .contains("bangalore is the primary of every project");
    cluster.switchOver(bangalore);
    cluster.awaitConvergence();
    cluster.cutLinkAndAwaitDetection();

    assertThat(topic.push(frankfurt, "review.create").reviewNumbers().getFirst())
        .isLessThan(MAX_SHORT_NUMBER);
    main.push(bangalore);
    assertThat(frankfurt.runCli(admin, "site", "switchover", "frankfurt").stderr())
        .contains("a switchover needs every site");

    cluster.healLink();
    cluster.awaitConvergence();
    verifyAtAllSites(main, topic);
  }

  @Test
  @Order(3)
  void resumesAfterACutAndARestartOfBothSites() {
    TrackedBranch large = startUnfinishedSwitchover(bangalore, frankfurt);
    cluster.cutLinkAndAwaitDetection();
    large.push(bangalore);
    assertThat(frankfurt.runCli(admin, "site", "status").stdout())
        .contains("The primary role is moving from bangalore to frankfurt");
    assertThat(WebSession.signIn(frankfurt.url(), admin.token()).get("/-/sites").body())
        .contains("The primary role is moving from bangalore to frankfurt");
    assertThat(
            frankfurt.runCli(admin, "site", "retire", "bangalore", "--confirm=bangalore").stderr())
        .contains("has not finished its switchover");
    List.of(frankfurt, bangalore).forEach(cluster::killSite);
    cluster.setBandwidth(1_000_000_000);
    cluster.recoverFromFaults();

    cluster.switchOver(frankfurt);

    large.push(austin);
    cluster.awaitConvergence();
    assertThat(large.getOwner(austin)).isEqualTo("frankfurt");
    verifyAtAllSites(large);
  }

  @Test
  @Order(4)
  void promotionEndsASwitchoverWhoseFormerPrimaryIsLostAndItsRejoinRestoresShortNumbers() {
    TrackedBranch large = startUnfinishedSwitchover(frankfurt, bangalore);
    int earlierNumber = openReview(large, frankfurt, "before");
    cluster.killSite(frankfurt);
    cluster.setBandwidth(1_000_000_000);

    cluster.promoteSite(bangalore, frankfurt);
    main.push(austin);
    assertThat(openReview(main, bangalore, "promoted")).isLessThan(MAX_SHORT_NUMBER);
    int longNumber = openReviewOfRemoteMain(large.project(), bangalore);
    assertThat(longNumber).isGreaterThan(MAX_SHORT_NUMBER);
    bangalore
        .runCli(admin, "site", "promote", "--confirm=bangalore", "--renew-numbers")
        .requireSuccess();
    assertThat(openReviewOfRemoteMain(large.project(), bangalore))
        .isGreaterThan(longNumber + 500_000);
    assertThat(openReview(main, bangalore, "renewed")).isLessThan(MAX_SHORT_NUMBER);
    cluster.rejoinSite(frankfurt);
    cluster.switchOver(frankfurt);

    for (TestSite site : cluster.sites()) {
      assertThat(openReviewOfRemoteMain(large.project(), site))
          .isLessThan(MAX_SHORT_NUMBER)
          .isNotEqualTo(earlierNumber);
    }
    cluster.awaitConvergence();
    verifyAtAllSites(main);
  }

  /** Returns the main branch of a project whose backlog delays its handover. */
  private static TrackedBranch startUnfinishedSwitchover(TestSite primary, TestSite target) {
    TrackedBranch large = new TrackedBranch(admin, cluster.createProject(admin), "main");
    large.push(primary);
    cluster.awaitConvergence();
    cluster.setBandwidth(2_000_000);
    large.tryPush(primary, 24 << 20).requireAcknowledged();
    target.runCli(admin, "site", "switchover", target.name(), "--no-wait").requireSuccess();
    waitUntil(
        "all projects but one",
        () -> {
          JsonNode switchover = target.api(admin).get(STATUS_PATH).path("switchover");
          return switchover.path("reason").asText().contains("has yet to receive a backlog")
              && switchover.path("totalProjects").asLong()
                      - switchover.path("completedProjects").asLong()
                  == 1;
        });
    return large;
  }

  private static int openReview(TrackedBranch base, TestSite site, String name) {
    return base.fork(site.name() + "/" + name)
        .push(site, "review.create")
        .reviewNumbers()
        .getFirst();
  }

  /** Works whichever of its pushes the main branch has kept. */
  private static int openReviewOfRemoteMain(TestProject project, TestSite site) {
    RestClient api = site.api(admin);
    String branch = site.name() + "/" + UUID.randomUUID();
    String mainId = api.get(project.apiPath("/branches/main")).at("/commit/sha").asText();
    api.post(project.apiPath("/git/refs"), Map.of("ref", "refs/heads/" + branch, "sha", mainId));
    api.put(
        project.apiPath("/contents/file"),
        Map.of("message", "Add", "content", "eA==", "branch", branch));
    return api.post(
            project.apiPath("/pulls"), Map.of("title", "Add", "head", branch, "base", "main"))
        .path("number")
        .asInt();
  }

  private static void verifyAtAllSites(TrackedBranch... branches) {
    cluster
        .sites()
        .forEach(site -> List.of(branches).forEach(branch -> branch.verifyHistory(site)));
  }
}
