package dev.legate.cluster.health;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.cluster.proto.NodeHealth;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WithdrawalPolicyTest {
  private static final Duration INTERVAL = Duration.ofMillis(100);

  private final WithdrawalPolicy policy = new WithdrawalPolicy("b");
  private final NodeHealth.Builder first = createHealth("b", "c");
  private final NodeHealth.Builder own = createHealth("a", "c");
  private final NodeHealth.Builder last = createHealth("a", "b");

  @Test
  void withdrawsForSlowDiskOnlyIfPeersAreFaster() {
    Stream.of(first, own, last).forEach(node -> node.setDiskLatencyMicros(50_000));
    assertThat(evaluateAfter(INTERVAL)).isFalse();

    Stream.of(first, last).forEach(node -> node.setDiskLatencyMicros(1_000));
    assertThat(evaluateAfter(INTERVAL)).isTrue();
  }

  @Test
  void withdrawsForSlowNetworkOnlyIfAllOwnLinksAreSlow() {
    own.putLinkLatencyMicros("a", 20_000);
    first.putLinkLatencyMicros("b", 20_000);
    assertThat(evaluateAfter(INTERVAL)).isFalse();

    own.putLinkLatencyMicros("c", 20_000);
    last.putLinkLatencyMicros("b", 20_000);
    assertThat(evaluateAfter(INTERVAL)).isTrue();
  }

  @Test
  void returnsOnlyAfterHoldTimeWellBelowLimit() {
    own.setDiskLatencyMicros(50_000);
    assertThat(evaluateAfter(INTERVAL)).isTrue();

    own.setDiskLatencyMicros(9_000);
    assertThat(evaluateAfter(WithdrawalPolicy.HOLD_TIME)).isTrue();

    own.setDiskLatencyMicros(1_000);
    assertThat(evaluateAfter(WithdrawalPolicy.HOLD_TIME.minus(INTERVAL))).isTrue();
    assertThat(evaluateAfter(INTERVAL)).isFalse();
  }

  @Test
  void stopsWithdrawingForLatencyThatItsOwnLoadCauses() {
    int withdrawnRoundCount = 0;
    for (int round = 0; round < 600; round++) {
      own.setDiskLatencyMicros(own.getWithdrawn() ? 1_000 : 20_000);
      withdrawnRoundCount += evaluateAfter(INTERVAL) ? 1 : 0;
    }
    assertThat(INTERVAL.multipliedBy(withdrawnRoundCount)).isEqualTo(WithdrawalPolicy.HOLD_TIME);

    own.setDiskLatencyMicros(50_000);
    assertThat(evaluateAfter(INTERVAL)).isTrue();
  }

  @Test
  void withdrawsWhenNoPeerCanConnectToIt() {
    first.setReady(false).removeLinkLatencyMicros("b");
    assertThat(evaluateAfter(Duration.ofSeconds(3))).isFalse();

    last.setReady(false).removeLinkLatencyMicros("b");
    assertThat(evaluateAfter(INTERVAL)).isFalse();
    assertThat(evaluateAfter(Duration.ofSeconds(3))).as("withdrawn").isTrue();
  }

  @Test
  void withdrawsAfterLongPause() {
    assertThat(evaluateAfter(Duration.ofSeconds(30))).isTrue();
  }

  @Test
  void keepsMajorityServing() {
    own.setDiskLatencyMicros(50_000);
    last.setReady(false);
    assertThat(evaluateAfter(INTERVAL)).isFalse();

    last.setReady(true).setWithdrawn(true);
    assertThat(evaluateAfter(INTERVAL)).isFalse();

    own.setWithdrawn(true);
    assertThat(evaluateAfter(INTERVAL)).isTrue();

    last.setWithdrawn(false);
    first.setWithdrawn(true);
    assertThat(evaluateAfter(INTERVAL)).isFalse();
  }

  @Test
  void withdrawsWhileBothOtherNodesAreBeingReplaced() {
    own.setDiskLatencyMicros(50_000);
    NodeHealth leaving = createHealth("a", "b").setReady(false).build();
    policy.setLeavingNodes(List.of("old-1", "old-2"));
    Map<String, NodeHealth> peers =
        Map.of("a", first.build(), "c", last.build(), "old-1", leaving, "old-2", leaving);

    assertThat(policy.evaluateHealth(own.build(), peers, 5, INTERVAL)).isPresent();
  }

  private boolean evaluateAfter(Duration elapsed) {
    own.setWithdrawn(
        policy
            .evaluateHealth(own.build(), Map.of("a", first.build(), "c", last.build()), 3, elapsed)
            .isPresent());
    return own.getWithdrawn();
  }

  private static NodeHealth.Builder createHealth(String firstPeer, String secondPeer) {
    return NodeHealth.newBuilder()
        .setReady(true)
        .setDiskLatencyMicros(1_000)
        .putLinkLatencyMicros(firstPeer, 500)
        .putLinkLatencyMicros(secondPeer, 500);
  }
}
