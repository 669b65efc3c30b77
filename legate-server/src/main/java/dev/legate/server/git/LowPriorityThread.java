package dev.legate.server.git;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/** Runs work on a platform thread that Linux preempts, instead of pacing it. */
final class LowPriorityThread {
  /** An experiment, off by default; see journal/isolation.md. */
  private static final int NICE_VALUE = Integer.getInteger("legate.fetch.nice", 0);

  @SuppressWarnings("restricted")
  private static final MethodHandle SET_PRIORITY =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("setpriority"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));

  interface Work {
    void run() throws IOException;
  }

  private LowPriorityThread() {}

  static void run(Work work) throws IOException {
    if (NICE_VALUE == 0) {
      work.run();
      return;
    }
    CompletableFuture<Boolean> completion = new CompletableFuture<>();
    Thread.ofPlatform().start(() -> {
      try {
        // With PRIO_PROCESS and ID 0, Linux changes only the calling thread.
        if ((int) SET_PRIORITY.invokeExact(0, 0, NICE_VALUE) != 0) {
          throw new IOException("setpriority failed for nice=" + NICE_VALUE);
        }
        work.run();
        completion.complete(true);
      } catch (Throwable e) {
        completion.completeExceptionally(e);
      }
    });
    try {
      Uninterruptibles.getUninterruptibly(completion);
    } catch (ExecutionException e) {
      throw new IOException(e);
    }
  }
}
