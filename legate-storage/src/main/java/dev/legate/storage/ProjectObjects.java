package dev.legate.storage;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.kv.Tables;
import dev.legate.core.proto.LogState;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.PruneObjects;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.StoredFile;
import dev.legate.core.stream.LogView;
import dev.legate.storage.ingest.ConnectivityCheck;
import dev.legate.storage.ingest.PackReceiver;
import dev.legate.storage.ingest.StagedPack;
import dev.legate.storage.pack.ObjectSource;
import dev.legate.storage.pack.ObjectTables;
import dev.legate.storage.pack.OutgoingPack;
import dev.legate.storage.pack.PurgedIds;
import dev.legate.storage.pack.RawIds;
import dev.legate.storage.pack.TieredObjectReader;
import dev.legate.storage.proto.ObjectManifest;
import dev.legate.storage.proto.PackInfo;
import dev.legate.storage.proto.PackOffer;
import io.micrometer.core.instrument.Timer;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.jspecify.annotations.Nullable;

/**
 * The Git objects and files of one project. The handle is free to create and holds nothing.
 *
 * <p>The store is closed under reachability: with an object it holds all that the object points to.
 * Objects enter it only through the payload of an accepted command.
 */
public final class ProjectObjects {
  /** Keeps the command within one Raft entry. */
  public static final int MAX_PRUNED_OBJECT_COUNT = 40_000;

  private static final int MAX_DESCRIPTION_COUNT = 99;

  private final ShardStore shard;
  private final long projectId;
  private final ObjectSource source;

  ProjectObjects(ShardStore shard, long projectId) {
    this.shard = shard;
    this.projectId = projectId;
    this.source =
        new ObjectSource(
            new ObjectTables(shard.getObjectReader(), projectId),
            shard.getDirectory().resolve(Long.toString(projectId)),
            shard.getResources().caches(),
            shard.getResources().disk(),
            shard.getResources().admission(),
            () -> shard.getMaintenance().scheduleRepair(this),
            () -> shard.getMaintenance().scheduleBitmapsIfOutdated(this));
  }

  /** Returns a reader that refuses the content of a purged object. */
  public TieredObjectReader newReader() {
    return source.newReader(/* quarantine= */ null, getPurgedIds());
  }

  /** Returns a reader for replication, checks and maintenance, whose results no user reads. */
  public TieredObjectReader newUnrestrictedReader() {
    return source.newReader();
  }

  public PurgedIds getPurgedIds() {
    return new PurgedIds(requireNonNull(shard.getResources().purgeList().get()).apply(projectId));
  }

  public FileStore files() {
    return new FileStore(source);
  }

  /** Returns the size of this node's packs and hot objects. Other nodes pack them differently. */
  public long computeSizeBytes() {
    ObjectManifest manifest = new ObjectTables(shard.getObjectReader(), projectId).getManifest();
    return manifest.getHotBytes()
        + manifest.getPacksList().stream().mapToLong(PackInfo::getSize).sum();
  }

  /** Like {@link #computeSizeBytes}, with LFS objects and the packs that await deletion. */
  public long measureDiskBytes() {
    // Unlike Files.size, this takes a file that was just deleted for an empty one.
    File[] files = source.directory().toFile().listFiles();
    return source.tables().getManifest().getHotBytes()
        + (files == null ? 0 : Arrays.stream(files).mapToLong(File::length).sum());
  }

  /**
   * Reads one pack, checks its objects, and checks that they and {@code tips} are complete. The
   * pack may be thin, and larger than the heap. A failure leaves nothing behind.
   *
   * @throws RefusedException if the pack is invalid, incomplete or too large, or the disk is full
   */
  public Quarantine ingest(InputStream pack, Collection<? extends ObjectId> tips)
      throws IOException {
    return ingest(pack, tips, UploadListener.NONE);
  }

  public Quarantine ingest(
      InputStream pack, Collection<? extends ObjectId> tips, UploadListener listener)
      throws IOException {
    NodeResources resources = shard.getResources();
    resources.disk().requireSpaceForUpload();
    Timer.Sample sample = Timer.start();
    ObjectPayload.Builder payload = newPayload();

    var staged = new StagedPack(source);
    staged.getData().setGrowthListener(listener::onGrowth);
    try (TieredObjectReader store = source.newReader();
        var check = new ConnectivityCheck(staged, resources::isAllowedObject)) {
      PackReceiver.receive(staged, store, pack, resources.config().maxPackBytes(), check);
      check
          .findRequiredIds(source, store, tips)
          .forEach(id -> payload.addRequiredIds(RawIds.encode(id)));
      sample.stop(resources.meters().ingests());
      return new Quarantine(source, staged, payload.build(), listener);
    } catch (IOException | RuntimeException e) {

      staged.close();
      throw e;
    }
  }

