package dev.legate.cluster.raft;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.util.AwaitForSignal;

/** Wakes one thread. Unlike Ratis's signal, it is not lost if it arrives just before the wait. */
final class RetainedSignal extends AwaitForSignal {
  private final Semaphore signals = new Semaphore(0);

  RetainedSignal() {
    super("retained");
  }

  @Override
  @CanIgnoreReturnValue
  public boolean await(long timeout, TimeUnit unit) throws InterruptedException {
    if (!signals.tryAcquire(timeout, unit)) {
      return false;
    }
    signals.drainPermits();
    return true;
  }

  @Override
  public void signal() {
    if (signals.availablePermits() == 0) {
      signals.release();
    }
  }
}
