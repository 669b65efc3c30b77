package dev.legate.cluster.rpc;

import com.google.common.util.concurrent.MoreExecutors;
import io.grpc.Context;
import java.util.function.Supplier;

/**
 * The unary call that the current thread serves. Its cancellation interrupts no handler, because an
 * interrupt closes the files that the handler is using. A handler that can stop safely asks here.
 */
public final class ServedCall {
  static final ScopedValue<Context> CONTEXT = ScopedValue.newInstance();

  private ServedCall() {}

  /** Runs {@code calls}, whose outgoing calls share the served call's deadline and cancellation. */
  public static <T> T relayCalls(Supplier<T> calls) {
    return CallGroup.runInContext(CONTEXT.orElse(Context.ROOT), calls);
  }

  /** Runs {@code listener}, which must not block, once the call is cancelled or has ended. */
  public static void addEndListener(Runnable listener) {
    CONTEXT.orElse(Context.ROOT).addListener(_ -> listener.run(), MoreExecutors.directExecutor());
  }
}
