package dev.legate.federation.link;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.cluster.rpc.RpcException;
import dev.legate.core.RefusedException;
import dev.legate.federation.proto.SiteRequest;
import dev.legate.federation.proto.SiteResponse;
import dev.legate.federation.site.Tasks;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Lets small idempotent requests to one node share a call. A request waits only if another call
 * left less than {@link #CALL_INTERVAL} ago. The first caller of a batch sends it.
 */
final class RequestBatcher {
  private static final Duration CALL_INTERVAL = Duration.ofMillis(15);
  private static final int MAX_BATCH_BYTES = 128 << 10;

  private static final class OpenBatch {
    final SiteRequest.Builder request = SiteRequest.newBuilder();
    final CountDownLatch closed = new CountDownLatch(1);
    final CompletableFuture<List<SiteResponse>> responses = new CompletableFuture<>();
    int byteCount;
  }

  private final Function<SiteRequest, SiteResponse> call;
  private @Nullable OpenBatch openBatch;
  private volatile Deadline nextCall = Deadline.after(Duration.ZERO);

  RequestBatcher(Function<SiteRequest, SiteResponse> call) {
    this.call = call;
  }

  SiteResponse sendRequest(SiteRequest request) {
    OpenBatch batch;
    int index;
    synchronized (this) {
      if (openBatch == null) {
        openBatch = new OpenBatch();
      }
      batch = openBatch;
      index = batch.request.getBatchCount();
      batch.request.addBatch(request);
      batch.byteCount += request.getSerializedSize();
      if (batch.byteCount >= MAX_BATCH_BYTES) {
        closeBatch(batch);
      }
    }
    if (index == 0) {
      boolean _ = Uninterruptibles.awaitUninterruptibly(batch.closed, nextCall.getRemaining());
      closeBatch(batch);
      sendBatch(batch);
    }
    List<SiteResponse> responses = Tasks.await(batch.responses);
    // A call of its own reports the request's failure, and delays no other request.
    return index < responses.size() && !responses.get(index).getNode().isEmpty()
        ? responses.get(index)
        : call.apply(request);
  }

  /** Sends the waiting requests now. */
  synchronized void flush() {
    if (openBatch != null) {
      closeBatch(openBatch);
    }
  }

  private synchronized void closeBatch(OpenBatch batch) {
    if (batch.equals(openBatch)) {
      openBatch = null;
      nextCall = Deadline.after(CALL_INTERVAL);
      batch.closed.countDown();
    }
  }

  private void sendBatch(OpenBatch batch) {
    try {
      if (batch.request.getBatchCount() > 1) {
        batch.responses.complete(call.apply(batch.request.build()).getBatchList());
      }
    } catch (RpcException e) {
      batch.responses.completeExceptionally(e);
    } catch (RefusedException e) {
      // Release 0.1.0 refuses a batch, and accepts its requests one by one.
    } finally {
      batch.responses.complete(List.of());
    }
  }
}
