package dev.legate.storage;

/** The term and index of a Raft log entry. */
public record LogPosition(long term, long index) {
  /** The position of a shard that has applied nothing. */
  public static final LogPosition NONE = new LogPosition(0, -1);
}
