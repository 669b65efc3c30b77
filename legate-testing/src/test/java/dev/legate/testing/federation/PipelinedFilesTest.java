package dev.legate.testing.federation;

import static dev.legate.testing.federation.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.testing.benchmark.Parallel;
import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.client.PackBuilder;
import dev.legate.testing.client.RefCommand;
import dev.legate.testing.client.SmartHttpClient;
import dev.legate.testing.client.SyntheticCommit;
import dev.legate.testing.cluster.DiskFault;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.Test;

class PipelinedFilesTest {
  private static final String SENT_BYTES = "legate_stream_sent_bytes_total";
  private static final String REF_PREFIX = "refs/heads/bangalore/";
  private static final int REF_COUNT = 800;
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
  void backlogDrainsAfterManyFailedTransfers() throws IOException {
    TestCluster cluster = TestCluster.shared();
    TestUser user = cluster.createUser("asha");
    List<TestProject> projects = Parallel.map(15, _ -> cluster.createProject(user));
    double initialBytes = cluster.sumMetric(cluster.replica(), SENT_BYTES);
    for (TestNode node : cluster.primary().nodes()) {
      cluster.disk(node).injectFault(DiskFault.FAILED_WRITE, "*/store/tmp/*");
    }

    for (TestProject project : projects) {
      pushLargeRecordWithFile(cluster.replica().smartHttp(user, project));
    }
    // Enough retries to fill each node's send window, if a failure kept a part of it.
    waitUntil(
        "retries",
        () -> cluster.sumMetric(cluster.replica(), SENT_BYTES) - initialBytes > 150_000_000);
    cluster.primary().nodes().forEach(node -> cluster.disk(node).clearFault());

    cluster.awaitConvergence();
    for (TestProject project : projects) {
      assertThat(cluster.primary().smartHttp(user, project).listRefs(REF_PREFIX))
          .hasSize(REF_COUNT);
    }
  }

  private static void pushLargeRecordWithFile(SmartHttpClient client) throws IOException {
    byte[] content = new byte[PIPELINED_BYTES];
    ThreadLocalRandom.current().nextBytes(content);
    PackBuilder pack = new PackBuilder();
    ObjectId id = SyntheticCommit.createRoot(pack, "data", content, "Add data").id();
    List<RefCommand> commands =
        IntStream.range(0, REF_COUNT)
            .mapToObj(index ->
                new RefCommand(REF_PREFIX + "x".repeat(200) + index, ObjectId.zeroId(), id))
            .toList();
    client.push(commands, /* isAtomic= */ true, pack.build(), List.of()).requireAcknowledged();
  }
}
