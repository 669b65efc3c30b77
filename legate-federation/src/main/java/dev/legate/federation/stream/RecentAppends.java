package dev.legate.federation.stream;

import java.util.ArrayDeque;
import java.util.Deque;

/** Tells the live records of one log from its backlog. */
final class RecentAppends {
  private static final long MAX_LIVE_AGE_MILLIS = 5000;

  /** The log position of the first record that a commit appended at {@code timeMillis}. */
  private record Append(long position, long timeMillis) {}

  private final StreamContext context;
  private final Deque<Append> appends = new ArrayDeque<>();

  RecentAppends(StreamContext context) {
    this.context = context;
  }

  void addAppend(long position) {
    discardOldAppends();
    appends.add(new Append(position, context.nowMillis()));
  }

  boolean isLive(long position) {
    discardOldAppends();
    return !appends.isEmpty() && appends.element().position() <= position;
  }

  /** Returns -1 if there was no recent append. */
  long getLastPosition() {
    discardOldAppends();
    return appends.isEmpty() ? -1 : appends.getLast().position();
  }

  private void discardOldAppends() {
    while (!appends.isEmpty()
        && context.nowMillis() - appends.element().timeMillis() >= MAX_LIVE_AGE_MILLIS) {
      appends.remove();
    }
  }
}
