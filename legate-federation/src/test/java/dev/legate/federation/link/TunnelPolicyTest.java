package dev.legate.federation.link;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.federation.link.TunnelPolicy.OwnPath;
import dev.legate.federation.link.TunnelPolicy.State;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class TunnelPolicyTest {
  private final TunnelPolicy policy =
      new TunnelPolicy(Duration.ofSeconds(3), Duration.ofSeconds(15), Duration.ofSeconds(20));

  @Test
  void lateHeartbeatMovesNoRequest() {
    assertState(1, OwnPath.LATE, false, State.PROBING);
    assertState(2, OwnPath.LATE, true, State.PROBING);
    assertState(3, OwnPath.UP, true, State.CLOSED);
  }

  @Test
  void flappingLinkStaysInTunnelUntilItIsStable() {
    assertState(1, OwnPath.DOWN, true, State.ACTIVE);
    assertState(15, OwnPath.UP, true, State.ACTIVE);
    assertState(16, OwnPath.LATE, true, State.ACTIVE);
    assertState(30, OwnPath.UP, true, State.ACTIVE);
    assertState(31, OwnPath.UP, true, State.DRAINING);
    assertState(50, OwnPath.UP, true, State.DRAINING);
    assertState(51, OwnPath.UP, true, State.CLOSED);
  }

  @Test
  void failedTunnelHandsBackAtOnce() {
    assertState(1, OwnPath.DOWN, true, State.ACTIVE);
    assertState(2, OwnPath.UP, false, State.CLOSED);
  }

  @Test
  void drainingTunnelTakesOverAgain() {
    assertState(1, OwnPath.DOWN, true, State.ACTIVE);
    assertState(16, OwnPath.UP, true, State.DRAINING);
    assertState(20, OwnPath.DOWN, true, State.ACTIVE);
  }

  @Test
  void linkThatFollowsANewTunnelTakesOverOnce() {
    assertState(1, OwnPath.DOWN, true, State.ACTIVE);
    assertState(2, OwnPath.UP, true, State.DRAINING);
    assertState(8, OwnPath.DOWN, true, State.ACTIVE);
    assertState(9, OwnPath.UP, true, State.ACTIVE);
  }

  private void assertState(int seconds, OwnPath ownPath, boolean tunnelAnswers, State expected) {
    assertThat(policy.updateState(Duration.ofSeconds(seconds), ownPath, tunnelAnswers))
        .isEqualTo(expected);
  }
}
