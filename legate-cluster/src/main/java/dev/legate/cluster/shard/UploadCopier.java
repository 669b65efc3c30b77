package dev.legate.cluster.shard;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import com.google.protobuf.UnsafeByteOperations;
import dev.legate.cluster.proto.UploadPart;
import dev.legate.cluster.rpc.RpcStream;
import dev.legate.core.proto.StoredFile;
import dev.legate.storage.UploadListener;
import dev.legate.storage.io.RandomAccessBytes;
import dev.legate.storage.pack.PackFormat;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends a pack to the other holders of its shard while it is still being received. This only saves
 * time: {@link FileReplicator} asks each node for the file afterwards, and one that lacks it then
 * downloads it.
 */
public final class UploadCopier implements UploadListener, AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(UploadCopier.class);

  /** A stream has buffers at both nodes, which no task has reserved. */
  static final int MAX_STREAMS_PER_SHARD = 16;

  /** A node reads and hashes the whole file before it answers. */
  private static final long MIN_HASHED_BYTES_PER_SECOND = 100 << 20;

  private final long projectId;
  private final Supplier<FileReplicator> replicatorSupplier;
  private final NodeContext context;
  private final Map<String, CompletableFuture<Void>> copiesByNode = new ConcurrentHashMap<>();
  private @Nullable FileReplicator replicator;
  private RandomAccessBytes prefix = RandomAccessBytes.wrap(new byte[0]);
  private @Nullable StoredFile publishedFile;
  private boolean closed;

  /** Calls {@code shardSupplier} only for a large pack. */
  public UploadCopier(long projectId, Supplier<Shard> shardSupplier, NodeContext context) {
    this.projectId = projectId;
    this.replicatorSupplier = () -> shardSupplier.get().getFileReplicator();
    this.context = context;
  }

  @Override
  public void onGrowth(RandomAccessBytes prefix) {
    synchronized (this) {
      this.prefix = prefix;
      notifyAll();
    }
    if (replicator == null) {
      replicator = replicatorSupplier.get();
      startCopies(replicator);
    }
  }

  /** Returns once the file is durable on a majority of the shard. */
  @Override
  public void onPublished(StoredFile file) {
    synchronized (this) {
      publishedFile = file;
      notifyAll();
    }
    requireNonNull(replicator).replicate(projectId, file, copiesByNode);
  }

  /** Makes the other nodes discard an incomplete copy. */
  @Override
  public synchronized void close() {
    closed = true;
    notifyAll();
  }

  private void startCopies(FileReplicator replicator) {
    Semaphore permits = replicator.getUploadPermits();
    for (String node : replicator.listHolders()) {
      if (!node.equals(context.nodeName()) && permits.tryAcquire()) {
        copiesByNode.put(
            node,
            CompletableFuture.runAsync(
                    () -> tryCopy(node, replicator.getShardId()), Thread::startVirtualThread)
                .whenComplete((_, _) -> permits.release()));
      }
    }
  }

  private void tryCopy(String node, int shardId) {
    UploadPart template =
        UploadPart.newBuilder().setShardId(shardId).setProjectId(projectId).build();
    try (RpcStream<UploadPart, Empty> stream =
        context
            .getChannel(node, TransferService.FILE_CHANNEL)
            .openStream(TransferService.COPY_UPLOAD)) {
      long sentSize = 0;
      RandomAccessBytes content = awaitGrowth(sentSize);
      for (; sentSize < content.size(); content = awaitGrowth(sentSize)) {
        int length = (int) Math.min(TransferService.CHUNK_BYTES, content.size() - sentSize);
        stream.send(
            template.toBuilder().setData(readRange(content, sentSize, length)).build(),
            TransferService.SILENCE_TIMEOUT);
        sentSize += length;
      }
      stream.send(
          template.toBuilder()
              .setFile(getPublishedFile())
              .setData(readRange(content, 0, PackFormat.HEADER_BYTES))
              .build(),
          TransferService.SILENCE_TIMEOUT);
      stream.finishSending();
      var _ =
          stream.receive(
              TransferService.SILENCE_TIMEOUT.plusSeconds(sentSize / MIN_HASHED_BYTES_PER_SECOND));
    } catch (IOException | InterruptedException | RuntimeException e) {
      logger.debug("No early copy of an upload: node={}, projectId={}", node, projectId, e);
    }
  }

  /** Returns more than {@code knownSize} bytes, unless the file is complete. */
  private synchronized RandomAccessBytes awaitGrowth(long knownSize) throws InterruptedException {
    while (prefix.size() == knownSize && publishedFile == null && !closed) {
      wait();
    }
    if (closed) {
      throw new CancellationException("The upload has ended");
    }
    return prefix;
  }

  private synchronized StoredFile getPublishedFile() {
    return requireNonNull(publishedFile);
  }

  private static ByteString readRange(RandomAccessBytes content, long offset, int length)
      throws IOException {
    return UnsafeByteOperations.unsafeWrap(content.readBytes(offset, length));
  }
}
