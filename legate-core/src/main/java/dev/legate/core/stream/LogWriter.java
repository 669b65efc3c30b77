package dev.legate.core.stream;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import dev.legate.core.Formats;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.ShardView;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.kv.ScanOrder;
import dev.legate.core.proto.Acknowledge;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.LogEntry;
import dev.legate.core.proto.LogState;
import dev.legate.core.proto.LogStateOrBuilder;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.OutboxState;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.PruneObjects;
import dev.legate.core.proto.PruneWatch;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.SiteChange;
import dev.legate.core.proto.SiteState;
import dev.legate.core.proto.StoredFile;
import dev.legate.core.proto.StreamHead;
import dev.legate.core.proto.StreamIndexEntry;
import dev.legate.core.proto.Term;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.request.RequestTable;
import dev.legate.core.site.Incarnations;
import dev.legate.core.site.MembershipIds;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Appends to a project's log and keeps each peer's outbox counters. */
public final class LogWriter {
  /** Bounds one acknowledgement. {@link LogRetention} deletes any payloads that it leaves. */
  private static final int MAX_DELETIONS_PER_ORIGIN = 50_000;

  private final MutableTables tables;
  private final MutableTables shardTables;
  private final ProjectView view;
  private final LogView log;

  public LogWriter(MutableTables tables, String site) {
    this.tables = tables;
    this.shardTables = tables.withProject(ShardView.SHARD_TABLES_ID);
    this.view = new ProjectView(tables, site);
    this.log = view.log();
  }

  /** Appends a record whose changes are applied. {@code sender} is a site known to have it. */
  public LoggedRecord append(
      ProjectRecord record,
      ByteString encoded,
      ObjectPayload payload,
      String sender,
      ArrivalStamp arrival) {
    LogState previous = log.state();
    long position = previous.getPosition() + 1;
    long transferBytes =
        payload.getFilesList().stream().mapToLong(StoredFile::getSize).sum()
            - payload.getSharedBytes()
            + payload.getSerializedSize()
            + encoded.size();
    LoggedRecord logged =
        new LoggedRecord(
            position, record, encoded, transferBytes, payload.getFilesCount() == 0, arrival);
    StreamHead head = logged.computeHead();

    tables.put(
        LogView.ENTRIES,
        Key.of(position),
        LogEntry.newBuilder()
            .setPosition(position)
            .setEncodedRecord(encoded)
            .setArrivalMillis(arrival.timeMillis())
            .setArrivalCatalogVersion(arrival.catalogVersion())
            .setWithoutFiles(logged.withoutFiles())
            .setTransferBytes(transferBytes)
            .build());
    tables.put(
        LogView.STREAM_INDEX,
        Key.of(record.getOrigin()).add(record.getSequence()),
        StreamIndexEntry.newBuilder()
            .setPosition(position)
            .setHash(head.getHash())
            .setTransferBytes(transferBytes)
            .build());

    long logicalTime = previous.getLogicalTime();
    for (ProjectRecord applied : Records.flatten(record).toList()) {
      logicalTime = Math.max(logicalTime, applied.getLogicalTime());
      new RequestTable(tables, view.site()).addRecord(applied, position);
    }
    LogRetention.indexIfOldest(tables, previous, logged);

    LogState.Builder state =
        previous.toBuilder()
            .setPosition(position)
            .setApplied(VersionVectors.advance(previous.getApplied(), record.getOrigin(), head))
            .setLogicalTime(logicalTime);
    PruneWatches.addRecord(state, record, payload);
    List<String> peers = listPeers();
    for (String peer : peers) {
      OutboxState.Builder outbox =
          previous.containsOutboxes(peer)
              ? previous.getOutboxesOrThrow(peer).toBuilder()
              : createOutbox(peer, record, previous);
      if (peer.equals(sender)) {
        advanceOutbox(
            outbox,
            VersionVectors.advance(
                outbox.getAcknowledged(),
                record.getOrigin(),
                VersionVectors.getHead(previous.getApplied(), Streams.getName(record))));
        outbox.setAcknowledged(
            VersionVectors.advance(outbox.getAcknowledged(), record.getOrigin(), head));
      } else if (!VersionVectors.covers(outbox.getAcknowledged(), record)) {
        outbox
            .setPendingRecords(outbox.getPendingRecords() + 1)
            .setPendingBytes(outbox.getPendingBytes() + transferBytes);
      }
      putOutbox(state, peer, outbox.build());
    }
    retainOutboxes(state, peers);
    if (payload.getSerializedSize() > 0
        && getDeliveredSequence(state, Streams.getName(record)) < record.getSequence()) {
      tables.put(LogView.PAYLOADS, Key.of(position), payload);
    }
    putState(state);
    return logged;
  }

