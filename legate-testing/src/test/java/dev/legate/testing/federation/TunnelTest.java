package dev.legate.testing.federation;

import static dev.legate.testing.federation.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Bangalore reaches Frankfurt through a third site while their own link is broken. */
class TunnelTest {
  private static final int LARGE_PUSH_BYTES = 6 << 20;

  @AutoClose
  private final TestCluster cluster =
      TestCluster.builder()
          .sites("frankfurt", "bangalore", "austin", "tokyo")
          .nodesPerSite(1)
          .start();

  private final TestSite frankfurt = cluster.site("frankfurt");
  private final TestSite bangalore = cluster.site("bangalore");

  @Test
  void oneBrokenLinkIsNoCut() {
    TestUser user = cluster.createUser("asha");
    TrackedBranch main = new TrackedBranch(user, cluster.createProject(user), "main");
    main.push(frankfurt);
    TrackedBranch topic = main.fork("bangalore/topic");
    cluster.awaitConvergence();

    cluster.local().cutLink(List.of("bangalore", "tokyo"));
    cluster.local().cutLink(List.of("bangalore", "frankfurt"));
    topic.tryPush(bangalore, LARGE_PUSH_BYTES).requireAcknowledged();
    awaitTunnelCount(1);
    assertThat(bangalore.runCli(user, "site", "status").stdout()).contains("through austin");
    main.tryPush(bangalore, LARGE_PUSH_BYTES).requireAcknowledged();
    topic.push(frankfurt);
    cluster.awaitConvergence();
    cluster.sites().forEach(topic::verifyContent);

    cluster.killSite(cluster.site("austin"));
    awaitTunnelCount(0);
    waitUntil("the cut", () -> cluster.sumMetric(bangalore, "legate_link_connected") == 0);
    assertThat(main.tryPush(bangalore, 1).rejections().toString())
        .contains("has been disconnected");

    cluster.local().healLink(List.of("bangalore", "tokyo"));
    awaitTunnelCount(1);
    main.push(bangalore);

    cluster.healLink();
    awaitTunnelCount(0);
    main.push(bangalore);
    main.verifyContent(frankfurt);
  }

  private void awaitTunnelCount(int expectedCount) {
    for (TestSite site : List.of(frankfurt, bangalore)) {
      waitUntil(
          "%d tunnels at %s".formatted(expectedCount, site.name()),
          () -> cluster.sumMetric(site, "legate_link_tunneled") == expectedCount);
    }
  }
}