  /**
   * Refuses a write that would store a purged object again, or point a ref at a history with one.
   */
  public void requireUnpurged(Quarantine pushed, Collection<? extends ObjectId> tips)
      throws IOException {
    for (ObjectId id : getPurgedIds().ids()) {
      if (pushed.contains(id)) {
        throw createPurgeRefusal(
            "the change contains %s, which an administrator has purged".formatted(id.name()));
      }
    }
    requireUnpurged(pushed::newReader, tips);
  }

  /** Checks tips of {@code view}, after a lookup of those in {@code scope} if that is due. */
  public TipCheck openTipCheck(ProjectView view, TipCheck.Scope scope) throws IOException {
    TipFindings findings = getTipFindings();
    findings.scanIfOutdated(this, view, scope);
    return new TipCheck(this, newUnrestrictedReader(), findings.getMissingIdsByTip());
  }

  public WritableQuarantine newQuarantine() {
    return new WritableQuarantine(this);
  }

  /**
   * Returns the payload of a command that only points refs at stored objects.
   *
   * @throws RefusedException if one of {@code ids} is missing, or reaches a purged object
   */
  public ObjectPayload referTo(Collection<? extends ObjectId> ids) throws IOException {
    ObjectPayload payload =
        newPayload()
            .addAllRequiredIds(ids.stream().map(RawIds::encode).distinct().toList())
            .build();
    List<ObjectId> missing = findMissing(payload.getRequiredIdsList());
    if (!missing.isEmpty()) {
      throw new RefusedException(Code.INVALID, "missing object " + missing.getFirst().name());
    }
    requireUnpurged(this::newUnrestrictedReader, ids);
    return payload;
  }

  public List<ObjectId> findMissing(List<ByteString> requiredIds) throws IOException {
    List<ObjectId> missing = new ArrayList<>();
    try (ObjectReader reader = newUnrestrictedReader()) {
      for (ByteString rawId : requiredIds) {
        ObjectId id = RawIds.decode(rawId);
        if (!reader.has(id)) {
          missing.add(id);
        }
      }
    }
    return missing;
  }

  /**
   * Returns whether this copy has the bytes of one of {@code ids}, even if it is pruned.
   *
   * @throws IOException if a pack is missing or has a damaged index, which could hide an object
   */
  public boolean storesAnyObject(Set<ObjectId> ids) throws IOException {
    try (var _ = shard.suspendFileDeletion()) {
      return Iterables.any(Inventory.take(this).listAllIds(), ids::contains);
    }
  }

  /** Returns the payload with the local prune epoch, or empty if a required object is missing. */
  public Optional<ObjectPayload> revalidate(ObjectPayload payload) throws IOException {
    long pruneEpoch = readPruneEpoch();
    return findMissing(payload.getRequiredIdsList()).isEmpty()
        ? Optional.of(payload.toBuilder().setPruneEpoch(pruneEpoch).build())
        : Optional.empty();
  }

  /** Writes every object as one Git pack, for the repair of another node. */
  public void writeAllObjects(OutputStream output) throws IOException {
    try (var _ = shard.getResources().startTransfer();
        var _ = shard.suspendFileDeletion();
        TieredObjectReader reader = newUnrestrictedReader()) {
      OutgoingPack.ofUnpruned(reader, Inventory.take(this).listAllIds())
          .writeTo(output, /* allowsOffsetDeltas= */ true);
    }
  }

  /**
   * Returns the packs of the last full repack, for another node to copy. If they have pruned
   * objects or fewer than {@code minimumObjectCount}, it starts a repack and the offer is pending.
   */
  public PackOffer offerPacks(long minimumObjectCount) {
    Maintenance maintenance = shard.getMaintenance();
    PackOffer offer = maintenance.getRepacker().getSharing().createOffer(this, minimumObjectCount);
    maintenance.scheduleRepackIfNeeded(this, source.tables().getManifest());
    return offer;
  }

  /**
   * Walks the whole project for objects that no ref and no retained log record reaches. Submit the
   * result at once: the next record invalidates it.
   */
  public Optional<PruneObjects> planPrune() throws IOException {
    return planPurge(Set.of());
  }

