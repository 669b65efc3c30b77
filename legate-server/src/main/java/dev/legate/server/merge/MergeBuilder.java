package dev.legate.server.merge;

import com.google.common.collect.Iterators;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.MergeOptions;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.Revision;
import dev.legate.core.ref.RefNames;
import dev.legate.core.review.ReviewLimits;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.Reviews;
import dev.legate.server.browse.CommitInfo;
import dev.legate.server.diff.DiffService;
import dev.legate.server.review.CommitGraph;
import dev.legate.server.review.RawCommit;
import dev.legate.server.review.ReviewSnapshot;
import dev.legate.server.review.RevisionChange;
import dev.legate.server.review.TargetAncestry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.CommitBuilder;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectInserter;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.lib.PersonIdent;
import org.eclipse.jgit.revwalk.RevCommit;
import org.eclipse.jgit.revwalk.RevWalk;

/** Creates the commits that merge one review into one tip of its target. */
final class MergeBuilder implements AutoCloseable {
  private static final int MAX_REBASED_COMMIT_COUNT = 1000;

  /** Bounds the branches whose histories are searched for one commit. */
  private static final int MAX_ORIGIN_COUNT = 10;

  private final ReviewSnapshot snapshot;
  private final ObjectInserter inserter;
  private final ObjectReader reader;
  private final RevWalk walk;
  private final TreeMerger merger;
  private final Review review;
  private final RevCommit target;
  private final RevCommit head;

  private final TargetAncestry ancestry;

  MergeBuilder(ReviewSnapshot snapshot, ObjectInserter inserter, Review review, ObjectId targetId)
      throws IOException {
    this.snapshot = snapshot;
    this.inserter = inserter;
    this.reader = inserter.newReader();
    this.walk = new RevWalk(reader);
    this.merger = new TreeMerger(reader, inserter);
    this.review = review;
    this.target = walk.parseCommit(targetId);
    this.head = walk.parseCommit(ObjectId.fromString(Reviews.getHeadId(review)));
    // In a merge queue or a stack, targetId is not the tip of the target branch.
    this.ancestry = snapshot.computeAncestry(reader, review, review.getCurrentRevision(), targetId);
  }

  /** Returns the tree that the target has after the merge, by any method. */
  ObjectId buildTree() throws IOException, MergeConflictException {
    if (hasUnreviewedParent()) {
      return merger.applyChange(head.getParent(0), head, target);
    }
    return ancestry.rewrittenIds().isEmpty()
        ? merger.mergeCommits(target, head)
        : merger.mergeWithBases(target, head, ancestry.change().bases());
  }

  /**
   * Throws unless {@code treeId} is the target plus {@code shown}, the diff that reviewers see. A
   * single merge commit can revert commits of the target without a trace in that diff.
   */
  void requireReviewedContent(ObjectId treeId, RevisionChange shown)
      throws IOException, MergeConflictException {
    if (!createVerifier(review.getCurrentRevision()).isResultOf(shown, target, treeId)
        && !isInTarget(head)) {
      throw new MergeConflictException(
          "merging would not give the reviewed content; rebase onto the target", List.of());
    }
  }

  /**
   * Returns whether {@code treeId}, which has passed {@link #requireReviewedContent}, is the target
   * plus {@code approved}, the change that an approval of {@code revision} saw.
   */
  boolean isApprovedContent(
      ObjectId treeId, RevisionChange shown, Revision revision, RevisionChange approved)
      throws IOException {
    return createVerifier(revision).isApproved(approved, shown, target, treeId) || isInTarget(head);
  }

  /** Returns the commits with which the parents of {@code revision} have merged, to any branch. */
  static List<ObjectId> listParentMergeIds(
      ReviewSnapshot snapshot, Review review, Revision revision) throws IOException {
    return CommitGraph.listPresent(
        snapshot.reader(),
        listParents(snapshot, review, revision).stream().map(Review::getMergeCommitId).toList());
  }

  private static List<Review> listParents(ReviewSnapshot snapshot, Review review, Revision revision)
      throws IOException {
    ReviewView reviews = snapshot.reviews();
    return Stream.concat(
            Stream.of(revision.getParentReview()),
            snapshot.getFacts(review, revision).getParentReviewsList().stream())
        .flatMap(number -> reviews.findReview(number).stream())
        .flatMap(
            parent -> Stream.concat(Stream.of(parent), reviews.listDuplicates(parent).stream()))
        .toList();
  }

