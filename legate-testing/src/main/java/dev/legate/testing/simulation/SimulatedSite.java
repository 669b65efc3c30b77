package dev.legate.testing.simulation;

import static dev.legate.core.ProjectView.CATALOG_ID;

import com.google.common.hash.Hasher;
import com.google.protobuf.ByteString;
import dev.legate.cluster.witness.DiskStatus;
import dev.legate.core.FormatVersion;
import dev.legate.core.Outcome;
import dev.legate.core.ProjectView;
import dev.legate.core.ShardStateMachine;
import dev.legate.core.kv.MemoryStore;
import dev.legate.core.kv.ScanOrder;
import dev.legate.core.kv.Table;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.LogState;
import dev.legate.core.proto.Term;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.site.Incarnations;
import dev.legate.core.stream.LogView;
import dev.legate.federation.failover.Copies;
import dev.legate.federation.proto.SiteIdentity;
import dev.legate.federation.proto.SiteReport;
import dev.legate.federation.site.Identities;
import dev.legate.federation.site.LocalSite;
import dev.legate.federation.site.Topology;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;

/** One site as the protocol sees it: the real state machine over the catalog and one project. */
final class SimulatedSite {
  /**
   * The state machine of the project's shard, and the site's other shard, which is never mutated.
   */
  private record Shards(ShardStateMachine stateMachine, SimulatedMove.Shard other, long epoch) {}

  /** What a backup or a destruction replaces. Its stores are never mutated. */
  private record Disks(
      Shards shards, MemoryStore store, MemoryStore catalogStore, SiteIdentity identity) {}

  static final long PROJECT_ID = 1;

  private final String name;
  private final ShardStateMachine catalogStateMachine;
  private Shards shards;
  private MemoryStore store = new MemoryStore();
  private MemoryStore catalogStore = new MemoryStore();
  private SiteIdentity identity = SiteIdentity.getDefaultInstance();
  private Disks backup;
  private Topology topology;

  /** The witness says that the disks may continue no stream. */
  private boolean detached;

  /** The highest that the witness has allocated. */
  private int witnessIncarnation = Incarnations.FIRST - 1;

  /** The disks are detached only because of a seal. */
  private boolean sealedIntact;

  private int restoreCount;
  private int changeCount;
  private int traceHash;

  /** The store is also referenced by a copy or a backup, and must be copied before a write. */
  private boolean storeShared;

  SimulatedSite(String name) {
    this.name = name;
    catalogStateMachine = new ShardStateMachine(name, 0);
    shards = createShards(name);
    backup = new Disks(shards, new MemoryStore(), catalogStore, identity);
    topology =
        new Topology(
            name,
            Term.newBuilder().setSite(Installation.SITE_NAMES.getFirst()).build(),
            List.of(),
            /* switchoverUnfinished= */ false);
  }

  private static Shards createShards(String name) {
    return new Shards(
        new ShardStateMachine(name, 1),
        new SimulatedMove.Shard(new ShardStateMachine(name, 2), new MemoryStore()),
        0);
  }

  SimulatedSite copy() {
    SimulatedSite copy = new SimulatedSite(name);
    copy.topology = topology;
    copy.installDisks(shareDisks());
    copy.backup = backup;
    copy.detached = detached;
    copy.sealedIntact = sealedIntact;
    copy.witnessIncarnation = witnessIncarnation;
    copy.restoreCount = restoreCount;
    return copy;
  }

  String name() {
    return name;
  }

  ProjectView view() {
    return view(PROJECT_ID);
  }

  ProjectView catalog() {
    return view(CATALOG_ID);
  }

