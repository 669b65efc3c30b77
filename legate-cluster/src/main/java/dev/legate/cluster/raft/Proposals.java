package dev.legate.cluster.raft;

import com.google.protobuf.ByteString;
import dev.legate.cluster.proto.ProposalReply;
import dev.legate.storage.LogPosition;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/** A leader's proposals, from their arrival to their result. It takes no lock. */
final class Proposals {
  static final ProposalReply UNKNOWN =
      ProposalReply.newBuilder().setOutcome(ProposalReply.Outcome.UNKNOWN).build();
  static final ProposalReply NOT_ACCEPTED =
      ProposalReply.newBuilder().setOutcome(ProposalReply.Outcome.NOT_ACCEPTED).build();

  /** Bounds the repeats that pile up while nothing commits. */
  private static final long MAX_APPENDED_BYTES = 64 << 20;

  private static final int OVERHEAD_BYTES = 16 << 10;

  private record Proposal(ByteString content, CompletableFuture<ProposalReply> reply) {
    int getChargedBytes() {
      return content.size() + OVERHEAD_BYTES;
    }
  }

  private final long lineage;
  private final Queue<Proposal> queued = new ConcurrentLinkedQueue<>();
  private final Map<LogPosition, Proposal> appended = new ConcurrentHashMap<>();
  private final AtomicLong appendedBytes = new AtomicLong();

  Proposals(long lineage) {
    this.lineage = lineage;
  }

  CompletableFuture<ProposalReply> enqueue(ByteString content) {
    Proposal proposal = new Proposal(content, new CompletableFuture<>());
    queued.add(proposal);
    return proposal.reply();
  }

  /** Runs within a step, so it answers the refused proposals on {@code executor}. */
  void appendQueued(RaftMember member, Executor executor) {
    for (Proposal proposal = queued.poll(); proposal != null; proposal = queued.poll()) {
      ByteString content = proposal.content();
      Optional<LogPosition> position =
          member
              .findLeadership()
              .filter(_ -> appendedBytes.get() < MAX_APPENDED_BYTES)
              .flatMap(leadership -> leadership.propose(content));
      if (position.isPresent()) {
        appendedBytes.addAndGet(proposal.getChargedBytes());
        appended.put(position.get(), proposal);
      } else {
        var _ = proposal.reply().completeAsync(() -> NOT_ACCEPTED, executor);
      }
    }
  }

  void completeApplied(LogPosition position, ByteString result) {
    if (appended.containsKey(position)) {
      completeAppended(
          position,
          ProposalReply.newBuilder()
              .setOutcome(ProposalReply.Outcome.COMMITTED)
              .setIndex(position.index())
              .setTerm(position.term())
              .setLineage(lineage)
              .setResult(result)
              .build());
    }
  }

  /** Answers all proposals, because this member has stopped leading. */
  void abandonAll() {
    for (Proposal proposal = queued.poll(); proposal != null; proposal = queued.poll()) {
      proposal.reply().complete(NOT_ACCEPTED);
    }
    appended.keySet().forEach(position -> completeAppended(position, UNKNOWN));
  }

  private void completeAppended(LogPosition position, ProposalReply reply) {
    Proposal proposal = appended.remove(position);
    if (proposal != null) {
      appendedBytes.addAndGet(-proposal.getChargedBytes());
      proposal.reply().complete(reply);
    }
  }
}
