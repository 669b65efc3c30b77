package dev.legate.server.review;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.Revision;
import dev.legate.core.proto.RevisionFacts;
import dev.legate.core.review.Reviews;
import dev.legate.server.diff.CommitRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.revwalk.RevCommit;

/**
 * Returns the change that users see as a revision. That of an open review's current revision is
 * what a merge would bring now. Any other has a stored base, and so never changes.
 */
public final class RevisionRanges {
  private static final int CACHE_SIZE = 20_000;

  private record CacheKey(ObjectId headId, ObjectId targetId) {}

  /** Has only the ancestries of reviews without parents, which depend on nothing but the key. */
  private final Cache<CacheKey, TargetAncestry> ancestries =
      Caffeine.newBuilder().maximumSize(CACHE_SIZE).build();

  /** Returns the commits to compare, or refuses if the base is unavailable. */
  public CommitRange getRange(ReviewSnapshot snapshot, Review review, Revision revision)
      throws IOException {
    return findRange(snapshot, review, revision)
        .orElseThrow(() -> refuseUnavailable(review, revision));
  }

  public Optional<CommitRange> findRange(ReviewSnapshot snapshot, Review review, Revision revision)
      throws IOException {
    Optional<RevisionChange> change = findChange(snapshot, review, revision);
    return change.isEmpty() ? Optional.empty() : snapshot.resolveBase(change.get());
  }

  /** Returns the base for a new vote or comment to store, or the empty string. */
  public String getBaseId(ReviewSnapshot snapshot, Review review, Revision revision)
      throws IOException {
    return findChange(snapshot, review, revision).map(RevisionChange::formatBaseId).orElse("");
  }

  /** Returns empty if the base is unavailable. */
  public Optional<RevisionChange> findChange(
      ReviewSnapshot snapshot, Review review, Revision revision) throws IOException {
    Optional<ObjectId> tipId = findFollowedTip(snapshot, review, revision);
    return tipId.isPresent()
        ? Optional.of(getAncestry(snapshot, review, revision, tipId.get()).change())
        : findStoredChange(snapshot, review, revision);
  }

  /** Returns what a comment or vote with {@code baseId} refers to; if it is empty, the upload. */
  public static Optional<RevisionChange> findEarlierChange(
      ReviewSnapshot snapshot, Review review, Revision revision, String baseId) throws IOException {
    RevisionChange change = RevisionChange.parse(baseId, revision.getHeadId());
    // The base of a purged revision can be pruned.
    if (!baseId.isEmpty()
        && CommitGraph.listPresent(snapshot.reader(), RevisionChange.splitBaseId(baseId))
            .equals(change.bases())) {
      return Optional.of(change);
    }
    RevisionFacts facts = snapshot.getFacts(review, revision);
    return facts.getBaseUnavailable()
        ? Optional.empty()
        : Optional.of(RevisionChange.parse(facts.getBaseId(), revision.getHeadId()));
  }

  /**
   * Returns the commits in which a comment or a mark with {@code baseId} counts its lines. Without
   * a base both are the head, so the result positions comments but must not be shown as a diff.
   */
  public CommitRange getAnchorRange(
      ReviewSnapshot snapshot, Review review, Revision revision, String baseId) throws IOException {
    Optional<RevisionChange> change = findEarlierChange(snapshot, review, revision, baseId);
    ObjectId head = ObjectId.fromString(revision.getHeadId());
    Optional<CommitRange> range =
        change.isEmpty() ? Optional.empty() : snapshot.resolveBase(change.get());
    return range.orElse(new CommitRange(head, head));
  }

  /** Returns the range in which a new comment on {@code revision} would count its lines. */
  public CommitRange getAnchorRange(ReviewSnapshot snapshot, Review review, Revision revision)
      throws IOException {
    return getAnchorRange(snapshot, review, revision, getBaseId(snapshot, review, revision));
  }

  /** Returns what {@code revision} proposes to a target whose tip is {@code targetId}. */
  public TargetAncestry getAncestry(
      ReviewSnapshot snapshot, Review review, Revision revision, ObjectId targetId)
      throws IOException {
    if (!revision.getParentId().isEmpty()
        || snapshot.getFacts(review, revision).getParentReviewsCount() > 0) {
      return snapshot.computeAncestry(snapshot.reader(), review, revision, targetId);
    }
    CacheKey key = new CacheKey(ObjectId.fromString(revision.getHeadId()), targetId);
    TargetAncestry ancestry = ancestries.getIfPresent(key);
    if (ancestry == null) {
      ancestry = snapshot.computeAncestry(snapshot.reader(), review, revision, targetId);
      ancestries.put(key, ancestry);
    }
    return ancestry;
  }

