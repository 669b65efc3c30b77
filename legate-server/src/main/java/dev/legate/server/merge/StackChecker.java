package dev.legate.server.merge;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Review;
import dev.legate.core.review.MergeBlocker;
import dev.legate.core.review.MergeRules;
import dev.legate.core.review.ReviewStack;
import dev.legate.server.review.ReviewSnapshot;
import dev.legate.storage.WritableQuarantine;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.PersonIdent;

/** Predicts whether merging a stack in order would stop partway. */
final class StackChecker {
  private static final int CACHE_SIZE = 1000;
  private static final PersonIdent TRIAL_COMMITTER = new PersonIdent("Legate", "");

  private record TrialKey(long projectId, ObjectId targetId, String stack, boolean strict) {}

  private final Cache<TrialKey, List<MergeBlocker>> trials =
      Caffeine.newBuilder().maximumSize(CACHE_SIZE).build();

  /** Returns the blockers of the first review of the stack that could not merge in its turn. */
  List<MergeBlocker> listBlockers(
      MergeChecker checker, ReviewSnapshot snapshot, Project project, Review review)
      throws IOException {
    for (Review below : new ReviewStack(snapshot.reviews()).listOpenDependencies(review)) {
      List<MergeBlocker> blockers =
          snapshot.runTransientStep(
              _ -> checker.checkMerge(snapshot, project, below).listBlockersExceptDependency());
      if (!blockers.isEmpty()) {
        return blockers.stream().map(blocker -> toStackBlocker(below, blocker)).toList();
      }
    }
    List<Review> stack = StackBuilder.listMembers(snapshot.reviews(), review);
    TrialKey key =
        new TrialKey(
            project.getId(),
            snapshot.findBranchTip(review.getTargetBranch()).orElseThrow(),
            MergeService.describeStack(stack),
            MergeRules.getEffectiveRule(snapshot.project(), review).getRequireUpToDate());
    List<MergeBlocker> blockers = trials.getIfPresent(key);
    if (blockers == null) {
      blockers = runTrial(snapshot, stack, key);
      trials.put(key, blockers);
    }
    return blockers;
  }

  static MergeBlocker createBehindBlocker(Review review) {
    return new MergeBlocker(
        MergeBlocker.Kind.BEHIND,
        "the review lacks changes of %s; update it".formatted(review.getTargetBranch()));
  }

  private static List<MergeBlocker> runTrial(
      ReviewSnapshot snapshot, List<Review> stack, TrialKey key) throws IOException {
    try (WritableQuarantine scratch = snapshot.objects().newQuarantine()) {
      var builder = new StackBuilder(snapshot, scratch.inserter(), TRIAL_COMMITTER, key.targetId());
      for (Review review : stack) {
        Optional<MergeConflictException> conflict = builder.tryAddReview(review);
        if (conflict.isPresent()) {
          return List.of(toStackBlocker(review, conflict.get().toBlocker()));
        }
        if (key.strict() && builder.isLastReviewBehind()) {
          return List.of(toStackBlocker(review, createBehindBlocker(review)));
        }
      }
    }
    return List.of();
  }

  private static MergeBlocker toStackBlocker(Review review, MergeBlocker blocker) {
    return new MergeBlocker(
        MergeBlocker.Kind.STACK,
        "the stack would stop at #%d: %s".formatted(review.getNumber(), blocker.message()));
  }
}
