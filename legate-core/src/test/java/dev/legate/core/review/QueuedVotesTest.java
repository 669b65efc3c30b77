package dev.legate.core.review;

import static dev.legate.core.proto.Verdict.APPROVE;
import static dev.legate.core.proto.Verdict.REQUEST_CHANGES;
import static dev.legate.core.review.ReviewCommands.BEN;
import static dev.legate.core.review.ReviewCommands.CHEN;
import static dev.legate.core.review.ReviewCommands.buildCommand;
import static dev.legate.core.review.ReviewCommands.buildEdit;
import static dev.legate.core.review.ReviewCommands.buildInlineComment;
import static dev.legate.core.review.ReviewCommands.buildMerge;
import static dev.legate.core.review.ReviewCommands.buildQueuedVote;
import static dev.legate.core.review.ReviewCommands.buildReply;
import static dev.legate.core.review.ReviewCommands.buildVote;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.TestSite;
import dev.legate.core.TwoSiteFixture;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.proto.Attention;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewEdit;
import dev.legate.core.proto.Verdict;
import dev.legate.core.proto.Vote;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class QueuedVotesTest extends TwoSiteFixture {
  private final int number = frankfurt.openReview();

  @BeforeEach
  void deliverReview() {
    frankfurt.deliverTo(bangalore);
    bangalore.timeMillis = 3000;
    frankfurt.timeMillis = 4000;
  }

  @Test
  void replacesEarlierVoteAtOwner() {
    frankfurt.accept(buildVote(BEN, number, APPROVE));
    frankfurt.deliverTo(bangalore);

    bangalore.accept(buildQueuedVote(BEN, number, REQUEST_CHANGES));

    assertVerdictsAfterDelivery(REQUEST_CHANGES);
  }

  @Test
  void staysReplacedWhenLaterVoteIsDismissed() {
    bangalore.accept(buildQueuedVote(BEN, number, APPROVE));
    frankfurt.accept(buildVote(BEN, number, REQUEST_CHANGES));

    dismissVote();

    assertVerdictsAfterDelivery();
  }

  @Test
  void dismissalEndsOnlyVoteThatOwnerHas() {
    bangalore.accept(buildQueuedVote(BEN, number, APPROVE));
    bangalore.deliverTo(frankfurt);
    bangalore.accept(buildQueuedVote(BEN, number, REQUEST_CHANGES));

    dismissVote();
    assertVerdictsAfterDelivery(REQUEST_CHANGES);

    dismissVote();
    assertVerdictsAfterDelivery();
  }

  @Test
  void replacesEarlierForwardedVoteThatArrivesFirst() {
    bangalore.accept(buildQueuedVote(BEN, number, REQUEST_CHANGES));

    frankfurt.accept(markForwarded(buildVote(BEN, number, APPROVE)));

    assertVerdictsAfterDelivery(REQUEST_CHANGES);
  }

  @Test
  void refusesEarlierForwardedVoteThatArrivesLast() {
    bangalore.accept(buildQueuedVote(BEN, number, REQUEST_CHANGES));
    bangalore.deliverTo(frankfurt);

    frankfurt.expectRefusal(markForwarded(buildVote(BEN, number, APPROVE)), Code.CONFLICT);

    assertVerdictsAfterDelivery(REQUEST_CHANGES);
  }

  @Test
  void replacesVoteThatANodeWithAFastClockForwarded() {
    Command.Builder approval = markForwarded(buildVote(BEN, number, APPROVE));
    approval.getReviewBuilder().getPublishBuilder().setVoteLogicalTime(60_000_000);
    frankfurt.accept(approval);
    frankfurt.deliverTo(bangalore);

    bangalore.accept(buildQueuedVote(BEN, number, REQUEST_CHANGES));

    assertVerdictsAfterDelivery(REQUEST_CHANGES);
  }

  @Test
  void refusesMergeWhoseTallyPrecedesQueuedVote() {
    Command.Builder merge = buildMerge(frankfurt, number, _ -> {});
    bangalore.accept(buildQueuedVote(BEN, number, REQUEST_CHANGES));
    bangalore.deliverTo(frankfurt);

    assertThat(frankfurt.apply(merge).getRefusal().getMessage())
        .contains("changed during the merge");
  }

  @Test
  void queueingUnansweredVoteDuplicatesNothing() {
    publishDraftAt(frankfurt);
    publishDraftAt(bangalore);

    assertVerdictsAfterDelivery(APPROVE);
    for (TestSite site : List.of(frankfurt, bangalore)) {
      ReviewView reviews = new ReviewView(site.view());
      assertThat(reviews.listCommentHeaders(number))
          .map(header -> reviews.loadBody(header).getBody())
          .containsExactlyInAnyOrder("Summary", "Detail");
      assertThat(reviews.listThreads(number).getFirst().comments().getFirst().getSummaryId())
          .isEqualTo(reviews.getReview(number).getVotes(0).getSummaryId());
    }
  }

  @Test
  void queueingUnansweredVoteKeepsReplyInItsThread() {
    frankfurt.accept(buildReply(CHEN, number, publishDraftAt(frankfurt), "Answer at the owner"));
    publishDraftAt(bangalore);

    assertThreadsAfterDelivery(List.of(List.of("Detail", "Answer at the owner")));
  }

  @Test
  void queueingUnansweredVoteKeepsBothCopiesThatHaveReplies() {
    frankfurt.accept(buildReply(CHEN, number, publishDraftAt(frankfurt), "Answer at the owner"));
    bangalore.accept(buildReply(CHEN, number, publishDraftAt(bangalore), "Local answer"));

    assertThreadsAfterDelivery(
        List.of(List.of("Detail", "Local answer"), List.of("Detail", "Answer at the owner")));
  }

  @Test
  void queueingUnansweredVoteKeepsEditOfQueuedCopy() {
    publishDraftAt(frankfurt);
    long commentId = publishDraftAt(bangalore);
    bangalore.accept(
        buildCommand(
            BEN,
            number,
            command -> command.getEditCommentBuilder().setCommentId(commentId).setBody("Edited")));

    assertThreadsAfterDelivery(List.of(List.of("Edited")));
  }

  /** Forwards one draft to Frankfurt or queues it at Bangalore. Returns its inline comment's ID. */
  @CanIgnoreReturnValue
  private long publishDraftAt(TestSite site) {
    Command.Builder vote = buildInlineComment(BEN, number, "Detail");
    boolean isQueued = site.equals(bangalore);
    vote.getReviewBuilder()
        .getPublishBuilder()
        .setVerdict(APPROVE)
        .setBody("Summary")
        .setDraftId(1)
        .setUnconfirmed(isQueued)
        .setQueue(isQueued)
        .getCommentsBuilder(0)
        .setDraftId(2);
    return site.accept(isQueued ? vote : markForwarded(vote)).getReviews(0).getCreatedIds(1);
  }

  private void assertThreadsAfterDelivery(List<List<String>> expectedBodies) {
    assertVerdictsAfterDelivery(APPROVE);
    for (TestSite site : List.of(frankfurt, bangalore)) {
      ReviewView reviews = new ReviewView(site.view());
      assertThat(reviews.listThreads(number))
          .map(thread ->
              thread.comments().stream().map(header -> reviews.loadBody(header).getBody()).toList())
          .isEqualTo(expectedBodies);
    }
  }

  @Test
  void approvalOfUnknownTimeKeepsVeto() {
    frankfurt.accept(buildVote(BEN, number, REQUEST_CHANGES));
    Command.Builder approval = buildQueuedVote(BEN, number, APPROVE);
    approval.getReviewBuilder().getPublishBuilder().setVoteLogicalTime(QueuedVotes.UNKNOWN_TIME);

    bangalore.accept(approval);

    assertVerdictsAfterDelivery(REQUEST_CHANGES);
    assertThat(new ReviewView(bangalore.view()).listAttention(number))
        .map(Attention::getReason)
        .contains("your queued vote does not replace your other vote");
  }

  @Test
  void earlierVoteThatIsListedLastIsDismissed() {
    bangalore.accept(buildQueuedVote(BEN, number, REQUEST_CHANGES));
    frankfurt.accept(markForwarded(buildVote(BEN, number, APPROVE)));
    assertVerdictsAfterDelivery(REQUEST_CHANGES);

    ReviewView reviews = new ReviewView(bangalore.view());
    assertThat(reviews.listCommentHeaders(number))
        .map(summary -> reviews.isVoteDismissed(reviews.getReview(number), summary))
        .containsExactly(false, true);
  }

  @Test
  void keepsLaterVetoOfEarlierFormat() {
    assertThat(queueApprovalAgainstUnorderedVeto()).isEqualTo(REQUEST_CHANGES);
  }

  @Test
  void replacesEarlierVetoOfEarlierFormat() {
    bangalore.timeMillis = 5000;

    assertThat(queueApprovalAgainstUnorderedVeto()).isEqualTo(APPROVE);
  }

  @Test
  void approvalOfUnknownTimeStaysReplacedByVetoThatFormat4Dismissed() {
    castUnorderedVeto();
    dismissVote();
    convertVotesToFormat4();
    Command.Builder approval = buildQueuedVote(BEN, number, APPROVE);
    approval.getReviewBuilder().getPublishBuilder().setVoteLogicalTime(QueuedVotes.UNKNOWN_TIME);

    bangalore.accept(approval);

    assertVerdictsAfterDelivery();
  }

  @Test
  void staysReplacedByLaterVetoThatFormat4Dismissed() {
    bangalore.accept(buildQueuedVote(BEN, number, APPROVE));
    castUnorderedVeto();
    dismissVote();
    convertVotesToFormat4();

    bangalore.deliverTo(frankfurt);

    assertThat(new ReviewView(frankfurt.view()).getReview(number).getVotesList()).isEmpty();
  }

  @Test
  void countsAfterEarlierVetoThatFormat4Dismissed() {
    castUnorderedVeto();
    bangalore.timeMillis = 5000;
    bangalore.accept(buildQueuedVote(BEN, number, APPROVE));
    frankfurt.timeMillis = 6000;
    dismissVote();
    convertVotesToFormat4();

    assertVerdictsAfterDelivery(APPROVE);
  }

  @Test
  void staysReplacedWhenLaterVetoOfEarlierFormatIsDismissed() {
    bangalore.accept(buildQueuedVote(BEN, number, APPROVE));
    castUnorderedVeto();

    dismissVote();

    assertVerdictsAfterDelivery();
  }

  private void castUnorderedVeto() {
    frankfurt.accept(buildVote(BEN, number, REQUEST_CHANGES));
    convertVotesToFormat4();
  }

  /** Removes from Frankfurt's rows the order of votes, which format 4 did not store. */
  private void convertVotesToFormat4() {
    Review.Builder review = new ReviewView(frankfurt.view()).getReview(number).toBuilder();
    review.getVotesBuilderList().forEach(Vote.Builder::clearOrdered);
    WriteBuffer buffer = new WriteBuffer(frankfurt.store);
    MutableTables tables = new MutableTables(buffer, TestSite.PROJECT_ID);
    tables.put(ReviewTables.REVIEWS, Key.of(number), review.build());
    tables.delete(ReviewTables.LATEST_VOTES, Key.of(number).add(BEN.getId()));
    buffer.writeTo(frankfurt.store);
  }

  /** Returns the verdict that counts at Frankfurt. */
  private Verdict queueApprovalAgainstUnorderedVeto() {
    castUnorderedVeto();

    bangalore.accept(buildQueuedVote(BEN, number, APPROVE));
    bangalore.deliverTo(frankfurt);

    return new ReviewView(frankfurt.view()).getReview(number).getVotes(0).getVerdict();
  }

  /** Makes {@code vote} one that Bangalore sent before its other votes. */
  private static Command.Builder markForwarded(Command.Builder vote) {
    Command.Builder forwarded = vote.clone();
    forwarded.getForwardingBuilder().setSite("bangalore");
    forwarded.getReviewBuilder().getPublishBuilder().setVoteLogicalTime(2_000_000);
    return forwarded;
  }

  private void dismissVote() {
    frankfurt.accept(buildEdit(number, ReviewEdit.newBuilder().setDismissedVoterId(BEN.getId())));
  }

  private void assertVerdictsAfterDelivery(Verdict... expected) {
    bangalore.deliverTo(frankfurt);
    frankfurt.deliverTo(bangalore);
    bangalore.deliverTo(frankfurt);
    for (TestSite site : List.of(frankfurt, bangalore)) {
      assertThat(new ReviewView(site.view()).getReview(number).getVotesList())
          .map(Vote::getVerdict)
          .containsExactly(expected);
    }
  }
}
