package dev.legate.cluster.shard;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.EvictingQueue;
import com.google.common.util.concurrent.UncheckedTimeoutException;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.cluster.proto.BatchResult;
import dev.legate.cluster.proto.CommandBatch;
import dev.legate.cluster.proto.ProposalReply;
import dev.legate.cluster.raft.GroupClient;
import dev.legate.core.Messages;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.Refusal;
import dev.legate.storage.LogPosition;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.DistributionSummary;
import io.micrometer.core.instrument.Timer;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Turns this node's concurrent commands for one shard into few log entries. A command never waits
 * for a batch to fill: batches form only while every lane is waiting for a commit. The exception is
 * a peer's acknowledgement, which in a busy shard waits for the next entry.
 */
final class CommandBatcher {
  /** With a second lane, a command that arrives during a commit need not wait for it. */
  private static final int LANE_COUNT = 2;

  private static final int TARGET_BATCH_BYTES = 1 << 20;

  /** Charged for each command besides its size, which also bounds the commands in a batch. */
  private static final int COMMAND_OVERHEAD_BYTES = 4 << 10;

  private static final Duration MAX_ACKNOWLEDGEMENT_DELAY = Duration.ofMillis(100);

  /** A shard is busy if its last entries from this node were that far apart or less, on average. */
  private static final int RECENT_ENTRY_COUNT = 8;

  private record Submission(
      List<Command> commands, Deadline deadline, CompletableFuture<List<CommandResult>> results) {}

  private final int shardId;
  private final NodeContext context;
  private final GroupClient client;
  private final Supplier<Optional<LogPosition>> appliedPosition;
  private final FairQueue<Submission> queue;
  private final Deque<Lane> idleLanes = new ArrayDeque<>();
  private final Queue<Deadline> busyDeadlines = EvictingQueue.create(RECENT_ENTRY_COUNT);
  private final Timer commitTimer;
  private final DistributionSummary batchSizes;
  private final Counter overloads;

  /** What the local copy had applied when the latest batch timed out. */
  private volatile Optional<LogPosition> stalledPosition = Optional.empty();

  CommandBatcher(
      int shardId,
      NodeContext context,
      GroupClient client,
      Supplier<Optional<LogPosition>> appliedPosition) {
    this.appliedPosition = appliedPosition;
    this.shardId = shardId;
    this.context = context;
    this.client = client;
    queue = new FairQueue<>(context.config().maxQueuedBytes());
    for (int index = 0; index < LANE_COUNT; index++) {
      idleLanes.add(new Lane(context.nodeName() + "/" + index));
    }
    commitTimer = context.meters().timer("legate.cluster.commit");
    batchSizes = context.meters().summary("legate.cluster.batch.commands");
    overloads = context.meters().counter("legate.cluster.overloaded");
  }

  /** Commits {@code commands} in order. */
  List<CommandResult> submit(List<Command> commands) {
    List<CommandResult> results = new ArrayList<>(commands.size());
    while (results.size() < commands.size()) {
      int end = results.size();
      long bytes = 0;
      do {
        bytes += getChargedBytes(commands.get(end++));
      } while (end < commands.size()
          && bytes + getChargedBytes(commands.get(end)) <= TARGET_BATCH_BYTES);
      results.addAll(submitTogether(commands.subList(results.size(), end), bytes));
    }
    return results;
  }

  synchronized long getQueuedBytes() {
    return queue.getQueuedBytes();
  }

  private List<CommandResult> submitTogether(List<Command> commands, long bytes) {
    if (bytes > SiteCluster.MAX_COMMAND_BYTES + COMMAND_OVERHEAD_BYTES) {
      return context.refuseAll(
          commands.size(),
          new RefusedException(
              Refusal.Code.INVALID,
              "the change needs %d bytes, and the limit is %d; split it into smaller ones"
                  .formatted(
                      commands.getFirst().getSerializedSize(), SiteCluster.MAX_COMMAND_BYTES)));
    }
    Submission submission =
        new Submission(
            commands, Deadline.after(context.config().requestTimeout()), new CompletableFuture<>());
    if (!enqueue(submission, bytes)) {
      overloads.increment();
      return context.refuseAll(
          commands.size(),
          new RefusedException(
              Refusal.Code.OVERLOADED, "too many writes are waiting; try again shortly"));
    }
    try {
      // Each batch ends by the deadline of one of its submissions.
      return submission.results().get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new OutcomeUnknownException("the request was interrupted during its commit", e);
    } catch (ExecutionException e) {
      throw new OutcomeUnknownException(
          "shard %d of site %s did not confirm the write in time"
              .formatted(shardId, context.settings().site()),
          e.getCause());
    }
  }

