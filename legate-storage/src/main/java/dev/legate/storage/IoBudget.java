package dev.legate.storage;

import com.google.common.util.concurrent.RateLimiter;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;

/** The disk bandwidth that background maintenance may use. */
final class IoBudget {
  private final RateLimiter limiter;

  IoBudget(long bytesPerSecond) {
    limiter = RateLimiter.create((double) bytesPerSecond);
  }

  /** Returns a stream that waits for the budget, and fails if its thread is interrupted. */
  OutputStream throttle(OutputStream output) {
    return new FilterOutputStream(output) {
      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        if (Thread.currentThread().isInterrupted()) {
          throw new InterruptedIOException("Maintenance is stopping");
        }
        limiter.acquire(Math.max(length, 1));
        out.write(bytes, offset, length);
      }
    };
  }
}
