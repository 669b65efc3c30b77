package dev.legate.server.merge;

import dev.legate.core.imports.ImportView;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.RefHistoryEntry;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.Revision;
import dev.legate.core.proto.WriteStamp;
import dev.legate.core.ref.RefNames;
import dev.legate.core.ref.RefView;
import dev.legate.core.review.Reviews;
import dev.legate.server.review.CommitGraph;
import dev.legate.server.review.ReviewSnapshot;
import dev.legate.server.review.RevisionAnalyzer;
import dev.legate.server.review.RevisionChange;
import dev.legate.server.review.RevisionRanges;
import dev.legate.storage.WritableQuarantine;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.lib.PersonIdent;
import org.eclipse.jgit.revwalk.RevCommit;
import org.eclipse.jgit.revwalk.RevWalk;

/** Finds the reviews whose heads have reached their target by a push or another review. */
final class DirectMerges {
  private DirectMerges() {}

  /** Returns a command for each review that an update from {@code firstVersion} on has merged. */
  static Map<Review, Command.Builder> listCommands(
      ReviewSnapshot snapshot, String branch, long firstVersion) throws IOException {
    Map<Review, Command.Builder> commands = new LinkedHashMap<>();
    Optional<ObjectId> tipId = snapshot.findBranchTip(branch);
    if (tipId.isEmpty()) {
      return commands;
    }
    String ref = RefNames.BRANCH_PREFIX + branch;
    for (RefHistoryEntry update :
        snapshot.project().refs().listHistory(ref, firstVersion, Integer.MAX_VALUE)) {
      for (Review review :
          snapshot.runTransientStep(
              _ -> listMergedReviews(snapshot, branch, update, tipId.get()))) {
        Command.Builder command = Command.newBuilder();
        command.getActorBuilder().setUserId(update.getUserId()).setLogin(update.getUser());
        command
            .getReviewBuilder()
            .setNumber(review.getNumber())
            .getRecordDirectMergeBuilder()
            .setRevision(review.getCurrentRevision().getNumber())
            .setBaseId(snapshot.runTransientStep(_ -> findBaseId(snapshot, review, update)))
            .setHasPostdatedCommit(
                snapshot.runTransientStep(_ -> hasPostdatedCommit(snapshot, update)))
            .setOldTargetId(update.getOldId())
            .setNewTargetId(update.getNewId());
        commands.put(review, command);
      }
    }
    return commands;
  }

  private static List<Review> listMergedReviews(
      ReviewSnapshot snapshot, String branch, RefHistoryEntry update, ObjectId tipId)
      throws IOException {
    List<Review> reviews = new ArrayList<>();
    if (!hasCommit(snapshot, update.getOldId()) || !hasCommit(snapshot, update.getNewId())) {
      return reviews;
    }
    try (RevWalk walk = new RevWalk(snapshot.reader())) {
      for (RevCommit commit : listNewCommits(walk, update)) {
        for (Review review : snapshot.reviews().listByHead(commit.name())) {
          if ((Reviews.isOpen(review) || wasDeletedWithUpdate(review, update))
              // The import records such a merge with the old host's user and time.
              && !(update.getImported() && new ImportView(snapshot.project()).followsSource(review))
              && review.getTargetBranch().equals(branch)
              && Reviews.getHeadId(review).equals(commit.name())
              && (wasUploadedWithUpdate(snapshot, review, update)
                  || !wasUploadedEmpty(snapshot, review, commit))
              && CommitGraph.isAncestor(snapshot.reader(), commit, tipId)) {
            reviews.add(review);
          }
        }
      }
    }
    return reviews;
  }

  private static String findBaseId(ReviewSnapshot snapshot, Review review, RefHistoryEntry update)
      throws IOException {
    ObjectId head = ObjectId.fromString(Reviews.getHeadId(review));
    ObjectId oldTip = ObjectId.fromString(update.getOldId());
    return new RevisionChange(CommitGraph.listMergeBases(snapshot.reader(), head, oldTip), head)
        .formatBaseId();
  }

