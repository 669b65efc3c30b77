package dev.legate.core.review;

import static dev.legate.core.review.ReviewCommands.ASHA;
import static dev.legate.core.review.ReviewCommands.BEN;
import static dev.legate.core.review.ReviewCommands.buildBranchPush;
import static dev.legate.core.review.ReviewCommands.buildCommand;
import static dev.legate.core.review.ReviewCommands.buildEdit;
import static dev.legate.core.review.ReviewCommands.buildInlineComment;
import static dev.legate.core.review.ReviewCommands.buildMerge;
import static dev.legate.core.review.ReviewCommands.buildUpload;
import static dev.legate.core.review.ReviewCommands.buildVote;
import static dev.legate.core.review.ReviewCommands.createCommit;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.Outcome;
import dev.legate.core.RefusedException;
import dev.legate.core.ShardStateMachine;
import dev.legate.core.TestSite;
import dev.legate.core.TwoSiteFixture;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.ProtectionRule;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewEdit;
import dev.legate.core.proto.Revision;
import dev.legate.core.proto.Verdict;
import dev.legate.core.proto.VoteTally;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * After a power loss and an upgrade, this release can be the first to store the result of a command
 * that format 4 has acknowledged. It must accept it, and write the record that a peer may hold.
 */
class Format4CommandsTest extends TwoSiteFixture {
  private final int number = openReview("topic", 2);

  @Test
  void mergesIntoAMergedParent() {
    int child = openReview("child", 3);
    frankfurt.accept(buildEdit(child, ReviewEdit.newBuilder().setTargetBranch("topic")));
    frankfurt.accept(buildMerge(frankfurt, number, _ -> {}));
    Command.Builder merge =
        buildMerge(frankfurt, child, commit -> commit.setOldTargetId(TestSite.formatId(2)));
    frankfurt.expectRefusal(merge, Code.CONFLICT);

    assertThat(applyAsFormat4(merge).getChangesList())
        .noneMatch(change -> change.getRef().getMerge());
  }

  @Test
  void mergesWithAnUnresolvedThread() {
    protectMain(ProtectionRule.newBuilder().setRequireResolvedThreads(true));
    frankfurt.accept(buildInlineComment(BEN, number, "Why?"));
    Command.Builder merge = buildMerge(frankfurt, number, _ -> {});
    frankfurt.expectRefusal(merge, Code.CONFLICT);

    assertThat(applyAsFormat4(merge).getChangesList()).anyMatch(Change::hasRef);
  }

  @Test
  void targetsABranchOfTheMergeQueue() {
    String branch = "gh-readonly-queue/main/entry";
    frankfurt.accept(frankfurt.buildPush(branch, 3));
    protectMain(ProtectionRule.newBuilder().setMergeQueue(true).addRequiredStatuses("ci"));
    Command.Builder edit = buildEdit(number, ReviewEdit.newBuilder().setTargetBranch(branch));
    frankfurt.expectRefusal(edit, Code.INVALID);

    applyAsFormat4(edit);

    assertThat(getView().getReview(number).getTargetBranch()).isEqualTo(branch);
  }

  @Test
  void uploadReplacesAColleaguesRevisionAndSetsItsOptions() {
    int parent = uploadAsAdministrator(10);
    assertThat(uploadAsAdministrator(11)).isEqualTo(parent);
    Command.Builder upload = buildUpload(createCommit(12, "Ia"), createCommit(13, "Ib"));
    upload
        .getPushBuilder()
        .getUpdatesBuilder(0)
        .getReviewUploadBuilder()
        .getEditBuilder()
        .setDraft(true);

    applyAsFormat4(upload);

    assertThat(Reviews.getHeadId(getView().getReview(parent))).isEqualTo(TestSite.formatId(12));
    assertThat(getView().getReview(parent).getDraft()).isTrue();
  }

  @Test
  void voteOnAnEarlierRevisionIsUnorderedAndEndsItsVotersAttention() {
    frankfurt.accept(buildEdit(number, ReviewEdit.newBuilder().addAddedReviewers(BEN)));
    frankfurt.accept(frankfurt.buildPush("topic", 3));
    Command.Builder vote = buildVote(BEN, number, Verdict.APPROVE);
    vote.getReviewBuilder().getPublishBuilder().setRevision(1);

    assertThat(applyAsFormat4(vote).getChangesList())
        .map(Change::getReview)
        .noneMatch(change -> change.hasLatestVote())
        .anyMatch(change -> change.getAttention().getUser().equals(BEN));
    assertThat(getView().getReview(number).getVotes(0).getOrdered()).isFalse();
  }

  @Test
  void mergeWhenReadyStoresNoAuthorization() {
    Command.Builder request =
        buildCommand(
            ASHA, number, command -> command.getEnableAutoMergeBuilder().setCommitTitle("Title"));

    assertThat(applyAsFormat4(request).getChangesList())
        .noneMatch(change -> change.getReview().getAutoMerge().hasAuthorization());
  }

