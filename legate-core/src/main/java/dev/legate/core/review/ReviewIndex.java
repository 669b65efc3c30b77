package dev.legate.core.review;

import dev.legate.core.kv.Key;
import dev.legate.core.proto.Review;
import java.util.ArrayList;
import java.util.List;

/** Key prefixes of the secondary indexes that lead to review numbers. */
public final class ReviewIndex {
  static final Key BY_UPDATE_TIME = Key.of("updated");
  static final Key OPEN_BY_TARGET = Key.of("target");
  static final Key DELETED_BY_TARGET = Key.of("deleted");
  public static final Key ON_LOAN = Key.of("loan");
  static final Key POSTDATED = Key.of("postdated");

  private ReviewIndex() {}

  static Key byCreationTime(StateFilter filter) {
    return Key.of("created").add(filter.name());
  }

  public static Key bySource(String branch) {
    return Key.of("source").add(branch);
  }

  static Key openBySource(String branch) {
    return bySource(branch).add(Review.State.OPEN_VALUE);
  }

  static Key openByTarget(String branch) {
    return OPEN_BY_TARGET.add(branch);
  }

  static Key byChangeId(String changeId) {
    return Key.of("change").add(changeId);
  }

  static Key openByTopic(long authorId, String topic) {
    return Key.of("topic").add(authorId).add(topic);
  }

  public static Key byParent(int parentNumber) {
    return Key.of("parent").add(parentNumber);
  }

  /** Covers the heads of all revisions. */
  static Key byHead(String commitId) {
    return Key.of("head").add(commitId);
  }

  static Key byComment(long commentId) {
    return Key.of("comment").add(commentId);
  }

  /** Returns the keys that depend on the current version of {@code review}. */
  static List<Key> listKeys(Review review) {
    boolean open = Reviews.isOpen(review);
    long creationTime = review.getCreated().getLogicalTime();
    List<Key> prefixes = new ArrayList<>();
    prefixes.add(byCreationTime(StateFilter.ALL).add(creationTime));
    prefixes.add(byCreationTime(open ? StateFilter.OPEN : StateFilter.CLOSED).add(creationTime));
    if (open) {
      prefixes.add(openByTarget(review.getTargetBranch()));
    } else if (review.getClosedByDeletion()) {
      prefixes.add(DELETED_BY_TARGET.add(review.getTargetBranch()));
    }
    if (Reviews.followsBranch(review)) {
      prefixes.add(bySource(review.getSourceBranch()).add(review.getStateValue()));
    } else if (Reviews.isSingleCommit(review)) {
      prefixes.add(byChangeId(review.getChangeId()));
    } else if (open && review.getSourceBranch().isEmpty()) {
      prefixes.add(openByTopic(review.getAuthor().getId(), review.getTopic()));
    }
    if (review.getCurrentRevision().getFacts().getHasPostdatedCommit()
        || review.getMergedPostdatedCommit()) {
      prefixes.add(POSTDATED);
    }
    if (review.hasLoan()) {
      prefixes.add(ON_LOAN);
    }
    if (review.getCurrentRevision().getParentReview() != 0) {
      prefixes.add(byParent(review.getCurrentRevision().getParentReview()));
    }
    return prefixes.stream().map(prefix -> prefix.add(review.getNumber())).toList();
  }
}
