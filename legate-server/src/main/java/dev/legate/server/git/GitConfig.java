package dev.legate.server.git;

import static com.google.common.base.Preconditions.checkArgument;

import dev.legate.storage.admission.AdmissionConfig;
import java.time.Duration;

/**
 * Limits on the requests of one node.
 *
 * @param maxRequestsPerUser requests of one user in progress, beyond which more are refused
 * @param bulkThreads processors that long computations may use together
 * @param targetUtilization fraction of the processors up to which no work is slowed or refused
 * @param queueTimeout how long a request waits for memory, or for a slot
 * @param cacheBytes heap for ref advertisements and for responses to repeated fetches
 */
public record GitConfig(
    int maxRequestsPerUser,
    int bulkThreads,
    double targetUtilization,
    Duration queueTimeout,
    long cacheBytes) {
  public GitConfig {

    checkPositive("maxRequestsPerUser", maxRequestsPerUser);
    checkPositive("bulkThreads", bulkThreads);
    checkArgument(
        targetUtilization > 0 && targetUtilization <= 1,
        "targetUtilization=%s must be above 0 and at most 1",
        targetUtilization);
  }

  public static GitConfig defaults() {
    AdmissionConfig admission = AdmissionConfig.defaults();
    return new GitConfig(
        admission.maxRequestsPerUser(),
        admission.maxPacedProcessors(),
        admission.targetUtilization(),
        admission.queueTimeout(),
        Runtime.getRuntime().maxMemory() / 8);
  }

  public AdmissionConfig toAdmissionConfig() {
    AdmissionConfig defaults = AdmissionConfig.defaults();
    return new AdmissionConfig(
        defaults.memoryBytes(),
        maxRequestsPerUser,
        bulkThreads,
        targetUtilization,
        queueTimeout,
        defaults.stallTimeout());
  }

  private static void checkPositive(String name, int value) {
    checkArgument(value > 0, "%s=%s must be positive", name, value);
  }
}
