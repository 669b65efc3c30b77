package dev.legate.federation.link;

import com.google.common.base.Stopwatch;
import dev.legate.federation.site.Blocking;
import java.time.Duration;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Makes threads wait for room in an {@link AdaptiveWindow}. The flow that will have sent the least
 * goes first, so a large transfer cannot delay small ones.
 */
public final class SendWindow {
  /** A sequence of requests, such as the files of one call. One thread sends at a time. */
  public static final class Flow {
    private final AtomicLong sentBytes = new AtomicLong();
  }

  /** Bytes in flight. Closed exactly once, when the request has ended. */
  @FunctionalInterface
  public interface Permit extends AutoCloseable {
    @Override
    void close();
  }

  private record Waiter(long totalBytes, long ticket) {}

  private final NavigableSet<Waiter> waiters =
      new TreeSet<>(Comparator.comparingLong(Waiter::totalBytes).thenComparingLong(Waiter::ticket));
  private final Stopwatch uptime = Stopwatch.createStarted();
  private final AdaptiveWindow window;
  private long nextTicket;

  SendWindow(AdaptiveWindow window) {
    this.window = window;
  }

  synchronized void setLinkQueueing(boolean queueing) {
    window.setLinkQueueing(queueing);
  }

  /** Waits for the turn of {@code flow}. Every request in flight has a deadline, so this ends. */
  synchronized Permit acquire(Flow flow, long byteCount) {
    Waiter waiter = new Waiter(flow.sentBytes.addAndGet(byteCount), nextTicket++);
    waiters.add(waiter);
    try {
      while (!waiters.first().equals(waiter) || !window.hasRoom(uptime.elapsed().toMillis())) {
        wait();
      }
    } catch (InterruptedException e) {
      throw Blocking.propagateInterrupt(e);
    } finally {
      waiters.remove(waiter);
      notifyAll();
    }
    window.recordRequest(byteCount);
    Stopwatch latency = Stopwatch.createStarted();
    return () -> release(byteCount, latency.elapsed());
  }

  private synchronized void release(long byteCount, Duration latency) {
    window.recordReply(byteCount, latency.toMillis());
    notifyAll();
  }
}
