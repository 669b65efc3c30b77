package dev.legate.core.review;

import static dev.legate.core.TestSite.formatId;
import static dev.legate.core.review.ReviewCommands.ASHA;
import static dev.legate.core.review.ReviewCommands.BEN;
import static dev.legate.core.review.ReviewCommands.buildBranchPush;
import static dev.legate.core.review.ReviewCommands.buildCommand;
import static dev.legate.core.review.ReviewCommands.buildMerge;
import static dev.legate.core.review.ReviewCommands.buildVote;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.TestFailovers;
import dev.legate.core.TestSite;
import dev.legate.core.TwoSiteFixture;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.lease.Scopes;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewResult;
import dev.legate.core.proto.ScopeList;
import dev.legate.core.proto.Verdict;
import dev.legate.core.stream.Dependencies;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Each test starts when the primary has received a replica's review for a merge. */
class ReviewLoansTest extends TwoSiteFixture {
  private static final String BRANCH = "bangalore/login";

  private final int number =
      bangalore.accept(buildBranchPush(bangalore, BRANCH, 2)).getReviews(0).getNumber();

  ReviewLoansTest() {
    bangalore.accept(Command.newBuilder().setReleaseScope(Scopes.ofReview(number)));
    bangalore.deliverTo(frankfurt);
  }

  @Test
  void branchOwnerDeletesMergedTipWhenItAppliesTheMerge() {
    frankfurt.accept(buildDeletingMerge());
    assertThat(frankfurt.getOwner(BRANCH)).isEqualTo("bangalore");

    frankfurt.deliverTo(bangalore);

    assertThat(getReview(bangalore).getState()).isEqualTo(Review.State.MERGED);
    assertThat(getTip(bangalore)).isEmpty();
  }

  @Test
  void loanThatReturnsBeforeARejoinEnds() {
    frankfurt.accept(
        Command.newBuilder()
            .setPlaceScopes(ScopeList.newBuilder().addScopes(Scopes.ofReview(number))));

    TestFailovers.rejoinSite(bangalore, frankfurt);

    assertThat(getReview(bangalore).hasLoan()).isFalse();
  }

  @Test
  void pushDuringMergeKeepsTheBranchAndAddsNoRevision() {
    assertThat(bangalore.accept(buildBranchPush(bangalore, BRANCH, 3)).getReviewsList())
        .extracting(ReviewResult::getOutcome)
        .containsExactly(ReviewResult.Outcome.MERGE_PENDING);

    frankfurt.accept(buildDeletingMerge());
    frankfurt.reconcileLeases(bangalore);

    assertThat(getTip(frankfurt)).isEqualTo(formatId(3));
    assertThat(Reviews.getHeadId(getReview(frankfurt))).isEqualTo(formatId(2));
  }

  @Test
  void pushThatArrivesFirstPreventsTheMergeAndBecomesARevision() {
    bangalore.accept(buildBranchPush(bangalore, BRANCH, 3));
    bangalore.deliverTo(frankfurt);

    frankfurt.expectRefusal(buildDeletingMerge(), Code.CONFLICT);
    frankfurt.reconcileLeases(bangalore);

    assertThat(Reviews.getHeadId(getReview(frankfurt))).isEqualTo(formatId(3));
    assertThat(getReview(frankfurt).getCurrentRevision().getUploader()).isEqualTo(ASHA);
  }

  @Test
  void deletionDuringLoanClosesTheReviewAlthoughTheNameIsReused() {
    bangalore.accept(bangalore.buildPush(BRANCH, 0));
    bangalore.accept(bangalore.buildPush(BRANCH, 3));

    frankfurt.reconcileLeases(bangalore);

    assertThat(getReview(frankfurt).getState()).isEqualTo(Review.State.CLOSED);
    assertThat(Reviews.getHeadId(getReview(frankfurt))).isEqualTo(formatId(2));
  }

  @Test
  void bothSitesTakeVotesAndNeitherTakesRevisions() {
    bangalore.accept(buildVote(BEN, number, Verdict.REQUEST_CHANGES));
    frankfurt.accept(buildVote(BEN, number, Verdict.REQUEST_CHANGES));
    frankfurt.expectRefusal(
        buildCommand(
            ASHA,
            number,
            command ->
                command
                    .getAdvanceHeadBuilder()
                    .setOldHeadId(formatId(2))
                    .setNewHeadId(formatId(3))),
        Code.CONFLICT);
  }

  @Test
  void releaseOfTheBranchCannotOvertakeTheEndOfTheLoan() {
    frankfurt.accept(
        Command.newBuilder()
            .setPlaceScopes(ScopeList.newBuilder().addScopes(Scopes.ofReview(number))));
    frankfurt.deliverTo(bangalore);
    long endSequence = bangalore.view().log().getAppliedSequence("bangalore");
    bangalore.accept(
        Command.newBuilder().setRequestId("release").setReleaseScope("refs/heads/" + BRANCH));

    assertThat(
            Dependencies.select(bangalore.view(), "frankfurt", Set.of(), "release").orElseThrow())
        .map(logged -> logged.record().getSequence())
        .containsExactly(endSequence, endSequence + 1);
  }

  @Test
  void loanEndsWhenTheBranchOwnerIsRetired() {
    frankfurt.accept(Command.newBuilder().setRetireSite("bangalore"));
    frankfurt.accept(frankfurt.buildPush(BRANCH, 3));

    assertThat(Reviews.getHeadId(getReview(frankfurt))).isEqualTo(formatId(3));
  }

  @Test
  void reviewThatCannotBeWrittenDoesNotBlockTheStream() {
    WriteBuffer corruption = new WriteBuffer(bangalore.store);
    new MutableTables(corruption, TestSite.PROJECT_ID)
        .put(
            ReviewTables.REVIEWS,
            Key.of(number),
            getReview(bangalore).toBuilder().clearTitle().build());
    corruption.writeTo(bangalore.store);
    frankfurt.accept(
        Command.newBuilder()
            .setPlaceScopes(ScopeList.newBuilder().addScopes(Scopes.ofReview(number))));
    frankfurt.accept(frankfurt.buildPush("main", 3));

    frankfurt.deliverTo(bangalore);

    assertThat(bangalore.view().refs().getObjectId("refs/heads/main")).isEqualTo(formatId(3));
    assertThat(getReview(bangalore).hasLoan()).isTrue();
  }

  private Command.Builder buildDeletingMerge() {
    return buildMerge(frankfurt, number, merge -> merge.setDeleteSourceBranch(true));
  }

  private Review getReview(TestSite site) {
    return new ReviewView(site.view()).getReview(number);
  }

  private static String getTip(TestSite site) {
    return site.view().refs().getObjectId("refs/heads/" + BRANCH);
  }
}
