package dev.legate.federation.write;

import com.google.common.collect.Sets;
import dev.legate.cluster.SiteLog;
import dev.legate.core.Messages;
import dev.legate.core.ProjectView;
import dev.legate.core.ReadSets;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.LogState;
import dev.legate.core.proto.OutboxState;
import dev.legate.federation.proto.CallRequest;
import dev.legate.federation.proto.ReadKeys;
import dev.legate.federation.stream.EarlyDelivery;
import dev.legate.federation.stream.StreamScheduler;
import dev.legate.storage.admission.Admission;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;

/**
 * Decides which records must precede a call or its reply, and speeds them up. These are all of the
 * sender's records, or behind a backlog only those that write what the call reads.
 */
public final class CallOrdering {
  private final SiteLog cluster;
  private final StreamScheduler streams;
  private final EarlyDelivery earlyDelivery;
  private final Admission admission;

  public CallOrdering(
      SiteLog cluster, StreamScheduler streams, EarlyDelivery earlyDelivery, Admission admission) {
    this.admission = admission;
    this.cluster = cluster;
    this.streams = streams;
    this.earlyDelivery = earlyDelivery;
  }

  /** Returns empty if {@code peer} must apply all of {@code log}; see {@link #expedite}. */
  Optional<EarlyDelivery.Result> tryOvertake(
      long projectId, String peer, LogState log, CallRequest request) {
    OutboxState outbox = log.getOutboxesOrDefault(peer, OutboxState.getDefaultInstance());
    if (!earlyDelivery.hasBacklog(projectId, outbox)) {
      return Optional.empty();
    }
    // The call may then wait for minutes, and must not hold the memory of this scan meanwhile.
    return admission
        .getCurrentTask()
        .getWorkingSet()
        .runTransientStep(() -> deliverDependencies(projectId, peer, request));
  }

  private Optional<EarlyDelivery.Result> deliverDependencies(
      long projectId, String peer, CallRequest request) {
    return cluster.read(
        projectId,
        view ->
            traceReads(view, request)
                .map(reads -> Sets.union(reads, getCoveredReads(request)))
                .flatMap(reads ->
                    earlyDelivery.deliverAhead(
                        view,
                        peer,
                        reads,
                        findCommand(request).map(Command::getRequestId).orElse(""))));
  }

  /** See {@link StreamScheduler#expedite}. */
  void expedite(long projectId, String peer, LogState log, LongConsumer progressListener) {
    streams.expedite(projectId, peer, log, progressListener);
  }

  /** See {@link StreamScheduler#readProgressCount}. */
  long readProgressCount(long projectId, String peer) {
    return streams.readProgressCount(projectId, peer);
  }

  /** Makes the reply cover this site's reads, to which the callee's older state may not lead. */
  CallRequest addLocalReads(long projectId, CallRequest request) {
    CallRequest.Builder extended = request.toBuilder();
    cluster
        .read(projectId, view -> traceReads(view, request))
        .ifPresentOrElse(
            reads -> extended.getCoveredReadsBuilder().addAllHashes(reads),
            extended::clearSubjects);
    return extended.build();
  }

  /** The caller traced the call on its own state, and this site's may lead to other keys. */
  Optional<ReadKeys> findUncoveredReads(long projectId, CallRequest request) {
    if (!request.hasCoveredReads() || request.getReplyOnly()) {
      return Optional.empty();
    }
    return cluster
        .read(projectId, view -> traceReads(view, request))
        .map(reads -> Sets.difference(reads, getCoveredReads(request)))
        .filter(uncovered -> !uncovered.isEmpty())
        .map(uncovered -> ReadKeys.newBuilder().addAllHashes(uncovered).build());
  }

  private static Set<Integer> getCoveredReads(CallRequest request) {
    return Set.copyOf(request.getCoveredReads().getHashesList());
  }

  private static Optional<Set<Integer>> traceReads(ProjectView view, CallRequest request) {
    return findCommand(request)
        .map(command -> ReadSets.traceCommand(view, command))
        .orElseGet(() -> ReadSets.traceSubjects(view, request.getSubjectsList()));
  }

  private static Optional<Command> findCommand(CallRequest request) {
    return request.getOrderedByCommand()
        ? Optional.of(Messages.parse(Command.parser(), request.getBody()))
        : Optional.empty();
  }
}
