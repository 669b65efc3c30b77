package dev.legate.server.ssh;

import com.google.protobuf.ByteString;
import dev.legate.cluster.rpc.RpcException;
import dev.legate.cluster.rpc.RpcStream;
import dev.legate.core.RefusedException;
import dev.legate.server.proto.GitSessionPart;
import dev.legate.storage.io.BlockInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;

/** Carries the two byte streams of a Git session over one RPC. */
record RelayStreams(RpcStream<GitSessionPart, GitSessionPart> stream, Duration idleTimeout) {
  private static final int CHUNK_BYTES = 64 << 10;

  /** The serving node is silent during a long upload, and enforces the idle timeout itself. */
  private static final Duration MAX_SESSION_DURATION = Duration.ofHours(24);

  /** Forwards the client's bytes as they arrive. A failure shows up in {@link #receiveAll}. */
  void sendAll(InputStream client) {
    byte[] buffer = new byte[CHUNK_BYTES];
    try {
      try {
        for (int count = client.read(buffer); count >= 0; count = client.read(buffer)) {
          send(buffer, 0, count);
        }
      } finally {
        stream.finishSending();
      }
    } catch (IOException | RpcException | RefusedException _) {
      // The client is also silent during a long download, which must go on.
    }
  }

  void receiveAll(OutputStream client) throws IOException {
    for (GitSessionPart part = stream.receive(MAX_SESSION_DURATION);
        part != null;
        part = stream.receive(MAX_SESSION_DURATION)) {
      part.getContent().writeTo(client);
      client.flush();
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

  private void send(byte[] bytes, int offset, int length) {
    stream.send(
        GitSessionPart.newBuilder().setContent(ByteString.copyFrom(bytes, offset, length)).build(),
        idleTimeout);
  }
}
