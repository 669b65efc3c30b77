package dev.legate.server.merge;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.legate.core.ProjectView;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.RegisterValue;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewUser;
import dev.legate.core.proto.Revision;
import dev.legate.core.proto.Verdict;
import dev.legate.core.proto.Vote;
import dev.legate.core.proto.WriteStamp;
import dev.legate.core.review.Reviews;
import dev.legate.core.review.branch.ReviewBranches;
import dev.legate.core.review.merge.MergeRules;
import dev.legate.core.review.vote.DismissedVeto;
import dev.legate.server.audit.RevokedWrites;
import dev.legate.server.auth.Permission;
import dev.legate.server.merge.MergeCheck.CountedVote;
import dev.legate.server.merge.MergeCheck.Validity;
import dev.legate.server.review.ChangedPaths;
import dev.legate.server.review.CommitGraph;
import dev.legate.server.review.ReviewSnapshot;
import dev.legate.server.review.ReviewUsers;
import dev.legate.server.review.RevisionChange;
import dev.legate.server.review.RevisionRanges;
import dev.legate.server.review.TargetAncestry;
import dev.legate.storage.WritableQuarantine;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;

/** Decides which votes of a review hold for its current revision. */
final class VoteCounter {
  private static final int CACHE_SIZE = 20_000;

  /** Compares an approval of another change than the shown one with the result of the merge. */
  interface MergeVerifier {
    boolean isApproved(Revision revision, RevisionChange approved) throws IOException;
  }

  private record ChangePair(RevisionChange approved, RevisionChange current) {}

  /** The review's parents affect a result, and change only with its revisions. */
  private record CacheKey(long projectId, int number, int revisionCount, ChangePair pair) {}

  private final ReviewUsers users;
  private final RevisionRanges ranges;
  private final Supplier<ProjectView> catalog;

  private final Cache<CacheKey, Boolean> sameChanges =
      Caffeine.newBuilder().maximumSize(CACHE_SIZE).build();

  VoteCounter(ReviewUsers users, RevisionRanges ranges, Supplier<ProjectView> catalog) {
    this.catalog = catalog;
    this.users = users;
    this.ranges = ranges;
  }

  List<CountedVote> countVotes(
      ReviewSnapshot snapshot, Project project, Review review, MergeVerifier verifier)
      throws IOException {
    List<CountedVote> votes = new ArrayList<>();
    for (Vote vote : review.getVotesList()) {
      votes.add(new CountedVote(vote, classifyVote(snapshot, project, review, vote, verifier)));
    }
    for (Vote veto : listRestoredVetoes(snapshot, project, review)) {
      votes.add(new CountedVote(veto, Validity.DISMISSAL_REVOKED));
    }
    return votes;
  }

  /** Returns the dismissed vetoes that count nevertheless, at most one of each user. */
  List<Vote> listRestoredVetoes(ReviewSnapshot snapshot, Project project, Review review) {
    Map<Long, Vote> vetoesByUser = new LinkedHashMap<>();
    for (DismissedVeto dismissed : DismissedVeto.listAll(snapshot.project(), review)) {
      long voterId = dismissed.veto().getUser().getId();
      if (dismissed.dismissals().stream().allMatch(value -> isRevoked(snapshot, project, value))
          && isAuthorized(project, dismissed.veto())
          && Reviews.findVote(review, voterId).isEmpty()) {
        vetoesByUser.putIfAbsent(voterId, dismissed.veto());
      }
    }
    return List.copyOf(vetoesByUser.values());
  }

  /** A dismissal outlasts its administrator's role only if it is known to precede the removal. */
  private boolean isRevoked(ReviewSnapshot snapshot, Project project, RegisterValue dismissal) {
    WriteStamp stamp = dismissal.getStamp();
    return !users.hasPermission(
            project, dismissal.getDismissal().getAdministratorId(), Permission.ADMIN)
        && RevokedWrites.mayHaveMissedRevocation(
            catalog.get(), snapshot.project().log(), stamp.getSite(), stamp.getSequence());
  }

  /** A vote without an account is an imported veto, which its old host had authorized. */
  private boolean isAuthorized(Project project, Vote vote) {
    long voterId = vote.getUser().getId();
    return voterId == 0 || users.hasPermission(project, voterId, Permission.WRITE);
  }

  private Validity classifyVote(
      ReviewSnapshot snapshot, Project project, Review review, Vote vote, MergeVerifier verifier)
      throws IOException {
    if (!isAuthorized(project, vote)) {
      return Validity.NOT_AUTHORIZED;
    }
    if (vote.getVerdict() != Verdict.APPROVE) {
      return Validity.CURRENT;
    }
    if (hasAuthorsLogin(review, vote.getUser())
        || (!MergeRules.getEffectiveRule(snapshot.project(), review).getAllowContributorApprovals()
            && isContributor(snapshot, project, review, vote.getUser()))) {
      return Validity.CONTRIBUTOR;
    }
    Revision current = review.getCurrentRevision();

    Revision approved = snapshot.reviews().findVotedRevision(review, vote).orElse(null);
    if (approved == null || !hasSameDestination(snapshot, review, approved, current)) {
      return Validity.OUTDATED;
    }
    Optional<ChangePair> pair =
        toPair(
            RevisionRanges.findEarlierChange(snapshot, review, approved, vote.getBaseId()),
            ranges.findChange(snapshot, review, current));
    if (approved.getNumber() != current.getNumber()) {
      return pair.isPresent()
              && isSameChange(snapshot, review, pair.get())
              && verifier.isApproved(approved, pair.get().approved())
          ? Validity.CARRIED_OVER
          : Validity.OUTDATED;
    }
    if (pair.isEmpty()) {
      return Reviews.isOpen(review) ? Validity.OUTDATED : Validity.CURRENT;
    }
    // The diff of an open review changes when its target gains or drops some of its commits.
    boolean holds =
        pair.get().approved().equals(pair.get().current())
            || review.getState() == Review.State.CLOSED
            || (ranges.findLostCommit(snapshot, review, pair.get().approved().bases()).isEmpty()
                && isSameChange(snapshot, review, pair.get())
                && verifier.isApproved(approved, pair.get().approved()));
    return holds ? Validity.CURRENT : Validity.OUTDATED;
  }