  ProjectView view(long projectId) {
    return new ProjectView(projectId == CATALOG_ID ? catalogStore : store, name, projectId);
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

  /** Counts the changes of the site's disks and of its witness. */
  int changeCount() {
    return changeCount;
  }

  Topology topology() {
    return topology;
  }

  SiteIdentity identity() {
    return identity;
  }

  void setIdentity(SiteIdentity.Builder next) {
    changeCount += next.build().equals(identity) ? 0 : 1;
    identity = next.build();
    loadTopology();
  }

  /** Allocates an incarnation in the witness, which makes the disks current. */
  int takeIncarnation(int above) {
    detached = false;
    witnessIncarnation = Math.max(witnessIncarnation, above) + 1;
    return witnessIncarnation;
  }

  void detach() {
    detached = true;
    sealedIntact = false;
    changeCount++;
  }

  void detachAsSealed() {
    detach();
    sealedIntact = true;
  }

  boolean hasIntactDisks() {
    return !detached || sealedIntact;
  }

  void followHandover(Term term) {
    topology = topology.followHandover(term);
    changeCount++;
  }

  /** Returns whether {@code formerPrimary} may still have the role in the project. */
  boolean awaitsHandoverFrom(String formerPrimary) {
    return topology.switchoverUnfinished() && topology.term().getFormerSite().equals(formerPrimary);
  }

  boolean isDetached() {
    return detached;
  }

  int getWritingIncarnation() {
    return detached ? Incarnations.NONE : identity.getFirstIncarnation();
  }

  /** Returns whether the catalog has admitted these disks. */
  boolean isWritable() {
    return catalog().isAdmitted(getWritingIncarnation());
  }

  boolean isServing() {
    return isWritable() && view().isAdmitted(getWritingIncarnation());
  }

  /** Like {@link #isServing}, but also true for a read-only copy. */
  boolean servesRequests() {
    return isWritable() && view().isServed(getWritingIncarnation());
  }

  /** Returns whether the site acts as the primary of the catalog. */
  boolean isPrimary() {
    return topology.isPrimary() && isWritable() && catalog().isPrimary() && !catalog().isFenced();
  }

  /** Like {@code SiteTransport}, for a request that {@code sender} makes now. */
  boolean acceptsRequests(SimulatedSite sender) {
    return acceptsRequests(
        sender, sender.identity.getIncarnation(), sender.topology.getIncarnation(name));
  }

  boolean acceptsRequests(SimulatedSite sender, int senderIncarnation, int receiverIncarnation) {
    return !detached
        && (identity.getPromotion().getSourcesList().contains(sender.name)
            || (topology.listPeers().contains(sender.name)
                && senderIncarnation >= topology.getIncarnation(sender.name)
                && receiverIncarnation <= identity.getIncarnation()));
  }

  /** Returns what a heartbeat tells {@code peer}. */
  SiteReport getReport(SimulatedSite peer) {
    SiteReport.Builder report =
        SiteReport.newBuilder()
            .setState(
                LocalSite.selectState(
                    detached ? DiskStatus.State.OUTDATED : DiskStatus.State.CURRENT, identity))
            .setIncarnation(identity.getIncarnation())
            .setFirstIncarnation(identity.getFirstIncarnation())
            .setAdmitted(isWritable())
            .setTerm(topology.term());
    topology.findMember(peer.name).ifPresent(report::setReceiver);
    return report.build();
  }

  Outcome apply(Command.Builder command) {
    return apply(PROJECT_ID, command);
  }

  Outcome apply(long projectId, Command.Builder command) {
    WriteBuffer buffer = new WriteBuffer(projectId == CATALOG_ID ? catalogStore : store);
    LogState previous = view(projectId).log().state();
    Outcome outcome = evaluate(buffer, projectId, command);
    if (!buffer.isEmpty() && projectId == CATALOG_ID) {
      catalogStore = catalogStore.copy();
      buffer.writeTo(catalogStore);
      loadTopology();
    } else if (!buffer.isEmpty()) {
      store = storeShared ? store.copy() : store;
      storeShared = false;
      buffer.writeTo(store);
    }
    changeCount += view(projectId).log().state().equals(previous) ? 0 : 1;
    traceHash = Objects.hash(traceHash, command.build(), outcome.result());
    return outcome;
  }

  /** Evaluates {@code command} without effect. */
  boolean accepts(Command.Builder command) {
    return !evaluate(new WriteBuffer(store), PROJECT_ID, command).records().isEmpty();
  }

  private Outcome evaluate(WriteBuffer buffer, long projectId, Command.Builder command) {
    // A delivery keeps the incarnation under which it was planned.
    if (!command.hasSender() && !command.hasSettleSavedCopy()) {
      command.setIncarnation(getWritingIncarnation());
    }
    if (topology.term().getHandoverCount() > 0) {
      command.setSiteTerm(topology.term());
    }
    return (projectId == CATALOG_ID ? catalogStateMachine : shards.stateMachine())
        .apply(
            buffer,
            command.setProjectId(projectId).setFormatVersion(FormatVersion.CURRENT).build());
  }

  private void loadTopology() {
    topology = topology.update(catalog(), identity);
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
    boolean isPartial = isWritable() && SimulatedSubscription.hasRules(this, name);
    if ((isServing() || isPartial) && !Identities.hasOperation(identity)) {
      backup = shareDisks();
    }
  }

  void restoreBackup() {
    replaceDisks(backup);
  }

  void wipeDisks() {
    replaceDisks(
        new Disks(
            createShards(name),
            new MemoryStore(),
            new MemoryStore(),
            SiteIdentity.getDefaultInstance()));
  }

  private void replaceDisks(Disks disks) {
    topology = new SimulatedSite(name).topology;
    installDisks(disks);
    detach();
    restoreCount++;
  }

  private Disks shareDisks() {
    storeShared = true;
    return new Disks(shards, store, catalogStore, identity);
  }

  private void installDisks(Disks disks) {
    shards = disks.shards();
    store = disks.store();
    storeShared = true;
    catalogStore = disks.catalogStore();
    identity = disks.identity();
    loadTopology();
  }

  @Override
  public String toString() {
    return "%s(%s; %s; catalog: %s; project: %s)"
        .formatted(
            name,
            getReport(this).getState(),
            identity,
            describeCopy(catalog()),
            describeCopy(view()))
        .replaceAll("\\s+", " ");
  }

  private String describeCopy(ProjectView view) {
    return Copies.describeCopy(view, getWritingIncarnation())
        .toString()
        .replaceAll("(hash|ref_checksum): .*", "");
  }

  /** Returns the rows that all sites must agree on. */
  Map<ByteString, ByteString> readSharedRows(long projectId) {
    Map<ByteString, ByteString> rows = new HashMap<>();
    view(projectId)
        .tables()
        .reader()
        .scan(
            Table.encodeBound(projectId, 0),
            Table.encodeBound(projectId, Table.FIRST_LOCAL_ID),
            ScanOrder.ASCENDING,
            (key, value) -> {
              rows.put(ByteString.copyFrom(key), ByteString.copyFrom(value));
              return true;
            });
    return rows;
  }

  /** Adds all that decides this site's future: its state is a function of its log's order. */
  void addFingerprint(Hasher hasher) {
    hasher.putBoolean(detached).putInt(witnessIncarnation).putBytes(identity.toByteArray());
    addFingerprint(hasher, catalog().log());
    addFingerprint(hasher, view().log());
  }

  private static void addFingerprint(Hasher hasher, LogView log) {
    LogState state = log.state();
    hasher
        .putInt(state.getIncarnation())
        .putInt(state.getFence().hashCode())
        .putInt(state.getFencedVector().hashCode())
        .putInt(state.getOutboxesMap().keySet().hashCode());
    log.scan(
        1,
        logged -> {
          hasher.putBytes(logged.encoded().asReadOnlyByteBuffer());
          return true;
        });
  }
}
