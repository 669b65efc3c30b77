package dev.legate.core.review;

import static dev.legate.core.proto.Verdict.APPROVE;
import static dev.legate.core.proto.Verdict.REQUEST_CHANGES;
import static dev.legate.core.review.ReviewCommands.BEN;
import static dev.legate.core.review.ReviewCommands.buildCommand;
import static dev.legate.core.review.ReviewCommands.buildDismissal;
import static dev.legate.core.review.ReviewCommands.buildEdit;
import static dev.legate.core.review.ReviewCommands.buildVote;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.LocalEntries;
import dev.legate.core.TestFailovers;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.Comment;
import dev.legate.core.proto.LatestVote;
import dev.legate.core.proto.NewComment;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewDraft;
import dev.legate.core.proto.ReviewEdit;
import dev.legate.core.proto.Verdict;
import dev.legate.core.proto.Vote;
import dev.legate.core.review.comment.Drafts;
import dev.legate.core.review.vote.LegacyVotes;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Votes of formats 4 and 5. The rows that those formats wrote are written directly. */
class LegacyVotesTest extends VoteFixture {
  @Test
  void queuedVoteReplacesEarlierVoteOfFormat4() {
    storeFormat4Vote(REQUEST_CHANGES);

    applyQueuedVote(APPROVE, /* timeMillis= */ 5000);

    assertVerdictsAfterDelivery(APPROVE);
  }

  @Test
  void queuedVoteKeepsLaterVetoOfFormat4() {
    long vetoId = storeFormat4Vote(REQUEST_CHANGES);

    applyQueuedVote(APPROVE, /* timeMillis= */ 3000);

    assertVerdictsAfterDelivery(REQUEST_CHANGES);
    bangalore.accept(buildDismissal(number, vetoId));
    assertVerdictsAfterDelivery();
    editTitle();
    assertVerdictsAfterDelivery();
  }

  @ParameterizedTest
  @CsvSource({"3000, 0", "5000, 1"})
  void queuedApprovalCountsOnlyAfterVetoThatFormat4Dismissed(long timeMillis, int expectedCount) {
    storeDismissedFormat4Veto();

    applyQueuedVote(APPROVE, timeMillis);

    assertThat(getReview(bangalore).getVotesCount()).isEqualTo(expectedCount);
  }

  @Test
  void voteReplacesStoredAndQueuedVotesPermanently() {
    storeFormat4Vote(REQUEST_CHANGES);
    applyQueuedVote(REQUEST_CHANGES, /* timeMillis= */ 3000);

    castVote(bangalore, APPROVE);
    editTitle();
    assertVerdictsAfterDelivery(APPROVE);

    editTitle();
    deliverAll();
    bangalore.accept(buildDismissal(number, castVote(bangalore, APPROVE)));
    assertVerdictsAfterDelivery();
  }

  @Test
  void vetoInBacklogOfFormat5WinsOverConcurrentApproval() {
    castVote(frankfurt, APPROVE);
    editTitle();

    applyQueuedVote(REQUEST_CHANGES, /* timeMillis= */ 3000);

    assertVerdictsAfterDelivery(REQUEST_CHANGES);
    editTitle();
    assertVerdictsAfterDelivery(REQUEST_CHANGES);
    castVote(bangalore, APPROVE);
    assertVerdictsAfterDelivery(APPROVE);
  }

  @Test
  void convertsQueuedDraftOnceAndKeepsLaterCommentPrivate() {
    storeQueuedDraft(REQUEST_CHANGES);
    bangalore.expectRefusal(buildVote(BEN, number, APPROVE), Code.UNAVAILABLE);

    convertQueuedVote("");
    convertQueuedVote("");

    assertVerdictsAfterDelivery(REQUEST_CHANGES);
    ReviewView reviews = new ReviewView(frankfurt.view());
    assertThat(reviews.listCommentHeaders(number))
        .map(header -> reviews.loadBody(header).getBody())
        .containsExactly("Summary", "Queued");
    assertThat(getDraft().getCommentsList()).map(NewComment::getBody).containsExactly("Later");
    castVote(bangalore, APPROVE);
    assertVerdictsAfterDelivery(APPROVE);
  }

  @Test
  void refusedConversionKeepsTheDraft() {
    storeQueuedDraft(REQUEST_CHANGES);

    convertQueuedVote("no access");

    assertVerdictsAfterDelivery();
    assertThat(getDraft().getBody()).isEqualTo("Summary");
    assertThat(getDraft().hasQueuedVote()).isFalse();
    assertThat(listNotices(bangalore)).singleElement().asString().endsWith("no access");
  }

