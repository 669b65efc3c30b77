package dev.legate.federation;

import dev.legate.federation.proto.OperationProgress;

/**
 * A switchover that has not finished.
 *
 * @param progress as last reported by {@code target}
 */
public record Switchover(String formerPrimary, String target, OperationProgress progress) {}
