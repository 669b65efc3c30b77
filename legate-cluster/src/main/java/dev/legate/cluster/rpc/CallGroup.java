package dev.legate.cluster.rpc;

import static java.util.Objects.requireNonNull;

import io.grpc.Context;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;

/** Outgoing calls that can be cancelled together, without closing their connections. */
public final class CallGroup {
  private final AtomicReference<Context.CancellableContext> context =
      new AtomicReference<>(Context.ROOT.withCancellation());

  /** Runs {@code calls}, and adds the calls that it starts on this thread to the group. */
  public <T> T runCalls(Supplier<T> calls) {
    return runInContext(requireNonNull(context.get()), calls);
  }

  /** Fails the calls in progress with an {@link RpcException}. Later ones are not affected. */
  public void cancelCalls() {
    requireNonNull(context.getAndSet(Context.ROOT.withCancellation())).close();
  }

  static <T> T runInContext(Context context, Supplier<T> calls) {
    Context previous = context.attach();
    try {
      return calls.get();
    } finally {
      context.detach(previous);
    }
  }
}
