package dev.legate.core.mergequeue;

import dev.legate.core.kv.Key;
import dev.legate.core.proto.AutoMerge;
import dev.legate.core.proto.MergeQueueEntry;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.VoteTally;
import dev.legate.core.ref.RefNames;
import dev.legate.core.review.ReviewTables;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.Reviews;
import dev.legate.core.review.merge.MergeBlocker;
import dev.legate.core.status.RequiredStatuses;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Reads the merge queues of a project. */
public record MergeQueueView(ReviewView reviews) {
  /** Returns the branch that CI builds for {@code entry}, named as on GitHub. */
  public static String formatRef(MergeQueueEntry entry) {
    return "%s%s/pr-%d-%s"
        .formatted(
            RefNames.QUEUE_PREFIX, entry.getTargetBranch(), entry.getNumber(), entry.getBaseId());
  }

  /** Returns the entries of all targets, oldest first, including those of ended requests. */
  public List<MergeQueueEntry> listEntries() {
    return reviews.project().tables().list(ReviewTables.QUEUE_ENTRIES, Key.EMPTY).stream()
        .sorted(Comparator.comparingLong(MergeQueueEntry::getLogicalTime))
        .toList();
  }

  /** Returns the entry of {@code review}, unless its request has ended. */
  public Optional<MergeQueueEntry> findEntry(Review review) {
    return findRow(review.getNumber()).filter(entry -> findRequest(entry).isPresent());
  }

  /** Returns whether the commit of the review's entry is the review's own head. */
  public boolean isTestingHead(Review review) {
    return findEntry(review)
        .filter(entry -> entry.getCommitId().equals(Reviews.getHeadId(review)))
        .isPresent();
  }

  /** Returns empty after a cancellation, a new revision or a new request of the same site. */
  public Optional<AutoMerge> findRequest(MergeQueueEntry entry) {
    return reviews
        .findAutoMerge(reviews.getReview(entry.getNumber()), entry.getRequest().getSite())
        .filter(request -> request.getStamp().equals(entry.getRequest()));
  }

  /**
   * Returns why the commit of {@code entry} has failed. A move of the target restarts the timeout.
   */
  public Optional<String> findFailure(
      MergeQueueEntry entry, VoteTally tally, long nowMillis, Duration timeout) {
    Review review = reviews.getReview(entry.getNumber());
    long startMillis =
        Math.max(
            entry.getBuiltAtMillis(),
            reviews.project().refs().getState(Reviews.getTargetRef(review)).getUpdatedAtMillis());
    return RequiredStatuses.findFailure(reviews, review, entry.getCommitId(), tally)
        .map(blocker -> "%s for %.7s".formatted(blocker.message(), entry.getCommitId()))
        .or(() ->
            Optional.of(
                    "%.7s did not pass within %d minutes"
                        .formatted(entry.getCommitId(), Math.ceilDiv(timeout.toSeconds(), 60)))
                .filter(_ -> nowMillis - startMillis > timeout.toMillis()));
  }

  Optional<MergeQueueEntry> findRow(int number) {
    return reviews.project().tables().find(ReviewTables.QUEUE_ENTRIES, Key.of(number));
  }

  /** Returns empty once the review's entry is first in its queue and has passed. */
  public Optional<MergeBlocker> findBlocker(Review review, VoteTally tally) {
    return describeWait(review, tally).map(text -> new MergeBlocker(MergeBlocker.Kind.QUEUE, text));
  }

  private Optional<String> describeWait(Review review, VoteTally tally) {
    MergeQueueEntry entry = findEntry(review).orElse(null);
    if (entry == null) {
      return Optional.of(
          "%s has a merge queue; choose \"merge when ready\" to enter it"
              .formatted(review.getTargetBranch()));
    }
    if (!entry.getFailure().isEmpty()) {
      return Optional.of(entry.getFailure());
    }
    String tipId = reviews.project().refs().getObjectId(Reviews.getTargetRef(review));
    if (!entry.getBaseId().equals(tipId)) {
      return Optional.of(
          "the review is number %d in the merge queue".formatted(getPosition(entry)));
    }
    return RequiredStatuses.listBlockers(reviews, review, entry.getCommitId(), tally).stream()
        .findFirst()
        .map(blocker ->
            "the merge queue is testing %.7s: %s"
                .formatted(entry.getCommitId(), blocker.message()));
  }

  private long getPosition(MergeQueueEntry entry) {
    return listEntries().stream()
        .filter(other -> other.getTargetBranch().equals(entry.getTargetBranch()))
        .filter(other -> other.getFailure().isEmpty())
        .filter(other -> other.getLogicalTime() <= entry.getLogicalTime())
        .count();
  }
}
