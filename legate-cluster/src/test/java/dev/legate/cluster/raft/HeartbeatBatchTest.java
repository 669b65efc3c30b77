package dev.legate.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.cluster.raft.PeerRequest.Operation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class HeartbeatBatchTest {
  private final HeartbeatBatch batch = new HeartbeatBatch();

  @Test
  void givesEachGroupItsOwnResultFromOneCall() throws IOException {
    var failing = batch.addRequest(new PeerRequest(Operation.APPEND_ENTRIES, 1));
    var working = batch.addRequest(new PeerRequest(Operation.APPEND_ENTRIES, 2, new byte[] {7}));
    List<PeerRequest> calls = new ArrayList<>();
    CompletableFuture<byte[]> reply = new CompletableFuture<>();
    PeerServer.Handler handler =
        (_, request) -> {
          if (request.groupId() == 1) {
            throw new IOException("shard 1 is not open");
          }
          return CompletableFuture.completedFuture(request.content().toByteArray());
        };

    batch.sendRequests(request -> {
      calls.add(request);
      return reply;
    });
    reply.complete(HeartbeatBatch.answerRequests("a", calls.getFirst().content(), handler).join());

    assertThat(calls).hasSize(1);
    assertThat(failing.exceptionNow()).hasMessage("shard 1 is not open");
    assertThat(working.resultNow()).containsExactly(7);
  }

  @Test
  void failsEveryHeartbeatOfFailedCall() throws IOException {
    var first = batch.addRequest(new PeerRequest(Operation.APPEND_ENTRIES, 1));
    var second = batch.addRequest(new PeerRequest(Operation.APPEND_ENTRIES, 2));

    batch.sendRequests(_ -> CompletableFuture.failedFuture(new IOException("connection reset")));

    assertThat(first).isCompletedExceptionally();
    assertThat(second).isCompletedExceptionally();
  }
}