  @Test
  void restoredSiteKeepsAQueuedApprovalAsADraft() {
    storeQueuedDraft(APPROVE);
    TestFailovers.rejoinSite(bangalore, frankfurt);

    convertQueuedVote("");

    assertVerdictsAfterDelivery();
    assertThat(getDraft().getBody()).isEqualTo("Summary");
    assertThat(listNotices(bangalore)).singleElement().asString().contains("restored");
  }

  @Test
  void restoredSiteCastsAQueuedVeto() {
    storeQueuedDraft(REQUEST_CHANGES);
    TestFailovers.rejoinSite(bangalore, frankfurt);

    convertQueuedVote("");

    assertVerdictsAfterDelivery(REQUEST_CHANGES);
  }

  @Test
  void convertedApprovalKeepsVeto() {
    storeFormat4Vote(REQUEST_CHANGES);
    storeQueuedDraft(APPROVE);

    convertQueuedVote("");

    assertVerdictsAfterDelivery(REQUEST_CHANGES);
    assertThat(listNotices(bangalore)).singleElement().asString().contains("vote again");
  }

  @Test
  void convertedApprovalStaysReplacedByVetoThatFormat4Dismissed() {
    storeDismissedFormat4Veto();
    storeQueuedDraft(APPROVE);

    convertQueuedVote("");

    assertVerdictsAfterDelivery();
  }

  private void editTitle() {
    String title = "Version " + getReview(frankfurt).getVersion();
    frankfurt.accept(buildEdit(number, ReviewEdit.newBuilder().setTitle(title)));
  }

  private void storeDismissedFormat4Veto() {
    addSummary(REQUEST_CHANGES);
    frankfurt.timeMillis = 6000;
    editTitle();
    deliverAll();
  }

  @CanIgnoreReturnValue
  private long storeFormat4Vote(Verdict verdict) {
    Vote vote = addSummary(verdict);
    editTitle();
    deliverAll();
    Review stored = getReview(frankfurt).toBuilder().addVotes(vote).build();
    writeAtBothSites(tables -> tables.put(ReviewTables.REVIEWS, Key.of(number), stored));
    return vote.getSummaryId();
  }

  private void applyQueuedVote(Verdict verdict, long timeMillis) {
    LatestVote latest =
        LatestVote.newBuilder()
            .setUserId(BEN.getId())
            .setLogicalTime(timeMillis * 1000)
            .setQueued(addSummary(verdict))
            .build();
    writeAtBothSites(tables -> LegacyVotes.applyLatest(tables, number, latest));
  }

  /** Returns a vote of which only the summary is stored. */
  @CanIgnoreReturnValue
  private Vote addSummary(Verdict verdict) {
    long id =
        frankfurt
            .accept(
                buildCommand(
                    BEN,
                    number,
                    command -> command.getPublishBuilder().setSummary(true).setBody("?")))
            .getReviews(0)
            .getCreatedIds(0);
    frankfurt.deliverTo(bangalore);
    Comment summary =
        new ReviewView(frankfurt.view()).getComment(id).toBuilder().setVerdict(verdict).build();
    writeAtBothSites(tables -> tables.put(ReviewTables.COMMENTS, Key.of(number).add(id), summary));
    return Vote.newBuilder()
        .setUser(BEN)
        .setVerdict(verdict)
        .setRevision(1)
        .setSummaryId(id)
        .build();
  }

  private void writeAtBothSites(Consumer<MutableTables> write) {
    writeRows(frankfurt, write);
    writeRows(bangalore, write);
  }

  private void storeQueuedDraft(Verdict verdict) {
    ReviewDraft.Builder draft = ReviewDraft.newBuilder().setBody("Summary").setVerdict(verdict);
    draft.addCommentsBuilder().setDraftId(1).setBody("Queued").getAnchorBuilder().setPath("a");
    draft.addCommentsBuilder().setDraftId(2).setBody("Later").getAnchorBuilder().setPath("a");
    draft
        .getQueuedVoteBuilder()
        .setBody("Summary")
        .setVerdict(verdict)
        .setRevision(1)
        .addCommentsBuilder()
        .setDraftId(1);
    Command.Builder write = Command.newBuilder();
    write
        .getLocalWriteBuilder()
        .addMutations(
            LocalEntries.putMessage("review-draft/" + BEN.getId() + "/" + number, draft.build()));
    bangalore.accept(write);
  }

  private void convertQueuedVote(String refusal) {
    bangalore.accept(
        buildCommand(
            BEN, number, command -> command.getConvertQueuedVoteBuilder().setRefusal(refusal)));
  }

  private ReviewDraft getDraft() {
    return Drafts.getDraft(bangalore.view(), number, BEN.getId());
  }
}
