package dev.legate.testing.simulation;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.legate.core.FormatVersion;
import dev.legate.core.Outcome;
import dev.legate.core.ProjectView;
import dev.legate.core.ShardStateMachine;
import dev.legate.core.kv.MemoryStore;
import dev.legate.core.kv.ScanOrder;
import dev.legate.core.kv.Table;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.SiteState;
import dev.legate.core.proto.VersionVector;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;

/** One site as the protocol sees it: the real state machine over an in-memory store. */
final class SimulatedSite {
  enum RecoveryState {
    NONE,
    RESTORED,
    /** The operator has stated the restore count. */
    COUNTED,
    /** The new incarnation is stored. */
    ADOPTED
  }

  /**
   * The state machine of the project's shard, and the site's other shard, which is never mutated.
   */
  private record Shards(ShardStateMachine stateMachine, SimulatedMove.Shard other, long epoch) {}

  static final long PROJECT_ID = 1;

  private final String name;
  private Shards shards;
  private Shards backupShards;
  private MemoryStore store = new MemoryStore();
  private MemoryStore backup = new MemoryStore();

  /** By site name, the highest that this site knows of. */
  private Map<String, Integer> incarnations = Map.of();

  private Map<String, Integer> backupIncarnations = Map.of();
  private RecoveryState recoveryState = RecoveryState.NONE;
  private int restoreCount;
  private int highestUsedIncarnation;
  private int traceHash;

  /** The store is also referenced by a copy or a backup, and must be copied before a write. */
  private boolean storeShared;

  SimulatedSite(String name) {
    this.name = name;
    shards =
        new Shards(
            new ShardStateMachine(name, 1),
            new SimulatedMove.Shard(new ShardStateMachine(name, 2), new MemoryStore()),
            0);
    backupShards = shards;
  }

  SimulatedSite copy() {
    SimulatedSite copy = new SimulatedSite(name);
    copy.shards = shards;
    copy.backupShards = backupShards;
    copy.store = store;
    copy.backup = backup;
    copy.incarnations = incarnations;
    copy.backupIncarnations = backupIncarnations;
    copy.recoveryState = recoveryState;
    copy.restoreCount = restoreCount;
    copy.highestUsedIncarnation = highestUsedIncarnation;
    copy.storeShared = true;
    storeShared = true;
    return copy;
  }

  String name() {
    return name;
  }

  ProjectView view() {
    return new ProjectView(store, name, PROJECT_ID);
  }

  VersionVector getReceived() {
    return view().log().getApplied();
  }

  VersionVector getApplied() {
    return view().log().getApplied();
  }

  int traceHash() {
    return traceHash;
  }

  int restoreCount() {
    return restoreCount;
  }

  int getIncarnation(SimulatedSite site) {
    return Math.max(
        incarnations.getOrDefault(site.name, 0),
        view().findSite(site.name).map(SiteState::getIncarnation).orElse(0));
  }

  void raiseIncarnation(SimulatedSite site, int incarnation) {
    incarnations = new TreeMap<>(incarnations);
    incarnations.merge(site.name, incarnation, Math::max);
  }

  RecoveryState getRecoveryState() {
    return recoveryState;
  }

  void setRecoveryState(RecoveryState state) {
    recoveryState = state;
  }

  boolean isRecovering() {
    return recoveryState != RecoveryState.NONE;
  }

  Outcome apply(Command.Builder command) {
    WriteBuffer buffer = new WriteBuffer(store);
    Outcome outcome = evaluate(buffer, command);
    if (storeShared && !buffer.isEmpty()) {
      store = store.copy();
      storeShared = false;
    }
    buffer.writeTo(store);
    traceHash = Objects.hash(traceHash, command.build(), outcome.result());
    return outcome;
  }

  /** Evaluates {@code command} without effect. */
  boolean accepts(Command.Builder command) {
    return !evaluate(new WriteBuffer(store), command).records().isEmpty();
  }

  private Outcome evaluate(WriteBuffer buffer, Command.Builder command) {
    return shards
        .stateMachine()
        .apply(
            buffer,
            command
                .setProjectId(PROJECT_ID)
                .setFormatVersion(FormatVersion.CURRENT)
                .setIncarnation(getIncarnation(this))
                .build());
  }

  void moveProject(Random random) {
    var source = new SimulatedMove.Shard(shards.stateMachine(), store.copy());
    var target =
        new SimulatedMove.Shard(shards.other().stateMachine(), shards.other().store().copy());
    long epoch = shards.epoch() + 1;
    boolean committed = new SimulatedMove(source, target, epoch).runMove(random);
    SimulatedMove.Shard holder = committed ? target : source;
    shards = new Shards(holder.stateMachine(), committed ? source : target, epoch);
    store = holder.store();
    storeShared = false;
  }

  void createBackup() {
    backupShards = shards;
    backup = store;
    backupIncarnations = incarnations;
    storeShared = true;
  }

  /** What {@code legate site recover --restores-since-backup} does. */
  void declareRestoreCount() {
    if (recoveryState == RecoveryState.RESTORED) {
      raiseIncarnation(this, highestUsedIncarnation);
      recoveryState = RecoveryState.COUNTED;
    }
  }

  void restoreBackup() {
    highestUsedIncarnation = Math.max(highestUsedIncarnation, getIncarnation(this));
    store = backup;
    shards = backupShards;
    storeShared = true;
    incarnations = backupIncarnations;
    recoveryState = RecoveryState.RESTORED;
    restoreCount++;
  }

  /** Hashes the tables that all sites must agree on. */
  HashCode hashSharedTables() {
    Hasher hasher = Hashing.murmur3_128().newHasher();
    store.scan(
        Table.encodeBound(PROJECT_ID, 0),
        Table.encodeBound(PROJECT_ID, Table.FIRST_LOCAL_ID),
        ScanOrder.ASCENDING,
        (key, value) -> {
          hasher.putBytes(key).putInt(value.length).putBytes(value);
          return true;
        });
    return hasher.hash();
  }

  /** Adds all that decides this site's future: its state is a function of its log's order. */
  void addFingerprint(Hasher hasher) {
    hasher.putUnencodedChars(incarnations + recoveryState.name());
    view()
        .log()
        .scan(
            1,
            logged -> {
              hasher.putBytes(logged.encoded().asReadOnlyByteBuffer());
              return true;
            });
  }
}
