package dev.legate.storage;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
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
import io.micrometer.core.instrument.Timer;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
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
    NodeResources resources = shard.getResources();
    resources.disk().requireSpaceForUpload();
    Timer.Sample sample = Timer.start();
    ObjectPayload.Builder payload = newPayload();

    var staged = new StagedPack(source);
    try (TieredObjectReader store = source.newReader();
        var check = new ConnectivityCheck(staged, resources::isAllowedObject)) {
      PackReceiver.receive(staged, store, pack, resources.config().maxPackBytes(), check);
      check
          .findRequiredIds(source, store, tips)
          .forEach(id -> payload.addRequiredIds(RawIds.encode(id)));
      sample.stop(resources.meters().ingests());
      return new Quarantine(source, staged, payload.build());
    } catch (IOException | RuntimeException e) {

      staged.close();
      throw e;
    }
  }

  public WritableQuarantine newQuarantine() {
    return new WritableQuarantine(this);
  }

  /**
   * Returns the payload of a command that only points refs at stored objects.
   *
   * @throws RefusedException if one of {@code ids} is missing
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
   * Walks the whole project for objects that no ref and no retained log record reaches. Submit the
   * result at once: the next record invalidates it.
   */
  public Optional<PruneObjects> planPrune() throws IOException {
    try (var _ = shard.getResources().startMaintenance()) {
      return PrunePlanner.plan(this);
    }
  }

  /** Like {@link #planPrune} for {@code ids} and all that reaches them, whatever was delivered. */
  public Optional<PruneObjects> planPurge(Set<ObjectId> ids) throws IOException {
    try (var _ = shard.getResources().startMaintenance()) {
      return PrunePlanner.planPurge(this, ids);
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

  ShardStore getShard() {
    return shard;
  }

  long getProjectId() {
    return projectId;
  }

  ObjectSource getSource() {
    return source;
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
