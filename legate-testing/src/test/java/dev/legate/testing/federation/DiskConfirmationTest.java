package dev.legate.testing.federation;

import static dev.legate.testing.federation.Conditions.STATUS_PATH;
import static dev.legate.testing.federation.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ObjectArrays;
import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A site whose nodes all restart during a cut, so that only its witness can judge its disks. */
class DiskConfirmationTest {
  private static TestCluster cluster;

  private final TestSite site = cluster.replica();
  private final TestUser admin = cluster.admin();
  private final TrackedBranch main = new TrackedBranch(admin, cluster.createProject(admin), "main");

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.builder().nodesPerSite(1).start();
  }

  @BeforeEach
  void cutLink() {
    main.push(cluster.primary());
    cluster.awaitConvergence();
    cluster.cutLinkAndAwaitDetection();
  }

  @AfterEach
  void healLink() {
    cluster.recoverFromFaults();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void siteWithCurrentDisksWritesAndReportsWhatOnlyItHas(@TempDir Path backup) {
    runLocal("site", "kill", "bangalore");
    runLocal("site", "start", "bangalore");
    cluster.awaitReady(site.node(0));

    main.fork("bangalore/topic").push(site);
    site.runCli(admin, "backup", "create", backup.toString()).requireSuccess();

    assertThat(site.runCli(admin, "site", "status").stdout())
        .contains("is serving", "The oldest write that only this site has", "Last backup: 2");
    assertThat(cluster.sumMetric(site, "legate_backup_age_seconds")).isFinite();
  }

  @Test
  void rolledBackSiteServesNoOldRefAndIssuesNoNumberAgain() {
    TestNode node = site.node(0);
    cluster.killSite(site);
    cluster.saveDisk(node);
    cluster.startSite(site);
    cluster.healLink();
    TrackedBranch delivered = main.fork("bangalore/delivered");
    int number = delivered.push(site, "review.create").reviewNumbers().getFirst();
    cluster.awaitConvergence();
    cluster.cutLink();
    cluster.rollBackDisk(node);
    cluster.startNode(node);

    cluster.awaitState(site, "detached");
    assertThatThrownBy(() -> site.smartHttp(admin, main.project()).listRefs())
        .hasMessageContainingAll("rolled back", "legate site rejoin bangalore");
    assertThat(site.runCli(admin, "site", "confirm-disks").stderr()).contains("are not current");

    cluster.healLink();
    cluster.rejoinSite(site);
    delivered.verifyContent(site);
    assertThat(main.fork("bangalore/later").push(site, "review.create").reviewNumbers())
        .hasSize(1)
        .doesNotContain(number);
  }

  @Test
  void siteWithoutItsWitnessWritesUntilItRestartsAndThenNeedsAnOperator() throws IOException {
    TrackedBranch topic = main.fork("bangalore/topic");
    Path witness =
        cluster.local().getDirectory().witnessDirectory(site.name()).resolve(site.name());
    Files.move(witness, witness.resolveSibling("unmounted"));
    topic.push(site);
    waitUntil("the alert", () -> cluster.sumMetric(site, "legate_witness_failing") == 1);
    assertThat(site.runCli(admin, "site", "status").stdout()).contains("could remain undetected");

    cluster.killSite(site);
    cluster.startNode(site.node(0));
    waitUntil(
        "the check",
        () -> site.api(admin).get(STATUS_PATH).path("disks").asText().equals("unconfirmed"));
    assertThat(site.node(0).isReady()).as("readiness").isFalse();
    assertThatThrownBy(() -> site.smartHttp(admin, main.project()).listRefs())
        .hasMessageContaining("legate site confirm-disks");

    site.runCli(admin, "site", "confirm-disks").requireSuccess();
    topic.push(site);
    waitUntil("the end of the alert", () -> cluster.sumMetric(site, "legate_witness_failing") == 0);
  }

  private void runLocal(String... arguments) {
    site.runCli(
            admin,
            ObjectArrays.concat(
                new String[] {"local", "--dir=" + cluster.local().getDirectory().root()},
                arguments,
                String.class))
        .requireSuccess();
  }
}
