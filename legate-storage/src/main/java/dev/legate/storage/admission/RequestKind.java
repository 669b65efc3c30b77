package dev.legate.storage.admission;

import java.time.Duration;

/**
 * Each kind has its own queue. As a node's scheduling delay grows, it exceeds the target of fetches
 * first and that of pushes last, which gives the order in which they yield.
 */
public enum RequestKind {
  /** A push or its advertisement. Its user would rather wait for seconds than repeat it. */
  PUSH("pushes", Duration.ofMillis(20), 16, 8),
  /** A page, a call of the API, or an LFS transfer. */
  OTHER("requests", Duration.ofMillis(10), 8, 1),
  /** A fetch or a clone. */
  FETCH("fetches", Duration.ofMillis(5), 4, 1);

  private final String pluralName;
  final Duration targetDelay;

  /** The concurrency limit of a new JVM, for each processor. */
  final int initialSlotsPerProcessor;

  /** Multiplies the length and the wait at which the queue refuses requests. */
  final int queueScale;

  RequestKind(
      String pluralName, Duration targetDelay, int initialSlotsPerProcessor, int queueScale) {
    this.queueScale = queueScale;
    this.pluralName = pluralName;
    this.targetDelay = targetDelay;
    this.initialSlotsPerProcessor = initialSlotsPerProcessor;
  }

  public String describeOverload() {
    return "the server has more " + pluralName + " than it can serve; try again shortly";
  }
}
