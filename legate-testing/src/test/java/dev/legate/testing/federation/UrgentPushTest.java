package dev.legate.testing.federation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestUser;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class UrgentPushTest {
  private final TestCluster cluster = TestCluster.shared();
  private final TestUser user = cluster.createUser("asha");
  private final TrackedBranch branch =
      new TrackedBranch(user, cluster.createProject(user), "frankfurt/fix");

  @Test
  void replicaHasAnUrgentPushAtThePrimaryWhenItIsAnswered() {
    cluster.awaitConvergence();
    cluster.setRoundTripTime(Duration.ofSeconds(1));

    String messages = branch.push(cluster.primary(), "urgent").messages();

    branch.verifyHistory(cluster.replica());
    assertThat(messages).contains("Push delivered to bangalore.");
  }

  @Test
  void urgentPushAtThePrimarySaysThatNoReplicaHasIt() {
    cluster.awaitConvergence();
    cluster.cutLink();

    assertThat(branch.push(cluster.primary(), "urgent").messages())
        .contains("Push saved, but not yet confirmed by bangalore.");
  }
}
