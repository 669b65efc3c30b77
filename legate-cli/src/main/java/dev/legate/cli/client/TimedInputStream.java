package dev.legate.cli.client;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.SimpleTimeLimiter;
import com.google.common.util.concurrent.TimeLimiter;
import dev.legate.storage.io.BlockInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeoutException;

/** Gives each read a timeout, which the JDK's HTTP client lacks for the body of a response. */
final class TimedInputStream extends BlockInputStream {
  private static final TimeLimiter LIMITER =
      SimpleTimeLimiter.create(Executors.newVirtualThreadPerTaskExecutor());

  private final InputStream source;
  private final Duration timeout;

  TimedInputStream(InputStream source, Duration timeout) {
    this.source = source;
    this.timeout = timeout;
  }

  @Override
  protected int readBlock(byte[] target, int offset, int length) throws IOException {
    try {
      return requireNonNull(
          LIMITER.callWithTimeout(() -> source.read(target, offset, length), timeout));
    } catch (TimeoutException e) {
      throw new IOException("The server sent nothing within timeout=" + timeout, e);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("The read was interrupted", e);
    }
  }

  @Override
  public void close() throws IOException {
    source.close();
  }
}
