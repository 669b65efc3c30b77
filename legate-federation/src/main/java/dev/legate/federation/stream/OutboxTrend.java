package dev.legate.federation.stream;

/** Notices that a project's users write records faster than its backlog drains. */
final class OutboxTrend {
  private static final long INTERVAL_MILLIS = 30_000;

  private long intervalEndMillis;
  private long startRecordCount = Long.MAX_VALUE;

  /** Half of what the outbox had when it began to grow, so that each cycle makes progress. */
  private long targetRecordCount = Long.MAX_VALUE;

  /** Returns true from the end of an interval in which the outbox grew, until it has halved. */
  boolean isFallingBehind(long recordCount, long nowMillis) {
    if (nowMillis >= intervalEndMillis) {
      if (recordCount > startRecordCount) {
        targetRecordCount = Math.min(targetRecordCount, startRecordCount / 2);
      }
      startRecordCount = recordCount;
      intervalEndMillis = nowMillis + INTERVAL_MILLIS;
    }
    if (recordCount <= targetRecordCount) {
      targetRecordCount = Long.MAX_VALUE;
    }
    return recordCount > targetRecordCount;
  }
}
