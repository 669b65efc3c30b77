package dev.legate.core.stream;

import com.google.protobuf.ByteString;
import dev.legate.core.RefusedException;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.ScanOrder;
import dev.legate.core.kv.Table;
import dev.legate.core.kv.Tables;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.LogEntry;
import dev.legate.core.proto.LogState;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.OutboxState;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.SiteState;
import dev.legate.core.proto.StreamHead;
import dev.legate.core.proto.StreamIndexEntry;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.request.RequestView;
import dev.legate.core.site.Incarnations;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * Reads a project's local log: the records of all origins, in the order in which this site applied
 * them. That order is causal, so the outbox for a peer is simply the entries that the peer lacks.
 */
public final class LogView {
  static final Table<LogState> STATE = Table.ofMessages(0x80, LogState.parser());
  static final Table<LogEntry> ENTRIES = Table.ofMessages(0x81, LogEntry.parser());

  /** Keyed by the position of an entry that some peer has not acknowledged. */
  static final Table<ObjectPayload> PAYLOADS = Table.ofMessages(0x82, ObjectPayload.parser());

  /** Keyed by (origin, sequence). */
  static final Table<StreamIndexEntry> STREAM_INDEX =
      Table.ofMessages(0x83, StreamIndexEntry.parser());

  private static final Key LAST_POSITION = Key.of(Long.MAX_VALUE);

  private final Tables tables;

  public LogView(Tables tables) {
    this.tables = tables;
  }

  public LogState state() {
    return tables.find(STATE, Key.EMPTY).orElse(LogState.getDefaultInstance());
  }

  public VersionVector getApplied() {
    return state().getApplied();
  }

  public long getAppliedSequence(String stream) {
    return VersionVectors.getSequence(getApplied(), stream);
  }

  /**
   * Returns whether this copy can have no orphans, on disks that continue the streams from {@code
   * incarnation} on.
   */
  public boolean isAdopted(int incarnation) {
    LogState state = state();
    return incarnation != Incarnations.NONE
        && state.getErasure() == LogState.Erasure.NOT_ERASED
        && (!Incarnations.isAfter(incarnation, state.getIncarnation())
            || (state.getApplied().getHeadsCount() == 0
                && !state.hasFence()
                && state.getStreamFault().isEmpty()));
  }

  /** Refuses unless {@link #isAdopted}. */
  public void requireAdopted(int incarnation) {
    if (!isAdopted(incarnation)) {
      throw new RefusedException(
          Code.UNAVAILABLE, "this site has yet to compare its copy with the primary's");
    }
  }

  /** Returns the last record of each stream among the entries through {@code position}. */
  public VersionVector computeLoggedThrough(long position) {
    VersionVector.Builder vector = VersionVector.newBuilder();
    getApplied()
        .getHeadsMap()
        .forEach((stream, head) -> {
          long sequence = head.getSequence();
          while (sequence > Streams.getBase(stream)
              && findIndexEntry(Streams.getSite(stream), sequence)
                  .filter(entry -> entry.getPosition() <= position)
                  .isEmpty()) {
            sequence--;
          }
          vector.putHeads(stream, StreamHead.newBuilder().setSequence(sequence).build());
        });
    return vector.build();
  }

  public OutboxState getOutbox(String peer) {
    return state().getOutboxesOrDefault(peer, OutboxState.getDefaultInstance());
  }

  /** Returns the records that {@code peer} can lack only after a rollback. */
  public VersionVector getConfirmed(String peer) {
    OutboxState outbox = getOutbox(peer);
    VersionVector.Builder confirmed = outbox.getAcknowledged().toBuilder();
    outbox
        .getInferred()
        .getHeadsMap()
        .forEach((stream, head) -> {
          if (VersionVectors.getSequence(outbox.getAcknowledged(), stream) <= head.getSequence()) {
            confirmed.removeHeads(stream);
          }
        });
    return confirmed.build();
  }

  /** Returns whether the outbox for {@code site} was opened for its joining incarnation. */
  public boolean hasJoiningOutbox(SiteState site) {
    return site.getJoiningIncarnation() > 0
        && getOutbox(site.getName()).getJoiningIncarnation() == site.getJoiningIncarnation();
  }

  public Optional<LoggedRecord> find(long position) {
    return tables.find(ENTRIES, Key.of(position)).map(LoggedRecord::fromEntry);
  }

  public Optional<StreamIndexEntry> findIndexEntry(String origin, long sequence) {
    return tables.find(STREAM_INDEX, Key.of(origin).add(sequence));
  }

  /** Returns whether this log has a different record with the same origin and sequence number. */
  boolean hasOtherRecordAt(ProjectRecord record, ByteString encoded) {
    return findIndexEntry(record.getOrigin(), record.getSequence())
        .filter(entry -> !entry.getHash().equals(LoggedRecord.computeHash(encoded)))
        .isPresent();
  }

  /**
   * Returns what to send with {@code logged}. Once every peer has acknowledged a record, its
   * payload only refers to the project's store, from which a restored or new peer gets the objects.
   */
  public ObjectPayload getPayload(LoggedRecord logged) {
    return tables
        .find(PAYLOADS, Key.of(logged.position()))
        .orElseGet(() -> Records.referToObjects(logged.record()));
  }

  /** Visits the retained payloads, whose objects and files must not be discarded. */
  public void scanPayloads(Predicate<ObjectPayload> visitor) {
    tables.scan(PAYLOADS, Key.EMPTY, ScanOrder.ASCENDING, visitor);
  }

  /** Returns the result of the command that wrote a record under {@code requestId}, at any site. */
  public Optional<CommandResult> findResult(String requestId) {
    return findRecord(requestId).map(ProjectRecord::getResult);
  }

