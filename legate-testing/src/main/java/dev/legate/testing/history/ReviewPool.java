package dev.legate.testing.history;

import com.google.common.collect.EvictingQueue;
import dev.legate.testing.cluster.TestProject;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import org.eclipse.jgit.lib.ObjectId;

/** The recently opened reviews, which the clients of all sites read, comment on and merge. */
final class ReviewPool {
  private static final int CAPACITY = 32;

  /** A review that a push of {@code headId} to {@code ref} opened at {@code ownerSite}. */
  record Entry(
      TestProject project,
      int number,
      String ownerSite,
      String title,
      String ref,
      ObjectId headId) {}

  private final Queue<Entry> opened = EvictingQueue.create(CAPACITY);
  private final Queue<Entry> approved = EvictingQueue.create(CAPACITY);

  synchronized void addOpened(Entry review) {
    opened.add(review);
  }

  synchronized void addApproved(Entry review) {
    approved.add(review);
  }

  synchronized Optional<Entry> drawOpened(ClientContext context) {
    return opened.isEmpty()
        ? Optional.empty()
        : Optional.of(context.drawElement(List.copyOf(opened)));
  }

  /** Returns each review at most once, so that its owner is known when it is merged. */
  synchronized Optional<Entry> takeApproved() {
    return Optional.ofNullable(approved.poll());
  }
}
