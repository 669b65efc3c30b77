package dev.legate.testing.federation;

import static dev.legate.testing.federation.Conditions.STATUS_PATH;
import static dev.legate.testing.federation.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.cli.client.RestClient;
import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.client.ProcessResult;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StalledStreamTest {
  private static final int PACK_BYTES = 2 << 20;

  @Test
  void unreadablePackShowsInStatusVerifyAndMetricUntilItIsBack(@TempDir Path directory)
      throws IOException {
    try (TestCluster cluster =
        TestCluster.builder()
            .nodesPerSite(1)
            .config("bangalore:federation.progressTimeout", "3s")
            .start()) {
      TestUser admin = cluster.admin();
      TestUser user = cluster.createUser("asha");
      TrackedBranch branch = new TrackedBranch(user, cluster.createProject(user), "bangalore/data");
      cluster.cutLinkAndAwaitDetection();
      branch.tryPush(cluster.replica(), PACK_BYTES).requireAcknowledged();
      Path pack = findLargePack(cluster.replica().node(0));
      Path movedPack = Files.move(pack, directory.resolve("moved"));
      cluster.healLink();

      RestClient api = cluster.replica().api(admin);
      waitUntil("a stall", () -> !api.get(STATUS_PATH).required("stalledStreams").isEmpty());

      assertThat(api.get(STATUS_PATH).at("/peers/0/secondsRemaining").isNull()).isTrue();
      assertThat(cluster.sumMetric(cluster.replica(), "legate_stream_stalled")).isEqualTo(1);
      assertThat(cluster.replica().runCli(admin, "site", "status").stdout())
          .contains(branch.project().fullName() + " to frankfurt is stalled: no progress for");
      for (TestSite site : cluster.sites()) {
        ProcessResult verify = site.runCli(admin, "site", "verify");
        assertThat(verify.exitCode()).isEqualTo(1);
        assertThat(verify.stdout()).contains(branch.project().fullName(), "no progress for");
      }

      Files.move(movedPack, pack);
      cluster.awaitConvergence();
      waitUntil(
          "the stall's end",
          () -> cluster.sumMetric(cluster.replica(), "legate_stream_stalled") == 0);
      cluster.primary().runCli(admin, "site", "verify").requireSuccess();
      branch.verifyContent(cluster.primary());
    }
  }

  private static Path findLargePack(TestNode node) throws IOException {
    try (Stream<Path> packs =
        Files.find(
            node.dataDirectory(),
            Integer.MAX_VALUE,
            (file, attributes) ->
                file.toString().endsWith(".pack") && attributes.size() > PACK_BYTES / 2)) {
      return packs.findFirst().orElseThrow();
    }
  }
}
