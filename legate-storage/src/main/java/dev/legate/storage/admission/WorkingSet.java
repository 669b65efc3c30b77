package dev.legate.storage.admission;

/**
 * Reserves for what a task derives from stored data, so that no handler can omit to. Storage
 * reports each row and each Git object before it is decoded.
 *
 * <p>The estimate has an upper bound, because a long scan retains little of what it reads. So it
 * limits how many large computations run at once. Each must bound its own memory, by paging,
 * streaming or a {@link Reservation}.
 */
public interface WorkingSet {
  WorkingSet UNTRACKED = new WorkingSet() {};

  default void addRow(int byteCount) {}

  default void addObject(long byteCount) {}

  /** Accounts for a node of a commit graph, which a walk retains until it ends. */
  default void addCommit() {}

  /** Declares that the task holds a few objects at a time, so that only the largest one counts. */
  default void assumeStreaming() {}

  /** Declares that the task holds nothing more of what it has read. */
  default void clear() {}
}