  /** Returns the outbox that {@code record} opens for {@code peer}, without that record. */
  private OutboxState.Builder createOutbox(String peer, ProjectRecord record, LogState previous) {
    SiteChange change = record.getChangesList().getLast().getSite();
    if (view.isPrimary()) {
      return countPending(
          change.getHandedOver().getPositionsOrDefault(peer, VersionVector.getDefaultInstance()),
          previous.getApplied());
    }
    if (change.hasHandedOver()) {
      // The new primary gets all that the former one had, which is not all that this site has.
      Map<String, Long> sequences = new HashMap<>(record.getDependenciesMap());
      sequences.put(Streams.getName(record), record.getSequence());
      VersionVector inferred = VersionVectors.ofSequences(sequences);
      return countPending(inferred, previous.getApplied()).setInferred(inferred);
    }
    // A replica has no outbox until its admission, and has only the primary's records.
    return countPending(previous.getApplied(), previous.getApplied());
  }

  public void acknowledge(Acknowledge acknowledge) {
    log.requireRunning();
    LogState previous = log.state();
    if (!listPeers().contains(acknowledge.getPeer())) {
      return;
    }
    EarlyAcknowledgements.update(tables, view.getOwnStream(), acknowledge);
    OutboxState.Builder updated =
        acknowledge.getRewind()
            ? countPending(acknowledge.getApplied(), previous.getApplied())
                .setJoiningIncarnation(log.getOutbox(acknowledge.getPeer()).getJoiningIncarnation())
            : advanceOutbox(
                log.getOutbox(acknowledge.getPeer()).toBuilder(), acknowledge.getApplied());
    if (VersionVectors.covers(acknowledge.getApplied(), updated.getInferred())) {
      updated.clearInferred();
    }
    LogState.Builder state = previous.toBuilder();
    putOutbox(state, acknowledge.getPeer(), updated.build());
    putState(state);
    for (String stream : previous.getApplied().getHeadsMap().keySet()) {
      deletePayloads(
          Streams.getSite(stream),
          getDeliveredSequence(previous, stream) + 1,
          getDeliveredSequence(state, stream));
    }
  }

  /** Counts the records of an installed snapshot in the outbox of each peer that may lack them. */
  void recountOutboxes() {
    LogState.Builder state = log.state().toBuilder();
    retainOutboxes(state, listPeers());
    for (String peer : listPeers()) {
      OutboxState previous = log.getOutbox(peer);
      OutboxState.Builder outbox = countPending(previous.getAcknowledged(), state.getApplied());
      if (previous.hasInferred()) {
        outbox.setInferred(previous.getInferred());
      }
      putOutbox(state, peer, outbox.build());
    }
    putState(state);
  }

  /** Stores that the copy has no orphans for {@code incarnation}, unless it is a later one's. */
  public void raiseIncarnation(int incarnation) {
    if (Incarnations.isAfter(incarnation, log.state().getIncarnation())) {
      LogState.Builder state = log.state().toBuilder().setIncarnation(incarnation);
      if (state.getApplied().getHeadsCount() == 0) {
        // The copy is complete only once it has reached a membership of this incarnation.
        state.setMinMembershipId(
            Math.max(state.getMinMembershipId(), MembershipIds.getFirstId(incarnation)));
      }
      putState(state);
    }
  }

