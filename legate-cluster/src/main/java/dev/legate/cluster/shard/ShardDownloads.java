package dev.legate.cluster.shard;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.legate.cluster.proto.DownloadRequest;
import dev.legate.cluster.proto.HoldRequest;
import dev.legate.cluster.proto.MemberStatus;
import dev.legate.cluster.proto.ReadLogRequest;
import dev.legate.cluster.proto.ReadLogResponse;
import dev.legate.cluster.raft.GroupClient;
import dev.legate.cluster.raft.SnapshotRequiredException;
import dev.legate.cluster.rpc.RpcException;
import dev.legate.cluster.topology.Placements;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.StoredFile;
import dev.legate.storage.FileStore;
import dev.legate.storage.LogPosition;
import dev.legate.storage.ShardStore;
import dev.legate.storage.scheduler.BackgroundWork;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fetches what a copy lacks from the other nodes of its shard. */
final class ShardDownloads implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(ShardDownloads.class);

  private final int shardId;
  private final NodeContext context;
  private final ShardStore store;
  private final GroupClient client;
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final Map<DownloadRequest, Future<?>> fileDownloads = new ConcurrentHashMap<>();
  private final HoldRequester holdRequester =
      new HoldRequester(this::sendHold, TransferService.DISK_WORK_TIMEOUT);
  private final LongAdder receivedBytes = new LongAdder();
  private volatile boolean blockingApplier;
  private volatile long holdLineage;

  ShardDownloads(int shardId, NodeContext context, ShardStore store, GroupClient client) {
    this.shardId = shardId;
    this.context = context;
    this.store = store;
    this.client = client;
  }

  static DownloadRequest createFileRequest(int shardId, long projectId, StoredFile file) {
    return DownloadRequest.newBuilder()
        .setShardId(shardId)
        .setProjectId(projectId)
        .setFile(file)
        .build();
  }

  /**
   * Returns once a file that a committed command names is durable here. An LFS object that no node
   * has does not stop the shard, because no snapshot could supply it.
   */
  void ensurePresent(long projectId, StoredFile file) throws IOException {
    if (store.objects(projectId).files().has(file)) {
      return;
    }
    blockingApplier = true;
    try {
      Uninterruptibles.getUninterruptibly(
          startFileDownload(createFileRequest(shardId, projectId, file), Optional.empty()));
    } catch (ExecutionException e) {
      // Without a cause, every other holder has answered that it lacks the file.
      if (file.getKind() == StoredFile.Kind.LFS
          && e.getCause() instanceof SnapshotRequiredException missing
          && missing.getCause() == null) {
        logger.error(
            "No node has an LFS object: projectId={}, sha256={}", projectId, file.getSha256());
        return;
      }
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
    } finally {
      blockingApplier = false;
    }
  }

  /**
   * Downloads a file that this copy lacks, or returns true if no holder has it. Throws if a holder
   * does not answer, unless it is being replaced, which could otherwise never end.
   */
  boolean isLost(long projectId, StoredFile file) throws IOException {
    List<String> desiredMembers =
        Placements.listDesiredMembers(context.topology().getPlacement(shardId));
    List<String> sources =
        listSources(Optional.empty()).stream()
            .filter(node ->
                desiredMembers.contains(node) || context.consensus().health().isConnected(node))
            .toList();
    // A request to a paused node would time out once for every file.
    List<String> silentNodes = sources.stream().filter(this::isSilent).toList();
    try {
      downloadFile(
          createFileRequest(shardId, projectId, file),
          sources.stream().filter(node -> !silentNodes.contains(node)).toList());
      return false;
    } catch (SnapshotRequiredException e) {
      if (e.getCause() != null) {
        throw e;
      }
      if (!silentNodes.isEmpty()) {
        throw new IOException(
            "Only unreachable nodes %s can have the file %s"
                .formatted(silentNodes, file.getSha256()),
            e);
      }
      logger.error(
          "No node has an LFS object: projectId={}, sha256={}", projectId, file.getSha256());
      store.objects(projectId).files().startRepair();
      return true;
    }
  }

  private boolean isSilent(String node) {
    return context.consensus().health().getSilence(node).compareTo(TransferService.SILENCE_TIMEOUT)
        >= 0;
  }

  boolean isBlockingApplier() {
    return blockingApplier;
  }

  /** Starts the download, or joins the one in progress. It outlives the request that began it. */
  Future<?> startFileDownload(DownloadRequest request, Optional<String> preferredSource) {
    DownloadRequest key = request.toBuilder().clearBackground().build();
    return fileDownloads.computeIfAbsent(
        key,
        _ ->
            executor.submit(() -> {
              try (var _ = request.getBackground() ? BackgroundWork.markThread() : null) {
                downloadFile(key, listSources(preferredSource));
                return null;
              } finally {
                fileDownloads.remove(key);
              }
            }));
  }

  void downloadSnapshot(MemberStatus source, ShardApplier applier) throws IOException {
    holdRequester.beginSnapshot(source.getCommitIndex());
    holdLineage = source.getLineage();
    if (applier.getLineage() != source.getLineage()) {
      applier.setLineage(0);
    }

    try (InputStream snapshot =
        DownloadStream.ofSnapshot(context, shardId, source, store.listImportProgress())
            .countBytesIn(receivedBytes)) {
      applier.importSnapshot(snapshot);
    }
    applier.setLineage(source.getLineage());
    context.meters().counter("legate.cluster.snapshots.installed").increment();
  }

  /** Makes the other nodes retain what {@code applier} needs, for as long as it is lagging. */
  void updateHold(boolean lagging, ShardApplier applier) {
    if (applier.getLineage() != 0) {
      holdLineage = applier.getLineage();
    }
    holdRequester.updateHold(
        lagging,
        applier.getAppliedPosition().index(),
        receivedBytes.sum() + applier.getAppliedBytes());
  }

  ReadLogResponse readLog(String source, long lineage, LogPosition after) {
    ReadLogRequest request =
        ReadLogRequest.newBuilder()
            .setShardId(shardId)
            .setLineage(lineage)
            .setTerm(after.term())
            .setIndex(after.index())
            .build();
    return context
        .getChannel(source, NodeContext.CONTROL_CHANNEL)
        .call(TransferService.READ_LOG, request, TransferService.LONG_POLL_TIME.multipliedBy(8));
  }

  boolean isLastKnownLeader(String node) {
    return client.findLeader().filter(node::equals).isPresent();
  }

  /**
   * Returns the shard's other holders. Of the healthy ones, {@code preferredSource} is first and
   * the leader next.
   */
  private List<String> listSources(Optional<String> preferredSource) {
    Optional<String> leader = client.findLeader();
    Set<String> sources = new LinkedHashSet<>();
    preferredSource.ifPresent(sources::add);
    leader.ifPresent(sources::add);
    sources.addAll(context.topology().listExpectedMembers(shardId));
    sources.remove(context.nodeName());
    List<String> sorted = new ArrayList<>(sources);
    context.sortByHealth(sorted);
    return sorted;
  }

  @Override
  public void close() {
    executor.shutdownNow();
    executor.close();
  }

  /** Asks every holder, because any of them may become the leader. */
  private void sendHold(long index) {
    HoldRequest request =
        HoldRequest.newBuilder()
            .setShardId(shardId)
            .setIndex(index)
            .setLineage(holdLineage)
            .build();
    for (String node : listSources(Optional.empty())) {
      Thread.startVirtualThread(() -> {
        try {
          var _ =
              context
                  .getChannel(node, NodeContext.CONTROL_CHANNEL)
                  .call(TransferService.HOLD, request, TransferService.SILENCE_TIMEOUT);
        } catch (RpcException | RefusedException e) {
          logger.debug("Shard {}: {} did not take the hold at index {}", shardId, node, index, e);
        }
      });
    }
  }

  private void downloadFile(DownloadRequest request, List<String> sources) throws IOException {
    StoredFile file = request.getFile();
    FileStore files = store.objects(request.getProjectId()).files();
    files.linkFromOtherShard(file);
    IOException failure = null;
    boolean goneAtLeader = false;
    for (String source : sources) {
      if (files.has(file)) {
        return;
      }
      try (InputStream content =
          new DownloadStream(context, source, request).countBytesIn(receivedBytes)) {
        files.receive(file, 0, content);
      } catch (NoSuchFileException e) {
        goneAtLeader |= client.findLeader().equals(Optional.of(source));
      } catch (IOException | RefusedException e) {
        failure =
            new IOException("Cannot copy the file " + file.getSha256() + " from " + source, e);
      }
    }
    if (!files.has(file)) {
      // Once the leader has repacked or dropped a file, only a snapshot can supply its objects.
      throw goneAtLeader || failure == null
          ? new SnapshotRequiredException("No node has the file " + file.getSha256(), failure)
          : failure;
    }
  }
}
