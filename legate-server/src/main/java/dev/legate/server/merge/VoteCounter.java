package dev.legate.server.merge;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.Revision;
import dev.legate.core.proto.Verdict;
import dev.legate.core.proto.Vote;
import dev.legate.core.review.BranchLifetime;
import dev.legate.core.review.MergeRules;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.Reviews;
import dev.legate.server.auth.Permission;
import dev.legate.server.diff.CommitRange;
import dev.legate.server.merge.MergeCheck.CountedVote;
import dev.legate.server.merge.MergeCheck.Validity;
import dev.legate.server.review.ChangedPaths;
import dev.legate.server.review.ReviewSnapshot;
import dev.legate.server.review.ReviewUsers;
import dev.legate.server.review.RevisionRanges;
import dev.legate.storage.WritableQuarantine;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;

/** Decides which votes of a review hold for its current revision. */
final class VoteCounter {
  private static final int CACHE_SIZE = 20_000;

  private record RangePair(CommitRange approved, CommitRange current) {}

  /** The review's copied parents affect a result, and change only with its revisions. */
  private record CacheKey(long projectId, int number, int revisionCount, RangePair pair) {}

  private interface TreeCheck {
    boolean test(TreeMerger merger) throws IOException, MergeConflictException;
  }

  private final ReviewUsers users;
  private final RevisionRanges ranges;
  private final Contributions contributions;
  private final Cache<CacheKey, Boolean> sameChanges =
      Caffeine.newBuilder().maximumSize(CACHE_SIZE).build();

  VoteCounter(ReviewUsers users, RevisionRanges ranges) {
    this.users = users;
    this.ranges = ranges;
    this.contributions = new Contributions(ranges);
  }

  List<CountedVote> countVotes(ReviewSnapshot snapshot, Project project, Review review)
      throws IOException {
    List<CountedVote> votes = new ArrayList<>();
    for (Vote vote : review.getVotesList()) {
      votes.add(new CountedVote(vote, classifyVote(snapshot, project, review, vote)));
    }
    return votes;
  }

  private Validity classifyVote(ReviewSnapshot snapshot, Project project, Review review, Vote vote)
      throws IOException {
    if (!users.hasPermission(project, vote.getUser().getId(), Permission.WRITE)) {
      return Validity.NOT_AUTHORIZED;
    }
    if (vote.getVerdict() != Verdict.APPROVE) {
      return Validity.CURRENT;
    }
    if (!MergeRules.getEffectiveRule(snapshot.project(), review).getAllowContributorApprovals()
        && contributions.isContributor(snapshot, review, vote.getUser())) {
      return Validity.CONTRIBUTOR;
    }
    Revision current = review.getCurrentRevision();

    Revision approved = snapshot.reviews().findVotedRevision(review, vote).orElse(null);
    if (approved == null || !hasSameDestination(snapshot, review, approved, current)) {
      return Validity.OUTDATED;
    }
    RangePair pair =
        new RangePair(
            ranges.getEarlierRange(snapshot, approved, vote.getBaseId()),
            ranges.getRange(snapshot, review, current));
    boolean sameRevision = vote.getRevision() == current.getNumber();
    if (sameRevision && ranges.hasLostBase(snapshot, review, pair.approved())) {
      return Validity.OUTDATED;
    }
    // The diff of one revision changes when the target gains some of its commits.
    if (sameRevision
        && (pair.approved().equals(pair.current()) || review.getState() == Review.State.CLOSED)) {
      return Validity.CURRENT;
    }
    if (!isSameChange(snapshot, review, approved, pair)) {
      return Validity.OUTDATED;
    }
    return sameRevision ? Validity.CURRENT : Validity.CARRIED_OVER;
  }

  /** Returns whether an approval of {@code approved} holds for {@code later}, whoever gave it. */
  boolean carriesOver(ReviewSnapshot snapshot, Review review, Revision approved, Revision later)
      throws IOException {
    return hasSameDestination(snapshot, review, approved, later)
        && isSameChange(
            snapshot,
            review,
            approved,
            new RangePair(
                ranges.getRange(snapshot, review, approved),
                ranges.getRange(snapshot, review, later)));
  }

