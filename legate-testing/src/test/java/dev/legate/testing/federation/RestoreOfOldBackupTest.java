package dev.legate.testing.federation;

import static dev.legate.testing.federation.Conditions.STATUS_PATH;
import static dev.legate.testing.federation.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Restores of backups that are older than {@code cluster.payloadRetention}. */
class RestoreOfOldBackupTest {
  private static final String SENT_BYTES_METRIC = "legate_stream_sent_bytes_total";

  private final TestCluster cluster =
      TestCluster.builder()
          .nodesPerSite(1)
          .config("cluster.payloadRetention", "1s")
          .config("cluster.recordRetention", "1s")
          .start();
  private final TestSite frankfurt = cluster.primary();
  private final TestSite bangalore = cluster.replica();
  private final TestUser admin = cluster.admin();
  private final TestProject project = cluster.createProject(admin);
  private final TrackedBranch main = new TrackedBranch(admin, project, "main");

  @TempDir Path directory;

  @BeforeEach
  void pushMain() {
    main.push(frankfurt);
    cluster.awaitConvergence();
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void sitesThatAreRestoredTogetherWaitForAPromotion() {
    cluster.sites().forEach(this::createBackup);
    cluster.sites().forEach(site -> cluster.restoreSite(site, directory.resolve(site.name())));
    cluster.nodes().forEach(cluster::startNode);
    for (TestSite site : cluster.sites()) {
      cluster.awaitState(site, "detached");
      assertThat(site.node(0).isReady()).as("readiness before a promotion").isFalse();
    }

    cluster.promoteSite(frankfurt);
    cluster.rejoinSite(bangalore);

    main.push(bangalore);
    cluster.awaitConvergence();
    cluster.sites().forEach(main::verifyContent);
  }

  @Test
  void primaryWithUndeliveredRecordsRecoversFromASnapshot() {
    TrackedBranch small = new TrackedBranch(admin, project, "bangalore/small");
    TrackedBranch large = new TrackedBranch(admin, project, "frankfurt/large");
    cluster.awaitConvergence();
    cluster.cutLinkAndAwaitDetection();
    small.push(bangalore);
    large.tryPush(frankfurt, 24 << 20).requireAcknowledged();
    Path backup = createBackup(frankfurt);
    cluster.setBandwidth(3_000_000);
    cluster.healLink();
    waitUntil(
        "the trimming of the delivered push",
        () ->
            bangalore
                    .api(admin)
                    .get(project.legateApiPath("/outbox"))
                    .path("retainedRecords")
                    .asLong(-1)
                == 0);

    cluster.restoreSite(frankfurt, backup);
    cluster.setBandwidth(1_000_000_000);
    cluster.promoteSite(frankfurt);
    cluster.awaitConvergence();
    small.verifyContent(frankfurt);
    large.verifyContent(bangalore);
  }

  @Test
  void snapshotOmitsTheInstalledRowsAfterItsSenderRestarts() {
    Path backup = createBackup(bangalore);
    TrackedBranch topic = main.fork("frankfurt/topic");
    int number = topic.push(frankfurt, "review.create").reviewNumbers().getFirst();
    topic.tryPush(frankfurt, 2 << 20).requireAcknowledged();
    String commentsPath = project.apiPath("/issues/" + number + "/comments");
    List<String> bodies = new ArrayList<>();
    for (int index = 0; index < 60; index++) {
      byte[] content = new byte[45_000];
      new Random(index).nextBytes(content);
      bodies.add(Base64.getEncoder().encodeToString(content));
      frankfurt.api(admin).post(commentsPath, Map.of("body", bodies.getLast()));
    }
    cluster.awaitConvergence();
    awaitTrimming();
    cluster.restoreSite(bangalore, backup);
    cluster.setBandwidth(4_000_000);
    double earlierBytes = cluster.sumMetric(frankfurt, SENT_BYTES_METRIC);
    startRejoin();
    waitUntil(
        "the transfer of the rows",
        () -> cluster.sumMetric(frankfurt, SENT_BYTES_METRIC) > earlierBytes + 3e6);

    cluster.killSite(frankfurt);
    cluster.setBandwidth(1_000_000_000);
    cluster.startSite(frankfurt);
    cluster.awaitState(bangalore, "serving");
    cluster.awaitConvergence();

    // The pack has 2.1 MB, and the compressed rows 2.7 MB.
    assertThat(cluster.sumMetric(frankfurt, SENT_BYTES_METRIC)).isLessThan(4e6);
    for (int page = 1; page <= bodies.size() / 10; page++) {
      assertThat(
              bangalore
                  .api(admin)
                  .get(commentsPath + "?per_page=10&page=" + page)
                  .findValuesAsText("body"))
          .isEqualTo(bodies.subList(10 * (page - 1), 10 * page));
    }
    topic.verifyContent(bangalore);
  }

  @Test
  void snapshotOmitsTheInstalledBlobsAfterItsSenderRestarts() {
    Path backup = createBackup(bangalore);
    TrackedBranch topic = main.fork("frankfurt/topic");
    for (int index = 0; index < 16; index++) {
      topic.tryPush(frankfurt, 1_000_000).requireAcknowledged();
    }
    cluster.awaitConvergence();
    awaitTrimming();
    cluster.restoreSite(bangalore, backup);
    cluster.setBandwidth(16_000_000);
    double earlierBytes = cluster.sumMetric(frankfurt, SENT_BYTES_METRIC);
    startRejoin();
    waitUntil(
        "the transfer of most blobs",
        () -> cluster.sumMetric(frankfurt, SENT_BYTES_METRIC) > earlierBytes + 12e6);

    cluster.cutLink();
    // The next sender then builds other bytes.
    topic.push(frankfurt);
    cluster.killSite(frankfurt);
    cluster.setBandwidth(1_000_000_000);
    cluster.healLink();
    cluster.startSite(frankfurt);
    cluster.awaitState(bangalore, "serving");
    cluster.awaitConvergence();

    assertThat(cluster.sumMetric(frankfurt, SENT_BYTES_METRIC))
        .as("bytes after the restart")
        .isLessThan(13e6);
    topic.verifyContent(bangalore);
    frankfurt.runCli(admin, "site", "verify").requireSuccess();
  }

  @Test
  void replicaThatARestoredPrimarySealedIsRescued() {
    Path backup = createBackup(frankfurt);
    cluster.createUser("priya");
    TrackedBranch lost = main.fork("frankfurt/lost");
    int lostNumber = lost.push(frankfurt, "review.create").reviewNumbers().getFirst();
    for (int index = 0; index < 4; index++) {
      lost.push(frankfurt);
    }
    cluster.awaitConvergence();
    cluster.cutLink();
    TrackedBranch first = lost.fork("bangalore/first");
    first.tryPush(bangalore, 2 << 20).requireAcknowledged();
    String commentsPath = project.apiPath("/issues/" + lostNumber + "/comments");
    bangalore.api(admin).post(commentsPath, Map.of("body", "Text"));
    TrackedBranch second = lost.fork("bangalore/second");
    second.push(bangalore);
    cluster.restoreSite(frankfurt, backup);
    cluster.promoteSite(frankfurt, bangalore);
    cluster.healLink();

    cluster.rejoinSite(bangalore);

    List.of(lost, first, second).forEach(branch -> branch.verifyContent(frankfurt));
    assertThat(frankfurt.api(admin).get(commentsPath).findValuesAsText("body"))
        .containsExactly("Text");
    assertThat(frankfurt.api(admin).get(STATUS_PATH).path("stoppedStreams"))
        .as("stopped streams")
        .isEmpty();
    new TrackedBranch(admin, project, "later").push(frankfurt);
  }

  private void startRejoin() {
    cluster.startNode(bangalore.node(0));
    waitUntil(
        "the start of the rejoin",
        () ->
            frankfurt
                .api(admin)
                .post("/api/legate/v1/sites/bangalore/rejoin", Map.of())
                .has("sites"));
  }

  private void awaitTrimming() {
    String path = project.legateApiPath("/outbox");
    waitUntil(
        "the trimming of the log",
        () -> frankfurt.api(admin).get(path).path("retainedRecords").asLong(-1) == 0);
  }

  @CanIgnoreReturnValue
  private Path createBackup(TestSite site) {
    Path backup = directory.resolve(site.name());
    site.runCli(admin, "backup", "create", backup.toString()).requireSuccess();
    return backup;
  }
}
