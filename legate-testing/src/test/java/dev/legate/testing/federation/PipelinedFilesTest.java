package dev.legate.testing.federation;

import static dev.legate.testing.federation.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.testing.benchmark.Parallel;
import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.cluster.DiskFault;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestUser;
import java.util.List;
import org.junit.jupiter.api.Test;

class PipelinedFilesTest {
  private static final String SENT_BYTES = "legate_stream_sent_bytes_total";
  private static final int INLINE_BYTES = 1000;
  private static final int PIPELINED_BYTES = 800_000;
  private static final int AWAITED_BYTES = 2_000_000;

  @Test
  void recordsStayInOrderAndCompleteWhileTheirFilesAreInFlight() {
    TestCluster cluster = TestCluster.shared();
    TestUser user = cluster.createUser("asha");
    TrackedBranch branch =
        new TrackedBranch(user, cluster.createProject(user), cluster.replica().name() + "/topic");
    // On a slow link, a delivery overtakes the chunks of its file.
    cluster.setBandwidth(40_000_000);
    int[] byteCounts = {
      PIPELINED_BYTES, INLINE_BYTES, AWAITED_BYTES, PIPELINED_BYTES, PIPELINED_BYTES, INLINE_BYTES
    };

    for (int byteCount : byteCounts) {
      branch.tryPush(cluster.replica(), byteCount).requireAcknowledged();
    }
    cluster.awaitConvergence();

    assertThat(branch.readHistory(cluster.primary())).hasSize(byteCounts.length);
    cluster.primary().nodes().forEach(branch::verifyContent);
  }

  @Test
  void backlogDrainsAfterManyFailedTransfers() {
    TestCluster cluster = TestCluster.shared();
    TestUser user = cluster.createUser("asha");
    List<TrackedBranch> branches =
        Parallel.map(
            30,
            _ ->
                new TrackedBranch(
                    user, cluster.createProject(user), cluster.replica().name() + "/topic"));
    double initialBytes = cluster.sumMetric(cluster.replica(), SENT_BYTES);
    cluster
        .primary()
        .nodes()
        .forEach(node -> cluster.disk(node).injectFault(DiskFault.FAILED_WRITE, "*/store/tmp/*"));

    branches.forEach(
        branch -> branch.tryPush(cluster.replica(), PIPELINED_BYTES).requireAcknowledged());
    // Enough retries to fill each node's send window, if a failure kept a part of it.
    waitUntil(
        "retries",
        () -> cluster.sumMetric(cluster.replica(), SENT_BYTES) - initialBytes > 200_000_000);
    cluster.primary().nodes().forEach(node -> cluster.disk(node).clearFault());

    cluster.awaitConvergence();
    branches.forEach(branch -> branch.verifyContent(cluster.primary()));
  }
}
