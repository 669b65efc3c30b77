package dev.legate.server.auth;

import dev.legate.cluster.concurrent.Deadline;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;

/**
 * Repeats the authorization of one request while its input arrives. A client controls how long its
 * request stays open, and could otherwise complete it long after a revocation.
 */
public final class Revalidator {
  public static final Duration INTERVAL = Duration.ofSeconds(1);

  private final Runnable authorization;
  private Deadline nextCheck = Deadline.after(INTERVAL);

  Revalidator(Runnable authorization) {
    this.authorization = authorization;
  }

  /** Repeats the authorization, which throws its refusal, at most once per {@link #INTERVAL}. */
  public void revalidateIfDue() {
    if (nextCheck.isExpired()) {
      authorization.run();
      nextCheck = Deadline.after(INTERVAL);
    }
  }

  /** Returns a view of {@code input} that calls {@link #revalidateIfDue} after each read. */
  public InputStream wrapInput(InputStream input) {
    return new FilterInputStream(input) {
      @Override
      public int read() throws IOException {
        int value = in.read();
        revalidateIfDue();
        return value;
      }

      @Override
      public int read(byte[] buffer, int offset, int length) throws IOException {
        int count = in.read(buffer, offset, length);
        revalidateIfDue();
        return count;
      }
    };
  }
}
