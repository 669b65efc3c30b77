package dev.legate.testing.federation;

import static dev.legate.testing.federation.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RelayTest {
  private static final int LARGE_PUSH_BYTES = 3 << 20;

  @Test
  void nodeWithoutTheLinkStreamsAndForwardsThroughOtherNodes() {
    try (TestCluster cluster = TestCluster.builder().partitionable().start()) {
      TestUser user = cluster.createUser("asha");
      // One project in each shard.
      List<TestProject> projects =
          Stream.generate(() -> cluster.createProjectWithMain(user)).limit(3).toList();
      List<TrackedBranch> branches = new ArrayList<>();
      for (TestSite site : cluster.sites()) {
        projects.forEach(
            project -> branches.add(new TrackedBranch(user, project, site.name() + "/topic")));
      }
      branches.forEach(branch -> branch.tryPush(cluster.replica(), 100_000).requireAcknowledged());
      cluster.awaitConvergence();
      TestNode leader =
          Collections.max(
              cluster.replica().nodes(),
              Comparator.comparingDouble(
                  node -> cluster.sumMetric(node, "legate_stream_sent_bytes_total")));

      cluster.cutLink(leader);
      waitUntil("relayed link", () -> cluster.sumMetric(leader, "legate_link_relayed") == 1);
      for (TrackedBranch branch : branches) {
        branch.tryPush(leader, LARGE_PUSH_BYTES).requireAcknowledged();
      }
      cluster.awaitConvergence();
      branches.forEach(branch -> branch.push(cluster.primary()));

      cluster.cutLinkAndAwaitDetection();
      assertThat(branches.getFirst().tryPush(leader, 1).rejections().toString())
          .contains("has been disconnected");

      cluster.healLink(leader);
      cluster.healLink();
      cluster.awaitConvergence();
      waitUntil("direct link", () -> cluster.sumMetric(leader, "legate_link_relayed") == 0);
      branches.forEach(branch -> cluster.sites().forEach(branch::verifyContent));
    }
  }
}
