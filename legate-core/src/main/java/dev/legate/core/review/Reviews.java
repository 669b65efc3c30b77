package dev.legate.core.review;

import dev.legate.core.RefusedException;
import dev.legate.core.lease.Scopes;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.MergeOptions;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewOrBuilder;
import dev.legate.core.proto.ReviewUser;
import dev.legate.core.proto.Vote;
import dev.legate.core.ref.RefNames;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** Properties and names that follow from a review. */
public final class Reviews {
  private Reviews() {}

  public static boolean isOpen(ReviewOrBuilder review) {
    return review.getState() == Review.State.OPEN;
  }

  /** Returns whether the arrival of the review's head in its target can mark it as merged. */
  public static boolean acceptsDirectMerge(ReviewOrBuilder review) {
    return isOpen(review) || review.getClosedByDeletion();
  }

  /** Returns whether the review belongs to a source branch, which may have been deleted. */
  public static boolean followsBranch(ReviewOrBuilder review) {
    return !review.getSourceBranch().isEmpty() && !review.getDetached();
  }

  /** Returns whether the review covers only its head commit, not that commit's ancestors. */
  public static boolean isSingleCommit(ReviewOrBuilder review) {
    return !review.getChangeId().isEmpty();
  }

  /** Returns the lease scope whose owner writes the review. */
  public static String getScope(ReviewOrBuilder review) {
    return followsBranch(review) && !review.hasLoan()
        ? getSourceRef(review)
        : Scopes.ofReview(review.getNumber());
  }

  public static String getSourceRef(ReviewOrBuilder review) {
    return RefNames.BRANCH_PREFIX + review.getSourceBranch();
  }

  public static String getTargetRef(ReviewOrBuilder review) {
    return RefNames.BRANCH_PREFIX + review.getTargetBranch();
  }

  public static String getHeadId(ReviewOrBuilder review) {
    return review.getCurrentRevision().getHeadId();
  }

  /** Returns the reviewers who have not voted since they were last asked. */
  public static List<ReviewUser> listRequestedReviewers(ReviewOrBuilder review) {
    List<ReviewUser> voters =
        review.getVotesList().stream()
            .filter(vote -> !vote.getReviewRequested())
            .map(Vote::getUser)
            .toList();
    return review.getReviewersList().stream()
        .filter(user -> voters.stream().noneMatch(voter -> isSameUser(voter, user)))
        .toList();
  }

  /** A login can change, so it identifies only an imported user without an account. */
  public static boolean isSameUser(ReviewUser first, ReviewUser second) {
    return first.getId() == 0 ? first.equals(second) : first.getId() == second.getId();
  }

  /** Finds none for {@code userId} 0, which all users without an account share. */
  public static Optional<Vote> findVote(ReviewOrBuilder review, long userId) {
    return review.getVotesList().stream()
        .filter(vote -> vote.getUser().getId() == userId && userId != 0)
        .findFirst();
  }

  /** Returns the summaries of the votes that are in effect. */
  public static List<Long> listVoteIds(ReviewOrBuilder review) {
    return review.getVotesList().stream().map(Vote::getSummaryId).toList();
  }

  public static String formatHeadRef(int number) {
    return RefNames.PULL_PREFIX + number + "/head";
  }

  public static String formatRevisionRef(int number, int revision) {
    return String.format(
        Locale.ROOT, "%s%02d/%d/%d", RefNames.CHANGES_PREFIX, number % 100, number, revision);
  }

  /** Returns "open", "closed" or "merged". */
  public static String formatState(ReviewOrBuilder review) {
    return review.getState().name().toLowerCase(Locale.ROOT);
  }

  /** Refuses with {@code CONFLICT} unless {@code expectedHeadId} is empty or the review's head. */
  public static void requireHead(ReviewOrBuilder review, String expectedHeadId) {
    if (!expectedHeadId.isEmpty() && !expectedHeadId.equalsIgnoreCase(getHeadId(review))) {
      throw new RefusedException(
          Code.CONFLICT,
          "the head of review #%d is %s, expected %s"
              .formatted(review.getNumber(), getHeadId(review), expectedHeadId));
    }
  }

  /** Refuses with {@code CONFLICT} unless the review is as the user who asks for a merge saw it. */
  public static void requireExpectedRevision(ReviewOrBuilder review, MergeOptions options) {
    requireHead(review, options.getExpectedHeadId());
    int revision = review.getCurrentRevision().getNumber();
    if (options.getExpectedRevision() != 0 && options.getExpectedRevision() != revision) {
      throw new RefusedException(
          Code.CONFLICT,
          "review #%d is at revision %d, expected %d"
              .formatted(review.getNumber(), revision, options.getExpectedRevision()));
    }
  }

  public static void requireOpen(ReviewOrBuilder review) {
    if (!isOpen(review)) {
      throw new RefusedException(
          Code.INVALID, "review #%d is %s".formatted(review.getNumber(), formatState(review)));
    }
  }

  public static ReviewUser toUser(Actor actor) {
    return ReviewUser.newBuilder().setId(actor.getUserId()).setLogin(actor.getLogin()).build();
  }

  public static void requireNoLoan(ReviewOrBuilder review) {
    if (review.hasLoan()) {
      throw new RefusedException(
          Code.CONFLICT,
          "review #%d has a pending merge; try again when it has ended"
              .formatted(review.getNumber()));
    }
  }
}
