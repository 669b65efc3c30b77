package dev.legate.federation.link;

import static java.util.Objects.requireNonNull;

import dev.legate.federation.site.Tasks;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Limits the rate of requests and the bytes in flight. Urgent flows share half of the rate. In each
 * half, the flow that will have sent the least goes first, so a large project cannot delay small
 * ones.
 */
public final class SendWindow {
  /** A sequence of requests, such as one project's backlog. One thread sends at a time. */
  public static final class Flow {
    private volatile boolean urgent;
    private final AtomicLong sentBytes = new AtomicLong();
  }

  /** Bytes in flight. Closed exactly once, when the request has ended. */
  @FunctionalInterface
  public interface Permit extends AutoCloseable {
    Permit UNLIMITED = () -> {};

    @Override
    void close();
  }

  private record Waiter(Flow flow, boolean urgent, long totalBytes, long ticket, Condition turn) {}

  private static final Comparator<Waiter> LEAST_SENT_FIRST =
      Comparator.comparingLong(Waiter::totalBytes).thenComparingLong(Waiter::ticket);

  /** Bounds what one half can catch up after the other had the window to itself. */
  private static final long MAX_LEAD_BYTES = 2 << 20;

  private final ReentrantLock lock = new ReentrantLock();
  private final NavigableSet<Waiter> urgentQueue = new TreeSet<>(LEAST_SENT_FIRST);
  private final NavigableSet<Waiter> ordinaryQueue = new TreeSet<>(LEAST_SENT_FIRST);
  private final Map<Flow, Waiter> waitersByFlow = new HashMap<>();
  private long bytesPerSecond;
  private long windowBytes;
  private final AtomicLong inFlightBytes = new AtomicLong();
  private long nextTicket;
  private long urgentLeadBytes;
  private long nextSendNanos = System.nanoTime();

  SendWindow(long bytesPerSecond, long windowBytes) {
    this.bytesPerSecond = bytesPerSecond;
    this.windowBytes = windowBytes;
  }

  long getInFlightBytes() {
    return inFlightBytes.get();
  }

  void setLimits(long bytesPerSecond, long windowBytes) {
    update(() -> {
      this.bytesPerSecond = bytesPerSecond;
      this.windowBytes = windowBytes;
    });
  }

  /** Changes the priority of {@code flow}, also for a request that is already waiting. */
  void setUrgent(Flow flow, boolean urgent) {
    if (flow.urgent == urgent) {
      return;
    }
    update(() -> {
      flow.urgent = urgent;
      Waiter waiter = waitersByFlow.get(flow);
      if (waiter != null) {
        dequeue(flow);
        enqueue(flow, waiter.totalBytes(), waiter.turn());
      }
    });
  }

  /** Waits for the turn of {@code flow}. Every request in flight has a deadline, so this ends. */
  Permit acquire(Flow flow, long byteCount) {
    lock.lock();
    try {
      Condition turn = lock.newCondition();
      enqueue(flow, flow.sentBytes.get() + byteCount, turn);
      while (true) {
        long delayNanos = nextSendNanos - System.nanoTime();
        // A request larger than the window goes alone.
        boolean fits = getInFlightBytes() == 0 || byteCount <= windowBytes - getInFlightBytes();
        if (!selectQueue().first().flow().equals(flow) || !fits) {
          turn.await();
        } else if (delayNanos > 0) {
          long _ = turn.awaitNanos(delayNanos);
        } else {
          return admit(flow, byteCount);
        }
      }
    } catch (InterruptedException e) {
      throw Tasks.propagateInterrupt(e);
    } finally {
      dequeue(flow);
      signalFirstWaiter();
      lock.unlock();
    }
  }

  private Permit admit(Flow flow, long byteCount) {
    // Up to this much unused time carries over, since timers fire late.
    long earliestNanos = System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(20);
    nextSendNanos =
        Math.max(nextSendNanos, earliestNanos) + (long) (byteCount * 1e9 / bytesPerSecond);
    inFlightBytes.addAndGet(byteCount);
    flow.sentBytes.addAndGet(byteCount);
    urgentLeadBytes =
        Math.clamp(
            urgentLeadBytes + (flow.urgent ? byteCount : -byteCount),
            -MAX_LEAD_BYTES,
            MAX_LEAD_BYTES);
    return () -> update(() -> inFlightBytes.addAndGet(-byteCount));
  }

  private void enqueue(Flow flow, long totalBytes, Condition turn) {
    Waiter waiter = new Waiter(flow, flow.urgent, totalBytes, nextTicket++, turn);
    waitersByFlow.put(flow, waiter);
    (waiter.urgent() ? urgentQueue : ordinaryQueue).add(waiter);
  }

  private void dequeue(Flow flow) {
    Waiter waiter = requireNonNull(waitersByFlow.remove(flow));
    (waiter.urgent() ? urgentQueue : ordinaryQueue).remove(waiter);
  }

  private NavigableSet<Waiter> selectQueue() {
    boolean urgentTurn =
        ordinaryQueue.isEmpty() || (!urgentQueue.isEmpty() && urgentLeadBytes <= 0);
    return urgentTurn ? urgentQueue : ordinaryQueue;
  }

  private void update(Runnable change) {
    lock.lock();
    try {
      change.run();
      signalFirstWaiter();
    } finally {
      lock.unlock();
    }
  }

  private void signalFirstWaiter() {
    NavigableSet<Waiter> queue = selectQueue();
    if (!queue.isEmpty()) {
      queue.first().turn().signal();
    }
  }
}
