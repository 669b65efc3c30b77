package dev.legate.cluster.rpc;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * One end of a streaming call, which sends {@code S} and receives {@code R}. One thread may receive
 * while others send. Operations throw {@link RpcException} after a failure or a timeout, either of
 * which ends the call, and {@code RefusedException} if the remote handler threw it.
 */
public interface RpcStream<S, R> extends AutoCloseable {
  /** Sends {@code message}, waiting up to {@code timeout} for the peer to read earlier ones. */
  void send(S message, Duration timeout);

  /** Returns the next message, or null once the peer has finished sending. */
  @Nullable R receive(Duration timeout);

  /** Returns whether {@link #receive} would not block. This timeout leaves the call open. */
  boolean awaitInput(Duration timeout);

  /** Tells the peer that no message follows. On the server this completes the call. */
  void finishSending();

  /** Cancels the call unless it has completed, and wakes the threads that are blocked on it. */
  @Override
  void close();
}
