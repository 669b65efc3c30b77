package dev.legate.server.review;

import dev.legate.core.proto.Review;
import dev.legate.core.proto.Revision;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.Reviews;
import dev.legate.core.review.StampOrder;
import dev.legate.server.diff.CommitRange;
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

/**
 * Finds the base of a branch that was stacked on reviews which merged by squash or rebase. The
 * target has only copies of their commits, so Git's merge base precedes them. This base is the one
 * that Git would find had they merged with merge commits.
 */
public final class CopiedParents {
  private static final Comparator<Review> LATEST_MERGE_FIRST =
      Comparator.comparing(Review::getClosed, StampOrder.ASCENDING)
          .thenComparingInt(Review::getNumber)
          .reversed();

  /**
   * How a head relates to a target tip, with copied parents counted as merged.
   *
   * @param mergeBases newest first; empty if Git's apply
   * @param diffBase the base of the shown change; empty if Git's applies
   * @param supersededIds the heads of the parents whose copies the head has too
   */
  public record Ancestry(
      List<ObjectId> mergeBases, Optional<ObjectId> diffBase, List<ObjectId> supersededIds) {}

  private record BaseKey(int number, ObjectId headId, ObjectId targetId) {}

  private final ReviewView reviews;
  private final Map<BaseKey, Ancestry> ancestriesByKey = new HashMap<>();
  private final Map<Integer, Set<Review>> parentsByNumber = new HashMap<>();

  CopiedParents(ReviewView reviews) {
    this.reviews = reviews;
  }

  Ancestry getAncestry(ObjectReader reader, Review review, ObjectId headId, ObjectId targetId)
      throws IOException {
    BaseKey key = new BaseKey(review.getNumber(), headId, targetId);
    Ancestry ancestry = ancestriesByKey.get(key);
    if (ancestry == null) {
      ancestry = computeAncestry(reader, review, headId, targetId);
      ancestriesByKey.put(key, ancestry);
    }
    return ancestry;
  }

  private Ancestry computeAncestry(
      ObjectReader reader, Review review, ObjectId headId, ObjectId targetId) throws IOException {
    List<ObjectId> tipIds = new ArrayList<>(List.of(targetId));
    List<ObjectId> supersededIds = new ArrayList<>();
    for (Review parent : listCopiedParents(reader, review, targetId)) {
      ObjectId mergeId = ObjectId.fromString(parent.getMergeCommitId());
      (RevisionRanges.isAncestor(reader, mergeId, headId) ? supersededIds : tipIds)
          .add(ObjectId.fromString(Reviews.getHeadId(parent)));
    }
    List<ObjectId> bases = tipIds.size() == 1 ? List.of() : listMergeBases(reader, headId, tipIds);
    return bases.contains(headId)
        ? new Ancestry(List.of(), Optional.empty(), supersededIds)
        : new Ancestry(bases, selectCopiedBase(reader, bases, headId, targetId), supersededIds);
  }

  /** Returns the merge bases of {@code headId} and a merge of {@code tipIds}, newest first. */
  private static List<ObjectId> listMergeBases(
      ObjectReader reader, ObjectId headId, List<ObjectId> tipIds) throws IOException {
    try (RevWalk walk = new RevWalk(reader)) {
      walk.setRetainBody(false);
      Set<RevCommit> candidates = new LinkedHashSet<>();
      for (ObjectId tipId : tipIds) {
        for (ObjectId baseId : RevisionRanges.listMergeBases(reader, headId, tipId)) {
          candidates.add(walk.parseCommit(baseId));
        }
      }
      List<RevCommit> sorted = new ArrayList<>(candidates);
      sorted.sort(Comparator.comparingInt(RevCommit::getCommitTime).reversed());
      return IndependentCommits.removeAncestors(walk, sorted);
    }
  }

  /**
   * Returns the only one of {@code bases} that the target lacks. A diff from it would hide the
   * head's edit of a file that another base changed, so there is no result then.
   */
  private static Optional<ObjectId> selectCopiedBase(
      ObjectReader reader, List<ObjectId> bases, ObjectId headId, ObjectId targetId)
      throws IOException {
    List<ObjectId> commonIds = new ArrayList<>();
    List<ObjectId> copiedIds = new ArrayList<>();
    for (ObjectId baseId : bases) {
      (RevisionRanges.isAncestor(reader, baseId, targetId) ? commonIds : copiedIds).add(baseId);
    }
    if (copiedIds.size() != 1) {
      return Optional.empty();
    }
    for (ObjectId commonId : commonIds) {
      List<ObjectId> forkIds =
          RevisionRanges.listMergeBases(reader, copiedIds.getFirst(), commonId);
      if (forkIds.size() != 1
          || ChangedPaths.hasCommonPath(
              reader,
              new CommitRange(forkIds.getFirst(), commonId),
              new CommitRange(commonId, headId),
              new CommitRange(targetId, headId))) {
        return Optional.empty();
      }
    }
    return Optional.of(copiedIds.getFirst());
  }

  /** Returns the parents of which {@code targetId} has only copies. */
  private List<Review> listCopiedParents(ObjectReader reader, Review review, ObjectId targetId)
      throws IOException {
    if (Reviews.isSingleCommit(review) || review.getCurrentRevision().getNumber() == 1) {
      return List.of();
    }
    List<Review> copied = new ArrayList<>();
    List<ObjectId> tipIds = new ArrayList<>(List.of(targetId));
    for (Review parent : parentsByNumber.computeIfAbsent(review.getNumber(), this::listParents)) {
      ObjectId parentHeadId = ObjectId.fromString(Reviews.getHeadId(parent));
      ObjectId mergeId = ObjectId.fromString(parent.getMergeCommitId());
      if (reader.has(parentHeadId)
          && reader.has(mergeId)
          && !RevisionRanges.isAncestor(reader, parentHeadId, mergeId)
          && isReachable(reader, mergeId, tipIds)) {
        tipIds.add(parentHeadId);
        copied.add(parent);
      }
    }
    return List.copyOf(copied);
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
