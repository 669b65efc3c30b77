package dev.legate.cluster.backup;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.backup.BackupSource.Plan;
import dev.legate.cluster.backup.BackupSource.ShardNodes;
import dev.legate.cluster.concurrent.Parallel;
import dev.legate.cluster.proto.BackupChunk;
import dev.legate.cluster.proto.BackupManifest;
import dev.legate.cluster.proto.BackupManifest.Blob;
import dev.legate.cluster.raft.GroupDirectory;
import dev.legate.core.FormatVersion;
import dev.legate.storage.proto.SnapshotFrame;
import dev.legate.storage.scheduler.Scheduler;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Adds one backup to a directory, downloading only the rows and files that the directory lacks. */
public final class BackupWriter {
  /** Another node has other packs, so changing the source costs a full copy of the shard. */
  private static final int ATTEMPTS_PER_NODE = 3;

  private static final int MAX_PASS_COUNT = 50;
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final Duration HOLD_INTERVAL = Duration.ofSeconds(5);

  /**
   * A finished backup of {@code totalBytes}, of which {@code addedBytes} were downloaded. It lacks
   * the LFS objects of {@code lostHashes}, which no node has.
   */
  public record Result(
      Path manifestFile, String site, long totalBytes, long addedBytes, List<String> lostHashes) {}

  private final BackupSource source;
  private final BackupDirectory directory;
  private final BlobStore blobs;
  private final Semaphore connections;
  private final Consumer<String> retryListener;
  private final Map<Integer, BackupManifest.Shard> copiedShards = new ConcurrentHashMap<>();
  private final Map<Integer, List<String>> latestNodes = new ConcurrentHashMap<>();
  private final Map<Integer, Long> bytesByShard = new ConcurrentHashMap<>();
  private final Set<String> lostHashes = ConcurrentHashMap.newKeySet();
  private final AtomicLong addedBytes = new AtomicLong();

  public BackupWriter(
      BackupSource source,
      BackupDirectory directory,
      int connectionCount,
      Consumer<String> retryListener) {
    this.source = source;
    this.directory = directory;
    this.retryListener = retryListener;
    blobs = directory.blobs();
    connections = new Semaphore(connectionCount);
  }

  /** Saves every write acknowledged before the call. The caller holds the directory's lock. */
  public Result writeBackup() throws IOException {
    long startedAtMillis = System.currentTimeMillis();
    Plan plan = renewPlan();
    try (Scheduler scheduler = Scheduler.withSystemClock()) {
      scheduler.repeat("backup-hold", HOLD_INTERVAL, this::renewPlan);
      return copySite(plan, startedAtMillis);
    }
  }

  @CanIgnoreReturnValue
  private Plan renewPlan() throws IOException {
    Plan plan = source.planBackup();
    plan.shards().forEach(shard -> latestNodes.put(shard.id(), shard.nodes()));
    return plan;
  }

  private Result copySite(Plan firstPlan, long startedAtMillis) throws IOException {
    Plan plan = firstPlan;
    FormatVersion.requireReadable("Site " + plan.site(), plan.formatVersion());
    BackupManifest previous =
        directory
            .findLatestManifest()
            .orElse(BackupManifest.newBuilder().setSite(plan.site()).build());
    if (!previous.getSite().equals(plan.site())) {
      throw new IOException(
          "The directory has backups of site %s; use another one for site %s"
              .formatted(previous.getSite(), plan.site()));
    }
    int passCount = 0;
    for (List<ShardNodes> outdated = plan.shards(); !outdated.isEmpty(); passCount++) {
      if (passCount == MAX_PASS_COUNT) {
        throw new IOException(
            "Projects were moved or given a default branch during each of %d passes; pause those changes and repeat the backup"
                .formatted(passCount));
      }
      copyShards(outdated, plan, previous);
      Plan next = renewPlan();
      outdated = listOutdatedShards(plan, next);
      plan = next;
    }
    Path file =
        directory.addManifest(
            BackupManifest.newBuilder()
                .setFormatVersion(plan.formatVersion())
                .setSite(plan.site())
                .setStartedAtMillis(startedAtMillis)
                .setBackupId(GroupDirectory.generateLineage())
                .putAllShards(copiedShards)
                .build());
    directory.quarantineDamagedManifests();
    return new Result(
        file,
        plan.site(),
        bytesByShard.values().stream().mapToLong(Long::longValue).sum(),
        addedBytes.get(),
        lostHashes.stream().sorted().toList());
  }