  @Test
  void renameStoresNoNamesInItsRefChanges() {
    Command.Builder rename = buildRename("topic", "renamed", 2);

    assertThat(applyAsFormat4(rename).getChangesList())
        .map(Change::getRef)
        .allMatch(change -> change.getRenamedFrom().isEmpty() && change.getRenamedTo().isEmpty());
  }

  @Test
  void reviewCannotMergeIntoABranchThatTookItsTargetsNameInFormat4() {
    recreateTargetAsFormat4(4);

    assertThat(listBlockerMessages())
        .as("blockers of the review")
        .anyMatch(message -> message.contains("another branch"));
  }

  @Test
  void retargetSelectsABranchThatTookTheTargetsNameInFormat4() {
    recreateTargetAsFormat4(4);
    Revision earlier = getView().getReview(number).getCurrentRevision();
    Command.Builder edit = buildEdit(number, ReviewEdit.newBuilder().setTargetBranch("next"));
    applyAsFormat4(edit.clone());
    assertThat(getView().getReview(number).getCurrentRevision()).isEqualTo(earlier);

    frankfurt.accept(edit);

    assertThat(listBlockerMessages()).isEmpty();
    Review review = getView().getReview(number);
    assertThat(
            BranchLifetime.ofTarget(getView(), review, earlier)
                .isSameBranch(BranchLifetime.ofTarget(getView(), review)))
        .isFalse();
  }

  @Test
  void reviewIgnoresTheRenameOfABranchThatTookItsTargetsNameInFormat4() {
    recreateTargetAsFormat4(4);

    frankfurt.accept(buildRename("next", "renamed", 4));

    assertThat(getView().getReview(number).getTargetBranch()).isEqualTo("next");
  }

  @Test
  void reviewCanMergeIntoATargetThatFormat4Restored() {
    recreateTargetAsFormat4(3);
    applyAsFormat4(frankfurt.buildPush("next", 5));

    assertThat(listBlockerMessages()).isEmpty();
  }

  @Test
  void reviewCanMergeIntoATargetThatFormat4RenamedToAnEarlierName() {
    recreateTargetAsFormat4(4);
    applyAsFormat4(frankfurt.buildPush("topic", 5));
    assertThat(listBlockerMessages()).isEmpty();
    applyAsFormat4(frankfurt.buildPush("renamed", 6));
    applyAsFormat4(frankfurt.buildPush("renamed", 0));

    applyAsFormat4(buildRename("next", "renamed", 4));

    assertThat(getView().getReview(number).getTargetBranch()).isEqualTo("renamed");
    assertThat(listBlockerMessages()).isEmpty();
  }

  /** Targets "next" at commit 3, deletes that branch, and creates it at {@code commit}. */
  private void recreateTargetAsFormat4(int commit) {
    applyAsFormat4(frankfurt.buildPush("next", 3));
    applyAsFormat4(buildEdit(number, ReviewEdit.newBuilder().setTargetBranch("next")));
    applyAsFormat4(frankfurt.buildPush("next", 0));
    applyAsFormat4(frankfurt.buildPush("next", commit));
  }

  private List<String> listBlockerMessages() {
    return MergeRules.listBlockers(
            getView(), getView().getReview(number), VoteTally.getDefaultInstance())
        .stream()
        .map(MergeBlocker::message)
        .toList();
  }

  private Command.Builder buildRename(String oldName, String newName, int commit) {
    Command.Builder rename = frankfurt.buildPush(newName, commit);
    rename
        .getPushBuilder()
        .setAtomic(true)
        .addUpdates(
            frankfurt.buildPush(oldName, 0).getPush().getUpdates(0).toBuilder()
                .setRenamedTo("refs/heads/" + newName));
    return rename;
  }

  private int openReview(String branch, int commit) {
    return frankfurt.accept(buildBranchPush(frankfurt, branch, commit)).getReviews(0).getNumber();
  }

  private int uploadAsAdministrator(int commit) {
    return frankfurt
        .accept(buildUpload(createCommit(commit, "Ia")).setActor(TestSite.ADMIN))
        .getReviews(0)
        .getNumber();
  }

  private void protectMain(ProtectionRule.Builder rule) {
    frankfurt.accept(
        Command.newBuilder().setActor(TestSite.ADMIN).setProtect(rule.setPattern("main")));
  }

  private ReviewView getView() {
    return new ReviewView(frankfurt.view());
  }

  @CanIgnoreReturnValue
  private ProjectRecord applyAsFormat4(Command.Builder command) {
    WriteBuffer buffer = new WriteBuffer(frankfurt.store);
    command
        .setProjectId(TestSite.PROJECT_ID)
        .setTimeMillis(frankfurt.timeMillis)
        .setFormatVersion(4);
    Outcome outcome = new ShardStateMachine(frankfurt.name, 1).apply(buffer, command.build());
    RefusedException.requireAccepted(outcome.result());
    buffer.writeTo(frankfurt.store);
    return outcome.records().isEmpty()
        ? ProjectRecord.getDefaultInstance()
        : outcome.records().getFirst().record();
  }
}
