package dev.legate.server.merge;

import dev.legate.core.RefusedException;
import dev.legate.core.proto.MergeOptions;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.Revision;
import dev.legate.core.review.ReviewLimits;
import dev.legate.core.review.Reviews;
import dev.legate.server.browse.CommitInfo;
import dev.legate.server.diff.CommitRange;
import dev.legate.server.diff.DiffService;
import dev.legate.server.review.ChangedPaths;
import dev.legate.server.review.CopiedParents;
import dev.legate.server.review.RawCommit;
import dev.legate.server.review.ReviewSnapshot;
import dev.legate.server.review.RevisionRanges;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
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

  private final ObjectInserter inserter;
  private final ObjectReader reader;
  private final RevWalk walk;
  private final TreeMerger merger;
  private final Review review;
  private final RevCommit target;
  private final RevCommit head;

  /** Has a {@code parent_id} if the review covers only the commits after that one. */
  private final Revision revision;

  private final CopiedParents.Ancestry ancestry;

  MergeBuilder(ReviewSnapshot snapshot, ObjectInserter inserter, Review review, ObjectId targetId)
      throws IOException {
    this.inserter = inserter;
    this.reader = inserter.newReader();
    this.walk = new RevWalk(reader);
    this.merger = new TreeMerger(reader, inserter);
    this.review = review;
    this.target = walk.parseCommit(targetId);
    this.head = walk.parseCommit(ObjectId.fromString(Reviews.getHeadId(review)));
    // In a merge queue or a stack, targetId is not the tip of the target branch.
    this.revision =
        snapshot.excludeCopiedParents(
            reader,
            review,
            review.getCurrentRevision().toBuilder().setTargetTipId(targetId.name()).build());
    this.ancestry = snapshot.getAncestry(reader, review, revision);
  }

  /** Returns the tree that the target has after the merge, by any method. */
  ObjectId buildTree() throws IOException, MergeConflictException {
    if (hasUnreviewedParent()) {
      return merger.applyChange(head.getParent(0), head, target);
    }
    return ancestry.mergeBases().isEmpty()
        ? merger.mergeCommits(target, head)
        : merger.mergeWithBases(target, head, ancestry.mergeBases());
  }

  /**
   * Throws unless {@code treeId} is the target plus the diff from {@code base} that reviewers see.
   * A head that has merged other commits of the target can revert them without a trace in that
   * diff.
   */
  void requireReviewedContent(ObjectId treeId, ObjectId base)
      throws IOException, MergeConflictException {
    boolean hasOtherBase =
        (Reviews.isSingleCommit(review) && head.getParentCount() > 1)
            || RevisionRanges.listMergeBases(reader, head, target).size() > 1
            || ancestry.mergeBases().size() > 1
            || hasOtherCopiedParent(base);
    if (hasOtherBase && !showsMergedChange(base) && !isReplayResult(treeId, base)) {
      throw new MergeConflictException(
          "merging would not give the reviewed content; rebase onto the target", List.of());
    }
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

  /** Returns whether the branch starts with commits of which the target has copies. */
  private boolean hasCopiedParent() throws IOException {
    return !Reviews.isSingleCommit(review)
        && !revision.getParentId().isEmpty()
        && !isInTarget(ObjectId.fromString(revision.getParentId()));
  }

  /** Returns whether the merge and the diff from {@code base} exclude different copied commits. */
  private boolean hasOtherCopiedParent(ObjectId base) throws IOException {
    return hasCopiedParent()
        ? !revision.getParentId().equals(base.name())
        : !Reviews.isSingleCommit(review) && !isInTarget(base);
  }

  /**
   * Returns whether the diff from the copied parent {@code base} has each file's merged change. Its
   * other files came from the target, and the merge leaves them unchanged.
   */
  private boolean showsMergedChange(ObjectId base) throws IOException, MergeConflictException {
    if (ancestry.diffBase().filter(base::equals).isEmpty()) {
      return false;
    }
    ObjectId virtualBase = merger.buildVirtualBase(target, ancestry.mergeBases());
    return !ChangedPaths.hasCommonPath(
        reader, new CommitRange(base, virtualBase), new CommitRange(virtualBase, head));
  }

  private boolean isReplayResult(ObjectId treeId, ObjectId base) throws IOException {
    try {
      return merger.applyChange(base, head, target).equals(treeId);
    } catch (MergeConflictException e) {
      return false;
    }
  }

  private boolean isInTarget(ObjectId commitId) throws IOException {
    return RevisionRanges.isAncestor(reader, commitId, target);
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
        : RevisionRanges.listCommits(reader, revision, ancestry.supersededIds());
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
