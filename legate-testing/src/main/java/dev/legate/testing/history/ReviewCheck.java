package dev.legate.testing.history;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import dev.legate.testing.history.Action.Comment;
import dev.legate.testing.history.Action.Merge;
import dev.legate.testing.history.Action.OpenReview;
import dev.legate.testing.history.Action.PushRevision;
import dev.legate.testing.history.Action.ReadComments;
import dev.legate.testing.history.Action.ReadReview;
import dev.legate.testing.history.Action.ReportStatus;
import dev.legate.testing.history.Action.SetAutoMerge;
import dev.legate.testing.history.Action.Vote;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** Reviews, revisions, comments, votes and merges take effect once, and are read back. */
final class ReviewCheck extends Check {
  private final Map<ProjectKey<Integer>, ProjectState.Review> finalReviews = new LinkedHashMap<>();

  ReviewCheck(History history) {
    super(history);
  }

  @Override
  void run() {
    for (ProjectState state : history.listReferenceStates()) {
      for (ProjectState.Review review : state.reviews()) {
        ProjectKey<Integer> number = new ProjectKey<>(state.project(), review.number());
        if (finalReviews.put(number, review) != null) {
          report(Promise.P3, "Two reviews have the same number", number);
        }
      }
    }
    checkReviewsAndRevisions();
    checkComments();
    checkMerges();
    checkFailingStatuses();
    checkVotes();
    history.listReferenceStates().stream()
        .filter(state -> !ProjectClient.isCreatedByClient(state.project()))
        .forEach(this::checkProtectedBranch);
    checkReviewReads();
    checkCommentReads();
  }

  private void checkReviewsAndRevisions() {
    Ledger reviews = new Ledger(this, "review");
    Ledger revisions = new Ledger(this, "revision");
    for (Operation<OpenReview> open : history.selectAll(OpenReview.class)) {
      reviews.addAttempt(open.action().title(), open.qualify(open.action().number()), open);
    }
    Set<String> pushedIds = new HashSet<>();
    for (Operation<PushRevision> push : history.selectAll(PushRevision.class)) {
      ProjectState.Review review = finalReviews.get(push.qualify(push.action().number()));
      // After a merge, the source branch is an ordinary branch.
      if (!(push.action().toSourceBranch() && review != null && review.merged())) {
        revisions.addAttempt(push.action().commitId(), push);
        pushedIds.add(push.action().commitId());
      }
    }
    finalReviews.forEach((number, review) -> {
      // A revision opens a duplicate review if a cut has separated it from the review's lease.
      boolean isDuplicate = review.revisions().stream().limit(1).anyMatch(pushedIds::contains);
      if (!isDuplicate) {
        reviews.addEffect(review.title(), number);
      }
      if (Set.copyOf(review.revisions()).size() < review.revisions().size()) {
        report(Promise.P6, "A repeated upload replaced a later revision", number, review);
      }
      review.revisions().stream()
          .distinct()
          .skip(isDuplicate ? 0 : 1)
          .forEach(id -> revisions.addEffect(id, number));
    });
    reviews.checkEntries();
    revisions.checkEntries();
  }

  private void checkComments() {
    Ledger comments = new Ledger(this, "comment");
    for (Operation<Comment> comment : history.selectAll(Comment.class)) {
      if (comment.client() == Client.WEB_FORM) {
        comments.addAttempt(comment.action().body(), comment);
      } else {
        comments.addAttempt(comment.action().body(), comment.action().id(), comment);
      }
    }
    history.selectAll(Vote.class).forEach(vote -> comments.addAttempt(vote.action().body(), vote));
    for (ProjectState.Review review : finalReviews.values()) {
      review.comments().forEach(comment -> comments.addEffect(comment.body(), comment.id()));
    }
    comments.checkEntries();
  }

  private void checkMerges() {
    Ledger merges = new Ledger(this, "merge");
    for (Operation<Merge> merge : history.selectAll(Merge.class)) {
      merges.addAttempt(merge.qualify(merge.action().number()), merge);
    }
    Set<ProjectKey<Integer>> canceledNumbers = checkCancellations();
    for (Operation<SetAutoMerge> request : history.selectAll(SetAutoMerge.class)) {
      ProjectKey<Integer> number = request.qualify(request.action().number());
      if (request.action().enabled() && !canceledNumbers.contains(number)) {
        merges.addAttempt(number, request);
      }
    }
    finalReviews.forEach((number, review) -> {
      if (review.merged()) {
        merges.addEffect(number, number);
      }
      // Clients approve only first revisions.
      if (review.merged() && review.revisions().size() != 1) {
        report(Promise.P2, "A review took both a merge and a new revision", number, review);
      } else if (!review
          .mergedRevisions()
          .equals(review.merged() ? review.revisions() : List.of())) {
        report(Promise.P1, "A review's state disagrees with the protected branch", number, review);
      }
    });
    merges.checkEntries();
  }

