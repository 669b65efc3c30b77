package dev.legate.server.merge;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.legate.core.codeowners.CodeOwners;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.ProtectionRule;
import dev.legate.core.proto.Review;
import dev.legate.core.review.merge.MergeBlocker;
import dev.legate.core.review.merge.MergeRules;
import dev.legate.core.review.merge.ReviewStack;
import dev.legate.server.diff.DiffService;
import dev.legate.server.review.ReviewSnapshot;
import dev.legate.storage.WritableQuarantine;
import java.io.IOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.lib.PersonIdent;
import org.eclipse.jgit.revwalk.RevWalk;

/** Predicts whether every review of a stack can merge in its turn. */
final class StackChecker {
  private static final int CACHE_SIZE = 1000;
  private static final PersonIdent TRIAL_COMMITTER = new PersonIdent("Legate", "");

  private record TrialKey(long projectId, ObjectId targetId, String stack, ProtectionRule rule) {}

  /** {@code ownersByNumber} has the reviews that follow a change of CODEOWNERS in the stack. */
  private record Trial(
      List<MergeBlocker> blockers, Map<Integer, OwnerRequirements> ownersByNumber) {}

  private final Cache<TrialKey, Trial> trials =
      Caffeine.newBuilder().maximumSize(CACHE_SIZE).build();

  /** Returns the blockers of the first review of the stack that could not merge in its turn. */
  List<MergeBlocker> listBlockers(
      MergeChecker checker, ReviewSnapshot snapshot, Project project, Review review)
      throws IOException {
    List<Review> dependencies = new ReviewStack(snapshot.reviews()).listOpenDependencies(review);
    List<MergeBlocker> targetBlockers = listTargetBlockers(dependencies, review);
    if (!targetBlockers.isEmpty()) {
      return targetBlockers;
    }
    for (Review below : dependencies) {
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
            MergeRules.getEffectiveRule(snapshot.project(), review));
    Trial trial = trials.getIfPresent(key);
    if (trial == null) {
      trial = runTrial(snapshot, stack, key);
      trials.put(key, trial);
    }
    for (Review member : stack) {
      OwnerRequirements owners = trial.ownersByNumber().get(member.getNumber());
      List<String> problems =
          owners == null
              ? List.of()
              : snapshot.runTransientStep(
                  _ -> checker.listOwnerProblems(snapshot, project, member, owners));
      if (!problems.isEmpty()) {
        return problems.stream()
            .map(problem -> new MergeBlocker(MergeBlocker.Kind.CODE_OWNERS, problem))
            .map(blocker -> toStackBlocker(member, blocker))
            .toList();
      }
    }
    return trial.blockers();
  }

  /** A stack merges in one record, and different targets can have different owners. */
  static List<MergeBlocker> listTargetBlockers(List<Review> dependencies, Review review) {
    return dependencies.stream()
        .filter(below -> !below.getTargetBranch().equals(review.getTargetBranch()))
        .limit(1)
        .map(below ->
            new MergeBlocker(
                MergeBlocker.Kind.STACK,
                "#%d targets %s instead of %s; merge it separately"
                    .formatted(
                        below.getNumber(), below.getTargetBranch(), review.getTargetBranch())))
        .toList();
  }

  static MergeBlocker createBehindBlocker(Review review) {
    return new MergeBlocker(
        MergeBlocker.Kind.BEHIND,
        "the review lacks changes of %s; update it".formatted(review.getTargetBranch()));
  }

  private static Trial runTrial(ReviewSnapshot snapshot, List<Review> stack, TrialKey key)
      throws IOException {
    Map<Integer, OwnerRequirements> ownersByNumber = new HashMap<>();
    boolean ownersChanged = false;
    try (WritableQuarantine scratch = snapshot.objects().newQuarantine()) {
      var builder = new StackBuilder(snapshot, scratch.inserter(), TRIAL_COMMITTER, key.targetId());
      for (Review review : stack) {
        ObjectId oldTipId = builder.getTipId();
        Optional<MergeBlocker> blocker =
            builder.tryAddReview(review).map(MergeConflictException::toBlocker);
        if (blocker.isEmpty() && key.rule().getRequireUpToDate() && builder.isLastReviewBehind()) {
          blocker = Optional.of(createBehindBlocker(review));
        }
        if (blocker.isPresent()) {
          return new Trial(List.of(toStackBlocker(review, blocker.get())), ownersByNumber);
        }
        if (key.rule().getRequireCodeOwners()) {
          try (ObjectReader reader = scratch.newReader();
              RevWalk walk = new RevWalk(reader)) {
            ObjectId treeId = walk.parseTree(builder.getTipId());
            List<String> paths =
                DiffService.listChangedPaths(reader, walk.parseTree(oldTipId), treeId);
            if (ownersChanged) {
              ownersByNumber.put(
                  review.getNumber(), OwnerRequirements.find(reader, oldTipId, treeId, paths));
            }
            ownersChanged |= !Collections.disjoint(paths, CodeOwners.PATHS);
          }
        }
      }
    }
    return new Trial(List.of(), ownersByNumber);
  }

  private static MergeBlocker toStackBlocker(Review review, MergeBlocker blocker) {
    return new MergeBlocker(
        MergeBlocker.Kind.STACK,
        "the stack would stop at #%d: %s".formatted(review.getNumber(), blocker.message()));
  }
}
