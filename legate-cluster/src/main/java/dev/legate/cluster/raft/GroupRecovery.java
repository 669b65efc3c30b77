package dev.legate.cluster.raft;

import dev.legate.cluster.concurrent.Deadline;
import dev.legate.cluster.proto.MemberStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Feeds a member's {@link RecoveryGuard} with the others' statuses until it has recovered. */
final class GroupRecovery {
  private static final Logger logger = LoggerFactory.getLogger(GroupRecovery.class);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);
  private static final Duration COMPARISON_TIMEOUT = Duration.ofSeconds(15);

  /** An excluded member is still asked, because it can expose two old disks. */
  private static final Duration EXCLUDED_MEMBER_TIMEOUT = Duration.ofSeconds(1);

  private final ConsensusNode consensus;
  private final int groupId;
  private final RecoveryGuard guard;
  private final MemberRunner runner;
  private final Consumer<MemberStatus> statusListener;
  private boolean finished;

  GroupRecovery(
      ConsensusNode consensus,
      int groupId,
      RecoveryGuard guard,
      MemberRunner runner,
      Consumer<MemberStatus> statusListener) {
    this.consensus = consensus;
    this.groupId = groupId;
    this.guard = guard;
    this.runner = runner;
    this.statusListener = statusListener;
  }

  /** Returns once the recovery is recorded on the disk. It can be repeated after a failure. */
  void recoverMember() throws IOException, InterruptedException {
    for (MemberState state = runner.getState(); !state.recovered(); state = runner.getState()) {
      if (!state.termKnown() || state.leader().isEmpty()) {
        compareLogs();
        runner.runStep(_ -> {});
      }
      if (!runner.getState().recovered()) {
        Thread.sleep(CHECK_INTERVAL);
      }
    }
    if (!finished) {
      consensus.getDirectory(groupId).markRecovered();
      consensus.generations().advanceGenerations(Set.of(groupId));
      finished = true;
    }
  }

  private void compareLogs() {
    Deadline excludedMemberDeadline = Deadline.after(EXCLUDED_MEMBER_TIMEOUT);
    Optional<Boolean> compared =
        new StatusPoll(consensus, groupId)
            .pollUntil(
                statuses -> {
                  statuses.values().forEach(statusListener);
                  return guard.compareLogs(statuses, excludedMemberDeadline.isExpired())
                      ? Optional.of(true)
                      : Optional.empty();
                },
                Deadline.after(COMPARISON_TIMEOUT));
    if (compared.isEmpty() && !Thread.currentThread().isInterrupted()) {
      logger.warn(
          "Shard {} is in recovery: {}. If those nodes are lost for good, see 'legate node force-recovery --help'",
          groupId,
          guard.getWaitReason());
    }
  }
}
