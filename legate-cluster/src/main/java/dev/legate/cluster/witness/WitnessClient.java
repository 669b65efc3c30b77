package dev.legate.cluster.witness;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;

/** Accesses the witness on one thread, so that a hanging file system blocks no other. */
final class WitnessClient implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  @FunctionalInterface
  interface Query<T> {
    T run(WitnessDirectory directory) throws IOException;
  }

  @FunctionalInterface
  interface Update {
    void run(WitnessDirectory directory) throws IOException;
  }

  private final Optional<WitnessDirectory> directory;
  private final ExecutorService executor =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("witness-io").factory());

  WitnessClient(Optional<WitnessDirectory> directory) {
    this.directory = directory;
  }

  boolean isConfigured() {
    return directory.isPresent();
  }

  /** Throws {@link RefusedException} if the witness is not configured, fails or does not answer. */
  @CanIgnoreReturnValue
  <T> T query(Query<T> query) {
    return query(query, TIMEOUT);
  }

  @CanIgnoreReturnValue
  private <T> T query(Query<T> query, Duration timeout) {
    WitnessDirectory witness =
        directory.orElseThrow(() ->
            new RefusedException(
                Refusal.Code.INVALID,
                "this site has no witness; set cluster.witnessDirectory on all of its nodes"));
    Future<T> result = executor.submit(() -> query.run(witness));
    try {
      return requireNonNull(
          Uninterruptibles.getUninterruptibly(result, timeout.toMillis(), MILLISECONDS));
    } catch (ExecutionException | TimeoutException e) {
      result.cancel(/* mayInterruptIfRunning= */ false);
      throw new RefusedException(
          Refusal.Code.UNAVAILABLE, witness.describeFailure(requireNonNullElse(e.getCause(), e)));
    }
  }

  void update(Update update) {
    update(update, TIMEOUT);
  }

  void update(Update update, Duration timeout) {
    query(
        witness -> {
          update.run(witness);
          return true;
        },
        timeout);
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }
}