  /** Returns the record that was written under {@code requestId}, at any site. */
  public Optional<ProjectRecord> findRecord(String requestId) {
    return requestId.isEmpty()
        ? Optional.empty()
        : new RequestView(tables)
            .findPosition(requestId)
            .flatMap(this::find)
            .flatMap(logged ->
                Records.flatten(logged.record())
                    .filter(record -> record.getRequestId().equals(requestId))
                    .findFirst());
  }

  /** Visits the entries from {@code firstPosition} on, until the visitor returns false. */
  public void scan(long firstPosition, Predicate<LoggedRecord> visitor) {
    tables.scanRange(
        ENTRIES,
        Key.of(firstPosition),
        LAST_POSITION,
        ScanOrder.ASCENDING,
        entry -> visitor.test(LoggedRecord.fromEntry(entry)));
  }

  /** Visits the entries from {@code lastPosition} back, until the visitor returns false. */
  public void scanBackward(long lastPosition, Predicate<LoggedRecord> visitor) {
    tables.scanRange(
        ENTRIES,
        Key.EMPTY,
        Key.of(lastPosition),
        ScanOrder.DESCENDING,
        entry -> visitor.test(LoggedRecord.fromEntry(entry)));
  }

  /** Visits, in the order to send them, the records that a peer at {@code peerVector} lacks. */
  public void scanMissing(VersionVector peerVector, Predicate<LoggedRecord> visitor) {
    findOldestMissingPosition(peerVector)
        .ifPresent(position ->
            scan(
                position,
                logged ->
                    VersionVectors.covers(peerVector, logged.record()) || visitor.test(logged)));
  }

  public Optional<LoggedRecord> findOldestMissing(VersionVector peerVector) {
    return streamFirstMissingPositions(peerVector)
        .sorted()
        .mapToObj(this::find)
        .flatMap(Optional::stream)
        .findFirst();
  }

  /** Returns the position of the oldest record that the peer lacks, or 0 if that is trimmed. */
  public OptionalLong findOldestMissingPosition(VersionVector peerVector) {
    return streamFirstMissingPositions(peerVector).min();
  }

  /** Like {@link #scanMissing}, from the newest record. */
  void scanMissingBackward(VersionVector peerVector, Predicate<LoggedRecord> visitor) {
    findOldestMissingPosition(peerVector)
        .ifPresent(position ->
            scanBackward(
                Long.MAX_VALUE,
                logged ->
                    logged.position() >= position
                        && (VersionVectors.covers(peerVector, logged.record())
                            || visitor.test(logged))));
  }

  /** Returns whether a peer at {@code peerVector} lacks records that this log cannot stream. */
  public boolean needsSnapshot(VersionVector peerVector) {
    long trimmedPosition =
        Math.max(state().getPayloadTrimmedPosition(), state().getPurgedPosition());
    return streamFirstMissingPositions(peerVector).anyMatch(position -> position <= trimmedPosition)
        || lacksSnapshotHistory(peerVector);
  }

  /** The records that a snapshot brought are not indexed, and can name purged objects. */
  private boolean lacksSnapshotHistory(VersionVector peerVector) {
    return state().getSnapshotHistory().getHeadsMap().entrySet().stream()
        .anyMatch(head -> {
          String stream = head.getKey();
          // The records of an unfinished snapshot are not applied.
          long sequence = Math.min(head.getValue().getSequence(), getAppliedSequence(stream));
          return sequence > VersionVectors.getSequence(peerVector, stream)
              && findIndexEntry(Streams.getSite(stream), sequence).isEmpty();
        });
  }

  /** Returns the logged records that every peer has acknowledged. */
  public VersionVector getAcknowledgedByAll() {
    LogState state = state();
    return state.getOutboxesMap().values().stream()
        .map(OutboxState::getAcknowledged)
        .reduce(
            VersionVectors.merge(state.getApplied(), state.getSnapshotHistory()),
            VersionVectors::intersect);
  }

  /** Returns the position up to which every peer has acknowledged all entries. */
  public long getDeliveredPosition() {
    return state().getOutboxesMap().values().stream()
        .flatMapToLong(outbox -> streamFirstMissingPositions(outbox.getAcknowledged()))
        .map(position -> Math.max(0, position - 1))
        .min()
        .orElse(state().getPosition());
  }

  /** For each stream in which the peer is behind: its next record's position, or 0 if gone. */
  private LongStream streamFirstMissingPositions(VersionVector peerVector) {
    return getApplied().getHeadsMap().entrySet().stream()
        .filter(head ->
            head.getValue().getSequence() > VersionVectors.getSequence(peerVector, head.getKey()))
        .mapToLong(head ->
            findIndexEntry(
                    Streams.getSite(head.getKey()),
                    VersionVectors.getSequence(peerVector, head.getKey()) + 1)
                .map(StreamIndexEntry::getPosition)
                .orElse(0L));
  }

  /** Returns whether the streams stopped before the site accepted the format {@code version}. */
  public boolean isStoppedBeforeFormat(int version) {
    LogState state = state();
    return !state.getStreamFault().isEmpty()
        && !state.getRolledBack()
        && state.getFaultFormatVersion() < version;
  }

  public boolean isInstallingSnapshot() {
    return state().getNextSnapshotChunk() > 0;
  }

  /** Refuses while a snapshot has replaced only some of the project's rows. */
  public void requireComplete() {
    if (isInstallingSnapshot()) {
      throw new RefusedException(
          Code.UNAVAILABLE,
          "this site has only a part of the project, whose snapshot from another site is unfinished");
    }
  }

  void requireRunning() {
    String fault = state().getStreamFault();
    if (!fault.isEmpty()) {
      throw new RefusedException(Code.STREAM_FAULT, fault);
    }
  }
}
