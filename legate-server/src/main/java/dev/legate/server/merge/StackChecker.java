package dev.legate.server.merge;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.legate.core.proto.MergeOptions;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Review;
import dev.legate.core.review.MergeBlocker;
import dev.legate.core.review.ReviewStack;
import dev.legate.server.review.ReviewSnapshot;
import dev.legate.storage.WritableQuarantine;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.PersonIdent;

/** Predicts whether merging a stack in order would stop partway. */
final class StackChecker {
  private static final int CACHE_SIZE = 1000;
  private static final PersonIdent TRIAL_COMMITTER = new PersonIdent("Legate", "");

  private record TrialKey(long projectId, ObjectId targetId, String stack) {}

  private final Cache<TrialKey, List<MergeBlocker>> trials =
      Caffeine.newBuilder().maximumSize(CACHE_SIZE).build();

  /** Returns the blockers of the first review of the stack that could not merge in its turn. */
  List<MergeBlocker> listBlockers(
      MergeChecker checker, ReviewSnapshot snapshot, Project project, Review review)
      throws IOException {
    List<Review> stack =
        new ArrayList<>(new ReviewStack(snapshot.reviews()).listOpenDependencies(review));
    for (Review below : stack) {
      List<MergeBlocker> blockers =
          checker.checkMerge(snapshot, project, below).listBlockersExceptDependency();
      if (!blockers.isEmpty()) {
        return blockers.stream().map(blocker -> toStackBlocker(below, blocker)).toList();
      }
    }
    stack.add(review);
    stack.removeIf(member -> !member.getTargetBranch().equals(review.getTargetBranch()));
    ObjectId targetId = snapshot.findBranchTip(review.getTargetBranch()).orElseThrow();
    TrialKey key = new TrialKey(project.getId(), targetId, MergeService.describeStack(stack));
    List<MergeBlocker> conflicts = trials.getIfPresent(key);
    if (conflicts == null) {
      conflicts = runTrial(snapshot, stack, targetId);
      trials.put(key, conflicts);
    }
    return conflicts;
  }

  private static List<MergeBlocker> runTrial(
      ReviewSnapshot snapshot, List<Review> stack, ObjectId targetId) throws IOException {
    try (WritableQuarantine scratch = snapshot.objects().newQuarantine()) {
      ObjectId tip = targetId;
      for (Review review : stack) {
        try (MergeBuilder builder = new MergeBuilder(scratch.inserter(), review, tip)) {
          tip = builder.buildCommits(MergeOptions.getDefaultInstance(), TRIAL_COMMITTER);
        } catch (MergeConflictException e) {
          return List.of(toStackBlocker(review, e.toBlocker()));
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
