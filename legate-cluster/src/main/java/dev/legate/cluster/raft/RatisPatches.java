package dev.legate.cluster.raft;

import com.google.common.util.concurrent.ForwardingExecutorService;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.Uninterruptibles;
import java.lang.reflect.Field;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.ratis.server.DivisionProperties;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.AwaitForSignal;
import org.apache.ratis.util.JvmPauseMonitor;

/**
 * Replaces the executors and timers of a started Ratis server that no setting controls.
 *
 * <p>It sets private fields of Ratis 3.3.1. No patch changes what Raft decides, only on which
 * thread and when. If an upgrade of Ratis renames a field, no member opens and every test fails.
 */
final class RatisPatches {
  private RatisPatches() {}

  static void patchMember(
      RaftServer.Division division, DivisionProperties timeouts, RetainedSignal applierSignal) {
    replaceField(division, "divisionProperties", DivisionProperties.class, _ -> timeouts);
    // A follower then completes an append on the thread that flushed it.
    replaceField(
        division,
        "serverExecutor",
        ExecutorService.class,
        _ -> MoreExecutors.newDirectExecutorService());
    // It deposes a leader after a fixed pause, even if no follower has missed that leader.
    readField(division.getRaftServer(), "pauseMonitor", JvmPauseMonitor.class).stop();
    replaceField(
        readField(division.getRaftLog(), "fileLogWorker", Object.class),
        "workerThreadExecutor",
        ExecutorService.class,
        LogWorkerExecutor::new);
    Object state = readField(division, "state", Object.class);
    replaceField(
        readField(state, "stateMachineUpdater", Supplier.class).get(),
        "awaitForSignal",
        AwaitForSignal.class,
        _ -> applierSignal);
  }

  private static <T> T readField(Object owner, String name, Class<T> type) {
    try {
      return type.cast(getField(owner, name).get(owner));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Cannot read " + name + " of " + owner.getClass(), e);
    }
  }

  private static <T> void replaceField(
      Object owner, String name, Class<T> type, UnaryOperator<T> replace) {
    try {
      getField(owner, name).set(owner, replace.apply(readField(owner, name, type)));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Cannot set " + name + " of " + owner.getClass(), e);
    }
  }

  private static Field getField(Object owner, String name) throws NoSuchFieldException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }

  /**
   * Makes a closing log wait for its worker. After 3 s Ratis would free the write buffer, which a
   * worker that returns from a slow system call goes on to use.
   */
  private static final class LogWorkerExecutor extends ForwardingExecutorService {
    private final ExecutorService executor;

    LogWorkerExecutor(ExecutorService executor) {
      this.executor = executor;
    }

    @Override
    protected ExecutorService delegate() {
      return executor;
    }

    @Override
    public boolean awaitTermination(long timeout, TimeUnit unit) {
      // After a failed write the worker closes the log itself, and takes no further task.
      if (!Thread.currentThread().getName().endsWith("SegmentedRaftLogWorker")) {
        Uninterruptibles.awaitTerminationUninterruptibly(executor);
      }
      return true;
    }
  }
}
