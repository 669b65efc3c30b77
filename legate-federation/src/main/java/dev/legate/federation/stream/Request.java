package dev.legate.federation.stream;

import java.util.function.Consumer;

/**
 * An effect that the driver must run. It passes the reply to {@code completion}, once, on the
 * thread that calls the {@link Replicator}.
 *
 * @param costBytes what the effect takes of the window and of the credit
 */
public record Request(Effect effect, long costBytes, Consumer<Reply> completion) {}