  /**
   * Returns the reviews in which a cancellation took effect. Clients cancel only acknowledged
   * requests to merge approved reviews, so nothing else leaves such a review unmerged.
   */
  private Set<ProjectKey<Integer>> checkCancellations() {
    Ledger cancellations = new Ledger(this, "cancellation");
    Set<ProjectKey<Integer>> canceledNumbers = new HashSet<>();
    for (Operation<SetAutoMerge> request : history.selectAll(SetAutoMerge.class)) {
      if (!request.action().enabled()) {
        ProjectKey<Integer> number = request.qualify(request.action().number());
        cancellations.addAttempt(number, request);
        ProjectState.Review review = finalReviews.get(number);
        if (review != null && !review.merged() && canceledNumbers.add(number)) {
          cancellations.addEffect(number, number);
        }
      }
    }
    cancellations.checkEntries();
    return canceledNumbers;
  }

  /** Clients report a failure only before the first attempt to merge, and no success after it. */
  private void checkFailingStatuses() {
    for (Operation<ReportStatus> status : history.selectAcknowledged(ReportStatus.class)) {
      ProjectState.Review review = finalReviews.get(status.qualify(status.action().number()));
      if (!status.action().successful() && review != null && review.merged()) {
        report(Promise.P5, "A merge missed a failing status", status);
      }
    }
  }

  /** Clients cast a veto on a review that they merge only between its approval and its merge. */
  private void checkVotes() {
    var votes =
        Multimaps.index(
            history.selectAll(Vote.class), vote -> vote.qualify(vote.action().number()));
    for (Operation<Vote> vote : history.selectAcknowledged(Vote.class)) {
      ProjectKey<Integer> number = vote.qualify(vote.action().number());
      ProjectState.Review review = finalReviews.get(number);
      if (review == null) {
        continue;
      }
      if (vote.action().veto() && review.merged()) {
        report(Promise.P5, "A merge missed a request for changes", vote);
      }
      String countedBody = review.findCountedVote().map(ProjectState.Comment::body).orElse("");
      if (!countedBody.equals(vote.action().body())
          && review.comments().stream()
              .anyMatch(listed -> listed.body().equals(vote.action().body()))
          && votes.get(number).stream()
              .noneMatch(
                  other -> other.action().body().equals(countedBody) && mayOverride(other, vote))) {
        report(Promise.P1, "A vote does not count, although no other vote overrides it", vote);
      }
    }
  }

  /** An approval overrides only a vote that its site had, and a veto also a concurrent one. */
  private boolean mayOverride(Operation<Vote> counted, Operation<Vote> other) {
    if (counted.action().veto()) {
      return !counted.mustBeVisibleTo(other);
    }
    boolean isSeparated =
        !counted.site().equals(other.site())
            && counted.wasAcknowledged()
            && history.faults().stream()
                .anyMatch(fault ->
                    fault.kind() == Fault.Kind.CUT_LINK
                        && fault.covers(counted)
                        && fault.covers(other));
    return !isSeparated && !(counted.wasAcknowledged() && counted.endedBefore(other));
  }

  private void checkProtectedBranch(ProjectState state) {
    List<String> ids =
        state.getHistory(Workspace.PROTECTED_REF).stream().map(RefChange::newId).toList();
    long mergedCount = state.reviews().stream().filter(ProjectState.Review::merged).count();
    // The first update is the initial commit.
    if (ids.size() != mergedCount + 1) {
      report(
          Promise.P1,
          "Merged reviews and updates of the protected branch differ in number",
          "%s: mergedCount=%d, updateCount=%d".formatted(state.project(), mergedCount, ids.size()));
    }
    for (Operation<Merge> merge : history.selectAcknowledged(Merge.class)) {
      if (merge.project().equals(state.project())
          && merge.client() != Client.WEB_FORM
          && !ids.contains(merge.action().commitId())) {
        report(Promise.P1, "A merge commit is not in the protected branch's history", merge);
      }
    }
  }

  private void checkReviewReads() {
    var opens = indexByReview(OpenReview.class, OpenReview::number);
    var merges = indexByReview(Merge.class, Merge::number);
    for (Operation<ReadReview> read : history.selectAcknowledged(ReadReview.class)) {
      ProjectKey<Integer> number = read.qualify(read.action().number());
      for (Operation<OpenReview> open : opens.get(number)) {
        if (open.mustBeVisibleTo(read) && !read.action().title().equals(open.action().title())) {
          report(Promise.P4, "A read of a review was stale", open, read);
        }
      }
      for (Operation<Merge> merge : merges.get(number)) {
        if (merge.mustBeVisibleTo(read) && !read.action().merged()) {
          report(Promise.P4, "A read of a review was stale", merge, read);
        }
      }
    }
  }

  private void checkCommentReads() {
    var comments = indexByReview(Comment.class, Comment::number);
    for (Operation<ReadComments> read : history.selectAcknowledged(ReadComments.class)) {
      for (Operation<Comment> comment : comments.get(read.qualify(read.action().number()))) {
        if (comment.mustBeVisibleTo(read)
            && !read.action().bodies().contains(comment.action().body())) {
          report(Promise.P4, "A read of comments was stale", comment, read);
        }
      }
    }
  }

  private <A extends Action> ListMultimap<ProjectKey<Integer>, Operation<A>> indexByReview(
      Class<A> type, Function<A, Integer> getNumber) {
    return Multimaps.index(
        history.selectAcknowledged(type),
        operation -> operation.qualify(getNumber.apply(operation.action())));
  }
}
