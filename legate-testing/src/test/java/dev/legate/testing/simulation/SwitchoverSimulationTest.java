package dev.legate.testing.simulation;

import static dev.legate.core.ProjectView.CATALOG_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.proto.Acknowledge;
import dev.legate.core.proto.RefUpdate;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.stream.VersionVectors;
import dev.legate.federation.proto.DigestRequest;
import dev.legate.federation.verify.Handshake;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SwitchoverSimulationTest {
  @Test
  void keepsPromisesThroughSwitchovers() {
    assertThat(LongStream.range(0, 240).parallel().mapToInt(Simulation::runWithSwitchovers).sum())
        .isGreaterThan(300);
  }

  @Test
  void redirectedOutboxOmitsRecordsThatFollowTheHandover() {
    Installation installation = Installation.create(3);
    SimulatedSite former = installation.primary();
    SimulatedSite target = installation.sites().get(1);
    SimulatedSite replica = installation.sites().get(2);
    pushBranch(installation, former, 1);
    installation.drainStreams();
    SimulatedSwitchover switchover = new SimulatedSwitchover(installation, target, _ -> true);
    assertThat(switchover.start()).isTrue();
    for (int step = 0; step < 3; step++) {
      while (installation.deliverNextRecord(former, target, CATALOG_ID)
          || installation.deliverNextRecord(former, target)
          || installation.deliverNextRecord(target, replica, CATALOG_ID)) {}
      replica.followHandover(target.topology().term());
      switchover.advance();
    }
    pushBranch(installation, former, 2);
    installation.acknowledge(
        replica, former, Acknowledge.newBuilder().setApplied(former.getApplied()).build());

    new SimulatedSwitchover(installation, replica, _ -> true).advance();

    assertThat(replica.view().isFenced()).isTrue();
    VersionVector acknowledged = replica.view().log().getOutbox(target.name()).getAcknowledged();
    assertThat(VersionVectors.covers(target.getApplied(), acknowledged)).isTrue();
  }

  @Test
  void replicaThatGetsTheHandoverFirstProvesNoRollbackOfTheNewPrimary() {
    Installation installation = Installation.create(3);
    SimulatedSite former = installation.primary();
    SimulatedSite target = installation.sites().get(1);
    SimulatedSite replica = installation.sites().get(2);
    installation.drainStreams();
    pushBranch(installation, former, 1);
    SimulatedSwitchover switchover = new SimulatedSwitchover(installation, target, _ -> true);
    assertThat(switchover.start()).isTrue();
    while (installation.deliverNextRecord(former, target, CATALOG_ID)) {}
    switchover.advance();

    // The former primary's stream reads on in the log after the handover has closed its outbox.
    Installation.listMissingRecords(former, replica.getApplied(), Integer.MAX_VALUE)
        .forEach(logged -> installation.deliverRecord(former, replica, logged));

    assertThat(replica.view().state().getPrimary()).isEqualTo(target.name());
    assertNoRollbackProof(replica, target);
    installation.drainStreams();
    pushBranch(installation, replica, 2);
    installation.drainStreams();
    installation.acknowledge(replica, target);
    assertThat(VersionVectors.covers(getRollbackProof(replica, target), target.getApplied()))
        .as("whether the digest covers what the new primary has acknowledged itself")
        .isTrue();
  }

  @Test
  void replicaThatIsTwoHandoversBehindProvesNoRollbackOfTheEarlierPrimary() {
    Installation installation = Installation.create(4);
    SimulatedSite first = installation.primary();
    SimulatedSite second = installation.sites().get(1);
    SimulatedSite third = installation.sites().get(2);
    SimulatedSite replica = installation.sites().get(3);
    installation.drainStreams();
    pushBranch(installation, third, 1);
    handOverRole(installation, first, second);
    new SimulatedSwitchover(installation, second, _ -> true).advance();
    for (SimulatedSite site : List.of(first, third, replica)) {
      site.followHandover(second.topology().term());
      while (installation.deliverNextRecord(second, site, CATALOG_ID)) {}
    }
    handOverRole(installation, second, third);
    for (SimulatedSite site : List.of(first, replica)) {
      site.followHandover(third.topology().term());
    }
    while (installation.deliverNextRecord(third, first)) {}
    assertThat(installation.deliverNextRecord(third, replica)).isTrue();
    installation.acknowledge(
        replica, first, Acknowledge.newBuilder().setApplied(first.getApplied()).build());

    new SimulatedSwitchover(installation, replica, _ -> true).advance();

    assertThat(replica.view().getEffectiveTerm().getSite()).isEqualTo(second.name());
    assertNoRollbackProof(replica, second);
  }

  /** Moves the role in the catalog and the project, and delivers only from {@code former}. */
  private static void handOverRole(
      Installation installation, SimulatedSite former, SimulatedSite target) {
    SimulatedSwitchover switchover = new SimulatedSwitchover(installation, target, _ -> true);
    assertThat(switchover.start()).isTrue();
    while (installation.deliverNextRecord(former, target, CATALOG_ID)) {}
    switchover.advance();
    while (installation.deliverNextRecord(former, target)) {}
    assertThat(target.view().isPrimary()).isTrue();
  }

  private static void assertNoRollbackProof(SimulatedSite site, SimulatedSite peer) {
    assertThat(VersionVectors.countUncovered(peer.getApplied(), getRollbackProof(site, peer)))
        .as("records that %s lacks, and has acknowledged according to %s", peer.name(), site.name())
        .isZero();
  }

  private static VersionVector getRollbackProof(SimulatedSite site, SimulatedSite peer) {
    DigestRequest request = DigestRequest.newBuilder().setPeer(peer.name()).build();
    return Handshake.computeDigest(site.view(), site.getWritingIncarnation(), request)
        .getAcknowledged();
  }

  private static void pushBranch(Installation installation, SimulatedSite site, int commitNumber) {
    String name = "refs/heads/%s/topic".formatted(site.name());
    RefUpdate.Builder update =
        Commands.createUpdate(site.view(), name, Commands.formatObjectId(commitNumber));
    assertThat(installation.execute(site, Commands.createPush(update)).records()).isNotEmpty();
  }
}
