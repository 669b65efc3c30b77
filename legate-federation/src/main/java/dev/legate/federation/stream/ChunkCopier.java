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

/**
 * Passes the chunks of a file to the project's other nodes as they arrive, so that copying inside
 * the site overlaps with the transfer. The sender may thus move on to any of them. A node that
 * misses one fetches the rest later.
 */
final class ChunkCopier {
  private static final RpcMethod<ChunkCopy, FileProgress> COPY =
      RpcMethod.unary(
          "Federation/CopyChunk",
          ChunkCopy.getDefaultInstance(),
          FileProgress.getDefaultInstance());

  /** The longest that a slow node delays a file. */
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private record Copy(String node, long projectId, StoredFile file) {}

  private final SiteCluster cluster;
  private final Scheduler scheduler;
  private final Cache<Copy, Boolean> failedCopies = Caffeine.newBuilder().maximumSize(1024).build();

  ChunkCopier(SiteCluster cluster, Scheduler scheduler, FileReceiver receiver) {
    this.cluster = cluster;
    this.scheduler = scheduler;
    cluster
        .rpcServer()
        .register(COPY, (_, copy) -> receiver.receiveChunk(copy.getProjectId(), copy.getChunk()));
  }

  void copyChunk(long projectId, FileChunk chunk) {

    ChunkCopy request = ChunkCopy.newBuilder().setProjectId(projectId).setChunk(chunk).build();
    cluster.locate(projectId).nodes().stream()
        .filter(node -> !node.equals(cluster.nodeName()))
        .map(node -> new Copy(node, projectId, chunk.getFile()))
        .filter(copy -> failedCopies.getIfPresent(copy) == null)
        .map(copy -> scheduler.runAsync(() -> sendRequest(copy, request)))
        .toList()
        .forEach(Blocking::await);
  }

  private void sendRequest(Copy copy, ChunkCopy request) {
    try {
      var _ = cluster.getChannel(copy.node(), "chunks").call(COPY, request, TIMEOUT);
    } catch (RpcException | RefusedException e) {
      failedCopies.put(copy, true);
    }
  }
}
