package dev.legate.server.git;

import static com.google.common.util.concurrent.Uninterruptibles.tryAcquireUninterruptibly;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.server.http.DownloadLimiter;
import dev.legate.storage.cpu.CpuScheduler;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;

/**
 * Bounds the memory that pushes and fetches hold, by limiting their number. {@link CpuScheduler}
 * shares the processors between them.
 */
final class AdmissionControl {
  private final GitConfig config;
  private final Semaphore requests;
  private final Multiset<String> requestsByUser = ConcurrentHashMultiset.create();
  private final Semaphore clones;
  private final LoadingCache<String, Semaphore> clonesByUser;
  private final Counter refusals;

  AdmissionControl(GitConfig config, MeterRegistry meters) {
    this.config = config;
    requests = new Semaphore(config.maxRequests());
    clones = new Semaphore(config.maxClones(), /* fair= */ true);
    int maxClonesPerUser = DownloadLimiter.computeUserLimit(config.maxClones());
    clonesByUser =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .weakValues()
            .build(_ -> new Semaphore(maxClonesPerUser, /* fair= */ true));
    refusals = meters.counter("legate.git.admission.refusals");
    Gauge.builder(
            "legate.git.requests.active", () -> config.maxRequests() - requests.availablePermits())
        .register(meters);
    Gauge.builder("legate.git.clones.queued", clones::getQueueLength).register(meters);
  }

  /** Admits a request of the user {@code login}, or refuses it without waiting. */
  Transfer admit(String login) {
    if (requestsByUser.add(login, 1) >= config.maxRequestsPerUser()) {
      requestsByUser.remove(login);
      throw refuse(
          "%s has %d Git requests in progress, which is the limit"
              .formatted(login, config.maxRequestsPerUser()));
    }
    if (!requests.tryAcquire()) {
      requestsByUser.remove(login);
      throw refuse(
          "the server has %d Git requests in progress, which is the limit"
              .formatted(config.maxRequests()));
    }
    return new Transfer(login);
  }

  private RefusedException refuse(String reason) {
    refusals.increment();
    return new RefusedException(Code.OVERLOADED, reason + "; try again shortly");
  }

  /** One admitted request, confined to its thread. */
  final class Transfer implements AutoCloseable {
    private final String login;
    private final List<Semaphore> clonePermits = new ArrayList<>();

    private Transfer(String login) {
      this.login = login;
    }

    /**
     * Waits for one of the {@link GitConfig#maxClones} permits, and is refused after {@link
     * GitConfig#queueTimeout}.
     */
    void admitClone() {
      long deadlineNanos = System.nanoTime() + config.queueTimeout().toNanos();
      for (Semaphore permits : List.of(clonesByUser.get(login), clones)) {
        if (!tryAcquireUninterruptibly(
            permits, Duration.ofNanos(deadlineNanos - System.nanoTime()))) {
          throw refuse(
              permits.equals(clones)
                  ? "the server has %d clones in progress, which is the limit"
                      .formatted(config.maxClones())
                  : "earlier clones of %s are still in progress".formatted(login));
        }
        clonePermits.add(permits);
      }
    }

    @Override
    public void close() {
      clonePermits.forEach(Semaphore::release);
      requests.release();
      requestsByUser.remove(login);
    }
  }
}
