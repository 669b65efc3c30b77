package dev.legate.cluster.shard;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import dev.legate.cluster.proto.DownloadRequest;
import dev.legate.cluster.proto.MemberStatus;
import dev.legate.cluster.rpc.RpcChannel;
import dev.legate.cluster.rpc.RpcClient;
import dev.legate.cluster.rpc.RpcException;
import dev.legate.cluster.rpc.RpcStream;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal;
import dev.legate.storage.io.BlockInputStream;
import dev.legate.storage.proto.SnapshotFrame;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/** The content of one download. It ends normally only if the source sent all of it. */
final class DownloadStream extends BlockInputStream {
  private static final int FILES_PER_MESSAGE = 4096;
  private static final int HASH_BYTES_PER_MESSAGE = 1 << 20;

  /** The source lists up to tens of millions of objects before it sends the first. */
  private static final Duration OBJECT_LISTING_TIMEOUT = Duration.ofMinutes(30);

  private final RpcStream<DownloadRequest, BytesValue> stream;
  private final DownloadRequest request;
  private final Duration silenceTimeout;
  private LongAdder byteCounter = new LongAdder();
  private boolean requested;
  private ByteBuffer chunk = ByteBuffer.allocate(0);

  DownloadStream(NodeContext context, String source, DownloadRequest request) {
    this(
        context.getChannel(
            source, request.hasFile() ? TransferService.FILE_CHANNEL : RpcClient.SNAPSHOT_CHANNEL),
        request);
  }

  DownloadStream(RpcChannel channel, DownloadRequest request) {
    this.request = request;
    stream = channel.openStream(TransferService.DOWNLOAD);
    silenceTimeout =
        switch (request.getContentCase()) {
          case FILE -> TransferService.SILENCE_TIMEOUT;
          case ALL_OBJECTS -> OBJECT_LISTING_TIMEOUT;
          case SNAPSHOT, STATE, CONTENT_NOT_SET -> TransferService.DISK_WORK_TIMEOUT;
        };
  }

  /** Opens a snapshot with everything that {@code source} had committed. */
  static DownloadStream ofSnapshot(
      NodeContext context,
      int shardId,
      MemberStatus source,
      List<SnapshotFrame.File> receivedFiles) {
    return new DownloadStream(
        context,
        source.getNode(),
        DownloadRequest.newBuilder()
            .setShardId(shardId)
            .setSnapshot(true)
            .addAllReceivedFiles(receivedFiles)
            .setMinimumIndex(source.getCommitIndex())
            .setLineage(source.getLineage())
            .build());
  }

  @CanIgnoreReturnValue
  DownloadStream countBytesIn(LongAdder counter) {
    byteCounter = counter;
    return this;
  }

  @Override
  protected int readBlock(byte[] buffer, int offset, int length) throws IOException {
    if (!fillChunk()) {
      return -1;
    }
    int count = Math.min(length, chunk.remaining());
    chunk.get(buffer, offset, count);
    byteCounter.add(count);
    return count;
  }

  @Override
  public void close() {
    stream.close();
  }

  private void sendRequest() {
    stream.send(
        request.toBuilder().clearReceivedFiles().clearKnownChunks().build(),
        TransferService.SILENCE_TIMEOUT);
    for (List<SnapshotFrame.File> files :
        Lists.partition(request.getReceivedFilesList(), FILES_PER_MESSAGE)) {
      stream.send(DownloadRequest.newBuilder().addAllReceivedFiles(files).build(), silenceTimeout);
    }
    ByteString hashes = request.getKnownChunks();
    for (int start = 0; start < hashes.size(); start += HASH_BYTES_PER_MESSAGE) {
      ByteString part =
          hashes.substring(start, Math.min(hashes.size(), start + HASH_BYTES_PER_MESSAGE));
      stream.send(DownloadRequest.newBuilder().setKnownChunks(part).build(), silenceTimeout);
    }
    stream.finishSending();
  }

  /** Throws {@link NoSuchFileException} if the source does not have the requested file. */
  private boolean fillChunk() throws IOException {
    try {
      if (!requested) {
        requested = true;
        sendRequest();
      }
      while (!chunk.hasRemaining()) {
        BytesValue next = stream.receive(silenceTimeout);
        if (next == null) {
          return false;
        }
        chunk = next.getValue().asReadOnlyByteBuffer();
      }
      return true;
    } catch (RefusedException e) {
      throw e.getCode() == Refusal.Code.NOT_FOUND
          ? new NoSuchFileException(e.getMessage())
          : new IOException(e.getMessage(), e);
    } catch (RpcException e) {
      throw new IOException(e.getMessage(), e);
    }
  }
}
