package dev.legate.server.merge;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Iterables;
import dev.legate.core.proto.RefHistoryEntry;
import dev.legate.core.proto.RefState;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewUser;
import dev.legate.core.proto.Revision;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.Reviews;
import dev.legate.core.review.SourceHistory;
import dev.legate.server.diff.CommitRange;
import dev.legate.server.review.ReviewSnapshot;
import dev.legate.server.review.RevisionRanges;
import dev.legate.storage.WritableQuarantine;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.eclipse.jgit.errors.MissingObjectException;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.revwalk.RevWalk;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether a user pushed code that a review contains. It relies on the authenticated
 * pusher, because a client can put any author and committer in a commit.
 */
final class Contributions {
  private static final int CACHE_SIZE = 20_000;
  private static final int RECENT_PUSH_COUNT = 256;

  /** Has all that a result depends on, so that nodes agree whenever each of them computed it. */
  private record CacheKey(
      long projectId,
      int number,
      Revision revision,
      RefState source,
      long pruneEpoch,
      long userId) {}

  /** The review's change before and after one push. {@code before} is null for the first. */
  private record Upload(@Nullable Revision before, Revision after) {}

  private final RevisionRanges ranges;
  private final Cache<CacheKey, Boolean> cache =
      Caffeine.newBuilder().maximumSize(CACHE_SIZE).build();

  Contributions(RevisionRanges ranges) {
    this.ranges = ranges;
  }

  /** Returns the uploaders of the review's revisions, and the recent pushers to its branch. */
  static Set<String> listPusherLogins(ReviewSnapshot snapshot, Review review) {
    return Stream.concat(
            snapshot.reviews().listRevisions(review.getNumber()).stream()
                .map(revision -> revision.getUploader().getLogin()),
            SourceHistory.streamPushes(snapshot.reviews(), review)
                .limit(RECENT_PUSH_COUNT)
                .map(RefHistoryEntry::getUser))
        .collect(Collectors.toSet());
  }

  boolean isContributor(ReviewSnapshot snapshot, Review review, ReviewUser user)
      throws IOException {
    // Code on such a branch has had its own review, and a whole team has merged into it.
    if (Reviews.followsBranch(review)
        && snapshot.project().listProtectionRules(Reviews.getSourceRef(review)).stream()
            .anyMatch(
                rule -> rule.getRequiredApprovals() > 0 && !rule.getAllowContributorApprovals())) {
      return false;
    }
    CacheKey key =
        new CacheKey(
            snapshot.project().projectId(),
            review.getNumber(),
            review.getCurrentRevision(),
            snapshot.project().refs().getState(Reviews.getSourceRef(review)),
            snapshot.project().log().state().getPruneEpoch(),
            user.getId());
    Boolean contributor = cache.getIfPresent(key);
    if (contributor == null) {
      contributor = hasRemainingEdits(snapshot, review, user);
      cache.put(key, contributor);
    }
    return contributor;
  }

  private boolean hasRemainingEdits(ReviewSnapshot snapshot, Review review, ReviewUser user)
      throws IOException {
    for (Upload upload :
        Iterables.concat(
            listRevisionUploads(snapshot.reviews(), review, user),
            listBranchUploads(snapshot.reviews(), review, user))) {
      if (containsEdits(snapshot, review, upload)) {
        return true;
      }
    }
    return false;
  }

  private static List<Upload> listRevisionUploads(
      ReviewView reviews, Review review, ReviewUser user) {
    if (Reviews.followsBranch(review)) {
      return List.of();
    }
    List<Revision> revisions = reviews.listRevisions(review.getNumber());
    return IntStream.range(1, revisions.size())
        .filter(index -> revisions.get(index).getUploader().getId() == user.getId())
        .mapToObj(index -> new Upload(revisions.get(index - 1), revisions.get(index)))
        .toList();
  }

  /** Reads the ref history, which also has the pushes made while no review was open. */
  private static List<Upload> listBranchUploads(
      ReviewView reviews, Review review, ReviewUser user) {
    return SourceHistory.streamPushes(reviews, review)
        .filter(entry -> entry.getUser().equals(user.getLogin()))
        .map(entry ->
            new Upload(
                entry.getOldId().isEmpty() ? null : toRevision(entry.getOldId()),
                toRevision(entry.getNewId())))
        .toList();
  }

  /**
   * Returns whether reverting the edits of {@code upload} would alter {@code review}. The edits are
   * what the upload changed beyond a rebase without conflicts.
   */
  private boolean containsEdits(ReviewSnapshot snapshot, Review review, Upload upload)
      throws IOException {
    try (WritableQuarantine scratch = snapshot.objects().newQuarantine();
        ObjectReader reader = scratch.newReader();
        RevWalk walk = new RevWalk(reader)) {
      CommitRange after = getRange(snapshot, review, upload.after());
      ObjectId unedited = after.base();
      if (unedited == null) {
        return true;
      }
      if (unedited.equals(after.head())) {
        // The target already has the whole upload.
        return false;
      }
      TreeMerger merger = new TreeMerger(reader, scratch.inserter());
      if (upload.before() != null) {
        CommitRange before = getRange(snapshot, review, upload.before());
        if (before.base() == null) {
          return true;
        }
        unedited = merger.applyChange(before.base(), before.head(), unedited);
      }
      ObjectId currentTree = walk.parseTree(ObjectId.fromString(Reviews.getHeadId(review)));
      return !merger.applyChange(after.head(), unedited, currentTree).equals(currentTree);
    } catch (MergeConflictException | MissingObjectException e) {
      // The user resolved a conflict, later edits overlap the user's, or a commit was pruned.
      return true;
    }
  }

  /** Uses the current target, so that a rebase onto another branch counts as adding its code. */
  private CommitRange getRange(ReviewSnapshot snapshot, Review review, Revision revision)
      throws IOException {
    Revision retargeted =
        revision.toBuilder().setTargetTipId(review.getCurrentRevision().getTargetTipId()).build();
    return ranges.getRange(snapshot.reader(), snapshot.excludeCopiedParents(review, retargeted));
  }

  private static Revision toRevision(String headId) {
    return Revision.newBuilder().setHeadId(headId).build();
  }
}
