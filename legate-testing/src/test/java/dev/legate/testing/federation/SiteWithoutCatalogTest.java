package dev.legate.testing.federation;

import static dev.legate.testing.federation.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestSite;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** The founding primary is lost before austin and lima, which are configured with it, have data. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SiteWithoutCatalogTest {
  private static TestCluster cluster;
  private static TestSite bangalore;
  private static TestSite austin;
  private static TrackedBranch main;

  @BeforeAll
  static void promoteDuringSiteAdd() {
    cluster =
        TestCluster.builder()
            .sites("frankfurt", "bangalore")
            .spareSites("austin", "lima")
            .nodesPerSite(1)
            .start();
    TestSite frankfurt = cluster.site("frankfurt");
    bangalore = cluster.site("bangalore");
    austin = cluster.site("austin");
    main = new TrackedBranch(cluster.admin(), cluster.createProject(cluster.admin()), "main");
    main.push(frankfurt);
    cluster.awaitConvergence();
    frankfurt.runCli(cluster.admin(), "site", "add", "austin", "--no-wait").requireSuccess();
    waitUntil("austin in the catalog at bangalore", () -> !getRole("austin").isEmpty());
    cluster.killSite(frankfurt);
    cluster.startNode(austin.node(0));
    // austin knows no token yet.
    await()
        .atMost(TestCluster.TIMEOUT)
        .ignoreExceptions()
        .until(() -> austin.api(cluster.admin()).send("GET", "/readyz", null).status() == 200);

    cluster.promoteSite(bangalore, frankfurt);
    cluster.awaitState(bangalore, "serving");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  @Order(1)
  void promotionSealsASiteThatItCannotFence() {
    assertThat(getRole("austin")).isEqualTo("retired");

    waitUntil(
        "the detachment of austin",
        () ->
            austin.api(cluster.admin()).send("GET", "/readyz", null).body().startsWith("detached"));
    cluster.rejoinSite(austin);
    cluster.awaitState(austin, "serving");

    main.verifyContent(austin);
  }

  @Test
  @Order(2)
  void addedSiteFollowsThePromotedPrimary() {
    TestSite lima = cluster.site("lima");
    cluster.startNode(lima.node(0));

    bangalore.runCli(cluster.admin(), "site", "add", "lima").requireSuccess();
    cluster.awaitReady(lima.node(0));

    main.verifyContent(lima);
  }

  /** Returns the role of {@code site} in bangalore's list, or the empty string. */
  private static String getRole(String site) {
    return bangalore
        .api(cluster.admin())
        .get("/api/legate/v1/sites")
        .path("sites")
        .valueStream()
        .filter(entry -> entry.path("site").asText().equals(site))
        .map(entry -> entry.path("role").asText())
        .findAny()
        .orElse("");
  }
}
