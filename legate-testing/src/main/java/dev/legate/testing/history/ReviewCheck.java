package dev.legate.testing.history;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import dev.legate.testing.history.Action.Comment;
import dev.legate.testing.history.Action.Merge;
import dev.legate.testing.history.Action.OpenReview;
import dev.legate.testing.history.Action.ReadComments;
import dev.legate.testing.history.Action.ReadReview;
import java.util.List;
import java.util.function.Function;

/** Reviews, comments, votes and merges take effect once, under unique IDs, and are read back. */
final class ReviewCheck extends Check {
  ReviewCheck(History history) {
    super(history);
  }

  @Override
  void run() {
    Ledger reviews = new Ledger("review");
    Ledger comments = new Ledger("comment");
    Ledger merges = new Ledger("merge");
    for (ProjectState state : history.listReferenceStates()) {
      for (ProjectState.Review review : state.reviews()) {
        ProjectKey<Integer> number = new ProjectKey<>(state.project(), review.number());
        reviews.addEffect(review.title(), number);
        review.comments().forEach(comment -> comments.addEffect(comment.body(), comment.id()));
        if (review.merged()) {
          merges.addEffect(number, number);
        }
      }
      checkProtectedBranch(state);
    }
    for (Operation<OpenReview> open : history.selectAll(OpenReview.class)) {
      reviews.addAttempt(open.action().title(), open.qualify(open.action().number()), open);
    }
    for (Operation<Comment> comment : history.selectAll(Comment.class)) {
      comments.addAttempt(comment.action().body(), comment.action().id(), comment);
    }
    for (Operation<Merge> merge : history.selectAll(Merge.class)) {
      ProjectKey<Integer> number = merge.qualify(merge.action().number());
      merges.addAttempt(number, number, merge);
    }
    List.of(reviews, comments, merges).forEach(Ledger::checkEntries);
    checkReviewReads();
    checkCommentReads();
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
      if (merge.project().equals(state.project()) && !ids.contains(merge.action().commitId())) {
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

  /** Matches the attempts to create things, each known by unique content, with what exists. */
  private final class Ledger {
    private final ListMultimap<Object, Operation<?>> attempts = ArrayListMultimap.create();
    private final SetMultimap<Object, Object> acknowledgedIds = HashMultimap.create();
    private final ListMultimap<Object, Object> finalIds = ArrayListMultimap.create();
    private final SetMultimap<Object, Object> contentsById = HashMultimap.create();
    private final String noun;

    Ledger(String noun) {
      this.noun = noun;
    }

    void addAttempt(Object content, Object id, Operation<?> operation) {
      attempts.put(content, operation);
      if (operation.wasAcknowledged()) {
        acknowledgedIds.put(content, id);
        contentsById.put(id, content);
      }
    }

    void addEffect(Object content, Object id) {
      finalIds.put(content, id);
      contentsById.put(id, content);
    }

    void checkEntries() {
      acknowledgedIds.forEach((content, id) -> {
        if (!finalIds.containsEntry(content, id)) {
          report(Promise.P1, "An acknowledged " + noun + " was lost", attempts.get(content));
        }
      });
      finalIds.keySet().forEach(this::checkOrigin);
      for (Object id : contentsById.keySet()) {
        if (contentsById.get(id).size() > 1) {
          report(Promise.P3, "A " + noun + " ID was issued twice", id, contentsById.get(id));
        }
      }
    }

    private void checkOrigin(Object content) {
      List<Operation<?>> operations = attempts.get(content);
      if (finalIds.get(content).size() > 1) {
        report(Promise.P1, "A " + noun + " was applied more than once", operations);
      }
      if (operations.stream().allMatch(Operation::wasRefused)) {
        report(Promise.P6, "A refused " + noun + " took effect", content, operations);
      }
    }
  }
}
