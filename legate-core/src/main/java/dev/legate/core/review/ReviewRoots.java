package dev.legate.core.review;

import dev.legate.core.ProjectView;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.Revision;
import dev.legate.core.review.branch.SourceHistory;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The commits that reviews name, or still need for their facts, and which no ref need reach. A
 * prune keeps them and a snapshot carries them, but any of them may have been purged.
 */
public final class ReviewRoots {
  private ReviewRoots() {}

  /** Visits each commit at least once. */
  public static void forEachCommitId(ProjectView project, Consumer<String> visitor) {
    Consumer<String> idVisitor =
        id -> {
          if (!id.isEmpty()) {
            visitor.accept(id);
          }
        };
    ReviewView reviews = new ReviewView(project);
    Set<String> sourceRefs = new HashSet<>();
    for (int number : reviews.listNumbers()) {
      Review review = reviews.getReview(number);
      List<Revision> revisions = reviews.listRevisions(number);
      revisions.forEach(revision -> idVisitor.accept(revision.getTargetTipId()));
      // The facts of the next revision follow from the latest stored ones.
      revisions.reversed().stream()
          .filter(Revision::hasFacts)
          .limit(1)
          .flatMap(revision -> revision.getFacts().getContributionsList().stream())
          .flatMap(push -> Stream.of(push.getOldHeadId(), push.getNewHeadId()))
          .forEach(idVisitor);
      idVisitor.accept(review.getMergedOntoId());
      idVisitor.accept(review.getMergeCommitId());
      // A closed review can be reopened with the pushes since its last revision.
      boolean needsHistory =
          review.getState() == Review.State.CLOSED
              || review.hasLoan()
              || !revisions.stream().allMatch(Revision::hasFacts);
      if (needsHistory && !review.getSourceBranch().isEmpty()) {
        sourceRefs.add(Reviews.getSourceRef(review));
        SourceHistory.streamFormerRefs(reviews, review).forEach(sourceRefs::add);
      }
    }
    // Reading whole histories is linear, whereas each of a branch's reviews would read most of it.
    Deque<String> pendingRefs = new ArrayDeque<>(sourceRefs);
    while (!pendingRefs.isEmpty()) {
      project
          .refs()
          .scanHistoryBackward(
              pendingRefs.pop(),
              entry -> {
                idVisitor.accept(entry.getNewId());
                if (!entry.getRenamedFrom().isEmpty() && sourceRefs.add(entry.getRenamedFrom())) {
                  pendingRefs.push(entry.getRenamedFrom());
                }
                return true;
              });
    }
  }
}
