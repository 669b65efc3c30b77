package dev.legate.storage.admission;

import java.time.Duration;

/**
 * The limits that {@link Admission} enforces.
 *
 * @param memoryBytes heap that all requests and jobs may reserve together
 * @param maxRequestsPerUser requests of one user in progress, beyond which more are refused
 * @param maxPacedProcessors processors that paced work may use even on an idle node
 * @param targetUtilization fraction of all processors up to which no work is slowed or refused
 * @param queueTimeout how long a request waits for memory, or for a slot
 * @param stallTimeout how long a client may transfer almost nothing while others wait for memory
 */
public record AdmissionConfig(
    long memoryBytes,
    int maxRequestsPerUser,
    int maxPacedProcessors,
    double targetUtilization,
    Duration queueTimeout,
    Duration stallTimeout) {

  /** Returns how long the server leaves a client without traffic. */
  Duration keepaliveInterval() {
    return stallTimeout.multipliedBy(3);
  }

  /** Leaves half of the heap to the caches, replication and the garbage collector. */
  public static AdmissionConfig defaults() {
    Runtime runtime = Runtime.getRuntime();
    return new AdmissionConfig(
        runtime.maxMemory() / 2,
        1024,
        runtime.availableProcessors(),
        0.6,
        Duration.ofSeconds(60),
        Duration.ofSeconds(5));
  }
}
