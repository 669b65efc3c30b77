package dev.legate.federation.link;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.legate.cluster.rpc.RpcException;
import dev.legate.core.RefusedException;
import dev.legate.federation.proto.SiteRequest;
import dev.legate.federation.proto.SiteResponse;
import dev.legate.federation.site.Tasks;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Lets small idempotent requests to one node share a call. A request waits only while calls leave
 * more often than every {@link #CALL_INTERVAL_NANOS} on average. The first caller of a batch sends
 * it.
 */
final class RequestBatcher {
  private static final long CALL_INTERVAL_NANOS = Duration.ofMillis(10).toNanos();
  private static final long BURST_NANOS = 10 * CALL_INTERVAL_NANOS;
  private static final int MAX_BATCH_BYTES = 128 << 10;

  private static final class OpenBatch {
    final SiteRequest.Builder request = SiteRequest.newBuilder();
    final CountDownLatch closed = new CountDownLatch(1);
    final CompletableFuture<List<SiteResponse>> responses = new CompletableFuture<>();
    int byteCount;
  }

  private final Function<SiteRequest, SiteResponse> call;
  private @Nullable OpenBatch openBatch;
  private final AtomicLong nextCallNanos = new AtomicLong(System.nanoTime());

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
      boolean _ =
          Uninterruptibles.awaitUninterruptibly(
              batch.closed, Duration.ofNanos(nextCallNanos.get() - System.nanoTime()));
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
      long nowNanos = System.nanoTime();
      nextCallNanos.set(
          Math.clamp(nextCallNanos.get(), nowNanos - BURST_NANOS, nowNanos) + CALL_INTERVAL_NANOS);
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
