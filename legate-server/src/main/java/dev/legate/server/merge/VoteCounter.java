package dev.legate.server.merge;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Iterables;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewEvent;
import dev.legate.core.proto.ReviewEvent.Kind;
import dev.legate.core.proto.Revision;
import dev.legate.core.proto.Verdict;
import dev.legate.core.proto.Vote;
import dev.legate.core.review.MergeRules;
import dev.legate.core.review.ReviewLimits;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.Reviews;
import dev.legate.server.auth.Permission;
import dev.legate.server.diff.CommitRange;
import dev.legate.server.merge.MergeCheck.CountedVote;
import dev.legate.server.merge.MergeCheck.Validity;
import dev.legate.server.review.ReviewSnapshot;
import dev.legate.server.review.ReviewUsers;
import dev.legate.server.review.RevisionRanges;
import dev.legate.storage.WritableQuarantine;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.revwalk.RevWalk;

/** Decides which votes of a review hold for its current revision. */
final class VoteCounter {
  private static final int CACHE_SIZE = 20_000;

  private record RangePair(CommitRange approved, CommitRange current) {}

  private final ReviewUsers users;
  private final RevisionRanges ranges;
  private final Contributions contributions;
  private final Cache<RangePair, Boolean> trivialRebases =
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

    Revision approved = snapshot.reviews().getRevision(review, vote.getRevision());
    if (!hasSameDestination(snapshot, review, approved)) {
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
    Boolean trivial = trivialRebases.getIfPresent(pair);
    if (trivial == null) {
      trivial = isTrivialRebase(snapshot, pair);
      trivialRebases.put(pair, trivial);
    }
    if (!trivial) {
      return Validity.OUTDATED;
    }
    return sameRevision ? Validity.CURRENT : Validity.CARRIED_OVER;
  }

  /** An approval holds for its target, and for the branch into which that target was merged. */
  private static boolean hasSameDestination(
      ReviewSnapshot snapshot, Review review, Revision approved) throws IOException {
    Revision current = review.getCurrentRevision();
    if (approved.getTargetBranch().equals(current.getTargetBranch())) {
      return true;
    }
    String approvedTarget = findLastTargetName(snapshot.reviews(), review, approved);
    List<String> currentNames = List.of(current.getTargetBranch(), review.getTargetBranch());
    return approvedTarget.equals(review.getTargetBranch())
        || wasMergedInto(
            snapshot,
            approved,
            approvedTarget,
            approved.getTargetTipId(),
            currentNames,
            new HashSet<>());
  }

  /** Follows the merges that carried {@code tipId} of {@code branch} to one of {@code targets}. */
  private static boolean wasMergedInto(
      ReviewSnapshot snapshot,
      Revision approved,
      String branch,
      String tipId,
      List<String> targets,
      Set<Integer> visitedNumbers)
      throws IOException {
    List<Review> reviewsOfTip = snapshot.reviews().listByHead(tipId);
    for (Review parent :
        Iterables.concat(
            reviewsOfTip, snapshot.reviews().findLastMergedBySource(branch).stream().toList())) {
      if (parent.getState() == Review.State.MERGED
          && parent.getSourceBranch().equals(branch)
          && visitedNumbers.size() < ReviewLimits.MAX_STACK_SIZE
          && visitedNumbers.add(parent.getNumber())
          // An earlier merge may be that of another branch with the same name.
          && (reviewsOfTip.contains(parent)
              || (parent.getClosed().getLogicalTime() > approved.getCreated().getLogicalTime()
                  && containsCommit(snapshot, parent, tipId)))
          && (targets.contains(parent.getTargetBranch())
              || wasMergedInto(
                  snapshot,
                  approved,
                  parent.getTargetBranch(),
                  parent.getMergeCommitId(),
                  targets,
                  visitedNumbers))) {
        return true;
      }
    }
    return false;
  }

  private static boolean containsCommit(ReviewSnapshot snapshot, Review review, String commitId) {
    ObjectId id = ObjectId.fromString(commitId);
    ObjectId headId = ObjectId.fromString(Reviews.getHeadId(review));
    return snapshot.runTransientStep(
        _ -> snapshot.reader().has(id) && RevisionRanges.isAncestor(snapshot.reader(), id, headId));
  }

  /** Returns the name of {@code revision}'s target, after any renames while it was the target. */
  private static String findLastTargetName(ReviewView reviews, Review review, Revision revision) {
    List<ReviewEvent> events =
        reviews
            .streamEvents(review.getNumber())
            .filter(event ->
                event.getKind() == Kind.BRANCH_RENAMED || event.getKind() == Kind.RETARGETED)
            .filter(event -> event.getRevision() >= revision.getNumber())
            // A push that retargets creates its revision for the new target.
            .filter(event -> !event.getStamp().equals(revision.getCreated()))
            .toList();
    return events.stream()
        .filter(event -> event.getKind() == Kind.RETARGETED)
        .map(ReviewEvent::getDetail)
        .findFirst()
        .orElse(events.isEmpty() ? revision.getTargetBranch() : review.getTargetBranch());
  }

  /**
   * Replays the approved change on the current base and compares trees. Equal patch IDs would not
   * do: they also match when a hunk has moved to another part of the file with the same context.
   */
  private static boolean isTrivialRebase(ReviewSnapshot snapshot, RangePair pair)
      throws IOException {
    ObjectId approvedBase = pair.approved().base();
    ObjectId currentBase = pair.current().base();
    if (approvedBase == null || currentBase == null) {
      return false;
    }
    try (WritableQuarantine scratch = snapshot.objects().newQuarantine();
        ObjectReader reader = scratch.newReader();
        RevWalk walk = new RevWalk(reader)) {
      return new TreeMerger(reader, scratch.inserter())
          .applyChange(approvedBase, pair.approved().head(), currentBase)
          .equals(walk.parseCommit(pair.current().head()).getTree());
    } catch (MergeConflictException e) {
      return false;
    }
  }
}
