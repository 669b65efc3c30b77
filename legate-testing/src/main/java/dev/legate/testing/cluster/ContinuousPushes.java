package dev.legate.testing.cluster;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.testing.client.PackBuilder;
import dev.legate.testing.client.PushReport;
import dev.legate.testing.client.RefCommand;
import dev.legate.testing.client.SmartHttpClient;
import dev.legate.testing.client.SyntheticCommit;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/** Pushes new commits without pause: one branch for each combination of endpoint and project. */
public final class ContinuousPushes implements AutoCloseable {
  private static final Duration THINK_TIME = Duration.ofMillis(50);

  private final List<Pusher> pushers = new ArrayList<>();
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final AtomicLong slowestNanos = new AtomicLong();
  private final AtomicLong pushCount = new AtomicLong();
  private final Queue<Exception> failures = new ConcurrentLinkedQueue<>();
  private volatile boolean stopped;

  public ContinuousPushes(
      List<? extends Endpoint> endpoints, TestUser user, List<TestProject> projects) {
    for (Endpoint endpoint : endpoints) {
      projects.forEach(project -> pushers.add(new Pusher(endpoint, user, project)));
    }
    pushers.forEach(pusher -> executor.execute(pusher::pushUntilStopped));
  }

  /** Returns once each branch has taken a push that began after this call. Throws if any failed. */
  public void awaitProgress() {
    pushers.forEach(pusher -> pusher.completions.drainPermits());
    for (Pusher pusher : pushers) {
      while (!Uninterruptibles.tryAcquireUninterruptibly(pusher.completions, 2, THINK_TIME)) {
        requireNoFailure();
      }
    }
  }

  /** Returns the duration of the slowest push since the previous call. */
  @CanIgnoreReturnValue
  public Duration takeSlowestDuration() {
    return Duration.ofNanos(slowestNanos.getAndSet(0));
  }

  public long getPushCount() {
    return pushCount.get();
  }

  /** Stops, and throws unless every push succeeded and each endpoint has the last commits. */
  public void stopAndVerify(List<? extends Endpoint> endpoints) throws IOException {
    close();
    requireNoFailure();
    for (Endpoint endpoint : endpoints) {
      for (Pusher pusher : pushers) {
        ObjectId actualId =
            endpoint.smartHttp(pusher.user, pusher.project).listRefs(pusher.ref).get(pusher.ref);
        checkState(
            pusher.tipId.equals(actualId),
            "%s has %s at %s, expected %s",
            endpoint.name(),
            pusher.ref,
            actualId,
            pusher.tipId);
      }
    }
  }

  @Override
  public void close() {
    stopped = true;
    executor.close();
  }

  private void requireNoFailure() {
    if (!failures.isEmpty()) {
      throw new IllegalStateException(failures.size() + " pushes failed", failures.peek());
    }
  }

  private final class Pusher {
    private final String ref = "refs/heads/load-" + UUID.randomUUID();
    private final Semaphore completions = new Semaphore(0);
    private final TestUser user;
    private final TestProject project;
    private final SmartHttpClient client;
    private @Nullable SyntheticCommit tip;
    private ObjectId tipId = ObjectId.zeroId();

    Pusher(Endpoint endpoint, TestUser user, TestProject project) {
      this.user = user;
      this.project = project;
      client = endpoint.smartHttp(user, project);
    }

    void pushUntilStopped() {
      try {
        while (!stopped) {
          pushCommit();
          completions.release();
          Uninterruptibles.sleepUninterruptibly(THINK_TIME);
        }
      } catch (IOException | RuntimeException e) {
        failures.add(e);
      }
    }

    private void pushCommit() throws IOException {
      byte[] content = new byte[2048];
      ThreadLocalRandom.current().nextBytes(content);
      PackBuilder pack = new PackBuilder();
      SyntheticCommit commit =
          tip == null
              ? SyntheticCommit.createRoot(pack, "data", content, "Add data")
              : tip.createChild(pack, "data", content, "Update data");
      long startNanos = System.nanoTime();
      ObjectId advertisedId = client.listRefsForPush().getOrDefault(ref, ObjectId.zeroId());
      checkState(advertisedId.equals(tipId), "%s is at %s, expected %s", ref, advertisedId, tipId);
      PushReport report = client.push(new RefCommand(ref, tipId, commit.id()), pack.build());
      checkState(report.isAcknowledged(), "The push was not acknowledged: %s", report);
      slowestNanos.accumulateAndGet(System.nanoTime() - startNanos, Math::max);
      pushCount.incrementAndGet();
      tip = commit;
      tipId = commit.id();
    }
  }
}
