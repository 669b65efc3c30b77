package dev.legate.core.review;

import dev.legate.core.TestSite;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommitMerge;
import dev.legate.core.proto.CommitStatus;
import dev.legate.core.proto.ReviewCommand;
import dev.legate.core.proto.ReviewEdit;
import dev.legate.core.proto.ReviewUser;
import dev.legate.core.proto.UploadedCommit;
import dev.legate.core.proto.Verdict;
import dev.legate.core.proto.VoteTally;
import dev.legate.core.review.vote.DismissedVeto;
import java.util.List;
import java.util.function.Consumer;

/** Builds the commands of review tests. Commits are small integers. */
final class ReviewCommands {
  static final ReviewUser ASHA = ReviewUser.newBuilder().setId(10).setLogin("asha").build();
  static final ReviewUser BEN = ReviewUser.newBuilder().setId(11).setLogin("ben").build();
  static final ReviewUser CHEN = ReviewUser.newBuilder().setId(12).setLogin("chen").build();

  private ReviewCommands() {}

  static Command.Builder buildCommand(
      ReviewUser user, int number, Consumer<ReviewCommand.Builder> setKind) {
    ReviewCommand.Builder command = ReviewCommand.newBuilder().setNumber(number);
    setKind.accept(command);
    return Command.newBuilder().setActor(toActor(user)).setReview(command);
  }

  static Command.Builder buildEdit(int number, ReviewEdit.Builder edit) {
    return buildCommand(ASHA, number, command -> command.setEdit(edit));
  }

  static Command.Builder buildVote(ReviewUser user, int number, Verdict verdict) {
    return buildCommand(user, number, command -> command.getPublishBuilder().setVerdict(verdict));
  }

  static Command.Builder buildDismissal(int number, long summaryId) {
    return buildEdit(number, ReviewEdit.newBuilder().setDismissedSummaryId(summaryId));
  }

  static Command.Builder buildInlineComment(ReviewUser user, int number, String body) {
    return buildCommand(
        user,
        number,
        command ->
            command
                .getPublishBuilder()
                .addCommentsBuilder()
                .setBody(body)
                .getAnchorBuilder()
                .setPath("a.txt")
                .setLine(1));
  }

  static Command.Builder buildReply(ReviewUser user, int number, long commentId, String body) {
    return buildCommand(
        user,
        number,
        command ->
            command.getPublishBuilder().addCommentsBuilder().setReplyToId(commentId).setBody(body));
  }

  static Command.Builder buildStatus(
      ReviewUser user, int commit, String context, CommitStatus.State state) {
    return buildCommand(
        user,
        0,
        command ->
            command
                .getAddStatusBuilder()
                .setCommitId(TestSite.formatId(commit))
                .setContext(context)
                .setState(state));
  }

  /** Builds the merge that a service would, from the state of {@code site} and Ben's approval. */
  static Command.Builder buildMerge(
      TestSite site, int number, Consumer<CommitMerge.Builder> customize) {
    CommitMerge.Builder merge =
        CommitMerge.newBuilder()
            .setExpectedVersion(new ReviewView(site.view()).getReview(number).getVersion())
            .addAllVoteIds(
                DismissedVeto.listTalliedVoteIds(
                    site.view(), new ReviewView(site.view()).getReview(number)))
            .setOldTargetId(site.view().refs().getObjectId("refs/heads/main"))
            .setNewTargetId(TestSite.formatId(1_000_000 + number))
            .setTally(VoteTally.newBuilder().addApprovers(BEN));
    customize.accept(merge);
    return buildCommand(ASHA, number, command -> command.setMerge(merge));
  }

  /** Builds Asha's push of {@code branch} with the option that opens a review. */
  static Command.Builder buildBranchPush(TestSite site, String branch, int commit) {
    Command.Builder command = site.buildPush(branch, commit).setActor(toActor(ASHA));
    command
        .getPushBuilder()
        .getUpdatesBuilder(0)
        .getReviewUploadBuilder()
        .setCreate(true)
        .setTargetBranch("main");
    return command;
  }

  /** Builds Asha's push of a stack, oldest commit first, to {@code refs/for/main}. */
  static Command.Builder buildUpload(List<String> unreachableSites, UploadedCommit... commits) {
    Command.Builder command = Command.newBuilder().setActor(toActor(ASHA));
    command
        .getPushBuilder()
        .addUpdatesBuilder()
        .setName("refs/for/main")
        .setNewId(commits[commits.length - 1].getId())
        .getReviewUploadBuilder()
        .setTargetBranch("main")
        .addAllCommits(List.of(commits))
        .addAllUnreachableSites(unreachableSites);
    return command;
  }

  static Command.Builder buildUpload(UploadedCommit... commits) {
    return buildUpload(List.of(), commits);
  }

  static UploadedCommit createCommit(int commit, String changeId) {
    return UploadedCommit.newBuilder()
        .setId(TestSite.formatId(commit))
        .setChangeId(changeId)
        .setSubject("Commit " + commit)
        .build();
  }

  private static Actor toActor(ReviewUser user) {
    return Actor.newBuilder().setUserId(user.getId()).setLogin(user.getLogin()).build();
  }
}
