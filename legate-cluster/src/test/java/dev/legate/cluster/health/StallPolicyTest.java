package dev.legate.cluster.health;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.cluster.proto.NodeHealth;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StallPolicyTest {
  private static final Duration INTERVAL = Duration.ofMillis(100);

  private final List<NodeHealth.Builder> nodes = new ArrayList<>();
  private final List<StallPolicy> policies = new ArrayList<>();
  private int silentNodeCount;

  @Test
  void avoidsOnlyTheWorstNodesThatTheSiteCanSpare() {
    addNodes(30);
    for (int index = 0; index < 10; index++) {
      nodes.get(index).setStallShare(0.5 - 0.01 * index);
    }

    assertThat(listAvoidedAfter(INTERVAL)).containsExactly(0, 1, 2, 3, 4, 5);
  }

  @Test
  void avoidsNoNodeOfASiteOfSix() {
    addNodes(6);
    nodes.getFirst().setStallShare(1);

    assertThat(listAvoidedAfter(INTERVAL)).isEmpty();
  }

  @Test
  void avoidsNoNodeIfMostStallSimilarly() {
    addNodes(30);
    nodes.forEach(node -> node.setStallShare(0.1));
    nodes.getFirst().setStallShare(0.3);

    assertThat(listAvoidedAfter(INTERVAL)).isEmpty();
  }

  @Test
  void avoidsNoNodeAfterAStallOfAllThatTheReportsDoNotShowYet() {
    addNodes(30);
    NodeHealth before = nodes.getFirst().build();
    NodeHealth after = nodes.getFirst().setStallShare(0.3).build();
    StallPolicy policy = policies.getFirst();
    int reportAgeCount = 10;

    for (int round = -20; round < 40; round++) {
      List<NodeHealth> peers = Collections.nCopies(29, round < reportAgeCount ? before : after);
      assertThat(
              policy.shouldAvoid(round < 0 ? before : after, peers, 30, reportAgeCount, INTERVAL))
          .as("avoided in round=%d", round)
          .isFalse();
    }
  }

  @Test
  void countsUnavailableNodesAgainstTheSpareOnes() {
    addNodes(18);
    silentNodeCount = 1;
    nodes.get(2).setReady(false);
    nodes.get(3).setWithdrawn(true);
    nodes.get(0).setStallShare(0.5);
    nodes.get(1).setStallShare(0.4);
    assertThat(listAvoidedAfter(INTERVAL)).containsExactly(0);

    nodes.get(4).setReady(false);
    assertThat(listAvoidedAfter(INTERVAL)).isEmpty();
  }

  @Test
  void replacesAnAvoidedNodeOnlyByAMuchWorseOne() {
    addNodes(7);
    nodes.get(0).setStallShare(0.1);
    assertThat(listAvoidedAfter(INTERVAL)).containsExactly(0);

    nodes.get(1).setStallShare(0.15);
    assertThat(listAvoidedAfter(INTERVAL)).containsExactly(0);

    nodes.get(1).setStallShare(0.25);
    assertThat(listAvoidedAfter(INTERVAL)).containsExactly(1);
  }

  @Test
  void returnsAfterHoldTimeWellBelowLimit() {
    addNodes(7);
    nodes.getFirst().setStallShare(0.1);
    assertThat(listAvoidedAfter(INTERVAL)).containsExactly(0);

    nodes.getFirst().setStallShare(0.015);
    assertThat(listAvoidedAfter(StallPolicy.HOLD_TIME)).containsExactly(0);

    nodes.getFirst().setStallShare(0.005);
    assertThat(listAvoidedAfter(StallPolicy.HOLD_TIME.minus(INTERVAL))).containsExactly(0);
    assertThat(listAvoidedAfter(INTERVAL)).isEmpty();
  }

  private void addNodes(int count) {
    for (int index = 0; index < count; index++) {
      nodes.add(NodeHealth.newBuilder().setReady(true));
      policies.add(new StallPolicy());
    }
  }

  /** All nodes decide at once, on the reports from before the round. */
  private List<Integer> listAvoidedAfter(Duration elapsed) {
    List<NodeHealth> reports = nodes.stream().map(NodeHealth.Builder::build).toList();
    for (int index = 0; index < nodes.size(); index++) {
      List<NodeHealth> peers = new ArrayList<>(reports);
      NodeHealth own = peers.remove(index);
      nodes
          .get(index)
          .setAvoided(
              policies
                  .get(index)
                  .shouldAvoid(
                      own,
                      peers,
                      nodes.size() + silentNodeCount,
                      /* reportAgeCount= */ 0,
                      elapsed));
    }
    return IntStream.range(0, nodes.size())
        .filter(index -> nodes.get(index).getAvoided())
        .boxed()
        .toList();
  }
}
