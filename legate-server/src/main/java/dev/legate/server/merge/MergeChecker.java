package dev.legate.server.merge;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import dev.legate.core.ProjectView;
import dev.legate.core.imports.ImportView;
import dev.legate.core.proto.Comment;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.ProtectionRule;
import dev.legate.core.proto.Refusal;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewUser;
import dev.legate.core.proto.Revision;
import dev.legate.core.proto.RevisionFacts;
import dev.legate.core.proto.Verdict;
import dev.legate.core.proto.VoteTally;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.Reviews;
import dev.legate.core.review.merge.MergeBlocker;
import dev.legate.core.review.merge.MergeBlocker.Kind;
import dev.legate.core.review.merge.MergeRules;
import dev.legate.federation.Federation;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.server.diff.CommitRange;
import dev.legate.server.diff.DiffService;
import dev.legate.server.merge.MergeCheck.CountedVote;
import dev.legate.server.review.CommitGraph;
import dev.legate.server.review.DroppedTips;
import dev.legate.server.review.ReviewSnapshot;
import dev.legate.server.review.ReviewUsers;
import dev.legate.server.review.RevisionChange;
import dev.legate.server.review.RevisionRanges;
import dev.legate.server.review.TargetAncestry;
import dev.legate.storage.WritableQuarantine;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;

/** Evaluates the merge rules with the inputs that need Git objects or the catalog. */
public final class MergeChecker {
  private static final MergeBlocker MISSING_COMMIT =
      new MergeBlocker(Kind.STALE, "the import did not get this revision's commit; push it");

  private static final int CACHE_WEIGHT = 50_000;

  /** The project and the branch stand for the target's former tips. */
  private record TrialKey(
      long projectId,
      String targetBranch,
      ObjectId targetId,
      RevisionChange shown,
      TargetAncestry ancestry,
      List<ObjectId> parentMergeIds,
      boolean singleCommit,
      boolean codeOwners) {}

  private record ApprovalKey(TrialKey trial, RevisionChange approved, List<ObjectId> mergeIds) {}

  /**
   * The outcome of merging in memory. It depends only on its key, so it never expires.
   *
   * @param treeId the merged tree, which is not stored; empty after a conflict
   */
  private record Trial(
      Optional<MergeConflictException> conflict,
      Optional<ObjectId> treeId,
      OwnerRequirements owners,
      boolean behind) {
    static final Trial EMPTY =
        new Trial(Optional.empty(), Optional.empty(), OwnerRequirements.NONE, false);

    List<String> listConflictingPaths() {
      return conflict.map(MergeConflictException::getPaths).orElse(List.of());
    }

    int computeWeight() {
      return 1 + listConflictingPaths().size() + owners.pathsByOwners().size();
    }
  }

  private final Federation federation;
  private final ReviewUsers users;
  private final RevisionRanges ranges;
  private final DiffService diffs;
  private final StatusCollector collector;
  private final VoteCounter voteCounter;
  private final RulesetPreview rulesetPreview;
  private final StackChecker stackChecker = new StackChecker();
  private final Cache<TrialKey, Trial> trials =
      Caffeine.newBuilder()
          .maximumWeight(CACHE_WEIGHT)
          .weigher((TrialKey _, Trial trial) -> trial.computeWeight())
          .build();
  private final Cache<ApprovalKey, Boolean> approvalResults =
      Caffeine.newBuilder().maximumSize(CACHE_WEIGHT).build();

  public MergeChecker(
      Federation federation,
      ReviewUsers users,
      RevisionRanges ranges,
      DiffService diffs,
      StatusCollector collector,
      Supplier<ProjectView> catalog) {
    this.collector = collector;
    this.federation = federation;
    this.users = users;
    this.ranges = ranges;
    this.diffs = diffs;
    this.rulesetPreview = new RulesetPreview(users);
    this.voteCounter = new VoteCounter(users, ranges, catalog);
  }

