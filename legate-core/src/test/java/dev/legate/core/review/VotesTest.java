package dev.legate.core.review;

import static dev.legate.core.proto.Verdict.APPROVE;
import static dev.legate.core.proto.Verdict.REQUEST_CHANGES;
import static dev.legate.core.review.ReviewCommands.buildDismissal;
import static dev.legate.core.review.ReviewCommands.buildEdit;
import static dev.legate.core.review.ReviewCommands.buildMerge;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.kv.MemoryStore;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.Comment;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.ReviewEdit;
import dev.legate.core.proto.ReviewEvent;
import dev.legate.core.proto.Verdict;
import dev.legate.core.proto.Vote;
import dev.legate.core.review.vote.DismissedVeto;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VotesTest extends VoteFixture {
  @ParameterizedTest
  @CsvSource({"APPROVE, REQUEST_CHANGES", "REQUEST_CHANGES, APPROVE"})
  void replacesVoteThatItsSiteHadDespiteFastClock(Verdict first, Verdict second) {
    frankfurt.timeMillis = 60_000;
    castVote(frankfurt, first);
    frankfurt.deliverTo(bangalore);

    castVote(bangalore, second);

    assertVerdictsAfterDelivery(second);
    assertThat(listNotices(bangalore)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"APPROVE, REQUEST_CHANGES", "REQUEST_CHANGES, APPROVE"})
  void vetoWinsOverConcurrentApproval(Verdict atReplica, Verdict atOwner) {
    castVote(bangalore, atReplica);
    castVote(frankfurt, atOwner);

    assertVerdictsAfterDelivery(REQUEST_CHANGES);
    assertThat(listNotices(bangalore)).singleElement().asString().contains("two sites");
  }

  @Test
  void laterVoteReplacesBothConcurrentVotes() {
    castVote(bangalore, REQUEST_CHANGES);
    castVote(frankfurt, REQUEST_CHANGES);
    deliverAll();

    castVote(bangalore, APPROVE);

    assertVerdictsAfterDelivery(APPROVE);
  }

  @Test
  void dismissalOfVetoDoesNotReviveConcurrentApproval() {
    castVote(bangalore, APPROVE);
    frankfurt.accept(buildDismissal(number, castVote(frankfurt, REQUEST_CHANGES)));

    assertVerdictsAfterDelivery();
  }

  @Test
  void approvalCountsAfterVetoThatAnotherSiteDismissed() {
    long vetoId = castVote(frankfurt, REQUEST_CHANGES);
    deliverAll();

    frankfurt.accept(buildDismissal(number, vetoId));
    castVote(bangalore, APPROVE);

    assertVerdictsAfterDelivery(APPROVE);
  }

  @Test
  void dismissalEndsOnlyTheVoteThatItNames() {
    long approvalId = castVote(bangalore, APPROVE);
    bangalore.deliverTo(frankfurt);
    long vetoId = castVote(bangalore, REQUEST_CHANGES);

    frankfurt.accept(buildDismissal(number, approvalId));

    assertVerdictsAfterDelivery(REQUEST_CHANGES);
    frankfurt.expectRefusal(buildDismissal(number, approvalId), Code.CONFLICT);
    bangalore.accept(buildDismissal(number, vetoId));
    assertVerdictsAfterDelivery();
  }

  @Test
  void dismissalWithoutAnAdministratorAsInFormat6CannotBeRevoked() {
    long vetoId = castVote(frankfurt, REQUEST_CHANGES);
    Command.Builder dismissal = buildDismissal(number, vetoId);
    dismissal.getActorBuilder().clearUserId();

    frankfurt.accept(dismissal);

    assertVerdictsAfterDelivery();
    assertThat(DismissedVeto.listAll(frankfurt.view(), getReview(frankfurt))).isEmpty();
  }

  @Test
  void dismissalKeepsItsMessageAndItsVote() {
    long firstId = castVote(frankfurt, REQUEST_CHANGES);
    long secondId = castVote(bangalore, REQUEST_CHANGES);
    deliverAll();

    bangalore.accept(
        buildEdit(
            number,
            ReviewEdit.newBuilder().setDismissedSummaryId(secondId).setDismissalMessage("Stale")));

    deliverAll();
    ReviewView reviews = new ReviewView(frankfurt.view());
    ReviewEvent event = reviews.listLatestEvents(number, 1).getFirst();
    assertThat(event.getDismissalMessage()).isEqualTo("Stale");
    assertThat(reviews.findDismissedSummary(number, event).map(Comment::getId)).contains(secondId);
    assertThat(Reviews.listVoteIds(getReview(frankfurt))).containsExactly(firstId);
  }

  @Test
  void approvalThatIsListedAfterConcurrentVetoReadsAsDismissed() {
    castVote(bangalore, REQUEST_CHANGES);
    castVote(frankfurt, APPROVE);

    deliverAll();

    ReviewView reviews = new ReviewView(bangalore.view());
    assertThat(reviews.listCommentHeaders(number))
        .map(summary -> reviews.isVoteDismissed(reviews.getReview(number), summary))
        .containsExactly(false, true);
  }

  @Test
  void ownersConcurrentEditDoesNotRestoreReplacedVote() {
    castVote(bangalore, APPROVE);
    deliverAll();
    long vetoId = castVote(bangalore, REQUEST_CHANGES);
    bangalore.accept(buildDismissal(number, vetoId));

    frankfurt.accept(buildEdit(number, ReviewEdit.newBuilder().setTitle("Another title")));

    assertVerdictsAfterDelivery();
  }

  @Test
  void refusesMergeWhoseTallyPrecedesDismissedVeto() {
    Command.Builder merge = buildMerge(frankfurt, number, _ -> {});
    bangalore.accept(buildDismissal(number, castVote(bangalore, REQUEST_CHANGES)));
    bangalore.deliverTo(frankfurt);

    assertThat(frankfurt.apply(merge).getRefusal().getMessage())
        .contains("changed during the merge");
  }

  @Test
  void refusesMergeWhoseTallyPrecedesVote() {
    Command.Builder merge = buildMerge(frankfurt, number, _ -> {});
    castVote(bangalore, REQUEST_CHANGES);
    bangalore.deliverTo(frankfurt);

    assertThat(frankfurt.apply(merge).getRefusal().getMessage())
        .contains("changed during the merge");
  }

  @Test
  void mergedReviewKeepsTheVotesOfItsMerge() {
    castVote(frankfurt, APPROVE);
    deliverAll();
    castVote(bangalore, REQUEST_CHANGES);

    frankfurt.accept(buildMerge(frankfurt, number, _ -> {}));

    assertVerdictsAfterDelivery(APPROVE);
    assertThat(listNotices(bangalore))
        .containsExactly("your vote arrived after the review was merged");
  }

  @Test
  void vetoOfAnEarlierRevisionDoesNotLetItsApprovalLiftALaterVeto() {
    String changeId = getReview(frankfurt).getChangeId();
    frankfurt.accept(ReviewCommands.buildUpload(ReviewCommands.createCommit(30, changeId)));
    castVote(frankfurt, REQUEST_CHANGES);

    frankfurt.accept(buildVoteOnFirstRevision(REQUEST_CHANGES));

    frankfurt.expectRefusal(buildVoteOnFirstRevision(APPROVE), Code.CONFLICT);
    assertVerdictsAfterDelivery(REQUEST_CHANGES);
    castVote(bangalore, APPROVE);
    assertVerdictsAfterDelivery(APPROVE);
  }

  private Command.Builder buildVoteOnFirstRevision(Verdict verdict) {
    Command.Builder command = ReviewCommands.buildVote(ReviewCommands.BEN, number, verdict);
    command.getReviewBuilder().getPublishBuilder().setRevision(1);
    return command;
  }

  @Test
  void voteDoesNotNameEquallyNumberedRevisionOfAnotherHistory() {
    MemoryStore backup = frankfurt.store.copy();
    String changeId = getReview(frankfurt).getChangeId();
    frankfurt.accept(ReviewCommands.buildUpload(ReviewCommands.createCommit(30, changeId)));
    castVote(frankfurt, APPROVE);
    Vote vote = getReview(frankfurt).getVotes(0);
    assertThat(new ReviewView(frankfurt.view()).findVotedRevision(getReview(frankfurt), vote))
        .isPresent();

    frankfurt.store = backup;
    frankfurt.timeMillis++;
    frankfurt.accept(ReviewCommands.buildUpload(ReviewCommands.createCommit(31, changeId)));

    assertThat(getReview(frankfurt).getCurrentRevision().getNumber()).isEqualTo(vote.getRevision());
    assertThat(new ReviewView(frankfurt.view()).findVotedRevision(getReview(frankfurt), vote))
        .isEmpty();
  }
}