  /** Returns the files in which {@code treeId} differs from the target. */
  List<String> listChangedPaths(ObjectId treeId) throws IOException {
    return DiffService.listChangedPaths(reader, target.getTree(), treeId);
  }

  /** Returns the new tip of the target, which is the old one if it already contains the review. */
  ObjectId buildCommits(MergeOptions options, PersonIdent committer)
      throws IOException, MergeConflictException {
    if (isInTarget(head)) {
      return target;
    }
    ObjectId treeId = buildTree();
    return switch (options.getMethod()) {
      case MERGE -> {
        ObjectId mergedId =
            hasUnreviewedParent() ? copyCommit(head, treeId, target, committer) : head;
        yield insertMerge(
            treeId,
            List.of(target, mergedId),
            committer,
            MergeMessages.formatMerge(review, options));
      }
      case SQUASH -> squashCommits(treeId, options, committer);
      case REBASE -> rebaseCommits(treeId, committer);
      case UNRECOGNIZED -> throw new RefusedException(Code.INVALID, "the merge method is unknown");
    };
  }

  /** Returns whether {@code treeId} has exactly the files of the head. */
  boolean isHeadTree(ObjectId treeId) {
    return head.getTree().equals(treeId);
  }

  /** Returns a commit that merges the target into the head. */
  ObjectId mergeTargetIntoHead(PersonIdent committer) throws IOException, MergeConflictException {
    String message =
        "Merge %s into review #%d\n".formatted(review.getTargetBranch(), review.getNumber());
    return insertMerge(buildTree(), List.of(head, target), committer, message);
  }

  @Override
  public void close() {
    walk.close();
    reader.close();
  }

  /**
   * A review of one commit approves that commit only. If its parent was squashed, rebased or
   * replaced on its way to the target, the original parent must not enter with it.
   */
  private boolean hasUnreviewedParent() throws IOException {
    return Reviews.isSingleCommit(review)
        && head.getParentCount() > 0
        && !isInTarget(head.getParent(0));
  }

  private ChangeVerifier createVerifier(Revision revision) throws IOException {
    Revision current = review.getCurrentRevision();
    List<Integer> parentNumbers = snapshot.getFacts(review, current).getParentReviewsList();
    Set<ObjectId> mergeIds = new LinkedHashSet<>(listParentMergeIds(snapshot, review, current));
    mergeIds.addAll(listParentMergeIds(snapshot, review, revision));
    return new ChangeVerifier(
        merger,
        (headId, targetId) ->
            TargetAncestry.compute(
                snapshot.reviews(), reader, parentNumbers, headId, List.of(targetId)),
        createHistory(commitId -> listMerges(commitId, revision)),
        List.copyOf(mergeIds));
  }

  private TargetHistory createHistory(TargetHistory.MergeLookup merges) {
    String targetRef = Reviews.getTargetRef(review);
    Iterator<ObjectId> tipIds =
        Iterators.concat(Iterators.singletonIterator(target.copy()), iterateTips(targetRef));
    List<TipSequence> origins =
        snapshot.project().state().getProtectionRulesList().stream()
            .map(rule -> RefNames.BRANCH_PREFIX + rule.getPattern())
            .distinct()
            .filter(ref -> !ref.equals(targetRef))
            .filter(ref -> snapshot.project().refs().find(ref).isPresent())
            .limit(MAX_ORIGIN_COUNT)
            .map(ref -> TipSequence.ofTips(reader, iterateTips(ref)))
            .toList();
    return new TargetHistory(merger, TipSequence.ofTips(reader, tipIds), origins, merges);
  }

  private Iterator<ObjectId> iterateTips(String ref) {
    return Iterators.transform(
        new BranchUpdates(snapshot.project().refs(), ref),
        update -> ObjectId.fromString(update.getNewId()));
  }

