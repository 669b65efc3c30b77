package dev.legate.server.audit;

import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.stream.LogView;
import dev.legate.core.stream.LoggedRecord;
import java.util.ArrayDeque;
import java.util.Deque;

/** Reads a log backward one record at a time, so that two logs can be merged. */
final class LogCursor {
  private static final int BUFFER_BYTES = 64 << 10;

  private final LogView log;
  private final long trimmedPosition;
  private final Deque<LoggedRecord> buffer = new ArrayDeque<>();
  private long before;
  private int bufferedBytes;

  LogCursor(LogView log, long before) {
    this.log = log;
    this.trimmedPosition = log.state().getTrimmedPosition();
    this.before = Math.clamp(before, 1, log.state().getPosition() + 1);
  }

  /** Returns the position below which all records are unread. */
  long before() {
    return before;
  }

  boolean hasNext() {
    if (buffer.isEmpty() && before > trimmedPosition + 1) {
      log.scanBackward(
          before - 1,
          logged -> {
            bufferedBytes += logged.encoded().size();
            return buffer.add(logged) && bufferedBytes < BUFFER_BYTES;
          });
    }
    return !buffer.isEmpty();
  }

  /** Returns the time of the next record, or {@link Long#MIN_VALUE} if there is none. */
  long peekTimeMillis() {
    return hasNext() ? buffer.element().record().getTimeMillis() : Long.MIN_VALUE;
  }

  /**
   * Returns whether an unread record can follow the one that {@code origin} wrote at {@code
   * timeMillis}. The log is in order of arrival, so only that origin's logical time decreases
   * steadily.
   */
  boolean hasNextSince(String origin, long timeMillis) {
    if (timeMillis == Long.MAX_VALUE || !hasNext()) {
      return false;
    }
    ProjectRecord record = buffer.element().record();
    return !record.getOrigin().equals(origin) || record.getLogicalTime() / 1000 >= timeMillis;
  }

  LoggedRecord next() {
    LoggedRecord logged = buffer.remove();
    before = logged.position();
    bufferedBytes -= logged.encoded().size();
    return logged;
  }
}