  /**
   * Returns the first of {@code commitIds} that a merge of the open {@code review} would bring
   * back, because the target has dropped it. They are ancestors of the head.
   */
  public Optional<ObjectId> findLostCommit(
      ReviewSnapshot snapshot, Review review, List<ObjectId> commitIds) throws IOException {
    Revision revision = review.getCurrentRevision();
    Optional<ObjectId> tipId = findFollowedTip(snapshot, review, revision);
    // A review of one commit never brings its parent.
    if (tipId.isPresent() && !Reviews.isSingleCommit(review)) {
      TargetAncestry ancestry = getAncestry(snapshot, review, revision, tipId.get());
      for (ObjectId commitId : commitIds) {
        if (!ancestry.isInTarget(snapshot.reader(), commitId)) {
          return Optional.of(commitId);
        }
      }
    }
    return Optional.empty();
  }

  /** Returns the commits of the review's current change, parents before children, or refuses. */
  public static List<RevCommit> listCommits(ReviewSnapshot snapshot, Review review)
      throws IOException {
    return findCommits(snapshot, review)
        .orElseThrow(() -> refuseUnavailable(review, review.getCurrentRevision()));
  }

  static Optional<List<RevCommit>> findCommits(ReviewSnapshot snapshot, Review review)
      throws IOException {
    Revision revision = review.getCurrentRevision();
    ObjectReader reader = snapshot.reader();
    Optional<ObjectId> tipId = findFollowedTip(snapshot, review, revision);
    List<ObjectId> excludedIds = new ArrayList<>();
    if (tipId.isPresent()) {
      excludedIds.addAll(
          snapshot.computeAncestry(reader, review, revision, tipId.get()).listExcludedIds());
      excludedIds.add(tipId.get());
    } else {
      Optional<RevisionChange> change = findStoredChange(snapshot, review, revision);
      if (change.isEmpty()) {
        return Optional.empty();
      }
      excludedIds.addAll(change.get().bases());
      excludedIds.addAll(
          CommitGraph.listPresent(
              reader, snapshot.getFacts(review, revision).getSupersededIdsList()));
      // The other parents of a single merge commit can be in the target too.
      if (Reviews.isSingleCommit(review)) {
        excludedIds.addAll(
            CommitGraph.listPresent(
                reader, List.of(revision.getTargetTipId(), review.getMergedOntoId())));
      }
    }
    return Optional.of(
        CommitGraph.listCommits(reader, ObjectId.fromString(revision.getHeadId()), excludedIds));
  }

  private static Optional<RevisionChange> findStoredChange(
      ReviewSnapshot snapshot, Review review, Revision revision) throws IOException {
    boolean merged = isCurrent(review, revision) && revision.getParentId().isEmpty();
    return findEarlierChange(snapshot, review, revision, merged ? review.getMergedBaseId() : "");
  }

  private static Optional<ObjectId> findFollowedTip(
      ReviewSnapshot snapshot, Review review, Revision revision) {
    return Reviews.isOpen(review)
            && isCurrent(review, revision)
            && !revision.getImported().getCommitMissing()
        ? snapshot.findBranchTip(review.getTargetBranch())
        : Optional.empty();
  }

  private static boolean isCurrent(Review review, Revision revision) {
    return revision.getNumber() == review.getCurrentRevision().getNumber();
  }

  private static RefusedException refuseUnavailable(Review review, Revision revision) {
    if (revision.getImported().getCommitMissing()) {
      return new RefusedException(
          Code.INVALID,
          "the changes of revision %d of review #%d are unavailable, because %s"
              .formatted(
                  revision.getNumber(),
                  review.getNumber(),
                  revision.getImported().getWithheld()
                      ? "it is private at the old host"
                      : "the old host did not have its commit"));
    }
    return new RefusedException(
        Code.INVALID,
        "the changes of revision %d of review #%d are unavailable, because its base in %s was removed or has too many merge bases; fetch %s for its commits"
            .formatted(
                revision.getNumber(),
                review.getNumber(),
                revision.getTargetBranch(),
                Reviews.formatRevisionRef(review.getNumber(), revision.getNumber())));
  }
}