  private boolean enqueue(Submission submission, long bytes) {
    // Requests that wait for a stalled shard exhaust their user's memory before they fill the
    // queue.
    boolean stalled = stalledPosition.isPresent() && stalledPosition.equals(appliedPosition.get());
    boolean delayed;
    synchronized (this) {
      if ((stalled && idleLanes.isEmpty())
          || !queue.offer(
              submission.commands().getFirst().getActor().getUserId(), submission, bytes)) {
        return false;
      }
      delayed =
          busyDeadlines.size() == RECENT_ENTRY_COUNT
              && !busyDeadlines.element().isExpired()
              && submission.commands().stream().allMatch(Command::hasAcknowledge);
    }
    if (delayed) {
      CompletableFuture.delayedExecutor(
              MAX_ACKNOWLEDGEMENT_DELAY.toMillis(),
              TimeUnit.MILLISECONDS,
              Thread::startVirtualThread)
          .execute(this::startIdleLane);
    } else {
      startIdleLane();
    }
    return true;
  }

  private void startIdleLane() {
    Lane lane;
    synchronized (this) {
      lane = idleLanes.pollFirst();
    }
    if (lane != null) {
      commitNextBatch(lane);
    }
  }

  /** Never blocks, so a lane runs on the threads that submit commands and complete proposals. */
  private void commitNextBatch(Lane lane) {
    List<Submission> batch = takeBatch(lane);
    if (batch.isEmpty()) {
      return;
    }
    CompletableFuture<?> commit =
        CompletableFuture.completedFuture(batch).thenCompose(_ -> commitBatch(lane, batch));
    // Continuing on this thread after an immediate result would recurse without a bound.
    Executor executor = commit.isDone() ? context.consensus().executor() : Runnable::run;
    var _ =
        commit.whenCompleteAsync(
            (_, failure) -> {
              if (failure != null) {
                batch.forEach(submission -> submission.results().completeExceptionally(failure));
              }
              commitNextBatch(lane);
            },
            executor);
  }

  /** Returns an empty list after making the lane idle. */
  private synchronized List<Submission> takeBatch(Lane lane) {
    List<Submission> batch = queue.poll(TARGET_BATCH_BYTES);
    if (batch.isEmpty()) {
      idleLanes.addFirst(lane);
    } else {
      busyDeadlines.add(Deadline.after(MAX_ACKNOWLEDGEMENT_DELAY.multipliedBy(RECENT_ENTRY_COUNT)));
    }
    return batch;
  }

  private CompletableFuture<?> commitBatch(Lane lane, List<Submission> batch) {
    List<Command> commands =
        batch.stream().flatMap(submission -> submission.commands().stream()).toList();
    Deadline deadline =
        batch.stream().map(Submission::deadline).max(Comparator.naturalOrder()).orElseThrow();
    Timer.Sample sample = Timer.start();
    return client
        .propose(lane.encodeNextBatch(commands), deadline)
        .thenAccept(reply -> {
          sample.stop(commitTimer);
          if (reply.getOutcome() != ProposalReply.Outcome.NOT_ACCEPTED) {
            stalledPosition =
                reply.getOutcome() == ProposalReply.Outcome.COMMITTED
                    ? Optional.empty()
                    : appliedPosition.get();
          }
          batchSizes.record(commands.size());
          distributeResults(batch, commands.size(), reply);
        });
  }

  private void distributeResults(List<Submission> batch, int commandCount, ProposalReply reply) {
    List<CommandResult> results =
        switch (reply.getOutcome()) {
          case COMMITTED ->
              Messages.parse(BatchResult.parser(), reply.getResult()).getResultsList();
          case NOT_ACCEPTED ->
              context.refuseAll(commandCount, context.createOutageRefusal(shardId));
          case UNKNOWN, UNRECOGNIZED ->
              throw new UncheckedTimeoutException("No leader confirmed the batch");
        };
    checkState(
        results.size() == commandCount,
        "resultCount=%s, commandCount=%s",
        results.size(),
        commandCount);
    int start = 0;
    for (Submission submission : batch) {
      int end = start + submission.commands().size();
      submission.results().complete(results.subList(start, end));
      start = end;
    }
  }

  private static long getChargedBytes(Command command) {
    return (long) command.getSerializedSize() + COMMAND_OVERHEAD_BYTES;
  }

  /** A sequence of batches, of which at most one is in flight. */
  private static final class Lane {
    private final String proposer;
    private final long session = new SecureRandom().nextLong(Long.MAX_VALUE);
    private long sequence;

    Lane(String proposer) {
      this.proposer = proposer;
    }

    byte[] encodeNextBatch(List<Command> commands) {
      return CommandBatch.newBuilder()
          .setProposer(proposer)
          .setSession(session)
          .setSequence(++sequence)
          .addAllCommands(commands)
          .build()
          .toByteArray();
    }
  }
}
