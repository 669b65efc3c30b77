package dev.legate.federation.stream;

import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * An effect that the driver must run. It passes the reply to {@code completion}, once, on the
 * thread that calls the {@link Replicator}.
 *
 * @param costBytes what the effect takes of the window
 * @param progress takes, on that thread too, the size of each chunk of a delivery's packs that the
 *     peer has stored
 */
public record Request(
    Effect effect, long costBytes, LongConsumer progress, Consumer<Reply> completion) {
  Request(Effect effect, long costBytes, Consumer<Reply> completion) {
    this(effect, costBytes, _ -> {}, completion);
  }
}