  private static boolean hasPostdatedCommit(ReviewSnapshot snapshot, RefHistoryEntry update)
      throws IOException {
    try (RevWalk walk = new RevWalk(snapshot.reader())) {
      return RevisionAnalyzer.hasPostdatedCommit(
          listNewCommits(walk, update), update.getTimeMillis());
    }
  }

  private static List<RevCommit> listNewCommits(RevWalk walk, RefHistoryEntry update)
      throws IOException {
    return CommitGraph.listHeaders(
        walk,
        ObjectId.fromString(update.getNewId()),
        List.of(ObjectId.fromString(update.getOldId())));
  }

  /** A deletion can precede this search, and also the other refs of the same push. */
  private static boolean wasDeletedWithUpdate(Review review, RefHistoryEntry update) {
    return review.getClosedByDeletion()
        && (RefView.getLogicalTime(update) <= review.getClosed().getLogicalTime()
            || (!update.getMerge() && update.getUserId() == review.getClosedBy().getId()));
  }

  /**
   * Such a revision records the target's new tip, although the target lacked it before. It counts
   * if it brings the previous head, a rewritten commit of it or its change, as a rebase, a
   * rewording and a squash do and a reset does not.
   */
  private static boolean wasUploadedWithUpdate(
      ReviewSnapshot snapshot, Review review, RefHistoryEntry update) throws IOException {
    Revision current = review.getCurrentRevision();
    WriteStamp created = current.getCreated();
    if (!created.getSite().equals(update.getSite())
        || created.getSequence() != update.getSequence()) {
      return false;
    }
    Revision earlier = snapshot.reviews().getRevision(review, Math.max(1, current.getNumber() - 1));
    String previousId = earlier.getHeadId();
    if (!hasCommit(snapshot, previousId)) {
      return false;
    }
    try (WritableQuarantine scratch = snapshot.objects().newQuarantine();
        ObjectReader reader = scratch.newReader();
        RevWalk walk = new RevWalk(reader)) {
      TreeMerger merger = new TreeMerger(reader, scratch.inserter());
      RevCommit previous = walk.parseCommit(ObjectId.fromString(previousId));
      PersonIdent author = previous.getAuthorIdent();
      String message = previous.getFullMessage();
      walk.markStart(walk.parseCommit(ObjectId.fromString(current.getHeadId())));
      walk.markUninteresting(walk.parseCommit(ObjectId.fromString(update.getOldId())));
      for (RevCommit commit = walk.next(); commit != null; commit = walk.next()) {
        if (Objects.equals(commit.getAuthorIdent(), author)
            && (commit.getFullMessage().equals(message)
                || merger.isReplay(
                    RevisionChange.ofCommit(previous), RevisionChange.ofCommit(commit)))) {
          return true;
        }
        commit.disposeBody();
      }
      Optional<RevisionChange> change =
          RevisionRanges.findEarlierChange(snapshot, review, earlier, "");
      return change.isPresent()
          && containsChange(merger, current.getHeadId(), change.get())
          && !containsChange(merger, update.getOldId(), change.get());
    }
  }

  private static boolean containsChange(TreeMerger merger, String commitId, RevisionChange change)
      throws IOException {
    ObjectId commit = ObjectId.fromString(commitId);
    return merger.isReplay(change, new RevisionChange(List.of(commit), commit));
  }

  /** Resetting a source branch to a commit of its target merges nothing. */
  private static boolean wasUploadedEmpty(ReviewSnapshot snapshot, Review review, ObjectId headId)
      throws IOException {
    String tipId = review.getCurrentRevision().getTargetTipId();
    return hasCommit(snapshot, tipId)
        && CommitGraph.isAncestor(snapshot.reader(), headId, ObjectId.fromString(tipId));
  }

  private static boolean hasCommit(ReviewSnapshot snapshot, String id) throws IOException {
    return CommitGraph.isPresent(snapshot.reader(), id);
  }
}
