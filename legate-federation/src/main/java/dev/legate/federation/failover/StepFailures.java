package dev.legate.federation.failover;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the failures of steps that are repeated ten times a second. Thread-safe. */
final class StepFailures {
  private static final Logger logger = LoggerFactory.getLogger(StepFailures.class);

  /** A cut fails the step of every project for one cause, so the key names no step. */
  private final Cache<String, Boolean> loggedCauses =
      Caffeine.newBuilder().expireAfterWrite(Duration.ofMinutes(1)).maximumSize(1000).build();

  /** Warns once a minute for each cause, and returns the reason for the site's status. */
  String recordFailure(String step, RuntimeException failure) {
    String cause = Objects.requireNonNullElseGet(failure.getMessage(), failure::toString);
    String reason = "%s failed, and is repeated: %s".formatted(step, cause);
    if (loggedCauses.asMap().putIfAbsent(cause, true) == null) {
      logger.warn("At this site, {}", reason);
    }
    logger.debug("The cause of the failure of {}", step, failure);
    return reason;
  }
}
