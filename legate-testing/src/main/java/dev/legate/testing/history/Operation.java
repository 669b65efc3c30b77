package dev.legate.testing.history;

/**
 * One request of one client. Times are nanoseconds since the start of the run, on one clock.
 *
 * @param endpoint the node that took the request, or the site for its load balancer
 * @param error what the client was told, unless the request was acknowledged
 */
record Operation<A extends Action>(
    String site,
    String endpoint,
    Client client,
    String project,
    long startNanos,
    long endNanos,
    A action,
    Outcome outcome,
    String error) {

  boolean wasAcknowledged() {
    return outcome == Outcome.ACKNOWLEDGED;
  }

  boolean wasRefused() {
    return outcome == Outcome.REFUSED || outcome == Outcome.UNAVAILABLE;
  }

  boolean endedBefore(Operation<?> other) {
    return endNanos < other.startNanos;
  }

  /** Returns whether {@code read} must observe the effect of this operation. */
  boolean mustBeVisibleTo(Operation<?> read) {
    return wasAcknowledged() && site.equals(read.site) && endedBefore(read);
  }

  Operation<A> withOutcome(Outcome other) {
    return new Operation<>(
        site, endpoint, client, project, startNanos, endNanos, action, other, error);
  }

  <K> ProjectKey<K> qualify(K key) {
    return new ProjectKey<>(project, key);
  }
}