  /** Lets an erased copy accept records again. Refuses while rows of the former copy remain. */
  public void clearErasure() {
    LogState state = log.state();
    if (state.getErasure() == LogState.Erasure.ERASING) {
      throw new RefusedException(
          Code.UNAVAILABLE, "%s has yet to finish erasing the project".formatted(view.site()));
    }
    if (state.getErasure() == LogState.Erasure.ERASED) {
      putState(state.toBuilder().clearErasure());
    }
  }

  /**
   * Replaces the fence, if {@code fence} is present, and deletes it otherwise. Deletes all
   * outboxes.
   */
  public void replaceFence(Optional<Term> fence) {
    LogState.Builder state = log.state().toBuilder().clearFence().clearFencedVector();
    fence.ifPresent(term -> state.setFence(term).setFencedVector(state.getApplied()));
    retainOutboxes(state, List.of());
    putState(state);
    EarlyAcknowledgements.update(
        tables, view.getOwnStream(), Acknowledge.newBuilder().setRewind(true).build());
  }

  /** Starts an outbox with all that {@code applied} lacks. */
  public void openOutbox(String peer, VersionVector applied, int joiningIncarnation) {
    LogState.Builder state = log.state().toBuilder();
    putOutbox(
        state,
        peer,
        countPending(applied, state.getApplied())
            .setJoiningIncarnation(joiningIncarnation)
            .build());
    putState(state);
  }

  /** Starts an outbox for a new primary, which has or will receive {@code inferred}. */
  public void redirectOutbox(String peer, VersionVector inferred) {
    LogState.Builder state = log.state().toBuilder();
    putOutbox(
        state, peer, countPending(inferred, state.getApplied()).setInferred(inferred).build());
    putState(state);
  }

  public void countLocalPayload() {
    LogState state = log.state();
    putState(state.toBuilder().setLocalPayloadCount(state.getLocalPayloadCount() + 1));
  }

  public void advancePruneEpoch(PruneObjects prune) {
    LogState state = log.state();
    if (prune.getStartsWatch()) {
      putState(
          state.toBuilder()
              .setPruneWatch(PruneWatch.newBuilder().setStartPosition(state.getPosition())));
      return;
    }
    if (!PruneWatches.isPlanCurrent(state, prune)
        || state.getPruneEpoch() != prune.getExpectedPruneEpoch()
        || state.getLocalPayloadCount() != prune.getExpectedLocalPayloadCount()
        || state.getNextSnapshotChunk() > 0) {
      throw new RefusedException(
          Code.CONFLICT,
          "the project changed after reachability was computed at position %d"
              .formatted(prune.getExpectedLogPosition()));
    }
    putState(
        state.toBuilder()
            .clearPruneWatch()
            .setPruneEpoch(state.getPruneEpoch() + 1)
            .setPurgedPosition(Math.max(state.getPurgedPosition(), prune.getPurgedPosition())));
  }

  public void stopStreams(Command command, String reason, boolean rolledBack) {
    setStreamFault(reason, Formats.getAcceptedVersion(command), rolledBack);
  }

  public void resumeStreams() {
    setStreamFault("", /* formatVersion= */ 0, /* rolledBack= */ false);
  }

  private void setStreamFault(String reason, int formatVersion, boolean rolledBack) {
    LogState state = log.state();
    // Only the end of a discard makes its copy usable again.
    if (LogRetention.isDiscarding(state)) {
      return;
    }
    putState(
        state.toBuilder()
            .setStreamFault(reason)
            .setFaultFormatVersion(reason.isEmpty() ? 0 : formatVersion)
            .setRolledBack(!reason.isEmpty() && (rolledBack || state.getRolledBack())));
    if (reason.isEmpty()) {
      shardTables.delete(ShardView.STOPPED_PROJECTS, Key.of(view.projectId()));
    } else {
      shardTables.put(ShardView.STOPPED_PROJECTS, Key.of(view.projectId()), view.projectId());
    }
  }

  /** Returns the last record of {@code stream} that every peer has acknowledged. */
  private static long getDeliveredSequence(LogStateOrBuilder state, String stream) {
    long sequence = VersionVectors.getSequence(state.getApplied(), stream);
    for (OutboxState outbox : state.getOutboxesMap().values()) {
      sequence = Math.min(sequence, VersionVectors.getSequence(outbox.getAcknowledged(), stream));
    }
    return sequence;
  }

