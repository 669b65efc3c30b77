package dev.legate.server.git;

import static com.google.common.base.Preconditions.checkArgument;

import dev.legate.storage.cpu.CpuScheduler;
import java.time.Duration;

/**
 * Limits on the Git requests of one node.
 *
 * @param maxRequests pushes and fetches in progress, beyond which more are refused
 * @param maxRequestsPerUser the same limit for one user
 * @param bulkThreads processors that long computations may use together
 * @param targetUtilization fraction of the processors beyond which long computations and floods are
 *     slowed while other users are active
 * @param maxClones clones in progress; each holds memory for its objects
 * @param queueTimeout how long a clone waits to become one of them
 * @param cacheBytes heap for ref advertisements and for responses to repeated fetches
 */
public record GitConfig(
    int maxRequests,
    int maxRequestsPerUser,
    int bulkThreads,
    double targetUtilization,
    int maxClones,
    Duration queueTimeout,
    long cacheBytes) {
  public GitConfig {
    checkPositive("maxRequests", maxRequests);
    checkPositive("maxRequestsPerUser", maxRequestsPerUser);
    checkPositive("bulkThreads", bulkThreads);
    checkArgument(
        targetUtilization > 0 && targetUtilization <= 1,
        "targetUtilization=%s must be above 0 and at most 1",
        targetUtilization);
    checkPositive("maxClones", maxClones);
  }

  public static GitConfig defaults() {
    Runtime runtime = Runtime.getRuntime();
    return new GitConfig(
        1024,
        128,
        runtime.availableProcessors(),
        CpuScheduler.DEFAULT_TARGET_UTILIZATION,
        32,
        Duration.ofSeconds(60),
        runtime.maxMemory() / 8);
  }

  private static void checkPositive(String name, int value) {
    checkArgument(value > 0, "%s=%s must be positive", name, value);
  }
}
