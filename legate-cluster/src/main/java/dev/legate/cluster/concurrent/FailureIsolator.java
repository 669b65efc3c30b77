package dev.legate.cluster.concurrent;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cluster.rpc.RpcException;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the failure of one item, such as a record or a review, from stopping a consumer of the log.
 */
public final class FailureIsolator {
  private static final Logger logger = LoggerFactory.getLogger(FailureIsolator.class);

  private final String consumer;
  private final Counter failures;

  /** The work on one item. */
  public interface Task {
    void run() throws IOException;
  }

  /** How a task ended. */
  public enum Result {
    SUCCEEDED,
    /** A node or a site was unavailable, so the task should be repeated. */
    POSTPONED,
    /** A repetition would probably fail too. The failure has been logged and counted. */
    FAILED
  }

  public FailureIsolator(String consumer, MeterRegistry meters) {
    this.consumer = consumer;
    this.failures = meters.counter("legate.consumer.failures", "consumer", consumer);
  }

  /** Runs {@code task}. {@code item} identifies its subject in the log. */
  @CanIgnoreReturnValue
  public Result runTask(Object item, Task task) {
    try {
      task.run();
      return Result.SUCCEEDED;
    } catch (IOException | RuntimeException | StackOverflowError e) {
      if (isTransient(e) || Thread.currentThread().isInterrupted()) {
        logger.debug("Consumer postponed an item: consumer={}, item={}", consumer, item, e);
        return Result.POSTPONED;
      }
      failures.increment();
      logger.warn("Consumer failed on an item: consumer={}, item={}", consumer, item, e);
      return Result.FAILED;
    }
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
