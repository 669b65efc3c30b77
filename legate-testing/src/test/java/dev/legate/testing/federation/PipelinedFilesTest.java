package dev.legate.testing.federation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestUser;
import org.junit.jupiter.api.Test;

class PipelinedFilesTest {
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
}