  /** Checks {@code review} against this site's state, without crossing the link. */
  public MergeCheck checkMerge(ReviewSnapshot snapshot, Project project, Review review)
      throws IOException {
    ProtectionRule rule = MergeRules.getEffectiveRule(snapshot.project(), review);
    if (Reviews.isOpen(review) && review.getCurrentRevision().getImported().getCommitMissing()) {
      return evaluateRules(
          snapshot,
          project,
          review,
          countVotes(snapshot, project, review),
          Trial.EMPTY,
          Optional.of(MISSING_COMMIT));
    }
    Optional<ObjectId> targetId =
        snapshot.findBranchTip(review.getTargetBranch()).filter(_ -> Reviews.isOpen(review));
    Trial trial =
        targetId.isEmpty()
            ? Trial.EMPTY
            : getTrial(
                snapshot,
                review,
                createTrialKey(snapshot, snapshot.reader(), review, targetId.get(), rule));
    Optional<MergeBlocker> dependency =
        targetId.isEmpty()
            ? Optional.empty()
            : findDependencyBlocker(snapshot, review, targetId.get());
    return evaluateRules(
        snapshot, project, review, countVotes(snapshot, project, review), trial, dependency);
  }

  /** Checks {@code review} against {@code tipId}, a commit that merges the reviews below it. */
  MergeCheck checkMergeOnto(
      ReviewSnapshot snapshot,
      Project project,
      Review review,
      WritableQuarantine quarantine,
      ObjectId tipId)
      throws IOException {
    ProtectionRule rule = MergeRules.getEffectiveRule(snapshot.project(), review);
    if (review.getCurrentRevision().getImported().getCommitMissing()) {
      return checkMerge(snapshot, project, review);
    }
    TrialKey key;
    try (ObjectReader reader = quarantine.newReader()) {
      key = createTrialKey(snapshot, reader, review, tipId, rule);
    }
    Trial trial = runTrial(snapshot, quarantine, review, key);
    List<CountedVote> votes =
        voteCounter.countVotes(
            snapshot,
            project,
            review,
            (revision, approved) ->
                isApprovedResult(snapshot, quarantine, review, key, trial, revision, approved));
    return evaluateRules(snapshot, project, review, votes, trial, Optional.empty());
  }

  private MergeCheck evaluateRules(
      ReviewSnapshot snapshot,
      Project project,
      Review review,
      List<CountedVote> votes,
      Trial trial,
      Optional<MergeBlocker> dependency)
      throws IOException {
    ProtectionRule rule = MergeRules.getEffectiveRule(snapshot.project(), review);
    List<ReviewUser> approvers = listVoters(votes, Verdict.APPROVE);
    VoteTally tally =
        VoteTally.newBuilder()
            .addAllApprovers(approvers)
            .addAllObjectors(listVoters(votes, Verdict.REQUEST_CHANGES))
            .addAllContributorLogins(
                rule.getRequiredStatusesCount() == 0
                    ? List.of()
                    : Sets.union(
                        users.listContributorLogins(snapshot, review),
                        users.listLogins(review.getAuthor())))
            .setCodeOwnersChecked(rule.getRequireCodeOwners())
            .addAllCodeOwnerProblems(
                listOwnerProblems(snapshot, project, review, trial.owners(), approvers))
            .build();

    List<MergeBlocker> blockers =
        new ArrayList<>(MergeRules.listBlockers(snapshot.reviews(), review, tally));
    List<String> conflictingPaths = List.of();
    if (Reviews.isOpen(review) && snapshot.findBranchTip(review.getTargetBranch()).isPresent()) {
      dependency.ifPresent(blockers::add);
      findLostBaseBlocker(snapshot, review).ifPresent(blockers::add);
      WithheldHistory.findBlocker(snapshot, review).ifPresent(blockers::add);
      // Until its parent merges, a stacked commit is expected not to apply to the target.
      if (dependency.isEmpty()) {
        trial.conflict().map(MergeConflictException::toBlocker).ifPresent(blockers::add);
        conflictingPaths = trial.listConflictingPaths();
        if (rule.getRequireUpToDate() && !rule.getMergeQueue() && trial.behind()) {
          blockers.add(StackChecker.createBehindBlocker(review));
        }
      }
      findDisconnection(snapshot.reviews(), review)
          .ifPresent(refusal ->
              blockers.add(new MergeBlocker(Kind.SITE_DISCONNECTED, refusal.getMessage())));
    }
    return new MergeCheck(
        rule, List.copyOf(blockers), conflictingPaths, votes, tally, trial.treeId(), List.of());
  }

