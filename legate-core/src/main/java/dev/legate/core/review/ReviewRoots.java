package dev.legate.core.review;

import dev.legate.core.ProjectView;
import dev.legate.core.proto.Review;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The commits from which reviews derive their bases and contributors, and which no ref need reach.
 * A prune keeps them and a snapshot carries them, but any of them may have been purged.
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
      reviews
          .listRevisions(number)
          .forEach(revision -> idVisitor.accept(revision.getTargetTipId()));
      idVisitor.accept(review.getMergedOntoId());
      idVisitor.accept(review.getMergeCommitId());
      if (!review.getSourceBranch().isEmpty()) {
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
