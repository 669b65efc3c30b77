package dev.legate.cluster.raft;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.cluster.proto.MemberStatus;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;

/**
 * Polls a group's members until their statuses, all taken after the poll began, decide a question.
 */
final class StatusPoll {
  private static final Duration MIN_ROUND_INTERVAL = Duration.ofMillis(20);

  /** Members that are still starting need the processors more than frequent polls do. */
  private static final Duration MAX_ROUND_INTERVAL = Duration.ofMillis(250);

  private static final int ELAPSED_TIME_DIVISOR = 20;

  private record Answer(String node, Optional<MemberStatus> status) {}

  private final ConsensusNode consensus;
  private final int groupId;
  private final Set<String> nodes;
  private final Map<String, MemberStatus> statuses = new LinkedHashMap<>();
  private final Set<String> pending = new HashSet<>();
  private final BlockingQueue<Answer> answers = new LinkedBlockingQueue<>();
  private final Stopwatch stopwatch = Stopwatch.createStarted();

  /** Polls the expected members and all members that their answers name. */
  StatusPoll(ConsensusNode consensus, int groupId) {
    this(consensus, groupId, consensus.peers().listExpectedMembers(groupId));
  }

  StatusPoll(ConsensusNode consensus, int groupId, List<String> initialNodes) {
    this.consensus = consensus;
    this.groupId = groupId;
    this.nodes = new HashSet<>(initialNodes);
  }

  /** Returns the first result of {@code decide}, or empty after the deadline or an interrupt. */
  <T> Optional<T> pollUntil(
      Function<Map<String, MemberStatus>, Optional<T>> decide, Deadline deadline) {

    try {
      do {
        Optional<T> result = runRound(decide);
        if (result.isPresent()) {
          return result;
        }
      } while (!deadline.isExpired());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    return Optional.empty();
  }

  private <T> Optional<T> runRound(Function<Map<String, MemberStatus>, Optional<T>> decide)
      throws InterruptedException {
    if (consensus.findGroup(groupId).isPresent()) {
      consensus.tryFetchStatus(consensus.nodeName(), groupId).ifPresent(this::addStatus);
    }
    Optional<T> result = decide.apply(statuses);
    if (result.isPresent()) {
      return result;
    }
    nodes.forEach(this::requestStatus);
    Deadline roundEnd =
        Deadline.after(
            Comparators.max(
                MIN_ROUND_INTERVAL,
                Comparators.min(
                    MAX_ROUND_INTERVAL, stopwatch.elapsed().dividedBy(ELAPSED_TIME_DIVISOR))));
    do {
      Answer answer = answers.poll(roundEnd.getRemaining().toNanos(), NANOSECONDS);
      if (answer == null) {
        break;
      }
      pending.remove(answer.node());
      answer.status().ifPresent(this::addStatus);
      result = decide.apply(statuses);
    } while (result.isEmpty());
    return result;
  }

  private void addStatus(MemberStatus status) {
    statuses.put(status.getNode(), status);
    Set<String> members = Quorums.listAllMembers(status);
    nodes.addAll(members);
    consensus.peers().addReportedMembers(members);
  }

  private void requestStatus(String node) {
    if (!node.equals(consensus.nodeName()) && pending.add(node)) {
      var _ =
          consensus
              .requestStatus(node, groupId)
              .exceptionally(_ -> Optional.empty())
              .thenAccept(status -> answers.add(new Answer(node, status)));
    }
  }
}
