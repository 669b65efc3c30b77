package dev.legate.server.git;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.hash.HashCode;
import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** Lets identical fetches, such as those of many CI jobs for one commit, share one computation. */
final class ResponseCache {
  private static final Duration TIME_TO_LIVE = Duration.ofSeconds(30);
  private static final int ENTRY_OVERHEAD_BYTES = 256;
  private static final int BLOCK_BYTES = 64 << 10;

  @FunctionalInterface
  interface Producer {
    void writeTo(OutputStream output) throws IOException;
  }

  /** An empty value marks a response that is too large to keep. */
  private final AsyncCache<HashCode, Optional<ByteString>> responses;

  private final long maxResponseBytes;
  private final Counter hits;

  /** Bytes that responses in progress may still buffer. */
  private final AtomicLong bufferBudget;

  ResponseCache(long maxBytes, MeterRegistry meters) {
    maxResponseBytes = Math.min(maxBytes / 4, 256 << 20);
    responses =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .expireAfterWrite(TIME_TO_LIVE)
            .maximumWeight(maxBytes)
            .<HashCode, Optional<ByteString>>weigher(
                (_, response) -> ENTRY_OVERHEAD_BYTES + response.map(ByteString::size).orElse(0))
            .buildAsync();
    bufferBudget = new AtomicLong(maxBytes);
    hits = meters.counter("legate.git.fetch.cache.hits");
  }

  /**
   * Writes the response for {@code key}, and runs {@code producer} only if no other request does.
   */
  void write(HashCode key, OutputStream output, Producer producer) throws IOException {
    CompletableFuture<Optional<ByteString>> own = new CompletableFuture<>();
    CompletableFuture<Optional<ByteString>> shared = responses.asMap().putIfAbsent(key, own);
    if (shared == null) {
      produce(own, output, producer);
      return;
    }
    Optional<ByteString> response = shared.exceptionally(_ -> Optional.empty()).join();
    if (response.isPresent()) {
      hits.increment();
      copyInBlocks(response.get(), output);
    } else {
      producer.writeTo(output);
    }
  }

  private void produce(
      CompletableFuture<Optional<ByteString>> future, OutputStream output, Producer producer)
      throws IOException {
    SharedResponse response = new SharedResponse(future, output);
    try {
      producer.writeTo(response);
      response.publish();
    } finally {
      // Has no effect after publish. After a failure it releases the waiters and drops the entry.
      future.cancel(false);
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
    private final OutputStream client;
    private final ByteString.Output buffer = ByteString.newOutput(4096);
    private boolean buffering = true;

    SharedResponse(CompletableFuture<Optional<ByteString>> future, OutputStream client) {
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
      buffer.write(bytes, offset, length);
      if (bufferBudget.addAndGet(-length) < 0 || buffer.size() > maxResponseBytes) {
        future.complete(Optional.empty());
        stopBuffering();
      }
    }

    @Override
    public void flush() throws IOException {
      if (!buffering) {
        client.flush();
      }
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
          bufferBudget.addAndGet(buffer.size());
          buffer.reset();
        }
      }
    }
  }
}
