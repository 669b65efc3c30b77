package dev.legate.server.review;

import dev.legate.core.proto.Review;
import dev.legate.core.proto.Revision;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.Reviews;
import dev.legate.core.review.StampOrder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.revwalk.RevCommit;
import org.eclipse.jgit.revwalk.RevWalk;
import org.eclipse.jgit.treewalk.TreeWalk;

/**
 * Finds the base of a branch that was stacked on reviews which merged by squash or rebase. The
 * target has only copies of their commits, so Git's merge base precedes them. This base is the one
 * that Git would find had they merged with merge commits.
 */
final class CopiedParents {
  /** Bounds a comparison of trees. Beyond it, Git's merge base applies. */
  private static final int MAX_COMPARED_SUBTREE_COUNT = 1000;

  private static final Comparator<Review> LATEST_MERGE_FIRST =
      Comparator.comparing(Review::getClosed, StampOrder.ASCENDING)
          .thenComparingInt(Review::getNumber)
          .reversed();

  private record BaseKey(int number, ObjectId headId, ObjectId targetId) {}

  private final ReviewView reviews;
  private final Map<BaseKey, Optional<ObjectId>> basesByKey = new HashMap<>();
  private final Map<Integer, Set<Review>> parentsByNumber = new HashMap<>();

  CopiedParents(ReviewView reviews) {
    this.reviews = reviews;
  }

  /** Returns the base of {@code headId}, or empty if Git's merge base applies. */
  Optional<ObjectId> findBase(
      ObjectReader reader, Review review, ObjectId headId, ObjectId targetId) throws IOException {
    BaseKey key = new BaseKey(review.getNumber(), headId, targetId);
    if (!basesByKey.containsKey(key)) {
      basesByKey.put(key, computeBase(reader, review, headId, targetId));
    }
    return basesByKey.getOrDefault(key, Optional.empty());
  }

  private Optional<ObjectId> computeBase(
      ObjectReader reader, Review review, ObjectId headId, ObjectId targetId) throws IOException {
    List<ObjectId> tipIds = listMergedTips(reader, review, headId, targetId);
    if (tipIds.size() == 1) {
      return Optional.empty();
    }
    try (RevWalk walk = new RevWalk(reader)) {
      walk.setRetainBody(false);
      Set<RevCommit> candidates = new LinkedHashSet<>();
      for (ObjectId tipId : tipIds) {
        for (ObjectId baseId : RevisionRanges.listMergeBases(reader, headId, tipId)) {
          candidates.add(walk.parseCommit(baseId));
        }
      }
      List<ObjectId> bases = IndependentCommits.removeAncestors(walk, new ArrayList<>(candidates));
      return selectCopiedBase(walk, bases, headId, targetId);
    }
  }

  /** Returns the only one of {@code bases} that the target lacks, if the others have no effect. */
  private static Optional<ObjectId> selectCopiedBase(
      RevWalk walk, List<ObjectId> bases, ObjectId headId, ObjectId targetId) throws IOException {
    ObjectReader reader = walk.getObjectReader();
    List<ObjectId> commonIds = new ArrayList<>();
    List<ObjectId> copiedIds = new ArrayList<>();
    for (ObjectId baseId : bases) {
      (RevisionRanges.isAncestor(reader, baseId, targetId) ? commonIds : copiedIds).add(baseId);
    }
    if (copiedIds.size() != 1 || copiedIds.contains(headId)) {
      return Optional.empty();
    }
    for (ObjectId commonId : commonIds) {
      List<ObjectId> forkIds =
          RevisionRanges.listMergeBases(reader, copiedIds.getFirst(), commonId);
      if (forkIds.size() != 1
          || hasCommonChangedPath(walk, forkIds.getFirst(), commonId, targetId, headId)) {
        return Optional.empty();
      }
    }
    return Optional.of(copiedIds.getFirst());
  }

