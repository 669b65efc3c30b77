package dev.legate.cluster.shard;

import com.google.protobuf.BytesValue;
import dev.legate.cluster.proto.DownloadRequest;
import dev.legate.cluster.proto.MemberStatus;
import dev.legate.cluster.rpc.RpcException;
import dev.legate.cluster.rpc.RpcStream;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal;
import dev.legate.storage.io.BlockInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.time.Duration;

/** The content of one download. It ends normally only if the source sent all of it. */
final class DownloadStream extends BlockInputStream {
  private final RpcStream<DownloadRequest, BytesValue> stream;
  private final DownloadRequest request;
  private final Duration silenceTimeout;
  private boolean requested;
  private ByteBuffer chunk = ByteBuffer.allocate(0);

  DownloadStream(NodeContext context, String source, DownloadRequest request) {
    this.request = request;
    // A push waits for its file, so files do not share a connection with snapshots.
    stream =
        context
            .getChannel(source, request.hasFile() ? "files" : "snapshots")
            .openStream(TransferService.DOWNLOAD);
    silenceTimeout =
        request.hasFile() ? TransferService.SILENCE_TIMEOUT : TransferService.DISK_WORK_TIMEOUT;
  }

  /** Opens a snapshot with everything that {@code source} had committed. */
  static DownloadStream ofSnapshot(NodeContext context, int shardId, MemberStatus source) {
    return new DownloadStream(
        context,
        source.getNode(),
        DownloadRequest.newBuilder()
            .setShardId(shardId)
            .setSnapshot(true)
            .setMinimumIndex(source.getCommitIndex())
            .build());
  }

  @Override
  protected int readBlock(byte[] buffer, int offset, int length) throws IOException {
    if (!fillChunk()) {
      return -1;
    }
    int count = Math.min(length, chunk.remaining());
    chunk.get(buffer, offset, count);
    return count;
  }

  @Override
  public void close() {
    stream.close();
  }

  /** Throws {@link NoSuchFileException} if the source does not have the requested file. */
  private boolean fillChunk() throws IOException {
    try {
      if (!requested) {
        requested = true;
        stream.send(request, TransferService.SILENCE_TIMEOUT);
        stream.finishSending();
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