  /** Also has the blockers of the reviews below {@code review}, if it waits only for them. */
  public MergeCheck checkStackMerge(ReviewSnapshot snapshot, Project project, Review review)
      throws IOException {
    MergeCheck check = checkMerge(snapshot, project, review);
    if (!check.waitsOnlyForStack()) {
      return check;
    }
    return check.withBlockers(stackChecker.listBlockers(this, snapshot, project, review));
  }

  /** Adds to {@code check} what the rulesets would answer if the caller merged {@code review}. */
  public MergeCheck addRulesetRefusals(
      ReviewSnapshot snapshot, ProjectAccess caller, Review review, MergeCheck check)
      throws IOException {
    return rulesetPreview.addRefusals(snapshot, caller.project(), review, caller.toActor(), check);
  }

  /** Returns the votes of {@code review} with their effect, which is cheaper than a whole check. */
  public List<CountedVote> countVotes(ReviewSnapshot snapshot, Project project, Review review)
      throws IOException {
    return voteCounter.countVotes(
        snapshot,
        project,
        review,
        (revision, approved) -> isApprovedAtTip(snapshot, review, revision, approved));
  }

  /** Returns true for a review that cannot merge now. Its approvals are verified once it can. */
  private boolean isApprovedAtTip(
      ReviewSnapshot snapshot, Review review, Revision revision, RevisionChange approved)
      throws IOException {
    Optional<ObjectId> targetId = snapshot.findBranchTip(review.getTargetBranch());
    if (!Reviews.isOpen(review)
        || review.getCurrentRevision().getImported().getCommitMissing()
        || targetId.isEmpty()
        || findDependencyBlocker(snapshot, review, targetId.get()).isPresent()) {
      return true;
    }
    ProtectionRule rule = MergeRules.getEffectiveRule(snapshot.project(), review);
    TrialKey key = createTrialKey(snapshot, snapshot.reader(), review, targetId.get(), rule);
    ApprovalKey approvalKey =
        new ApprovalKey(key, approved, MergeBuilder.listParentMergeIds(snapshot, review, revision));
    Boolean result = approvalResults.getIfPresent(approvalKey);
    if (result == null) {
      Trial trial = getTrial(snapshot, review, key);
      try (WritableQuarantine scratch = snapshot.objects().newQuarantine()) {
        result = isApprovedResult(snapshot, scratch, review, key, trial, revision, approved);
      }
      approvalResults.put(approvalKey, result);
    }
    return result;
  }

  private static boolean isApprovedResult(
      ReviewSnapshot snapshot,
      WritableQuarantine scratch,
      Review review,
      TrialKey key,
      Trial trial,
      Revision revision,
      RevisionChange approved)
      throws IOException {
    if (trial.treeId().isEmpty() || approved.equals(key.shown())) {
      return true;
    }
    try (MergeBuilder builder =
        new MergeBuilder(snapshot, scratch.inserter(), review, key.targetId())) {
      return builder.isApprovedContent(trial.treeId().get(), key.shown(), revision, approved);
    }
  }

  /** Like {@link ReviewView#isVoteDismissed}, but ignores a dismissal that does not count. */
  public boolean isVoteDismissed(ReviewSnapshot snapshot, Project project, Comment summary) {
    Review review = snapshot.reviews().getReview(summary.getReviewNumber());
    return snapshot.reviews().isVoteDismissed(review, summary)
        && voteCounter.listRestoredVetoes(snapshot, project, review).stream()
            .noneMatch(veto -> veto.getSummaryId() == summary.getId());
  }

  /** Returns whether an approval of {@code approved} holds for {@code later}, whoever gave it. */
  public boolean carriesOver(
      ReviewSnapshot snapshot, Review review, Revision approved, Revision later)
      throws IOException {
    return voteCounter.carriesOver(snapshot, review, approved, later);
  }

  /** Returns the base of the review's current change, or the empty string if it has none. */
  String getBaseId(ReviewSnapshot snapshot, Review review) throws IOException {
    return ranges.getBaseId(snapshot, review, review.getCurrentRevision());
  }

