package dev.legate.cluster.shard;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;

/**
 * A queue, bounded in bytes, that serves its users in turn and each user's items in order. No user
 * can take more than half of the space that the others leave free. Not thread-safe.
 */
final class FairQueue<T> {
  private record Sized<T>(T item, long bytes) {}

  private static final class UserQueue<T> {
    final Queue<Sized<T>> items = new ArrayDeque<>();
    long bytes;
  }

  private final long capacityBytes;
  private final SequencedMap<Long, UserQueue<T>> users = new LinkedHashMap<>();
  private long queuedBytes;

  FairQueue(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Returns false, without adding the item, if the user has no room for it. */
  boolean offer(long userId, T item, long bytes) {
    UserQueue<T> user = users.getOrDefault(userId, new UserQueue<>());
    long bytesOfOthers = queuedBytes - user.bytes;
    if (user.bytes + bytes > (capacityBytes - bytesOfOthers) / 2) {
      return false;
    }
    users.putIfAbsent(userId, user);
    user.items.add(new Sized<>(item, bytes));
    user.bytes += bytes;
    queuedBytes += bytes;
    return true;
  }

  /** Removes items up to {@code maxBytes} in total, and at least one unless the queue is empty. */
  List<T> poll(long maxBytes) {
    List<T> polled = new ArrayList<>();
    long polledBytes = 0;
    while (!users.isEmpty()) {
      Map.Entry<Long, UserQueue<T>> first = users.firstEntry();
      UserQueue<T> user = first.getValue();
      Sized<T> next = user.items.element();
      if (!polled.isEmpty() && polledBytes + next.bytes() > maxBytes) {
        break;
      }
      polled.add(user.items.remove().item());
      polledBytes += next.bytes();
      user.bytes -= next.bytes();
      users.remove(first.getKey());
      if (!user.items.isEmpty()) {
        users.putLast(first.getKey(), user);
      }
    }
    queuedBytes -= polledBytes;
    return polled;
  }

  long getQueuedBytes() {
    return queuedBytes;
  }
}
