package dev.legate.core.review;

import static dev.legate.core.TestSite.formatId;
import static dev.legate.core.review.ReviewCommands.ASHA;
import static dev.legate.core.review.ReviewCommands.BEN;
import static dev.legate.core.review.ReviewCommands.CHEN;
import static dev.legate.core.review.ReviewCommands.buildBranchPush;
import static dev.legate.core.review.ReviewCommands.buildCommand;
import static dev.legate.core.review.ReviewCommands.buildEdit;
import static dev.legate.core.review.ReviewCommands.buildInlineComment;
import static dev.legate.core.review.ReviewCommands.buildMerge;
import static dev.legate.core.review.ReviewCommands.buildUpload;
import static dev.legate.core.review.ReviewCommands.buildVote;
import static dev.legate.core.review.ReviewCommands.createCommit;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.TestSite;
import dev.legate.core.TwoSiteFixture;
import dev.legate.core.proto.Attention;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.MergeOptions;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.ProjectSpec;
import dev.legate.core.proto.ProtectionRule;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewEdit;
import dev.legate.core.proto.ReviewFeedEntry;
import dev.legate.core.proto.ReviewResult;
import dev.legate.core.proto.ReviewResult.Outcome;
import dev.legate.core.proto.ReviewUpload;
import dev.legate.core.proto.ReviewUser;
import dev.legate.core.proto.Revision;
import dev.legate.core.proto.Verdict;
import dev.legate.core.review.merge.ReviewStack;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReviewStateMachineTest extends TwoSiteFixture {
  private static final String BRANCH = "bangalore/login";

  @Test
  void pushAddsRevisionWithItsRefs() {
    int number = openReview();
    bangalore.accept(bangalore.buildPush(BRANCH, 3));
    bangalore.deliverTo(frankfurt);

    assertThat(viewReviews(frankfurt).listRevisions(number))
        .extracting(Revision::getHeadId)
        .containsExactly(formatId(2), formatId(3));
    assertThat(frankfurt.view().refs().getObjectId(Reviews.formatHeadRef(number)))
        .isEqualTo(formatId(3));
    assertThat(frankfurt.view().refs().getObjectId(Reviews.formatRevisionRef(number, 1)))
        .isEqualTo(formatId(2));
  }

  @Test
  void deletingSourceClosesReviewAndKeepsItsOwner() {
    int number = openReview();
    bangalore.accept(bangalore.buildPush(BRANCH, 0));
    bangalore.accept(bangalore.buildPush(BRANCH, 5));
    bangalore.deliverTo(frankfurt);

    Review review = viewReviews(frankfurt).getReview(number);
    assertThat(review.getState()).isEqualTo(Review.State.CLOSED);
    assertThat(Reviews.getHeadId(review)).isEqualTo(formatId(2));
    assertThat(viewReviews(frankfurt).getOwner(review)).isEqualTo("bangalore");
  }

  @Test
  void reopeningCatchesUpWithTheBranchUnlessAnotherReviewIsOpen() {
    int number = openReview();
    bangalore.accept(buildEdit(number, ReviewEdit.newBuilder().setClosed(true)));
    int successor =
        bangalore.accept(buildBranchPush(bangalore, BRANCH, 3)).getReviews(0).getNumber();

    bangalore.expectRefusal(
        buildEdit(number, ReviewEdit.newBuilder().setClosed(false)), Code.ALREADY_EXISTS);
    bangalore.accept(buildEdit(successor, ReviewEdit.newBuilder().setClosed(true)));
    bangalore.accept(buildEdit(number, ReviewEdit.newBuilder().setClosed(false)));

    assertThat(Reviews.getHeadId(viewReviews(bangalore).getReview(number))).isEqualTo(formatId(3));
  }

  @Test
  void pushSucceedsAfterTheTargetWasDeleted() {
    int number = openReview();
    bangalore.accept(bangalore.buildPush("bangalore/base", 7));
    bangalore.accept(buildEdit(number, ReviewEdit.newBuilder().setTargetBranch("bangalore/base")));
    bangalore.accept(bangalore.buildPush("bangalore/base", 0));
    bangalore.accept(bangalore.buildPush(BRANCH, 3));

    assertThat(viewReviews(bangalore).getReview(number).getCurrentRevision().getTargetTipId())
        .isEqualTo(formatId(7));
  }

  @Test
  void uploadKeepsARevisionThatItsNodeHadNotChecked() {
    frankfurt.accept(buildUpload(createCommit(2, "Ia")));
    frankfurt.accept(buildUpload(createCommit(3, "Ia")));
    Command.Builder upload = buildUpload(createCommit(4, "Ia"), createCommit(5, "Ib"));
    upload.getActorBuilder().setUserId(BEN.getId()).setLogin(BEN.getLogin());
    ReviewUpload.Builder commits =
        upload.getPushBuilder().getUpdatesBuilder(0).getReviewUploadBuilder();

    commits.addCheckedHeadIds(formatId(2));
    frankfurt.expectRefusal(upload, Code.CONFLICT);
    commits.addCheckedHeadIds(formatId(3));
    assertThat(frankfurt.accept(upload).getReviews(0).getRevision()).isEqualTo(3);
  }

  @Test
  void uploadLeavesAColleaguesNewerRevisionOfTheParent() {
    int parent = frankfurt.accept(buildUpload(createCommit(2, "Ia"))).getReviews(0).getNumber();
    frankfurt.accept(buildUpload(createCommit(3, "Ia")));
    frankfurt.deliverTo(bangalore);

    CommandResult result =
        bangalore.accept(buildUpload(createCommit(2, "Ia"), createCommit(4, "Ib")));

    ReviewView reviews = viewReviews(bangalore);
    assertThat(result.getReviewsList())
        .extracting(ReviewResult::getOutcome)
        .containsExactly(Outcome.UNCHANGED, Outcome.CREATED);
    assertThat(new ReviewStack(reviews).listAround(reviews.getReview(parent)))
        .extracting(Reviews::getHeadId)
        .containsExactly(formatId(3), formatId(4));
  }

  @Test
  void uploadGoesToTheOwnerOrAcquiresItsLeases() {
    int number = frankfurt.accept(buildUpload(createCommit(2, "Ia"))).getReviews(0).getNumber();
    frankfurt.deliverTo(bangalore);

    assertThat(
            bangalore.expectRefusal(buildUpload(createCommit(3, "Ia")), Code.NOT_OWNER).getOwner())
        .isEqualTo("frankfurt");
    assertThat(
            bangalore
                .expectRefusal(
                    buildUpload(createCommit(3, "Ia"), createCommit(4, "Ib")), Code.LEASE_REQUIRED)
                .getRequiredScopesList())
        .containsExactly("reviews/" + number);
  }

  @Test
  void sameChangeIdAtBothSitesGivesLinkedDuplicates() {
    int first = frankfurt.accept(buildUpload(createCommit(2, "Ia"))).getReviews(0).getNumber();
    int second = bangalore.accept(buildUpload(createCommit(3, "Ia"))).getReviews(0).getNumber();
    exchangeRecords();

    assertThat(viewReviews(frankfurt).listDuplicates(viewReviews(frankfurt).getReview(first)))
        .extracting(Review::getNumber)
        .containsExactly(second);
    assertThat(frankfurt.accept(buildUpload(createCommit(4, "Ia"))).getReviews(0).getNumber())
        .isEqualTo(first);
    assertThat(bangalore.accept(buildUpload(createCommit(5, "Ia"))).getReviews(0).getNumber())
        .isEqualTo(second);
  }

  @Test
  void uploadNeverWaitsForAnUnreachableOwner() {
    int number = frankfurt.accept(buildUpload(createCommit(2, "Ia"))).getReviews(0).getNumber();
    frankfurt.deliverTo(bangalore);

    ReviewResult result =
        bangalore.accept(buildUpload(List.of("frankfurt"), createCommit(3, "Ia"))).getReviews(0);

    assertThat(result.getOutcome()).isEqualTo(Outcome.CREATED);
    assertThat(result.getDuplicateOf()).isEqualTo(number);
  }

  @Test
  void commentAndVoteNeedNoLeaseButForeignEditDoes() {
    int number = openReview();
    exchangeRecords();
    long commentId =
        frankfurt.accept(buildInlineComment(BEN, number, "Why?")).getReviews(0).getCreatedIds(0);
    exchangeRecords();

    frankfurt.accept(buildVote(BEN, number, Verdict.APPROVE));
    bangalore.expectRefusal(
        buildCommand(BEN, number, command -> command.setDeleteCommentId(commentId)),
        Code.NOT_OWNER);
    frankfurt.expectRefusal(
        buildCommand(CHEN, number, command -> command.setDeleteCommentId(commentId)),
        Code.FORBIDDEN);
    bangalore.expectRefusal(buildVote(ASHA, number, Verdict.APPROVE), Code.INVALID);
  }

  @Test
  void attentionFollowsTheConversation() {
    int number = openReview();
    bangalore.accept(
        buildEdit(number, ReviewEdit.newBuilder().setDraft(true).addAddedReviewers(BEN)));
    assertThat(listAttention(number)).isEmpty();
    bangalore.accept(buildEdit(number, ReviewEdit.newBuilder().setDraft(false)));
    assertThat(listAttention(number)).containsExactly(BEN);
    bangalore.accept(buildVote(BEN, number, Verdict.REQUEST_CHANGES));
    assertThat(listAttention(number)).containsExactly(ASHA);
    bangalore.accept(buildBranchPush(bangalore, BRANCH, 3));
    assertThat(listAttention(number)).containsExactly(BEN);
    bangalore.accept(buildEdit(number, ReviewEdit.newBuilder().setClosed(true)));
    assertThat(listAttention(number)).isEmpty();
  }

  @Test
  void reopeningAddsOnlyReviewersToTheAttentionSet() {
    int number = openReview();
    bangalore.accept(buildEdit(number, ReviewEdit.newBuilder().addAddedReviewers(BEN)));
    Attention.Builder entry = Attention.newBuilder().setUser(CHEN).setRequired(true);
    bangalore.accept(buildCommand(ASHA, number, command -> command.setSetAttention(entry)));
    bangalore.accept(buildEdit(number, ReviewEdit.newBuilder().setClosed(true)));

    bangalore.accept(buildEdit(number, ReviewEdit.newBuilder().setClosed(false)));

    assertThat(listAttention(number)).containsExactly(BEN);
  }

  @Test
  void voteStaysDismissedAfterItsUserVotesAgain() {
    int number = openReview();
    bangalore.accept(buildVote(BEN, number, Verdict.REQUEST_CHANGES));
    bangalore.accept(buildVote(BEN, number, Verdict.APPROVE));
    bangalore.accept(
        ReviewCommands.buildDismissal(
            number, viewReviews(bangalore).getReview(number).getVotes(0).getSummaryId()));

    bangalore.accept(buildVote(BEN, number, Verdict.REQUEST_CHANGES));
    bangalore.accept(buildVote(BEN, number, Verdict.APPROVE));

    ReviewView reviews = viewReviews(bangalore);
    assertThat(reviews.listCommentHeaders(number))
        .map(summary -> reviews.isVoteDismissed(reviews.getReview(number), summary))
        .containsExactly(false, true, false, false);
  }

  @Test
  void reopeningKeepsAnUnseenEntryFromAfterTheClosing() {
    int number = openReview();
    Attention.Builder entry = Attention.newBuilder().setUser(CHEN).setRequired(true);
    bangalore.accept(buildCommand(ASHA, number, command -> command.setSetAttention(entry)));
    bangalore.accept(buildEdit(number, ReviewEdit.newBuilder().setClosed(true)));
    exchangeRecords();
    frankfurt.accept(buildCommand(BEN, number, command -> command.setSetAttention(entry)));

    bangalore.timeMillis += 5000;
    bangalore.accept(buildEdit(number, ReviewEdit.newBuilder().setClosed(false)));
    exchangeRecords();

    assertThat(listAttention(number)).containsExactly(CHEN);
  }

  @Test
  void dismissalLeavesReplacedVotesAsTheyWere() {
    int number = openReview();
    bangalore.accept(buildVote(BEN, number, Verdict.APPROVE));
    bangalore.accept(buildVote(BEN, number, Verdict.REQUEST_CHANGES));

    bangalore.accept(
        ReviewCommands.buildDismissal(
            number, viewReviews(bangalore).getReview(number).getVotes(0).getSummaryId()));

    ReviewView reviews = viewReviews(bangalore);
    assertThat(reviews.listCommentHeaders(number))
        .map(summary -> reviews.isVoteDismissed(reviews.getReview(number), summary))
        .containsExactly(false, true);
  }

  @Test
  void voteOnEarlierRevisionLeavesItsVoterInTheAttentionSet() {
    int number = openReview();
    bangalore.accept(buildEdit(number, ReviewEdit.newBuilder().addAddedReviewers(BEN)));
    bangalore.accept(buildBranchPush(bangalore, BRANCH, 3));
    Command.Builder vote = buildVote(BEN, number, Verdict.APPROVE);
    vote.getReviewBuilder().getPublishBuilder().setRevision(1);

    bangalore.accept(vote);

    assertThat(listAttention(number)).contains(BEN);
  }

  @Test
  void receiverStopsAtAnUpdateFromASiteThatIsNotTheOwner() throws IOException {
    int number = frankfurt.accept(buildUpload(createCommit(2, "Ia"))).getReviews(0).getNumber();
    exchangeRecords();
    bangalore.accept(buildInlineComment(BEN, number, "Why?"));
    Command.Builder delivery = bangalore.buildDeliveries(frankfurt).getFirst();
    ProjectRecord.Builder record =
        ProjectRecord.parseFrom(delivery.getApplyRecord().getEncodedRecord()).toBuilder();
    record
        .getChangesBuilder(0)
        .getReviewBuilder()
        .getUpdateBuilder()
        .setReview(viewReviews(bangalore).getReview(number).toBuilder().setVersion(2));
    delivery.getApplyRecordBuilder().setEncodedRecord(record.build().toByteString());

    assertThat(frankfurt.expectRefusal(delivery, Code.STREAM_FAULT).getMessage())
        .contains("which frankfurt owns");
  }

  @Test
  void mergeRechecksEverythingThatTheRulesRead() {
    int number = openReview();
    releaseBranch();

    Command.Builder beforeVote = buildMerge(frankfurt, number, _ -> {});
    frankfurt.accept(buildVote(CHEN, number, Verdict.REQUEST_CHANGES));
    assertThat(frankfurt.expectRefusal(beforeVote, Code.CONFLICT).getMessage())
        .contains("changed during the merge");

    Command.Builder beforePush = buildMerge(frankfurt, number, _ -> {});
    frankfurt.accept(frankfurt.buildPush("main", 9));
    assertThat(frankfurt.expectRefusal(beforePush, Code.CONFLICT).getMessage())
        .contains("refs/heads/main");

    Command.Builder beforeRule = buildMerge(frankfurt, number, _ -> {});
    frankfurt.accept(
        Command.newBuilder()
            .setProtect(
                ProtectionRule.newBuilder()
                    .setPattern("main")
                    .setRequiredApprovals(2)
                    .setRequireCodeOwners(true)
                    .addRequiredStatuses("ci")));
    assertThat(frankfurt.expectRefusal(beforeRule, Code.CONFLICT).getMessage())
        .contains("1 of 2 required approvals", "code owners", "ci is missing");
  }

  @Test
  void autoMergeBelongsToItsSiteAndEndsWithItsRevision() {
    int number = openReview();
    bangalore.accept(
        buildCommand(
            ASHA,
            number,
            command -> command.setEnableAutoMerge(MergeOptions.getDefaultInstance())));
    exchangeRecords();
    assertThat(ReviewView.listAutoMergeProjects(bangalore.store))
        .containsExactly(TestSite.PROJECT_ID);
    assertThat(ReviewView.listAutoMergeProjects(frankfurt.store)).isEmpty();

    bangalore.accept(bangalore.buildPush(BRANCH, 3));
    releaseBranch();

    assertThat(ReviewView.listAutoMergeProjects(bangalore.store)).isEmpty();
    frankfurt.expectRefusal(
        buildMerge(frankfurt, number, merge -> merge.setAutoMergeSite("bangalore")), Code.INVALID);
  }

  @Test
  void feedListsEachReviewOnceByItsLastChange() {
    int first = openReview();
    int second = bangalore.accept(buildUpload(createCommit(3, "Ia"))).getReviews(0).getNumber();
    bangalore.accept(buildInlineComment(BEN, first, "Why?"));

    assertThat(new ReviewFeed(bangalore.store).listAfter(0, 10))
        .extracting(ReviewFeedEntry::getNumber)
        .containsExactly(second, first);
  }

  @Test
  void purgingAProjectRemovesItsReviewsFromTheShardIndexes() {
    int number = openReview();
    bangalore.accept(
        buildCommand(
            ASHA,
            number,
            command -> command.setEnableAutoMerge(MergeOptions.getDefaultInstance())));
    frankfurt.accept(Command.newBuilder().setApplySpec(ProjectSpec.newBuilder().setClosed(true)));
    exchangeRecords();
    exchangeRecords();

    bangalore.accept(Command.newBuilder().setPurgeProject(true));

    assertThat(ReviewView.listAutoMergeProjects(bangalore.store)).isEmpty();
    assertThat(new ReviewFeed(bangalore.store).listAfter(0, 10))
        .extracting(ReviewFeedEntry::getNumber)
        .containsExactly(0);
  }

  private int openReview() {
    return bangalore.accept(buildBranchPush(bangalore, BRANCH, 2)).getReviews(0).getNumber();
  }

  private void releaseBranch() {
    bangalore.accept(Command.newBuilder().setReleaseScope("refs/heads/" + BRANCH));
    exchangeRecords();
  }

  private void exchangeRecords() {
    bangalore.deliverTo(frankfurt);
    frankfurt.deliverTo(bangalore);
  }

  private List<ReviewUser> listAttention(int number) {
    return viewReviews(bangalore).listAttention(number).stream().map(Attention::getUser).toList();
  }

  private static ReviewView viewReviews(TestSite site) {
    return new ReviewView(site.view());
  }
}
