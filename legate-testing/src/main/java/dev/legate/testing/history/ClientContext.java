package dev.legate.testing.history;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.legate.testing.cluster.Endpoint;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.locks.Lock;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** The random choices of one simulated user, who works at {@code site}. Not thread-safe. */
record ClientContext(
    Workspace workspace, Recorder recorder, TestSite site, RandomGenerator random) {
  private static final int LOAD_BALANCER_PERCENT = 50;
  private static final int MAX_ATTEMPTS = 3;
  private static final Duration MEAN_REPEAT_DELAY = Duration.ofMillis(300);

  /** Returns a context at {@code otherSite} with its own random generator. */
  ClientContext forkAt(TestSite otherSite) {
    return new ClientContext(
        workspace, recorder, otherSite, new SplittableRandom(random.nextLong()));
  }

  /** Connects to the load balancer or directly to any node, whether or not it is ready. */
  ClientSession openSession(TestProject project) {
    List<TestNode> nodes = workspace.membership().getMembers(site).nodes();
    Endpoint endpoint = drawPercent(LOAD_BALANCER_PERCENT) ? site : drawElement(nodes);
    return new ClientSession(workspace, recorder, site.name(), endpoint, Client.BUILT_IN, project);
  }

  /**
   * Repeats a request that has no definite outcome, and some acknowledged ones. Returns whether any
   * attempt was acknowledged.
   */
  boolean sendWithRepeats(Supplier<Operation<?>> sendAttempt) {
    if (!workspace.hasShortRetention()) {
      return sendAttempts(sendAttempt, Long.MAX_VALUE);
    }
    // A pause of the clients must not delay a repeat beyond the deadline.
    Lock lock = workspace.requestLock().readLock();
    lock.lock();
    try {
      return sendAttempts(
          sendAttempt, recorder.getElapsedNanos() + ShortRetention.MAX_REPEAT_DELAY.toNanos());
    } finally {
      lock.unlock();
    }
  }

  private boolean sendAttempts(Supplier<Operation<?>> sendAttempt, long deadlineNanos) {
    boolean wasAcknowledged = false;
    for (int index = 0;
        index < MAX_ATTEMPTS && recorder.getElapsedNanos() < deadlineNanos;
        index++) {
      Operation<?> attempt = sendAttempt.get();
      wasAcknowledged |= attempt.wasAcknowledged();
      if (attempt.outcome() == Outcome.REFUSED || (attempt.wasAcknowledged() && drawPercent(90))) {
        break;
      }
      if (!attempt.wasAcknowledged()) {
        sleepAround(MEAN_REPEAT_DELAY);
      }
    }
    return wasAcknowledged;
  }

  /** Sleeps for an exponentially distributed time. */
  void sleepAround(Duration mean) {
    Uninterruptibles.sleepUninterruptibly(
        Duration.ofNanos((long) (random.nextExponential() * mean.toNanos())));
  }

  TestProject drawProject() {
    return drawElement(workspace.projects());
  }

  TestSite drawSite() {
    return drawElement(workspace.cluster().sites());
  }

  boolean drawPercent(int percent) {
    return random.nextInt(100) < percent;
  }

  <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  byte[] drawBytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  /** Returns 40 hexadecimal digits. */
  String drawUniqueName() {
    return HexFormat.of().formatHex(drawBytes(20));
  }
}
