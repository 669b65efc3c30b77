package dev.legate.cluster.concurrent;

import com.google.common.base.Throwables;
import com.google.common.cache.CacheBuilder;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cluster.rpc.RpcException;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ConcurrentMap;
import org.eclipse.jgit.errors.MissingObjectException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the failure of one item, such as a record or a review, from stopping a consumer of the log.
 */
public final class FailureIsolator {
  private static final Logger logger = LoggerFactory.getLogger(FailureIsolator.class);

  private static final Duration READ_RETRY_TIMEOUT = Duration.ofMinutes(5);
  private static final int MAX_UNREADABLE_ITEM_COUNT = 10_000;

  private final Duration readRetryTimeout;

  /** For each item with a read error, when it is given up. */
  private final ConcurrentMap<Object, Deadline> readDeadlines =
      CacheBuilder.newBuilder()
          .maximumSize(MAX_UNREADABLE_ITEM_COUNT)
          .expireAfterAccess(READ_RETRY_TIMEOUT.multipliedBy(2))
          .<Object, Deadline>build()
          .asMap();

  private final String consumer;
  private final Counter failures;

  /** The work on one item. */
  public interface Task {
    void run() throws IOException;
  }

  /** How a task ended. */
  public enum Result {
    SUCCEEDED,
    /** A node, a site or a file was unavailable, so the task should be repeated. */
    POSTPONED,
    /** A repetition would probably fail too. The failure has been logged and counted. */
    FAILED
  }

  public FailureIsolator(String consumer, MeterRegistry meters) {
    this(consumer, meters, READ_RETRY_TIMEOUT);
  }

  FailureIsolator(String consumer, MeterRegistry meters, Duration readRetryTimeout) {
    this.readRetryTimeout = readRetryTimeout;
    this.consumer = consumer;
    this.failures = meters.counter("legate.consumer.failures", "consumer", consumer);
  }

  /** Runs {@code task}. {@code item} identifies its subject in the log. */
  @CanIgnoreReturnValue
  public Result runTask(Object item, Task task) {
    try {
      task.run();
      readDeadlines.remove(item);
      return Result.SUCCEEDED;
    } catch (IOException | RuntimeException | StackOverflowError e) {
      if (isTransient(e) || Thread.currentThread().isInterrupted()) {
        logger.debug("Consumer postponed an item: consumer={}, item={}", consumer, item, e);
        return Result.POSTPONED;
      }
      if (!isReadError(e)) {
        reportFailure(item, e);
        return Result.FAILED;
      }
      Deadline deadline =
          readDeadlines.computeIfAbsent(
              item,
              _ -> {
                reportFailure(item, e);
                return Deadline.after(readRetryTimeout);
              });
      return deadline.isExpired() ? Result.FAILED : Result.POSTPONED;
    }
  }

  private void reportFailure(Object item, Throwable failure) {
    failures.increment();
    logger.warn("Consumer failed on an item: consumer={}, item={}", consumer, item, failure);
  }

  /** A damaged file is repaired from another node, but a pruned object does not return. */
  private static boolean isReadError(Throwable failure) {
    List<Throwable> causes = Throwables.getCausalChain(failure);
    return causes.stream().anyMatch(IOException.class::isInstance)
        && causes.stream().noneMatch(MissingObjectException.class::isInstance);
  }

  private static boolean isTransient(Throwable failure) {
    return switch (failure) {
      case RefusedException refused ->
          switch (refused.getCode()) {
            case INVALID, NOT_FOUND, ALREADY_EXISTS, FORBIDDEN -> false;
            default -> true;
          };
      case OutcomeUnknownException _, RpcException _ -> true;
      default -> false;
    };
  }
}
