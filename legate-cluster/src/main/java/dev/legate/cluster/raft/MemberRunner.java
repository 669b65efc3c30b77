package dev.legate.cluster.raft;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cluster.health.HealthMonitor;
import dev.legate.cluster.proto.RaftEntry;
import dev.legate.storage.scheduler.PeriodicTask;
import dev.legate.storage.scheduler.Scheduler;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the steps of a {@link RaftMember} under a lock, and its writes.
 *
 * <p>A step runs on whichever thread has its input, and that thread also sends the messages. A
 * thread that may block syncs the log too, so a follower acknowledges entries without a hand-off.
 * Only platform threads may call this class: they would queue on the lock behind a virtual thread
 * that waits for a carrier.
 */
final class MemberRunner implements AutoCloseable {
  /** The interval of a task that has work only after a signal. */
  static final Duration IDLE_INTERVAL = Duration.ofDays(1);

  private static final Logger logger = LoggerFactory.getLogger(MemberRunner.class);
  private static final int MAX_SMALL_WRITE_BYTES = 64 << 10;

  /** An {@link IOException} refuses the step's input, and any other one stops the member. */
  interface Step<T> {
    T run(RaftMember member) throws IOException;
  }

  /** Is called outside the lock, and must not block. */
  interface Listener {
    void onStep(MemberState previous, MemberState current, List<RaftMessage> messages);

    void onFailure();
  }

  private interface DiskAccess<T> {
    T run() throws IOException;
  }

  private final RaftMember member;
  private final GroupDirectory directory;
  private final LogStore store;
  private final Listener listener;
  private final HealthMonitor health;
  private final PeriodicTask writer;
  private final ReentrantLock diskLock = new ReentrantLock();
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
  private volatile MemberState state;

  MemberRunner(
      RaftMember member,
      GroupDirectory directory,
      LogStore store,
      Listener listener,
      HealthMonitor health,
      Scheduler scheduler) {
    this.member = member;
    this.directory = directory;
    this.store = store;
    this.listener = listener;
    this.health = health;
    state = member.finishStep(new ArrayList<>());
    writer =
        scheduler.createTask(
            "raft-log-" + directory.groupId(), IDLE_INTERVAL, this::writeInBackground);
  }

  void start() {
    writer.start();
  }

  /** Returns the state after the latest step. Any thread may call this. */
  MemberState getState() {
    return state;
  }

  /** Runs {@code step}, and leaves its write to the log's own thread. */
  @CanIgnoreReturnValue
  <T> T callStep(Step<T> step) throws IOException {
    return callStep(step, /* signalsWriter= */ true);
  }

  /** Like {@link #callStep}, but does nothing once the member has stopped. */
  void runStep(Consumer<RaftMember> step) {
    try {
      callStep(_ -> {
        step.accept(member);
        return true;
      });
    } catch (IOException e) {
      logger.debug("Shard {}: skipping a step", directory.groupId(), e);
    }
  }

  /** Runs {@code step}, and returns once it and all earlier steps are durable. */
  <T> T callStepAndSync(Step<T> step) throws IOException {
    T result = callStep(step, /* signalsWriter= */ false);
    // While a disk hangs, each repeated request would otherwise hold one more thread.
    if (!Uninterruptibles.tryLockUninterruptibly(diskLock, ConsensusNode.CALL_TIMEOUT)) {
      throw new IOException("earlier entries are still being synced");
    }
    try {
      writeChanges();
    } finally {
      diskLock.unlock();
    }
    return result;
  }

  /** Runs {@code step}, and also its write unless that would wait for another one. */
  void runStepAndWrite(Step<?> step) throws IOException {
    callStep(step, /* signalsWriter= */ false);
    if (!diskLock.tryLock()) {
      writer.signal();
      return;
    }
    try {
      writeChanges();
    } finally {
      diskLock.unlock();
    }
  }

  /** Returns the first entries of the inclusive range, which must be committed and durable. */
  List<RaftEntry> readCommitted(long firstIndex, long maxIndex) throws IOException {
    List<RaftEntry> cached;
    synchronized (member) {
      cached = member.log().readCached(firstIndex, maxIndex);
    }
    return cached.isEmpty() ? readStored(firstIndex, maxIndex) : cached;
  }

  List<RaftEntry> readStored(long firstIndex, long maxIndex) throws IOException {
    return accessDisk(() -> store.readEntries(firstIndex, maxIndex));
  }

  void purgeThrough(long maxIndex) throws IOException {
    accessDisk(() -> store.purgeThrough(maxIndex))
        .ifPresent(index -> runStep(_ -> member.log().markPurged(index)));
  }

  void eraseThrough(long maxIndex) throws IOException {
    accessDisk(() -> store.eraseThrough(maxIndex))
        .ifPresent(index -> runStep(_ -> member.log().markPurged(index)));
  }

  Optional<Throwable> findFailure() {
    return Optional.ofNullable(failure.get());
  }

  /** Makes every later step fail. */
  void stop(Throwable cause) {
    if (failure.compareAndSet(null, cause)) {
      listener.onFailure();
    }
  }

  /** Waits for a write in progress, however long it takes. The member must have stopped. */
  @Override
  public void close() {
    diskLock.lock();
    try {
      store.close();
    } catch (IOException e) {
      logger.warn("Shard {}: cannot close the Raft log", directory.groupId(), e);
    } finally {
      diskLock.unlock();
    }
    writer.close();
  }

  @CanIgnoreReturnValue
  private <T> T callStep(Step<T> step, boolean signalsWriter) throws IOException {
    List<RaftMessage> messages = new ArrayList<>();
    T result;
    MemberState previous;
    MemberState current;
    boolean hasNewWrite;
    try {
      synchronized (member) {
        requireRunning();
        result = step.run(member);
        previous = state;
        current = member.finishStep(messages);
        state = current;
        hasNewWrite = member.hasNewWrite();
      }
    } catch (RuntimeException | Error e) {
      stop(e);
      throw new IOException("the Raft member has failed", e);
    }
    if (hasNewWrite && signalsWriter) {
      writer.signal();
    }
    listener.onStep(previous, current, messages);
    return result;
  }

  private void writeInBackground() {
    try {
      writeChanges();
    } catch (IOException e) {
      logger.debug("Shard {}: the log takes no more writes", directory.groupId(), e);
    }
  }

  private void writeChanges() throws IOException {
    accessDisk(() -> {
      RaftMember.Write write;
      synchronized (member) {
        write = member.takeWrite();
      }
      if (write.ballot().isPresent()) {
        directory.writeBallot(write.ballot().get());
      }
      long startNanos = System.nanoTime();
      store.writeEntries(write.entries());
      if (write.entries().stream().mapToLong(RaftEntry::getSerializedSize).sum()
          <= MAX_SMALL_WRITE_BYTES) {
        health.recordSmallWrite(startNanos);
      }
      runStep(_ -> member.completeWrite(write));
      return write;
    });
  }

  @CanIgnoreReturnValue
  private <T> T accessDisk(DiskAccess<T> access) throws IOException {
    diskLock.lock();
    try {
      requireRunning();
      return access.run();
    } catch (LogStore.MissingEntryException e) {
      throw e;
    } catch (IOException | RuntimeException | Error e) {
      // Under the lock, because the next writer would take a failed sync for a successful one.
      stop(e);
      throw e;
    } finally {
      diskLock.unlock();
    }
  }

  private void requireRunning() throws IOException {
    Throwable cause = failure.get();
    if (cause != null) {
      throw new IOException("the copy has stopped: " + cause, cause);
    }
  }
}