  /** Returns the refusal for a merge that needs an unreachable site. */
  Optional<Refusal> findDisconnection(ReviewView reviews, Review review) {
    String targetOwner = reviews.project().leases().getOwner(Reviews.getTargetRef(review));
    return findDisconnection(targetOwner, "the target " + review.getTargetBranch())
        .or(() -> findDisconnection(reviews.getOwner(review), "review #" + review.getNumber()))
        .or(() -> collector.findDisconnection(reviews.project(), review));
  }

  private Optional<Refusal> findDisconnection(String owner, String subject) {
    if (federation.isConnected(owner)) {
      return Optional.empty();
    }
    return Optional.of(
        Refusal.newBuilder()
            .setCode(Code.SITE_DISCONNECTED)
            .setOwner(owner)
            .setSubject(subject)
            .setMessage(
                "%s is owned by %s, which is disconnected; merge later or choose \"merge when ready\""
                    .formatted(subject, owner))
            .build());
  }

  /** Returns what {@code review} lacks to meet {@code owners} with its present votes. */
  List<String> listOwnerProblems(
      ReviewSnapshot snapshot, Project project, Review review, OwnerRequirements owners)
      throws IOException {
    return listOwnerProblems(
        snapshot,
        project,
        review,
        owners,
        listVoters(countVotes(snapshot, project, review), Verdict.APPROVE));
  }

  private List<String> listOwnerProblems(
      ReviewSnapshot snapshot,
      Project project,
      Review review,
      OwnerRequirements owners,
      List<ReviewUser> approvers) {
    return owners.listProblems(
        names ->
            approvers.stream()
                .filter(user ->
                    names.stream().anyMatch(owner -> users.matchesCodeOwner(project, owner, user)))
                .count(),
        new ImportView(snapshot.project()).listUnknownContributors(review));
  }

  private static List<ReviewUser> listVoters(List<CountedVote> votes, Verdict verdict) {
    return votes.stream()
        .filter(counted -> counted.validity().counts() && counted.vote().getVerdict() == verdict)
        .map(counted -> counted.vote().getUser())
        .toList();
  }

  /**
   * Merging is irreversible and the target tip is compared, so the state machine need not recheck.
   */
  private static Optional<MergeBlocker> findDependencyBlocker(
      ReviewSnapshot snapshot, Review review, ObjectId targetId) throws IOException {
    Revision revision = review.getCurrentRevision();
    if (revision.getParentReview() == 0) {
      return Optional.empty();
    }
    Review parent = snapshot.reviews().getReview(revision.getParentReview());
    boolean merged =
        Stream.concat(Stream.of(parent), snapshot.reviews().listDuplicates(parent).stream())
            .anyMatch(other ->
                other.getState() == Review.State.MERGED
                    && other.getTargetBranch().equals(review.getTargetBranch()));
    if (merged) {
      return Optional.empty();
    }
    // A renamed target has the parent's merge too, and so does one into which its target merged.
    List<ObjectId> parentIds =
        new ArrayList<>(MergeBuilder.listParentMergeIds(snapshot, review, revision));
    parentIds.add(ObjectId.fromString(revision.getParentId()));
    for (ObjectId parentId : parentIds) {
      if (CommitGraph.isAncestor(snapshot.reader(), parentId, targetId)) {
        return Optional.empty();
      }
    }
    String remedy = Reviews.isOpen(parent) ? "must merge first" : "is closed; rebase without it";
    if (parent.getState() == Review.State.MERGED) {
      remedy =
          "was merged into %s; rebase onto %s"
              .formatted(parent.getTargetBranch(), review.getTargetBranch());
    }
    return Optional.of(
        new MergeBlocker(
            Reviews.isOpen(parent) ? Kind.DEPENDENCY : Kind.STALE,
            "the review depends on #%d, which %s".formatted(parent.getNumber(), remedy)));
  }