  /** The account of a rescued review's author can have been lost, and created again. */
  private boolean hasAuthorsLogin(Review review, ReviewUser user) {
    return review.getAuthor().getId() != 0
        && users.listLogins(review.getAuthor()).contains(user.getLogin());
  }

  private boolean isContributor(
      ReviewSnapshot snapshot, Project project, Review review, ReviewUser user) throws IOException {
    return users.listContributorLogins(snapshot, review).contains(user.getLogin())
        && !hasOnlyApprovedMerges(snapshot, project, review, user);
  }

  /** Such code has had its own review, and a whole team merges into a protected source. */
  private boolean hasOnlyApprovedMerges(
      ReviewSnapshot snapshot, Project project, Review review, ReviewUser user) throws IOException {
    Optional<RevisionChange> change =
        ranges.findChange(snapshot, review, review.getCurrentRevision());
    if (change.isEmpty() || !ReviewedSource.requiresApprovals(snapshot, review)) {
      return false;
    }
    List<Integer> numbers =
        ReviewedSource.listMergedNumbers(snapshot, review, change.get(), users.listLogins(user));
    // The source's rule can be newer than a merge, so its votes are counted again.
    return !numbers.isEmpty()
        && numbers.stream()
            .allMatch(number ->
                snapshot.runTransientStep(
                    _ -> hasApproval(snapshot, project, snapshot.reviews().getReview(number))));
  }

  private boolean hasApproval(ReviewSnapshot snapshot, Project project, Review merged)
      throws IOException {
    return CountedVote.listEffective(countVotes(snapshot, project, merged, (_, _) -> true)).stream()
        .anyMatch(vote -> vote.getVerdict() == Verdict.APPROVE);
  }

  private static Optional<ChangePair> toPair(
      Optional<RevisionChange> approved, Optional<RevisionChange> current) {
    return approved.flatMap(first -> current.map(second -> new ChangePair(first, second)));
  }

  /** Returns whether an approval of {@code approved} holds for {@code later}, whoever gave it. */
  boolean carriesOver(ReviewSnapshot snapshot, Review review, Revision approved, Revision later)
      throws IOException {
    Optional<ChangePair> pair =
        toPair(
            ranges.findChange(snapshot, review, approved),
            ranges.findChange(snapshot, review, later));
    return hasSameDestination(snapshot, review, approved, later)
        && pair.isPresent()
        && isSameChange(snapshot, review, pair.get());
  }

  private boolean isSameChange(ReviewSnapshot snapshot, Review review, ChangePair pair)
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
          isReplay(snapshot, pair.approved(), pair.current())
              || isRebaseOfRemainder(snapshot, review, pair);
      sameChanges.put(key, same);
    }
    return same;
  }

  /** An approval holds for its target, and for the branch into which that target was merged. */
  private boolean hasSameDestination(
      ReviewSnapshot snapshot, Review review, Revision approved, Revision current) {
    return approved.getNumber() == current.getNumber()
        || new ReviewBranches(snapshot.reviews())
            .reachesTarget(
                review,
                approved,
                current,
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
        Revision last = merged.getCurrentRevision();
        Optional<ChangePair> pair =
            toPair(
                ranges.findChange(snapshot, merged, revision),
                ranges.findChange(snapshot, merged, last));
        return pair.isPresent()
            && (ChangedPaths.hasCommonPath(
                    snapshot.reader(),
                    ranges.getAnchorRange(snapshot, merged, revision),
                    ranges.getAnchorRange(snapshot, merged, last))
                || isReplay(snapshot, pair.get().approved(), pair.get().current()));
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
            && CommitGraph.isAncestor(snapshot.reader(), id, headId));
  }

  /**
   * Replays the approved change on the current base and compares trees. Equal patch IDs would not
   * do: they also match when a hunk has moved to another part of the file with the same context.
   */
  private static boolean isReplay(
      ReviewSnapshot snapshot, RevisionChange approved, RevisionChange current) throws IOException {
    try (WritableQuarantine scratch = snapshot.objects().newQuarantine();
        ObjectReader reader = scratch.newReader()) {
      return new TreeMerger(reader, scratch.inserter()).isReplay(approved, current);
    }
  }

  /**
   * The target can gain a part of the approved change and then edit it, so that the whole no longer
   * replays. Replays it on its head's merge base instead, and the remainder on the current base.
   */
  private static boolean isRebaseOfRemainder(
      ReviewSnapshot snapshot, Review review, ChangePair pair) throws IOException {
    RevisionChange remainder =
        TargetAncestry.compute(
                snapshot.reviews(),
                snapshot.reader(),
                snapshot.getFacts(review, review.getCurrentRevision()).getParentReviewsList(),
                pair.approved().head(),
                pair.current().bases())
            .change();
    return !remainder.equals(pair.approved())
        && isReplay(snapshot, pair.approved(), remainder)
        && isReplay(snapshot, remainder, pair.current());
  }
}
