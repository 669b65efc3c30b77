package dev.legate.testing.federation;

import static dev.legate.testing.federation.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** The primary is lost while the only replica rejoins. */
class AbandonedRejoinTest {
  private static final int LARGE_PUSH_BYTES = 64 << 20;

  @Test
  void promotedSiteKeepsItsOrphansAndWhatItHadReceivedSince() throws IOException {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(1).start()) {
      TestSite frankfurt = cluster.primary();
      TestSite bangalore = cluster.replica();
      TestUser user = cluster.createUser("asha");
      TestProject project = cluster.createProjectWithMain(user);
      cluster.awaitConvergence();
      cluster.cutLinkAndAwaitDetection();
      TrackedBranch orphan = new TrackedBranch(user, project, "bangalore/orphan");
      orphan.push(bangalore);
      frankfurt
          .runCli(cluster.admin(), "site", "retire", "bangalore", "--confirm=bangalore")
          .requireSuccess();
      TrackedBranch received = new TrackedBranch(user, project, "frankfurt/received");
      received.push(frankfurt);
      String outboxPath = project.legateApiPath("/outbox");
      long receivedSequence = frankfurt.api(user).get(outboxPath).at("/applied/frankfurt").asLong();
      new TrackedBranch(user, project, "frankfurt/large")
          .tryPush(frankfurt, LARGE_PUSH_BYTES)
          .requireAcknowledged();
      // The large push needs over four minutes, and the admission waits for it.
      cluster.setBandwidth(2_000_000);
      cluster.healLink();
      waitUntil(
          "the start of the rejoin",
          () ->
              frankfurt
                  .runCli(cluster.admin(), "site", "rejoin", "bangalore", "--replace", "--no-wait")
                  .isSuccessful());
      waitUntil(
          "the delivery of the push before the large one",
          () -> {
            JsonNode outbox = frankfurt.api(user).get(outboxPath);
            return outbox.at("/peers/0/pendingBytes").asLong() > LARGE_PUSH_BYTES
                && outbox.at("/peers/0/pendingRecords").asLong()
                    <= outbox.at("/applied/frankfurt").asLong() - receivedSequence;
          });

      cluster.killSite(frankfurt);
      cluster.promoteSite(bangalore, frankfurt);

      assertThat(bangalore.smartHttp(user, project).listRefs())
          .containsKeys("refs/heads/main", orphan.ref(), received.ref());
      orphan.verifyContent(bangalore);
      received.verifyContent(bangalore);
    }
  }
}
