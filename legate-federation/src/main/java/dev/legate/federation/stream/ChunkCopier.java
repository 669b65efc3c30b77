package dev.legate.federation.stream;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.rpc.RpcException;
import dev.legate.cluster.rpc.RpcMethod;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.StoredFile;
import dev.legate.federation.proto.ChunkCopy;
import dev.legate.federation.proto.FileChunk;
import dev.legate.federation.proto.FileProgress;
import dev.legate.federation.site.Blocking;
import dev.legate.storage.scheduler.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/**
 * Stores the chunks of a file, and passes them to the project's other nodes as they arrive, so that
 * copying inside the site overlaps with the transfer. The sender may thus move on to any of them. A
 * node that misses one fetches the rest later.
 */
final class ChunkCopier {
  private static final RpcMethod<ChunkCopy, FileProgress> COPY =
      RpcMethod.unary(
          "Federation/CopyChunk",
          ChunkCopy.getDefaultInstance(),
          FileProgress.getDefaultInstance());

  /** The longest that a slow node delays a file. */
  private static final Duration TIMEOUT = Duration.ofSeconds(4);

  private record Copy(String node, long projectId, StoredFile file) {}

  private final SiteCluster cluster;
  private final Scheduler scheduler;
  private final FileReceiver receiver;
  private final Cache<Copy, Boolean> failedCopies = Caffeine.newBuilder().maximumSize(1024).build();

  ChunkCopier(SiteCluster cluster, Scheduler scheduler, FileReceiver receiver) {
    this.cluster = cluster;
    this.scheduler = scheduler;
    this.receiver = receiver;
    cluster
        .rpcServer()
        .register(
            COPY,
            (_, copy) -> receiver.receiveChunk(copy.getProjectId(), copy.getChunk(), () -> {}));
  }

  FileProgress receiveChunk(long projectId, FileChunk chunk) {
    List<Future<?>> copies = new ArrayList<>();
    FileProgress progress =
        receiver.receiveChunk(projectId, chunk, () -> copies.addAll(startCopies(projectId, chunk)));
    copies.forEach(Blocking::await);
    return progress;
  }

  /** Returns when {@code file} is complete here, and on the nodes whose copy has not failed. */
  void awaitFile(long projectId, StoredFile file) {
    var _ =
        receiveChunk(
            projectId, FileChunk.newBuilder().setFile(file).setOffset(file.getSize()).build());
  }

  private List<CompletableFuture<Void>> startCopies(long projectId, FileChunk chunk) {

    ChunkCopy request = ChunkCopy.newBuilder().setProjectId(projectId).setChunk(chunk).build();
    return cluster.locate(projectId).nodes().stream()
        .filter(node -> !node.equals(cluster.nodeName()))
        .map(node -> new Copy(node, projectId, chunk.getFile()))
        .filter(copy -> failedCopies.getIfPresent(copy) == null)
        .map(copy -> scheduler.runAsync(() -> sendRequest(copy, request)))
        .toList();
  }

  private void sendRequest(Copy copy, ChunkCopy request) {
    if (!cluster.isHealthy(copy.node())) {
      failedCopies.put(copy, true);
      return;
    }
    try {
      var _ = cluster.getChannel(copy.node(), "chunks").call(COPY, request, TIMEOUT);
    } catch (RpcException | RefusedException e) {
      failedCopies.put(copy, true);
    }
  }
}
