package dev.legate.testing.federation;

import static dev.legate.testing.federation.Conditions.readState;
import static dev.legate.testing.federation.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Requests that depend on a site that is recovering from a restore. */
class CallDuringRecoveryTest {
  private static final String SENT_BYTES_METRIC = "legate_stream_sent_bytes_total";
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(20);

  @TempDir Path directory;

  @Test
  void forwardedPushIsRefusedBeforeTheOwnerHasRecoveredTheProject() {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(1).start()) {
      TestSite frankfurt = cluster.primary();
      TestSite bangalore = cluster.replica();
      TestUser admin = cluster.admin();
      TrackedBranch main = new TrackedBranch(admin, cluster.createProject(admin), "main");
      main.push(frankfurt);
      cluster.awaitConvergence();
      Path backup = directory.resolve("backup");
      frankfurt.runCli(admin, "backup", "create", backup.toString()).requireSuccess();
      TrackedBranch topic = main.fork("bangalore/topic");
      for (int index = 0; index < 40; index++) {
        topic.tryPush(bangalore, 125_000).requireAcknowledged();
      }
      cluster.awaitConvergence();
      cluster.restoreSite(frankfurt, backup);
      // Recovering the 5 MB takes 40 s.
      cluster.setBandwidth(1_000_000);
      double earlierBytes = cluster.sumMetric(bangalore, SENT_BYTES_METRIC);
      CompletableFuture<Void> promotion =
          CompletableFuture.runAsync(() -> cluster.promoteSite(frankfurt));
      waitUntil(
          "the start of the transfer",
          () -> cluster.sumMetric(bangalore, SENT_BYTES_METRIC) > earlierBytes + 100_000);

      // The push needs the objects of the backlog, so it cannot overtake it.
      TrackedBranch forwarded = topic.fork("frankfurt/topic");
      Stopwatch stopwatch = Stopwatch.createStarted();
      String rejections = forwarded.tryPush(bangalore, 1).rejections().toString();

      assertThat(stopwatch.elapsed())
          .as("duration of the push with rejections=%s", rejections)
          .isLessThan(PROGRESS_TIMEOUT);
      assertThat(rejections).contains("frankfurt").doesNotContain("outcome unknown");
      assertThat(readState(frankfurt, admin)).isEqualTo("promoting");
      cluster.setBandwidth(1_000_000_000);
      promotion.join();
      cluster.awaitConvergence();
      topic.verifyContent(frankfurt);
      forwarded.push(bangalore);
    }
  }
}
