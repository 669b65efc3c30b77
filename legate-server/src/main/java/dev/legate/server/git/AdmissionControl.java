package dev.legate.server.git;

import static com.google.common.util.concurrent.Uninterruptibles.tryAcquireUninterruptibly;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.FilterInputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.concurrent.Semaphore;

/**
 * Keeps clones, large pushes and a flooding user from delaying small pushes.
 *
 * <p>Virtual threads are never preempted, so a few computing threads would occupy every carrier.
 * Clones, and other transfers after their first mebibyte, therefore take turns on {@link
 * GitConfig#bulkThreads} processors, and give up their turn while they wait for the network.
 */
final class AdmissionControl {
  private static final long BULK_THRESHOLD_BYTES = 1 << 20;

  private final GitConfig config;
  private final Semaphore requests;
  private final Multiset<String> requestsByUser = ConcurrentHashMultiset.create();
  private final Semaphore clones;
  private final Semaphore bulkProcessors;
  private final Counter refusals;

  AdmissionControl(GitConfig config, MeterRegistry meters) {
    this.config = config;
    requests = new Semaphore(config.maxRequests());
    clones = new Semaphore(config.maxClones(), /* fair= */ true);
    bulkProcessors = new Semaphore(config.bulkThreads(), /* fair= */ true);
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
    private long transferredBytes;
    private boolean clone;
    private boolean holdsProcessor;

    private Transfer(String login) {
      this.login = login;
    }

    /**
     * Waits for one of the {@link GitConfig#maxClones} permits, and is refused after {@link
     * GitConfig#queueTimeout}.
     */
    void admitClone() {
      if (!clone) {
        if (!tryAcquireUninterruptibly(clones, config.queueTimeout())) {
          throw refuse(
              "the server has %d clones in progress, which is the limit"
                  .formatted(config.maxClones()));
        }
        clone = true;
      }
      acquireProcessor();
    }

    /** Gives up the processor before a wait. The next metered read or write takes it again. */
    void releaseProcessor() {
      if (holdsProcessor) {
        holdsProcessor = false;
        bulkProcessors.release();
      }
    }

    InputStream meter(InputStream input) {
      return new FilterInputStream(input) {
        @Override
        public int read(byte[] buffer, int offset, int length) throws IOException {
          releaseProcessor();
          int count = in.read(buffer, offset, length);
          resumeAfterTransfer(count);
          return count;
        }
      };
    }

    OutputStream meter(OutputStream output) {
      return new FilterOutputStream(output) {
        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
          releaseProcessor();
          out.write(bytes, offset, length);
          resumeAfterTransfer(length);
        }

        @Override
        public void flush() throws IOException {
          releaseProcessor();
          out.flush();
          resumeAfterTransfer(0);
        }
      };
    }

    @Override
    public void close() {
      releaseProcessor();
      if (clone) {
        clones.release();
      }
      requests.release();
      requestsByUser.remove(login);
    }

    private void resumeAfterTransfer(int byteCount) {
      transferredBytes += byteCount;
      if (clone || transferredBytes > BULK_THRESHOLD_BYTES) {
        acquireProcessor();
      }
    }

    private void acquireProcessor() {
      if (!holdsProcessor) {
        bulkProcessors.acquireUninterruptibly();
        holdsProcessor = true;
      }
    }
  }
}
