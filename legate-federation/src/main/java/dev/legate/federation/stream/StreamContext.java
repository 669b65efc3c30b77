package dev.legate.federation.stream;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.legate.core.proto.Acknowledge;
import dev.legate.core.proto.LogState;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.stream.LogView;
import dev.legate.core.stream.VersionVectors;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** What the streams of one {@link Replicator} share. */
final class StreamContext {
  /** Bounds the heap of all {@link LiveOvertaker}s to about 20 MB. */
  private static final int MAX_INDEXED_RECORD_COUNT = 100_000;

  private final Multiset<Long> indexSizes = HashMultiset.create();
  private final RecordBudget recordBudget = new RecordBudget();
  private final SharedPacks sharedPacks = new SharedPacks();
  private final Replicator.Settings settings;
  private final Replicator.Environment environment;
  private final StreamProgress progress;

  /** Losing these in a crash only causes deliveries that the peer ignores. */
  private final Map<Long, Acknowledge> unstoredAcknowledgements = new TreeMap<>();

  private long nowMillis;

  StreamContext(
      Replicator.Settings settings, Replicator.Environment environment, StreamProgress progress) {
    this.settings = settings;
    this.environment = environment;
    this.progress = progress;
  }

  Replicator.Settings settings() {
    return settings;
  }

  RecordBudget recordBudget() {
    return recordBudget;
  }

  SharedPacks sharedPacks() {
    return sharedPacks;
  }

  StreamProgress progress() {
    return progress;
  }

  long nowMillis() {
    return nowMillis;
  }

  void setTime(long timeMillis) {
    nowMillis = timeMillis;
  }

  /** Does nothing if the project is stopped or incomplete, or is not this node's to send. */
  void readOutbox(long projectId, Consumer<LogView> reader) {
    environment.readLog(
        projectId,
        log -> {
          LogState state = log.state();
          if (state.getStreamFault().isEmpty()
              && state.getNextSnapshotChunk() == 0
              && state.containsOutboxes(settings.peer())) {
            reader.accept(log);
          }
        });
  }

  /** Returns whether the peer sent the record's files here, and so need not get them back. */
  boolean wasForwardedByPeer(ProjectRecord record) {
    String writer = record.getWriterSite();
    return !writer.equals(record.getOrigin()) && environment.isReachedThroughPeer(writer);
  }

  /** Returns all that the peer has acknowledged, whether or not that is stored yet. */
  VersionVector getAcknowledged(long projectId, LogView log) {
    return VersionVectors.merge(
        log.getOutbox(settings.peer()).getAcknowledged(), getUnstored(projectId).getApplied());
  }

  void acknowledge(long projectId, VersionVector applied) {
    Acknowledge unstored = getUnstored(projectId);
    unstoredAcknowledgements.put(
        projectId,
        unstored.toBuilder()
            .setApplied(VersionVectors.merge(unstored.getApplied(), applied))
            .build());
  }

  void acknowledgeEarly(long projectId, List<Long> sequences) {
    unstoredAcknowledgements.put(
        projectId, getUnstored(projectId).toBuilder().addAllEarlySequences(sequences).build());
  }

  boolean isPeerPrimary() {
    return environment.isPeerPrimary();
  }

  void setIndexSize(long projectId, int recordCount) {
    indexSizes.setCount(projectId, recordCount);
  }

  boolean hasIndexRoom(long recordCount) {
    return indexSizes.size() + recordCount <= MAX_INDEXED_RECORD_COUNT;
  }

  void discardAcknowledgement(long projectId) {
    unstoredAcknowledgements.remove(projectId);
  }

  void discardAcknowledgements() {
    unstoredAcknowledgements.clear();
  }

  boolean hasUnstoredAcknowledgements() {
    return !unstoredAcknowledgements.isEmpty();
  }

  /** Returns the request that stores them. If it fails, the records are delivered again. */
  Request storeAcknowledgements() {
    Map<Long, Acknowledge> positions = new TreeMap<>(unstoredAcknowledgements);
    return new Request(
        new Effect.StoreAcknowledgements(positions),
        /* costBytes= */ 0,
        _ -> positions.forEach(unstoredAcknowledgements::remove));
  }

  private Acknowledge getUnstored(long projectId) {
    return unstoredAcknowledgements.getOrDefault(projectId, Acknowledge.getDefaultInstance());
  }
}
