package dev.legate.server.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.ConsoleAppender;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Collects the lines of requests for a tenth of a second, and writes any other line at once. A
 * write costs a request's virtual thread a system call, and wakes a spare carrier thread.
 */
public final class BufferedConsoleAppender extends ConsoleAppender<ILoggingEvent> {
  private static final String REQUEST_MESSAGE = "request";
  private static final int BUFFER_BYTES = 64 << 10;
  private static final Executor DELAYED_EXECUTOR =
      CompletableFuture.delayedExecutor(100, MILLISECONDS);

  private final AtomicBoolean flushScheduled = new AtomicBoolean();
  private volatile OutputStream buffer = OutputStream.nullOutputStream();

  @Override
  public void start() {
    setImmediateFlush(false);
    super.start();
    Runtime.getRuntime().addShutdownHook(new Thread(this::flushBuffer));
  }

  @Override
  public void setOutputStream(OutputStream console) {
    buffer = new BufferedOutputStream(console, BUFFER_BYTES);
    super.setOutputStream(buffer);
  }

  @Override
  protected void subAppend(ILoggingEvent event) {
    super.subAppend(event);
    if (!REQUEST_MESSAGE.equals(event.getMessage())) {
      flushBuffer();
    } else if (flushScheduled.compareAndSet(false, true)) {
      DELAYED_EXECUTOR.execute(() -> {
        flushScheduled.set(false);
        flushBuffer();
      });
    }
  }

  private void flushBuffer() {
    try {
      buffer.flush();
    } catch (IOException e) {
      addError("Cannot write the log", e);
    }
  }
}
