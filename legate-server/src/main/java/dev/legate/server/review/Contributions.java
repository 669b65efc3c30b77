package dev.legate.server.review;

import dev.legate.core.proto.Contribution;
import dev.legate.core.proto.RefHistoryEntry;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.Revision;
import dev.legate.core.proto.RevisionFacts;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.Reviews;
import dev.legate.core.review.branch.SourceHistory;
import dev.legate.server.diff.CommitRange;
import dev.legate.server.merge.MergeConflictException;
import dev.legate.server.merge.TreeMerger;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.revwalk.RevWalk;

/**
 * Finds the users whose pushed code a new revision contains. It relies on the authenticated pusher,
 * because a client can put any author and committer in a commit.
 *
 * @param ancestry that of the new revision
 */
record Contributions(
    ReviewView reviews, TreeMerger merger, Review review, TargetAncestry ancestry) {
  /** Bounds the size of a revision. The users of earlier pushes stay contributors. */
  private static final int MAX_PUSH_COUNT = 100;

  /**
   * Completes {@code facts}, which have their base and kind, with the contributions and their
   * users.
   *
   * @param commitIds the commits of the revision that its target lacks
   * @param includesFormerBase whether they include commits of the previous revision's base
   */
  void addContributions(
      RevisionFacts.Builder facts,
      Revision previous,
      Revision revision,
      Set<ObjectId> commitIds,
      boolean includesFormerBase)
      throws IOException {
    List<Contribution> pushes = new ArrayList<>();
    for (Contribution earlier : previous.getFacts().getContributionsList()) {
      // A rebase onto the former target has now added that target's code to the review.
      pushes.add(
          includesFormerBase
              ? earlier.toBuilder().clearOldBaseId().clearNewBaseId().build()
              : earlier);
    }
    if (previous.hasFacts()
        && !review.getSourceBranch().isEmpty()
        && (includesFormerBase || !isBaseInTarget(previous))) {
      pushes.addAll(0, listOmittedPushes(previous, commitIds));
    }
    revision.getRescuedContributionsList().stream()
        .filter(rescued -> !previous.getFacts().getContributionsList().contains(rescued))
        .forEach(pushes::add);
    for (Contribution.Builder push : listNewPushes(previous, revision, commitIds).reversed()) {
      if (push.getOldHeadId().equals(previous.getHeadId())) {
        push.setOldBaseId(previous.getFacts().getBaseId());
      }
      if (push.getNewHeadId().equals(revision.getHeadId())) {
        push.setNewBaseId(facts.getBaseId());
      }
      // A review of one commit never includes its base, so its rebases are irrelevant later too.
      if (!push.getLogin().equals(review.getAuthor().getLogin())
          && (!Reviews.isSingleCommit(review) || facts.getKind() == RevisionFacts.Kind.REWORK)) {
        pushes.add(push.build());
      }
    }
    facts.addAllContributions(truncatePushes(pushes));
    Set<String> logins = new TreeSet<>();
    for (Contribution push : facts.getContributionsList().reversed()) {
      if (!logins.contains(push.getLogin())
          && (facts.getBaseUnavailable() || hasRemainingEdits(push))) {
        logins.add(push.getLogin());
      }
    }
    facts.addAllContributorLogins(logins);
  }

  private boolean isBaseInTarget(Revision revision) throws IOException {
    for (String baseId : RevisionChange.splitBaseId(revision.getFacts().getBaseId())) {
      if (!isInTarget(baseId)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns the pushes up to {@code previous} that it omits because its target had them, and that
   * the present target lacks, oldest first.
   */
  private List<Contribution> listOmittedPushes(Revision previous, Set<ObjectId> commitIds)
      throws IOException {
    Set<Contribution> stored =
        previous.getFacts().getContributionsList().stream()
            .map(push -> createPush(push.getLogin(), push.getOldHeadId(), push.getNewHeadId()))
            .map(Contribution.Builder::build)
            .collect(Collectors.toSet());
    return listNewPushes(Revision.getDefaultInstance(), previous, commitIds).reversed().stream()
        .map(Contribution.Builder::build)
        .filter(push -> !push.getLogin().equals(review.getAuthor().getLogin()))
        .filter(push -> !stored.contains(push.toBuilder().clearMergeCommitId().build()))
        .toList();
  }

  /**
   * Returns the pushes since {@code previous}, newest first, also those while no review was open.
   */
  private List<Contribution.Builder> listNewPushes(
      Revision previous, Revision revision, Set<ObjectId> commitIds) throws IOException {
    List<Contribution.Builder> pushes = new ArrayList<>();
    if (revision.getHeadId().equals(previous.getHeadId())) {
      return pushes;
    }
    String mergeId = "";
    Iterator<RefHistoryEntry> history =
        SourceHistory.streamPushes(reviews, review, revision).iterator();
    if (!history.hasNext() && !previous.hasFacts()) {
      return listUnknownPushes();
    }
    while (history.hasNext()) {
      RefHistoryEntry update = history.next();
      if (!previous.hasFacts()) {
        mergeId = findMergeId(update.getNewId()).orElse(mergeId);
        if (isInTarget(mergeId)
            || (!commitIds.contains(ObjectId.fromString(update.getNewId()))
                && isInTarget(update.getNewId()))) {
          break;
        }
      }
      pushes.add(
          createPush(update.getUser(), update.getOldId(), update.getNewId())
              .setMergeCommitId(mergeId));
      if (update.getOldId().equals(previous.getHeadId())) {
        break;
      }
    }
    if (pushes.isEmpty() && previous.hasFacts()) {
      pushes.add(
          createPush(
              revision.getUploader().getLogin(), previous.getHeadId(), revision.getHeadId()));
    }
    return pushes;
  }

  /** Without the push of the head, every user who has pushed to the source can be its author. */
  private List<Contribution.Builder> listUnknownPushes() {
    return reviews
        .project()
        .refs()
        .streamHistoryBackward(Reviews.getSourceRef(review))
        .map(RefHistoryEntry::getUser)
        .filter(login -> !login.isEmpty())
        .distinct()
        .map(login -> createPush(login, "", ""))
        .toList();
  }

  /** Returns the merge of an earlier review whose head was {@code headId}. */
  private Optional<String> findMergeId(String headId) {
    return reviews
        .streamMergedByHead(headId)
        .filter(other ->
            other.getNumber() != review.getNumber()
                && !Reviews.isSingleCommit(other)
                && Reviews.getHeadId(other).equals(headId))
        .map(Review::getMergeCommitId)
        .findFirst();
  }

  private static List<Contribution> truncatePushes(List<Contribution> pushes) {
    int firstIndex = Math.max(0, pushes.size() - MAX_PUSH_COUNT);
    return Stream.concat(
            pushes.subList(0, firstIndex).stream()
                .map(push -> Contribution.newBuilder().setLogin(push.getLogin()).build())
                .distinct(),
            pushes.subList(firstIndex, pushes.size()).stream())
        .toList();
  }

  /** Returns whether reverting the edits of {@code push} would alter the revision. */
  private boolean hasRemainingEdits(Contribution push) throws IOException {
    ObjectReader reader = merger.reader();
    if (isInTarget(push.getMergeCommitId()) || isInTarget(push.getNewHeadId())) {
      return false;
    }
    boolean creation = push.getOldHeadId().isEmpty();
    if (!CommitGraph.isPresent(reader, push.getNewHeadId())
        || (!creation && !CommitGraph.isPresent(reader, push.getOldHeadId()))) {
      return true;
    }
    try (RevWalk walk = new RevWalk(reader)) {
      CommitRange after = merger.resolveBase(getChange(push.getNewBaseId(), push.getNewHeadId()));
      ObjectId unedited = after.base();
      if (unedited == null) {
        return true;
      }
      if (!creation) {
        CommitRange before =
            merger.resolveBase(getChange(push.getOldBaseId(), push.getOldHeadId()));
        if (before.base() == null) {
          return true;
        }
        unedited = merger.applyExactChange(before.base(), before.head(), unedited).treeId();
      }
      if (unedited.equals(walk.parseTree(after.head()))) {
        return false;
      }
      ObjectId currentTree = walk.parseTree(ancestry.change().head());
      return !merger
          .applyExactChange(after.head(), unedited, currentTree)
          .treeId()
          .equals(currentTree);
    } catch (MergeConflictException e) {
      // The user resolved a conflict, or later edits overlap the user's.
      return true;
    }
  }

  /** Omits from an earlier change the commits that the target has gained since. */
  private RevisionChange getChange(String baseId, String headId) throws IOException {
    if (Reviews.isSingleCommit(review)) {
      return RevisionChange.parse(baseId, headId);
    }
    List<ObjectId> tipIds = new ArrayList<>(ancestry.listExcludedIds());
    tipIds.addAll(CommitGraph.listPresent(merger.reader(), RevisionChange.splitBaseId(baseId)));
    ObjectId head = ObjectId.fromString(headId);
    return new RevisionChange(CommitGraph.listMergeBases(merger.reader(), head, tipIds), head);
  }

  private boolean isInTarget(String commitId) throws IOException {
    return CommitGraph.isPresent(merger.reader(), commitId)
        && ancestry.isInTarget(merger.reader(), ObjectId.fromString(commitId));
  }

  private static Contribution.Builder createPush(String login, String oldId, String newId) {
    return Contribution.newBuilder().setLogin(login).setOldHeadId(oldId).setNewHeadId(newId);
  }
}