  /** A merge must not bring back commits that a force push removed from the target. */
  Optional<MergeBlocker> findLostBaseBlocker(ReviewSnapshot snapshot, Review review)
      throws IOException {
    Revision revision = review.getCurrentRevision();
    RevisionFacts facts = snapshot.getFacts(review, revision);
    if (facts.getBaseUnavailable()) {
      return Optional.of(
          new MergeBlocker(
              Kind.STALE,
              "the base of this revision is unknown, because commit %.7s of %s was removed; rebase onto the target with --force-rebase"
                  .formatted(revision.getTargetTipId(), review.getTargetBranch())));
    }
    List<String> formerIds = new ArrayList<>(facts.getLostBaseIdsList());
    formerIds.addAll(RevisionChange.splitBaseId(facts.getBaseId()));
    ObjectId headId = ObjectId.fromString(revision.getHeadId());
    for (ObjectId tipId :
        DroppedTips.listTipIds(snapshot.project(), snapshot.reader(), revision, _ -> true)) {
      CommitGraph.listMergeBases(snapshot.reader(), headId, tipId)
          .forEach(baseId -> formerIds.add(baseId.name()));
    }
    return ranges
        .findLostCommit(snapshot, review, Lists.transform(formerIds, ObjectId::fromString))
        .map(lostId ->
            new MergeBlocker(
                Kind.STALE,
                "%s no longer contains %.7s, on which this revision is based; rebase onto the target without that commit"
                    .formatted(review.getTargetBranch(), lostId.name())));
  }

  private Trial getTrial(ReviewSnapshot snapshot, Review review, TrialKey key) throws IOException {
    Trial trial = trials.getIfPresent(key);
    if (trial == null) {
      try (WritableQuarantine scratch = snapshot.objects().newQuarantine()) {
        trial = runTrial(snapshot, scratch, review, key);
      }
      trials.put(key, trial);
    }
    return trial;
  }

  private TrialKey createTrialKey(
      ReviewSnapshot snapshot,
      ObjectReader reader,
      Review review,
      ObjectId targetId,
      ProtectionRule rule)
      throws IOException {
    Revision revision = review.getCurrentRevision();
    boolean isTip = snapshot.findBranchTip(review.getTargetBranch()).equals(Optional.of(targetId));
    return new TrialKey(
        snapshot.project().projectId(),
        review.getTargetBranch(),
        targetId,
        ranges.findChange(snapshot, review, revision).orElseThrow(),
        isTip
            ? ranges.getAncestry(snapshot, review, revision, targetId)
            : snapshot.computeAncestry(reader, review, revision, targetId),
        MergeBuilder.listParentMergeIds(snapshot, review, revision),
        Reviews.isSingleCommit(review),
        rule.getRequireCodeOwners());
  }

  private Trial runTrial(
      ReviewSnapshot snapshot, WritableQuarantine scratch, Review review, TrialKey key)
      throws IOException {
    Set<String> changedPaths = new TreeSet<>();
    Optional<MergeConflictException> conflict = Optional.empty();
    boolean behind = false;
    ObjectId treeId = null;
    try (ObjectReader reader = scratch.newReader()) {
      try (MergeBuilder builder =
          new MergeBuilder(snapshot, scratch.inserter(), review, key.targetId())) {
        treeId = builder.buildTree();
        behind = !builder.isHeadTree(treeId);
        if (!key.shown().bases().isEmpty()) {
          builder.requireReviewedContent(treeId, key.shown());
        }
        // A merge follows the target's renames, to paths that the review's diff does not show.
        if (key.codeOwners()) {
          changedPaths.addAll(builder.listChangedPaths(treeId));
        }
      } catch (MergeConflictException e) {
        conflict = Optional.of(e);
      }
      Optional<ObjectId> verifiedId =
          conflict.isEmpty() ? Optional.ofNullable(treeId) : Optional.empty();
      if (!key.codeOwners()) {
        return new Trial(conflict, verifiedId, OwnerRequirements.NONE, behind);
      }
      Optional<CommitRange> range = ranges.findRange(snapshot, review, review.getCurrentRevision());
      if (range.isPresent()) {
        changedPaths.addAll(diffs.listChangedPaths(snapshot.reader(), range.get()));
      }
      return new Trial(
          conflict,
          verifiedId,
          OwnerRequirements.find(reader, key.targetId(), treeId, changedPaths),
          behind);
    }
  }
}
