package dev.legate.cluster.raft;

import java.time.Duration;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.DivisionProperties;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.TimeDuration;

/** Gives Ratis's one pair of timeouts the value that suits the member's present role. */
final class RatisTimeouts implements DivisionProperties {
  private final DivisionProperties defaults;
  private final DivisionInfo member;
  private final ElectionTimeout timeout;

  RatisTimeouts(RaftServer.Division division, ElectionTimeout timeout) {
    defaults = division.properties();
    member = division.getInfo();
    this.timeout = timeout;
  }

  @Override
  public TimeDuration minRpcTimeout() {
    return RatisProperties.convert(timeout.getMinimum());
  }

  @Override
  public TimeDuration maxRpcTimeout() {
    if (member.isLeader()) {
      // The time without replies after which it steps down. No read depends on that.
      return RatisProperties.convert(
          timeout.getCurrent().plus(timeout.getMinimum().multipliedBy(3)));
    }
    // A follower's timer stays short, and LeaderContact decides whether an election follows.
    Duration base = member.isCandidate() ? timeout.getCurrent() : timeout.getMinimum();
    return RatisProperties.convert(base.plus(base.dividedBy(2)));
  }

  @Override
  public TimeDuration rpcSleepTime() {
    return defaults.rpcSleepTime();
  }

  @Override
  public TimeDuration rpcSlownessTimeout() {
    return defaults.rpcSlownessTimeout();
  }
}
