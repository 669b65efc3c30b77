package dev.legate.server.git;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.hash.HashCode;
import com.google.protobuf.ByteString;
import dev.legate.storage.admission.Reservation;
import dev.legate.storage.admission.Task;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Lets identical fetches, such as those of many CI jobs for one commit, share one computation. */
final class ResponseCache {
  private static final Duration TIME_TO_LIVE = Duration.ofSeconds(30);
  private static final int ENTRY_OVERHEAD_BYTES = 256;
  private static final int BLOCK_BYTES = 64 << 10;

  /** The request that computes a response may be queued behind others of its own user. */
  private static final Duration SHARING_TIMEOUT = Duration.ofSeconds(5);

  @FunctionalInterface
  interface Producer {
    void writeTo(OutputStream output) throws IOException;
  }

  /**
   * Evicts in LRU order. An admission policy by frequency would refuse the pack of a branch's new
   * tip in favor of those of its former tips. An empty value marks a response that is too large to
   * keep.
   */
  private final Cache<HashCode, Optional<ByteString>> responses;

  private final Map<HashCode, CompletableFuture<Optional<ByteString>>> computations =
      new ConcurrentHashMap<>();
  private final long maxResponseBytes;
  private final Counter hits;

  ResponseCache(long maxBytes, MeterRegistry meters) {
    maxResponseBytes = Math.min(maxBytes / 4, 256 << 20);
    responses =
        CacheBuilder.newBuilder()
            // Each segment would get only its share of the weight.
            .concurrencyLevel(1)
            .expireAfterWrite(TIME_TO_LIVE)
            .maximumWeight(maxBytes)
            .<HashCode, Optional<ByteString>>weigher(
                (_, response) -> ENTRY_OVERHEAD_BYTES + response.map(ByteString::size).orElse(0))
            .build();
    hits = meters.counter("legate.git.fetch.cache.hits");
  }

  /**
   * Writes the response for {@code key}, and runs {@code producer} only if no other request does.
   */
  void write(HashCode key, Task task, OutputStream output, Producer producer) throws IOException {
    try (Reservation reservation = task.newReservation()) {
      Optional<ByteString> response = responses.getIfPresent(key);
      if (response == null) {
        CompletableFuture<Optional<ByteString>> own = new CompletableFuture<>();
        CompletableFuture<Optional<ByteString>> shared = computations.putIfAbsent(key, own);
        if (shared == null) {
          var _ =
              own.thenAccept(result -> responses.put(key, result))
                  .whenComplete((_, _) -> computations.remove(key));
          produce(new SharedResponse(own, reservation, output), producer);
          return;
        }
        response =
            shared
                .exceptionally(_ -> Optional.empty())
                .completeOnTimeout(
                    Optional.empty(), SHARING_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .join();
      }
      if (response.isPresent()) {
        hits.increment();
        // A slow client keeps the response in memory after the cache has dropped it.
        reservation.add(response.get().size());
        copyInBlocks(response.get(), output);
      } else {
        producer.writeTo(output);
      }
    }
  }

  private static void produce(SharedResponse response, Producer producer) throws IOException {
    try {
      producer.writeTo(response);
      response.publish();
    } finally {
      // Has no effect after publish. After a failure it releases the waiters and drops the entry.
      response.future.cancel(false);
      response.stopBuffering();
    }
  }

  /** {@link ByteString#writeTo} would hold a copy of a third of the response for each client. */
  private static void copyInBlocks(ByteString response, OutputStream output) throws IOException {
    byte[] block = new byte[Math.min(response.size(), BLOCK_BYTES)];
    for (int offset = 0; offset < response.size(); offset += block.length) {
      int length = Math.min(block.length, response.size() - offset);
      response.substring(offset, offset + length).copyTo(block, 0);
      output.write(block, 0, length);
    }
  }

  /** Buffers a response, so that a slow first client cannot delay those who wait for it. */
  private final class SharedResponse extends OutputStream {
    private final CompletableFuture<Optional<ByteString>> future;
    private final Reservation reservation;
    private final OutputStream client;
    private ByteString.Output buffer = ByteString.newOutput(4096);
    private boolean buffering = true;

    SharedResponse(
        CompletableFuture<Optional<ByteString>> future,
        Reservation reservation,
        OutputStream client) {
      this.reservation = reservation;
      this.future = future;
      this.client = client;
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      if (!buffering) {
        client.write(bytes, offset, length);
        return;
      }
      reservation.add(length);
      buffer.write(bytes, offset, length);
      if (buffer.size() > maxResponseBytes) {
        future.complete(Optional.empty());
        stopBuffering();
      }
    }

    /** Ends the sharing, because the client must see what has been written. */
    @Override
    public void flush() throws IOException {
      future.complete(Optional.empty());
      stopBuffering();
      client.flush();
    }

    void publish() {
      if (buffering) {
        future.complete(Optional.of(buffer.toByteString()));
      }
    }

    void stopBuffering() throws IOException {
      if (buffering) {
        buffering = false;
        try {
          copyInBlocks(buffer.toByteString(), client);
        } finally {
          buffer = ByteString.newOutput();
          reservation.close();
        }
      }
    }
  }
}
