package dev.legate.storage.admission;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;

/**
 * One request or background job, confined to the thread that started it.
 *
 * <p>Every method that reserves memory may wait for it, and throws {@code RefusedException} if the
 * wait times out or the task needs more than one task can ever get.
 */
public interface Task extends AutoCloseable {
  /** The task of a thread that {@link Admission} does not limit, such as Raft's. */
  Task UNLIMITED = new Task() {};

  /** Sends something to the client. */
  interface Write {
    void run() throws IOException;
  }

  /**
   * Accounts for the processor time since the last checkpoint, and may sleep. A computation should
   * call it at least once a millisecond.
   */
  default void checkpoint() {}

  /** Lets the next request start, because this one now waits for another node. */
  default void releaseSlot() {}

  /** Returns an empty reservation, which ends with this task at the latest. */
  default Reservation newReservation() {
    return new Reservation(_ -> {});
  }

  /** Returns the estimate of the heap that this task holds for the stored data that it has read. */
  default WorkingSet getWorkingSet() {
    return WorkingSet.UNTRACKED;
  }

  /** Wraps a client's stream. It fails if the client stalls while others wait for memory. */
  default InputStream watchInput(InputStream client) {
    return client;
  }

  /** Like {@link #watchInput}. */
  default OutputStream watchOutput(OutputStream client) {
    return client;
  }

  /** Runs {@code keepalive} whenever a computation leaves the client without traffic for long. */
  default void setKeepalive(@Nullable Write keepalive) {}

  /**
   * Makes a later lack of memory an {@code OutcomeUnknownException}, because a refusal promises
   * that the request has had no effect.
   */
  default void beginWrite() {}

  /** Has the next {@link #beginCommand} act as {@link #beginWrite}. */
  default void expectWrite() {}

  /** Precedes each command, and each call that may write elsewhere. */
  default void beginCommand() {}

  /** Records that a command of this task has been committed. */
  default void recordEffect() {}

  /**
   * Returns an action that undoes the later calls of {@link #beginWrite}, {@link #beginCommand} and
   * {@link #recordEffect}. It may run only if those commands were refused, or only moved a lease.
   */
  default Runnable saveWriteState() {
    return () -> {};
  }

  default boolean hasEffect() {
    return false;
  }

  /** Runs {@code action} when this task ends, or at once if it is {@link #UNLIMITED}. */
  default void runOnClose(Runnable action) {
    action.run();
  }

  /** Releases all memory of this task. */
  @Override
  default void close() {}
}
