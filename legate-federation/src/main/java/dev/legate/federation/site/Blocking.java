package dev.legate.federation.site;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.OutcomeUnknownException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Blocking calls that end with an unchecked exception when the node stops. */
public final class Blocking {
  private Blocking() {}

  /** Returns the value of {@code future}, or throws the exception of its task unwrapped. */
  @CanIgnoreReturnValue
  public static <T> T await(Future<T> future) {
    try {
      return future.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    } catch (InterruptedException e) {
      throw propagateInterrupt(e);
    }
  }

  /** Returns whether {@code future} ended, with a value or not, within {@code timeout}. */
  public static boolean awaitDone(Future<?> future, Duration timeout) {
    try {
      future.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
      return true;
    } catch (ExecutionException | TimeoutException e) {
      return future.isDone();
    } catch (InterruptedException e) {
      throw propagateInterrupt(e);
    }
  }

  public static void acquirePermit(Semaphore semaphore) {
    try {
      semaphore.acquire();
    } catch (InterruptedException e) {
      throw propagateInterrupt(e);
    }
  }

  public static void sleep(Duration duration) {
    try {
      Thread.sleep(duration);
    } catch (InterruptedException e) {
      throw propagateInterrupt(e);
    }
  }

  /** Restores the interrupt flag, and returns the exception that unwinds the thread. */
  public static OutcomeUnknownException propagateInterrupt(InterruptedException cause) {
    Thread.currentThread().interrupt();
    return new OutcomeUnknownException("the node is stopping", cause);
  }
}