  private void deletePayloads(String origin, long firstSequence, long lastSequence) {
    if (firstSequence > lastSequence) {
      return;
    }
    tables
        .listRange(
            LogView.STREAM_INDEX,
            Key.of(origin).add(firstSequence),
            Key.of(origin).add(lastSequence),
            ScanOrder.ASCENDING,
            MAX_DELETIONS_PER_ORIGIN)
        .forEach(entry -> tables.delete(LogView.PAYLOADS, Key.of(entry.getPosition())));
  }

  /** Replicas exchange records only with the primary, or with the site that is being promoted. */
  private List<String> listPeers() {
    if (view.isFenced()) {
      String candidate = log.state().getFence().getSite();
      return candidate.equals(view.site())
          ? log.state().getOutboxesMap().keySet().stream().sorted().toList()
          : List.of(candidate);
    }
    if (!view.isAdmitted()) {
      return List.of();
    }
    if (!view.isPrimary()) {
      return List.of(view.state().getPrimary());
    }
    return view.state().getSitesList().stream()
        .filter(site -> !site.getName().equals(view.site()))
        .filter(site -> ProjectView.isStoring(site) || log.hasJoiningOutbox(site))
        .map(SiteState::getName)
        .toList();
  }

  private void retainOutboxes(LogState.Builder state, List<String> peers) {
    for (String peer : List.copyOf(state.getOutboxesMap().keySet())) {
      if (!peers.contains(peer)) {
        putOutbox(state, peer, OutboxState.getDefaultInstance());
        state.removeOutboxes(peer);
      }
    }
  }

  /** Subtracts only the newly acknowledged records, so the cost is independent of the backlog. */
  @CanIgnoreReturnValue
  private OutboxState.Builder advanceOutbox(OutboxState.Builder outbox, VersionVector applied) {
    OutboxState.Builder delivered = countPending(outbox.getAcknowledged(), applied);
    return outbox
        .setAcknowledged(VersionVectors.merge(outbox.getAcknowledged(), applied))
        .setPendingRecords(
            VersionVectors.countUncovered(outbox.getAcknowledged(), log.getApplied()))
        .setPendingBytes(outbox.getPendingBytes() - delivered.getPendingBytes());
  }

  /**
   * Totals the records that {@code through} covers and {@code acknowledged} does not. Those that
   * were trimmed, or arrived in a snapshot, have no size.
   */
  private OutboxState.Builder countPending(VersionVector acknowledged, VersionVector through) {
    OutboxState.Builder outbox = OutboxState.newBuilder().setAcknowledged(acknowledged);
    outbox.setPendingRecords(VersionVectors.countUncovered(acknowledged, through));
    through
        .getHeadsMap()
        .forEach((stream, head) ->
            tables.scanRange(
                LogView.STREAM_INDEX,
                Key.of(Streams.getSite(stream))
                    .add(VersionVectors.getSequence(acknowledged, stream) + 1),
                Key.of(Streams.getSite(stream)).add(head.getSequence()),
                ScanOrder.ASCENDING,
                entry -> {
                  outbox.setPendingBytes(outbox.getPendingBytes() + entry.getTransferBytes());
                  return true;
                }));
    return outbox;
  }

  private void putOutbox(LogState.Builder state, String peer, OutboxState outbox) {
    boolean wasPending =
        state.containsOutboxes(peer) && state.getOutboxesOrThrow(peer).getPendingRecords() > 0;
    boolean pending = outbox.getPendingRecords() > 0;
    state.putOutboxes(peer, outbox);
    if (pending && !wasPending) {
      shardTables.put(
          ShardView.PENDING_PROJECTS, Key.of(peer).add(view.projectId()), view.projectId());
    } else if (wasPending && !pending) {
      shardTables.delete(ShardView.PENDING_PROJECTS, Key.of(peer).add(view.projectId()));
    }
  }

  private void putState(LogState.Builder state) {
    tables.put(LogView.STATE, Key.EMPTY, state.build());
  }
}
