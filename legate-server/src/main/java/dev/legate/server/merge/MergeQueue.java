package dev.legate.server.merge;

import dev.legate.core.proto.AutoMerge;
import dev.legate.core.proto.CommitStatus;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Review;
import dev.legate.core.review.MergeBlocker;
import dev.legate.core.review.MergeBlocker.Kind;
import dev.legate.core.review.MergeRules;
import dev.legate.core.review.Reviews;
import dev.legate.core.review.StampOrder;
import dev.legate.federation.Federation;
import dev.legate.server.review.ReviewSnapshot;
import dev.legate.server.review.StatusService;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Orders the requests to merge when ready into a target that requires up-to-date reviews. Each site
 * derives the order from the replicated requests. If sites disagree, a review is updated once more
 * than necessary; the merge rules do not depend on the order.
 */
record MergeQueue(
    MergeChecker checker, Federation federation, ReviewSnapshot snapshot, Project project) {
  /** How long a review that waits for a status delays the later ones. */
  private static final Duration STATUS_TIMEOUT = Duration.ofHours(1);

  /** Returns whether the review is behind its target, and no earlier request precedes it. */
  boolean needsUpdate(int number, AutoMerge request) throws IOException {
    Review review = snapshot.reviews().getReview(number);
    Set<Kind> blockerKinds = listBlockerKinds(review);
    if (!blockerKinds.contains(Kind.BEHIND) || !isQueued(review, blockerKinds)) {
      return false;
    }
    for (int other : snapshot.reviews().listAutoMergeCandidates(review.getTargetBranch())) {
      if (other != number && precedesRequest(snapshot.reviews().getReview(other), request)) {
        return false;
      }
    }
    return true;
  }

  private boolean precedesRequest(Review review, AutoMerge request) throws IOException {
    if (snapshot.reviews().listAutoMerges(review).stream()
        .map(AutoMerge::getStamp)
        .noneMatch(stamp ->
            federation.isConnected(stamp.getSite())
                && StampOrder.ASCENDING.compare(stamp, request.getStamp()) < 0)) {
      return false;
    }
    Set<Kind> blockerKinds = listBlockerKinds(review);
    long ageMillis =
        System.currentTimeMillis() - review.getCurrentRevision().getCreated().getTimeMillis();
    return isQueued(review, blockerKinds)
        && (blockerKinds.contains(Kind.BEHIND) || ageMillis < STATUS_TIMEOUT.toMillis());
  }

  /** Returns whether {@code review} needs at most an update and statuses that have not failed. */
  private boolean isQueued(Review review, Set<Kind> blockerKinds) {
    List<String> required =
        MergeRules.getEffectiveRule(snapshot.project(), review).getRequiredStatusesList();
    List<CommitStatus> statuses =
        snapshot.reviews().listLatestStatuses(Reviews.getHeadId(review)).stream()
            .filter(status -> required.stream().anyMatch(status.getContext()::equalsIgnoreCase))
            .toList();
    return Set.of(Kind.BEHIND, Kind.STATUS).containsAll(blockerKinds)
        && StatusService.combineStates(statuses) != CommitStatus.State.FAILURE;
  }

  private Set<Kind> listBlockerKinds(Review review) throws IOException {
    return checker.checkMerge(snapshot, project, review).blockers().stream()
        .map(MergeBlocker::kind)
        .collect(Collectors.toSet());
  }
}
