package dev.legate.storage.admission;

import java.util.function.Supplier;

/**
 * Reserves for what a task derives from stored data, so that no handler can omit to. Storage
 * reports each row and each Git object before it is decoded.
 *
 * <p>The estimate has an upper bound, because a long scan retains little of what it reads. So it
 * limits how many large computations run at once. Each must bound its own memory, by paging,
 * streaming or reserving.
 */
public interface WorkingSet {
  WorkingSet UNTRACKED = new WorkingSet() {};

  default void addRow(int byteCount) {}

  default void addObject(long byteCount) {}

  /** Accounts for what a walk retains of a commit that it has loaded. */
  default void addCommit(long byteCount) {}

  /** Accounts for the paths that a walk may collect from a tree that it has loaded. */
  default void addTree(long byteCount) {}

  /** Reserves for a result that the task keeps. Unlike the estimate, this has no upper bound. */
  default void reserveResult(long byteCount) {}

  /** Like {@link #reserveResult}, for one step of the task. Only the largest step counts. */
  default void reserveTemporary(long byteCount) {}

  /** Declares that the task holds a few objects at a time, so that only the largest one counts. */
  default void assumeStreaming() {}

  /** Runs {@code step}, whose result retains next to nothing of what it reads. */
  default <T> T runTransientStep(Supplier<T> step) {
    return step.get();
  }

  /** Declares that the task holds nothing more of what it has read. */
  default void clear() {}
}