  private List<ShardNodes> listOutdatedShards(Plan copied, Plan current) {
    if (current.placementEpoch() != copied.placementEpoch()) {
      retryListener.accept("Projects moved between shards during the backup");
      return current.shards();
    }
    // Otherwise the catalog could have a default branch whose protection its shard lacks.
    List<ShardNodes> outdated =
        current.shards().stream()
            .filter(shard ->
                copied.shards().stream()
                    .anyMatch(earlier ->
                        earlier.id() == shard.id()
                            && earlier.settingsHash() != shard.settingsHash()))
            .toList();
    if (!outdated.isEmpty()) {
      retryListener.accept("Settings of projects changed during the backup");
    }
    return outdated;
  }

  private void copyShards(List<ShardNodes> outdated, Plan plan, BackupManifest previous)
      throws IOException {
    List<ShardNodes> shards =
        outdated.stream().filter(shard -> shard.id() != SiteCluster.METADATA_SHARD_ID).toList();
    Parallel.forEach(shards, new Semaphore(shards.size()), shard -> copyShard(shard, previous));
    // The catalog goes last, so that it has every user and project that the other shards name.
    copyShard(plan.shards().get(SiteCluster.METADATA_SHARD_ID), previous);
  }

  /** An attempt keeps what it has downloaded, so the one after a concurrent repack is short. */
  private void copyShard(ShardNodes shard, BackupManifest previous) throws IOException {
    BackupManifest.Shard earlier =
        copiedShards.getOrDefault(
            shard.id(),
            previous.getShardsOrDefault(shard.id(), BackupManifest.Shard.getDefaultInstance()));
    int previousIndex = shard.nodes().indexOf(earlier.getNode());
    int firstIndex = previousIndex >= 0 ? previousIndex : shard.id();
    for (int attempt = 0; ; attempt++) {
      // The shard can move to other nodes during a long backup.
      List<String> nodes = latestNodes.getOrDefault(shard.id(), shard.nodes());
      String node = nodes.get((firstIndex + attempt / ATTEMPTS_PER_NODE) % nodes.size());
      try {
        copyShardFrom(shard.id(), node, earlier.getChunksList());
        return;
      } catch (IOException e) {
        String message =
            "Cannot copy shard %d from %s: %s".formatted(shard.id(), node, e.getMessage());
        if (attempt + 1 == nodes.size() * ATTEMPTS_PER_NODE) {
          throw new IOException(message, e);
        }
        retryListener.accept(message);
        Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
      }
    }
  }

  private void copyShardFrom(int shardId, String node, List<Blob> earlierChunks)
      throws IOException {
    List<Blob> chunks;
    connections.acquireUninterruptibly();
    try {
      chunks = copyChunks(shardId, node, earlierChunks);
    } finally {
      connections.release();
    }
    Map<Blob, SnapshotFrame.File> files = listFiles(chunks);
    Parallel.forEach(files.values(), connections, file -> copyFile(shardId, node, file));
    copiedShards.put(
        shardId, BackupManifest.Shard.newBuilder().setNode(node).addAllChunks(chunks).build());
    bytesByShard.put(
        shardId,
        Stream.concat(chunks.stream(), files.keySet().stream()).mapToLong(Blob::getSize).sum());
  }

  private List<Blob> copyChunks(int shardId, String node, List<Blob> earlierChunks)
      throws IOException {
    List<Blob> intact = new ArrayList<>();
    for (Blob chunk : earlierChunks) {
      if (directory.verifyBlob(chunk)) {
        intact.add(chunk);
      }
    }
    List<Blob> chunks = new ArrayList<>();
    try (InputStream state =
        new BufferedInputStream(source.openState(shardId, node, KnownChunks.of(intact)))) {
      for (BackupChunk chunk; (chunk = BackupChunk.parseDelimitedFrom(state)) != null; ) {
        if (chunk.hasContent()) {
          addBlob(chunk.getBlob(), chunk.getContent().newInput());
        }
        chunks.add(chunk.getBlob());
      }
    }
    return chunks;
  }

  private Map<Blob, SnapshotFrame.File> listFiles(List<Blob> chunks) throws IOException {
    Map<Blob, SnapshotFrame.File> files = new LinkedHashMap<>();
    for (Blob chunk : chunks) {
      for (SnapshotFrame frame :
          StateChunks.readFrames(blobs, chunk, lost -> lostHashes.add(lost.getSha256()))) {
        if (frame.hasFile()) {
          files.put(BlobStore.toBlob(frame.getFile()), frame.getFile());
        } else if (frame.hasEnd()) {
          return files;
        }
      }
    }
    throw new EOFException("The snapshot ends before its last frame");
  }

  private void copyFile(int shardId, String node, SnapshotFrame.File file) throws IOException {
    if (!blobs.contains(BlobStore.toBlob(file))) {
      addBlob(BlobStore.toBlob(file), source.openFile(shardId, node, file));
    }
  }

  private void addBlob(Blob blob, InputStream content) throws IOException {
    try (content) {
      blobs.put(blob, content);
    }
    addedBytes.addAndGet(blob.getSize());
  }
}
