package dev.legate.server.ssh;

import static com.google.common.util.concurrent.Uninterruptibles.tryAcquireUninterruptibly;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import dev.legate.cluster.rpc.RpcException;
import dev.legate.cluster.rpc.RpcStream;
import dev.legate.core.RefusedException;
import dev.legate.federation.proto.RelayOutcome;
import dev.legate.server.proto.GitSessionPart;
import dev.legate.storage.io.BlockInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/** Carries the two byte streams of a Git session over one RPC. */
final class RelayStreams {
  private static final int CHUNK_BYTES = 64 << 10;

  /** The serving node is silent during a long upload, and enforces the idle timeout itself. */
  private static final Duration MAX_SESSION_DURATION = Duration.ofHours(24);

  private final RpcStream<GitSessionPart, GitSessionPart> stream;
  private final Duration idleTimeout;

  /** Each permit lets {@link #sendAll} run one more window ahead of the serving node. */
  private final Semaphore windowPermits = new Semaphore(1);

  RelayStreams(RpcStream<GitSessionPart, GitSessionPart> stream, Duration idleTimeout) {
    this.stream = stream;
    this.idleTimeout = idleTimeout;
  }

  /** Forwards the client's bytes as they arrive. A failure shows up in {@link #receiveAll}. */
  void sendAll(InputStream client, int windowBytes) {
    byte[] buffer = new byte[CHUNK_BYTES];
    try {
      try {
        int unmarkedBytes = 0;
        for (int count = client.read(buffer); count >= 0; count = client.read(buffer)) {
          send(buffer, 0, count);
          unmarkedBytes += count;
          if (unmarkedBytes >= windowBytes) {
            startNextWindow();
            unmarkedBytes = 0;
          }
        }
      } finally {
        stream.finishSending();
      }
    } catch (IOException | RpcException | RefusedException _) {
      // The client is also silent during a long download, which must go on.
    }
  }

  /** Returns the outcome with which the primary ends the session of a replica. */
  @CanIgnoreReturnValue
  Optional<RelayOutcome> receiveAll(OutputStream client, Consumer<ByteString> observer)
      throws IOException {
    try {
      for (GitSessionPart part = stream.receive(MAX_SESSION_DURATION);
          part != null;
          part = stream.receive(MAX_SESSION_DURATION)) {
        if (part.hasOutcome()) {
          return Optional.of(part.getOutcome());
        } else if (part.getContent().isEmpty()) {
          windowPermits.release();
        } else {
          observer.accept(part.getContent());
          part.getContent().writeTo(client);
          client.flush();
        }
      }
      return Optional.empty();
    } finally {
      // A waiting sender then finds the stream ended.
      windowPermits.release();
    }
  }

  InputStream openInput() {
    return new BlockInputStream() {
      private InputStream chunk = InputStream.nullInputStream();

      @Override
      protected int readBlock(byte[] target, int offset, int length) throws IOException {
        while (chunk.available() == 0) {
          GitSessionPart part = stream.receive(idleTimeout);
          if (part == null) {
            return -1;
          }
          if (part.getContent().isEmpty()) {
            stream.send(GitSessionPart.getDefaultInstance(), idleTimeout);
          }
          chunk = part.getContent().newInput();
        }
        return chunk.read(target, offset, length);
      }
    };
  }

  OutputStream openOutput() {
    var unbuffered =
        new OutputStream() {
          @Override
          public void write(int value) {
            send(new byte[] {(byte) value}, 0, 1);
          }

          @Override
          public void write(byte[] bytes, int offset, int length) {
            for (int sent = 0; sent < length; sent += CHUNK_BYTES) {
              send(bytes, offset + sent, Math.min(CHUNK_BYTES, length - sent));
            }
          }
        };
    return new BufferedOutputStream(unbuffered, CHUNK_BYTES);
  }

  private void startNextWindow() {
    if (!tryAcquireUninterruptibly(windowPermits, idleTimeout)) {
      stream.close();
    }
    stream.send(GitSessionPart.getDefaultInstance(), idleTimeout);
  }

  private void send(byte[] bytes, int offset, int length) {
    stream.send(
        GitSessionPart.newBuilder().setContent(ByteString.copyFrom(bytes, offset, length)).build(),
        idleTimeout);
  }
}