  private boolean isSameChange(
      ReviewSnapshot snapshot, Review review, Revision approved, RangePair pair)
      throws IOException {
    CacheKey key =
        new CacheKey(
            snapshot.project().projectId(),
            review.getNumber(),
            review.getCurrentRevision().getNumber(),
            pair);
    Boolean same = sameChanges.getIfPresent(key);
    if (same == null) {
      same =
          isTrivialRebase(snapshot, pair) || isRebaseOfRemainder(snapshot, review, approved, pair);
      sameChanges.put(key, same);
    }
    return same;
  }

  /** An approval holds for its target, and for the branch into which that target was merged. */
  private boolean hasSameDestination(
      ReviewSnapshot snapshot, Review review, Revision approved, Revision current) {
    ReviewView reviews = snapshot.reviews();
    return approved.getNumber() == current.getNumber()
        || BranchLifetime.ofTarget(reviews, review, approved)
            .reachesBranch(
                BranchLifetime.ofTarget(reviews, review, current),
                approved.getTargetTipId(),
                (merged, commitId) ->
                    containsCommit(snapshot, merged, commitId)
                        || snapshot.runTransientStep(
                            _ -> isEditOfHead(snapshot, merged, commitId)));
  }

  /** An amendment keeps a path of the change, and a rebase may follow a rename. */
  private boolean isEditOfHead(ReviewSnapshot snapshot, Review merged, String headId)
      throws IOException {
    for (Revision revision : snapshot.reviews().listRevisions(merged.getNumber())) {
      if (revision.getHeadId().equals(headId)
          && snapshot.reader().has(ObjectId.fromString(headId))) {
        RangePair pair =
            new RangePair(
                ranges.getRange(snapshot, merged, revision),
                ranges.getRange(snapshot, merged, merged.getCurrentRevision()));
        return ChangedPaths.hasCommonPath(snapshot.reader(), pair.approved(), pair.current())
            || isTrivialRebase(snapshot, pair);
      }
    }
    return false;
  }

  private static boolean containsCommit(ReviewSnapshot snapshot, Review review, String commitId) {
    ObjectId id = ObjectId.fromString(commitId);
    ObjectId headId = ObjectId.fromString(Reviews.getHeadId(review));
    // A purge can remove either commit.
    return snapshot.runTransientStep(_ ->
        snapshot.reader().has(id)
            && snapshot.reader().has(headId)
            && RevisionRanges.isAncestor(snapshot.reader(), id, headId));
  }

  /**
   * Replays the approved change on the current base and compares trees. Equal patch IDs would not
   * do: they also match when a hunk has moved to another part of the file with the same context.
   */
  private static boolean isTrivialRebase(ReviewSnapshot snapshot, RangePair pair)
      throws IOException {
    return runTreeCheck(snapshot, merger -> merger.isReplay(pair.approved(), pair.current()));
  }

  /**
   * The target can gain a part of the approved change and then edit it, so that the whole no longer
   * replays. Replays it on its head's merge base instead, and the remainder on the current base.
   */
  private static boolean isRebaseOfRemainder(
      ReviewSnapshot snapshot, Review review, Revision approved, RangePair pair)
      throws IOException {
    ObjectId currentBase = pair.current().base();
    if (currentBase == null) {
      return false;
    }
    ObjectId headId = pair.approved().head();
    Revision onCurrentBase = approved.toBuilder().setTargetTipId(currentBase.name()).build();
    List<ObjectId> copiedBases =
        snapshot.getAncestry(snapshot.reader(), review, onCurrentBase).mergeBases();
    List<ObjectId> bases =
        copiedBases.isEmpty()
            ? RevisionRanges.listMergeBases(snapshot.reader(), headId, currentBase)
            : copiedBases;
    if (bases.isEmpty() || bases.equals(Collections.singletonList(pair.approved().base()))) {
      return false;
    }
    return runTreeCheck(
        snapshot,
        merger -> {
          CommitRange remainder =
              new CommitRange(merger.buildVirtualBase(currentBase, bases), headId);
          return merger.isReplay(pair.approved(), remainder)
              && merger.isReplay(remainder, pair.current());
        });
  }

  /** Returns the result of {@code check}, or false after a conflict. It stores no objects. */
  private static boolean runTreeCheck(ReviewSnapshot snapshot, TreeCheck check) throws IOException {
    try (WritableQuarantine scratch = snapshot.objects().newQuarantine();
        ObjectReader reader = scratch.newReader()) {
      return check.test(new TreeMerger(reader, scratch.inserter()));
    } catch (MergeConflictException e) {
      return false;
    }
  }
}