  /** The branch's history lacks the steps of a stack, and a squash does not contain its head. */
  private List<TargetHistory.Update> listMerges(ObjectId commitId, Revision revision)
      throws IOException {
    Set<Review> candidates = new LinkedHashSet<>(listParents(snapshot, review, revision));
    candidates.addAll(listParents(snapshot, review, review.getCurrentRevision()));
    snapshot.reviews().streamMergedByHead(commitId.name()).forEach(candidates::add);
    List<TargetHistory.Update> updates = new ArrayList<>();
    for (Review merged : candidates) {
      if (!CommitGraph.isPresent(reader, merged.getMergeCommitId())) {
        continue;
      }
      ObjectId mergeId = ObjectId.fromString(merged.getMergeCommitId());
      if (merged.getTargetBranch().equals(review.getTargetBranch())
          && CommitGraph.isPresent(reader, merged.getMergedOntoId())
          && isInTarget(mergeId)) {
        updates.add(
            new TargetHistory.Update(ObjectId.fromString(merged.getMergedOntoId()), mergeId));
      } else {
        createHistory(_ -> List.of()).findUpdate(mergeId).ifPresent(updates::add);
      }
    }
    return updates;
  }

  private boolean isInTarget(ObjectId commitId) throws IOException {
    return CommitGraph.isAncestor(reader, commitId, target);
  }

  private ObjectId insertMerge(
      ObjectId treeId, List<ObjectId> parentIds, PersonIdent committer, String message)
      throws IOException {
    CommitBuilder commit = new CommitBuilder();
    commit.setTreeId(treeId);
    commit.setParentIds(parentIds);
    commit.setAuthor(committer);
    commit.setCommitter(committer);
    commit.setMessage(message);
    return inserter.insert(commit);
  }

  private ObjectId squashCommits(ObjectId treeId, MergeOptions options, PersonIdent committer)
      throws IOException {
    List<RevCommit> commits = listCommits();
    RawCommit first = new RawCommit(commits.getFirst());
    return inserter.insert(
        Constants.OBJ_COMMIT,
        MergeMessages.formatSquash(review, options, commits.stream().map(CommitInfo::from).toList())
            .map(message -> first.formatWithMessage(treeId, target, committer, message))
            .orElseGet(() -> first.formatCopy(treeId, List.of(target), committer)));
  }

  private ObjectId rebaseCommits(ObjectId treeId, PersonIdent committer)
      throws IOException, MergeConflictException {
    if (Reviews.isSingleCommit(review)) {
      return head.getParent(0).equals(target) ? head : copyCommit(head, treeId, target, committer);
    }
    List<RevCommit> commits =
        listCommits().stream().filter(commit -> commit.getParentCount() == 1).toList();
    ReviewLimits.checkCount("commits to rebase", commits.size(), MAX_REBASED_COMMIT_COUNT);
    RevCommit tip = target;
    for (RevCommit commit : commits) {
      tip = walk.parseCommit(replayCommit(commit, tip, committer));
    }
    // A rebase drops merge commits, and with them whatever their authors changed in them.
    if (!tip.equals(head) && !tip.getTree().equals(treeId)) {
      throw new MergeConflictException(
          "rebasing would not give the reviewed content; use the merge or squash method",
          List.of());
    }
    return tip;
  }

  private ObjectId replayCommit(RevCommit commit, RevCommit onto, PersonIdent committer)
      throws IOException, MergeConflictException {
    RevCommit parent = walk.parseCommit(commit.getParent(0));
    if (parent.equals(onto)) {
      return commit;
    }
    ObjectId treeId = merger.applyChange(parent, commit, onto);
    boolean alreadyApplied =
        treeId.equals(onto.getTree()) && !commit.getTree().equals(parent.getTree());
    return alreadyApplied ? onto : copyCommit(commit, treeId, onto, committer);
  }

  private List<RevCommit> listCommits() throws IOException {
    return Reviews.isSingleCommit(review)
        ? List.of(head)
        : CommitGraph.listCommits(reader, head, ancestry.listExcludedIds());
  }

  /** Copies {@code commit} with another tree and another first parent. */
  private ObjectId copyCommit(
      RevCommit commit, ObjectId treeId, ObjectId parentId, PersonIdent committer)
      throws IOException {
    List<ObjectId> parentIds = new ArrayList<>(List.of(commit.getParents()));
    parentIds.set(0, parentId);
    return inserter.insert(
        Constants.OBJ_COMMIT,
        new RawCommit(commit)
            .formatCopy(treeId, parentIds.stream().distinct().toList(), committer));
  }
}
