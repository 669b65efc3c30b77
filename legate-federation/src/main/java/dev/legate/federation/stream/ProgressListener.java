package dev.legate.federation.stream;

/** Observes a transfer that precedes a delivery: a file, a snapshot or the parts of a record. */
@FunctionalInterface
public interface ProgressListener {
  /** Reports that the peer has stored the content up to {@code offset}. Retries repeat offsets. */
  void onStored(String contentId, long offset);
}