  /**
   * Returns whether a file that changed from {@code forkId} to {@code commonId} differs between
   * {@code targetId} and {@code headId}. Merging that file needs {@code commonId} as a base.
   */
  private static boolean hasCommonChangedPath(
      RevWalk walk, ObjectId forkId, ObjectId commonId, ObjectId targetId, ObjectId headId)
      throws IOException {
    try (TreeWalk trees = new TreeWalk(walk.getObjectReader())) {
      int forkIndex = trees.addTree(walk.parseTree(forkId));
      int commonIndex = trees.addTree(walk.parseTree(commonId));
      int targetIndex = trees.addTree(walk.parseTree(targetId));
      int headIndex = trees.addTree(walk.parseTree(headId));
      int subtreeCount = 0;
      while (trees.next()) {
        if (isSameEntry(trees, forkIndex, commonIndex)
            || isSameEntry(trees, targetIndex, headIndex)) {
          continue;
        }
        if (!trees.isSubtree() || ++subtreeCount > MAX_COMPARED_SUBTREE_COUNT) {
          return true;
        }
        trees.enterSubtree();
      }
      return false;
    }
  }

  private static boolean isSameEntry(TreeWalk trees, int firstIndex, int secondIndex) {
    return trees.getRawMode(firstIndex) == trees.getRawMode(secondIndex)
        && trees.getObjectId(firstIndex).equals(trees.getObjectId(secondIndex));
  }

  /** Returns {@code targetId}, and the head of each parent whose copy it has and the head lacks. */
  private List<ObjectId> listMergedTips(
      ObjectReader reader, Review review, ObjectId headId, ObjectId targetId) throws IOException {
    List<ObjectId> tipIds = new ArrayList<>(List.of(targetId));
    if (Reviews.isSingleCommit(review) || review.getCurrentRevision().getNumber() == 1) {
      return tipIds;
    }
    for (Review parent : parentsByNumber.computeIfAbsent(review.getNumber(), this::listParents)) {
      ObjectId parentHeadId = ObjectId.fromString(Reviews.getHeadId(parent));
      ObjectId mergeId = ObjectId.fromString(parent.getMergeCommitId());
      if (reader.has(parentHeadId)
          && reader.has(mergeId)
          && !RevisionRanges.isAncestor(reader, parentHeadId, mergeId)
          && !RevisionRanges.isAncestor(reader, mergeId, headId)
          && isReachable(reader, mergeId, tipIds)) {
        tipIds.add(parentHeadId);
      }
    }
    return tipIds;
  }

  /** Returns the merged reviews of the former targets of review {@code number}. */
  private Set<Review> listParents(int number) {
    Set<Review> parents = new TreeSet<>(LATEST_MERGE_FIRST);
    List<Revision> revisions = reviews.listRevisions(number);
    for (int index = 1; index < revisions.size(); index++) {
      Revision stacked = revisions.get(index - 1);
      if (!stacked.getTargetBranch().equals(revisions.get(index).getTargetBranch())) {
        streamMergesOfTarget(stacked).forEach(parents::add);
      }
    }
    return parents;
  }

  /** The tip finds a target that was renamed, and the name one whose review was opened later. */
  private Stream<Review> streamMergesOfTarget(Revision stacked) {
    Optional<Review> nextMerge =
        reviews.listMergedBySource(stacked.getTargetBranch()).stream()
            .filter(merged ->
                StampOrder.ASCENDING.compare(merged.getClosed(), stacked.getCreated()) > 0)
            .max(LATEST_MERGE_FIRST);
    return Stream.concat(reviews.listByHead(stacked.getTargetTipId()).stream(), nextMerge.stream())
        // A review of one commit does not bring that commit's ancestors.
        .filter(other -> other.getState() == Review.State.MERGED && !Reviews.isSingleCommit(other));
  }

  private static boolean isReachable(ObjectReader reader, ObjectId commitId, List<ObjectId> tipIds)
      throws IOException {
    for (ObjectId tipId : tipIds) {
      if (RevisionRanges.isAncestor(reader, commitId, tipId)) {
        return true;
      }
    }
    return false;
  }
}
