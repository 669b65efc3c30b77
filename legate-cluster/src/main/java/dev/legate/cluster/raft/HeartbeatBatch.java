package dev.legate.cluster.raft;

import com.google.protobuf.ByteString;
import dev.legate.cluster.raft.PeerRequest.Operation;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * The heartbeats of several groups for one node, as one call whose content is their frames. Each
 * has its own reply, so the failure of one group does not affect the others.
 */
final class HeartbeatBatch {
  private final ByteArrayOutputStream frames = new ByteArrayOutputStream();
  private final List<CompletableFuture<byte[]>> results = new ArrayList<>();

  /** Returns the result that {@code request} will have once the batch is sent. */
  CompletableFuture<byte[]> addRequest(PeerRequest request) throws IOException {
    request.writeTo(new DataOutputStream(frames));
    results.add(new CompletableFuture<>());
    return results.getLast();
  }

  void sendRequests(Function<PeerRequest, CompletableFuture<byte[]>> transport) {
    if (!results.isEmpty()) {
      var _ =
          transport
              .apply(new PeerRequest(Operation.HEARTBEATS, 0, frames.toByteArray()))
              .thenAccept(this::distributeReplies)
              .whenComplete((_, failure) -> {
                if (failure != null) {
                  results.forEach(result -> result.completeExceptionally(failure));
                }
              });
    }
  }

  /** Serves a request of the operation {@code HEARTBEATS}. */
  static CompletableFuture<byte[]> answerRequests(
      String callerNode, ByteString content, PeerServer.Handler handler) throws IOException {
    List<CompletableFuture<PeerReply>> replies = new ArrayList<>();
    var input = new DataInputStream(content.newInput());
    while (input.available() > 0) {
      replies.add(handler.createReply(callerNode, PeerRequest.readFrom(input)));
    }
    return CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> encodeReplies(replies));
  }

  private static byte[] encodeReplies(List<CompletableFuture<PeerReply>> replies) {
    var content = new ByteArrayOutputStream();
    try {
      for (CompletableFuture<PeerReply> reply : replies) {
        reply.resultNow().writeTo(new DataOutputStream(content));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return content.toByteArray();
  }

  private void distributeReplies(byte[] content) {
    var input = new DataInputStream(new ByteArrayInputStream(content));
    try {
      for (CompletableFuture<byte[]> result : results) {
        PeerReply reply = PeerReply.readFrom(input);
        if (reply.succeeded()) {
          result.complete(reply.content());
        } else {
          result.completeExceptionally(new IOException(reply.getFailureMessage()));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
