package dev.legate.server.transfer;

import dev.legate.core.proto.ImportedRevision;
import dev.legate.core.proto.ImportedVote;
import dev.legate.core.proto.Revision;
import dev.legate.core.proto.RevisionFacts;
import dev.legate.core.review.ReviewLimits;
import dev.legate.server.merge.TreeMerger;
import dev.legate.server.review.CommitGraph;
import dev.legate.server.review.PlaceholderCommits;
import dev.legate.server.review.ReviewSnapshot;
import dev.legate.server.review.RevisionChange;
import dev.legate.server.transfer.SourceValues.Rank;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.eclipse.jgit.errors.IncorrectObjectTypeException;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.revwalk.RevWalk;

/**
 * Converts the revisions of a {@link SourceReview}, and computes their facts. {@code
 * RevisionAnalyzer} would take the importing user, who pushed every branch, for a contributor.
 */
record RevisionConverter(ReviewSnapshot snapshot, TreeMerger merger, SourceValues values) {
  private static final int MAX_REVISION_COUNT = 5000;

  List<Revision> convertRevisions(SourceReview review) throws IOException {
    ReviewLimits.checkCount("revisions", review.revisions().size(), MAX_REVISION_COUNT);
    if (review.revisions().isEmpty()) {
      throw SourceValues.createRefusal("the review has no revision");
    }
    List<Revision.Builder> revisions = new ArrayList<>();
    Optional<RevisionChange> previous = Optional.empty();
    Set<String> contributorLogins = new TreeSet<>();
    for (SourceReview.Revision source : review.revisions()) {
      Revision.Builder revision =
          Revision.newBuilder()
              .setNumber(revisions.size() + 1)
              .setUploader(values.toUser(source.uploader()))
              .setCreated(values.toStamp(source.createdAt(), Rank.REVISION));
      Optional<RevisionChange> change = resolveCommits(review, source, revision);
      RevisionFacts.Builder facts = revision.getFactsBuilder().setBaseUnavailable(change.isEmpty());
      if (change.isPresent()) {
        facts.setBaseId(change.get().formatBaseId()).setKind(classify(previous, change.get()));
      }
      if (facts.getKind() == RevisionFacts.Kind.REWORK
          && revision.getUploader().getId() != 0
          && !revision.getUploader().equals(values.toUser(review.author()))) {
        contributorLogins.add(revision.getUploader().getLogin());
      }
      // Without commits, a contribution counts for every later revision too.
      contributorLogins.forEach(login -> facts.addContributionsBuilder().setLogin(login));
      facts.addAllContributorLogins(contributorLogins);
      revisions.add(revision);
      previous = change;
    }
    for (SourceReview.Vote vote : review.votes()) {
      revisions
          .get(SourceValues.checkRevision(review, vote.revision()) - 1)
          .getImportedBuilder()
          .addVotes(
              ImportedVote.newBuilder()
                  .setUser(values.toUser(vote.user()))
                  .setText(SourceValues.toLine("vote", vote.text(), ReviewLimits.MAX_NAME_LENGTH))
                  .setVerdict(SourceValues.toVerdict(vote.score())));
    }
    return revisions.stream().map(Revision.Builder::build).toList();
  }

  /** Sets the commits of {@code revision}. Returns empty if its head or its base is unknown. */
  private Optional<RevisionChange> resolveCommits(
      SourceReview review, SourceReview.Revision source, Revision.Builder revision)
      throws IOException {
    String commitId = SourceValues.toCommitId("commit", source.commit());
    ImportedRevision.Builder imported = revision.getImportedBuilder().setCommitId(commitId);
    if (!CommitGraph.isPresent(merger.reader(), commitId)) {
      imported.setCommitMissing(true);
      String message =
          "The old host did not have the commit of this revision\n\n%s\n".formatted(commitId);
      revision.setHeadId(PlaceholderCommits.insertCommit(merger.inserter(), message).name());
      return Optional.empty();
    }
    revision.setHeadId(commitId);
    try (RevWalk walk = new RevWalk(merger.reader())) {
      RevisionChange commit =
          RevisionChange.ofCommit(walk.parseCommit(ObjectId.fromString(commitId)));
      if (review.changeId().isEmpty()) {
        return findBranchChange(review, source, commit.head(), revision);
      }
      revision.setParentId(commit.formatBaseId()).setTargetTipId(commit.formatBaseId());
      return Optional.of(commit);
    } catch (IncorrectObjectTypeException e) {
      throw SourceValues.createRefusal(
          "a revision names an object that is no commit: " + e.getMessage());
    }
  }

  /** Compares {@code head} with the first known tip of the target that lacks it. */
  private Optional<RevisionChange> findBranchChange(
      SourceReview review, SourceReview.Revision source, ObjectId head, Revision.Builder revision)
      throws IOException {
    List<ObjectId> tipIds =
        new ArrayList<>(
            CommitGraph.listPresent(
                merger.reader(),
                List.of(SourceValues.toCommitId("target_commit", source.targetCommit()))));
    String mergeId = SourceValues.toCommitId("merge_commit", review.mergeCommit());
    if (CommitGraph.isPresent(merger.reader(), mergeId)) {
      try (RevWalk walk = new RevWalk(merger.reader())) {
        tipIds.addAll(
            RevisionChange.ofCommit(walk.parseCommit(ObjectId.fromString(mergeId))).bases());
      }
    }
    snapshot.findBranchTip(review.target()).ifPresent(tipIds::add);
    for (ObjectId tipId : tipIds) {
      List<ObjectId> bases = CommitGraph.listMergeBases(merger.reader(), head, tipId);
      if (!bases.contains(head)) {
        revision.setTargetTipId(tipId.name());
        return Optional.of(new RevisionChange(bases, head));
      }
    }
    return Optional.empty();
  }

  private RevisionFacts.Kind classify(Optional<RevisionChange> previous, RevisionChange change)
      throws IOException {
    if (previous.isEmpty() || !merger.isReplay(previous.get(), change)) {
      return RevisionFacts.Kind.REWORK;
    }
    return previous.get().bases().equals(change.bases())
        ? RevisionFacts.Kind.NO_CODE_CHANGE
        : RevisionFacts.Kind.TRIVIAL_REBASE;
  }
}