  /** Like {@link #planPrune} for {@code ids} and all that reaches them, whatever was delivered. */
  public Optional<PruneObjects> planPurge(Set<ObjectId> ids) throws IOException {
    return planWithWatch(ids, () -> {});
  }

  /**
   * Plans a purge, or a prune if {@code purgedIds} is empty, that unrelated records leave valid.
   *
   * @param watchStarter returns once this copy has applied the start of a {@code PruneWatch}
   */
  public Optional<PruneObjects> planWithWatch(Set<ObjectId> purgedIds, Runnable watchStarter)
      throws IOException {
    try (var _ = shard.getResources().startMaintenance()) {
      return PrunePlanner.plan(this, MAX_PRUNED_OBJECT_COUNT, purgedIds, watchStarter);
    }
  }

  /**
   * Hashes this copy's files and walks its refs. Returns a line for each file or ref whose content
   * is missing, and then starts a repair from the shard's other nodes.
   */
  public List<String> describeMissingContent() throws IOException {
    List<String> lines = new ArrayList<>();
    try (var _ = shard.getResources().startTransfer()) {
      for (StoredFile file : shard.getMaintenance().getScrubber().findDamagedFiles(this)) {
        lines.add(
            "%s %s is missing or altered"
                .formatted(
                    file.getKind() == StoredFile.Kind.LFS ? "LFS object or asset" : "pack",
                    file.getSha256()));
      }
      RefCheck.checkRefs(this)
          .missingIdsByRef()
          .forEach((ref, id) -> lines.add("%s lacks object %s".formatted(ref, id.name())));
    } finally {
      if (!lines.isEmpty()) {
        reportMissingObjects();
      }
    }
    int omittedCount = lines.size() - MAX_DESCRIPTION_COUNT;
    if (omittedCount > 0) {
      lines.subList(MAX_DESCRIPTION_COUNT, lines.size()).clear();
      lines.add("at least %d more files or refs lack content".formatted(omittedCount));
    }
    return lines;
  }

  /**
   * Starts the walk that repairs incomplete refs or withholds them, unless one was started
   * recently.
   */
  public void reportIncompleteHistory() {
    if (getTipFindings().tryStartWalk()) {
      reportMissingObjects();
    }
  }

  /** Walks the refs, and copies the objects that they lack from another node, if that has them. */
  public void copyMissingObjects() throws IOException {
    try (var _ = shard.getResources().startTransfer()) {
      shard.getMaintenance().getScrubber().copyMissingObjects(this);
    }
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ProjectObjects project
        && project.shard.equals(shard)
        && project.projectId == projectId;
  }

  @Override
  public int hashCode() {
    return Long.hashCode(projectId);
  }

  @Override
  public String toString() {
    return "shardId=%d, projectId=%d".formatted(shard.getShardId(), projectId);
  }

  /** Starts a repair that also copies the objects which a ref lacks from another node. */
  void reportMissingObjects() {
    shard.getMaintenance().getScrubber().markIncomplete(this);
    source.corruptionListener().run();
  }

  TipFindings getTipFindings() {
    return shard.getResources().tipFindings().get(this);
  }

  ShardStore getShard() {
    return shard;
  }

  long getProjectId() {
    return projectId;
  }

  ObjectSource getSource() {
    return source;
  }

  private void requireUnpurged(
      Supplier<TieredObjectReader> readers, Collection<? extends ObjectId> tips)
      throws IOException {
    if (getPurgedIds().ids().isEmpty()) {
      return;
    }
    try (var check = new TipCheck(this, readers.get(), Map.of())) {
      for (ObjectId tip : tips) {
        Optional<String> fault = check.findFault(tip);
        if (fault.isPresent()) {
          throw createPurgeRefusal("cannot use %s: %s".formatted(tip.name(), fault.get()));
        }
      }
    }
  }

  private static RefusedException createPurgeRefusal(String reason) {
    return new RefusedException(Code.FORBIDDEN, reason + "; rebase onto the rewritten history");
  }

  /** Call before looking objects up, so that a prune in between refuses the command. */
  private ObjectPayload.Builder newPayload() {
    return ObjectPayload.newBuilder().setPruneEpoch(readPruneEpoch());
  }

  private long readPruneEpoch() {
    return readLogState().getPruneEpoch();
  }

  LogState readLogState() {
    return new LogView(new Tables(shard.reader(), projectId)).state();
  }
}
