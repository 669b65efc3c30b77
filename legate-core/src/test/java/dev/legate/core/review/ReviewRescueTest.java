package dev.legate.core.review;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.TestSite;
import dev.legate.core.TwoSiteFixture;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.Comment;
import dev.legate.core.proto.RefState;
import dev.legate.core.proto.ReviewChange;
import dev.legate.core.proto.Verdict;
import dev.legate.core.proto.Vote;
import dev.legate.core.site.HistoryRescue;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReviewRescueTest extends TwoSiteFixture {
  @Test
  void rescuedCommentNamesARevisionOfItsReview() {
    int number = bangalore.accept(buildRevision(2)).getReviews(0).getNumber();
    bangalore.deliverTo(frankfurt);
    bangalore.accept(buildRevision(3));
    Command.Builder publish = Command.newBuilder().setActor(TestSite.ADMIN);
    publish
        .getReviewBuilder()
        .setNumber(number)
        .getPublishBuilder()
        .addCommentsBuilder()
        .setBody("Text")
        .getAnchorBuilder()
        .setPath("file")
        .setStartLine(1)
        .setLine(1);
    bangalore.accept(publish);
    frankfurt.accept(Command.newBuilder().setRetireSite("bangalore"));

    bangalore.buildDeliveries(frankfurt).forEach(frankfurt::accept);

    List<Change> changes = new ArrayList<>();
    frankfurt.view().log().scan(1, logged -> changes.addAll(logged.record().getChangesList()));
    Comment rescued =
        changes.stream()
            .map(Change::getReview)
            .filter(ReviewChange::hasComment)
            .findFirst()
            .orElseThrow()
            .getComment();
    assertThat(rescued.getRevision())
        .as("revision of the rescued comment")
        .isLessThanOrEqualTo(
            new ReviewView(frankfurt.view()).getReview(number).getCurrentRevision().getNumber());
    assertThat(rescued.hasAnchor()).isFalse();
    assertThat(rescued.getBody())
        .isEqualTo(
            "Comment on `file:1` in `%s`:\n\nText",
            frankfurt.view().refs().list("refs/rescue/bangalore/changes/").getFirst().getName());
  }

  @Test
  void rescuedVetoOfTheOwnerReplacesADeliveredApproval() {
    int number = bangalore.accept(buildRevision(2)).getReviews(0).getNumber();
    bangalore.accept(buildVote(number, 77, Verdict.APPROVE));
    bangalore.deliverTo(frankfurt);
    bangalore.accept(buildVote(number, 77, Verdict.REQUEST_CHANGES));
    bangalore.accept(buildVote(number, 78, Verdict.APPROVE));
    frankfurt.accept(Command.newBuilder().setRetireSite("bangalore"));

    bangalore.buildDeliveries(frankfurt).forEach(frankfurt::accept);

    assertThat(new ReviewView(frankfurt.view()).getReview(number).getVotesList())
        .extracting(Vote::getVerdict)
        .containsExactly(Verdict.REQUEST_CHANGES);
  }

  @Test
  void rescuedVetoWinsOverConcurrentApprovalUntilItsUserVotesAgain() {
    int number = bangalore.accept(buildRevision(2)).getReviews(0).getNumber();
    bangalore.deliverTo(frankfurt);
    bangalore.accept(buildVote(number, 77, Verdict.REQUEST_CHANGES));
    frankfurt.accept(Command.newBuilder().setRetireSite("bangalore"));
    frankfurt.timeMillis = bangalore.timeMillis + 60_000;
    frankfurt.accept(buildVote(number, 77, Verdict.APPROVE));

    bangalore.buildDeliveries(frankfurt).forEach(frankfurt::accept);

    assertThat(new ReviewView(frankfurt.view()).getReview(number).getVotesList())
        .extracting(Vote::getVerdict)
        .containsExactly(Verdict.REQUEST_CHANGES);
    frankfurt.accept(buildVote(number, 77, Verdict.APPROVE));
    assertThat(new ReviewView(frankfurt.view()).getReview(number).getVotesList())
        .extracting(Vote::getVerdict)
        .containsExactly(Verdict.APPROVE);
  }

  @Test
  void divergedHistoryKeepsItsRevisionAndVetoOnce() {
    int number = bangalore.accept(buildRevision(2)).getReviews(0).getNumber();
    bangalore.deliverTo(frankfurt);
    bangalore.accept(buildRevision(3));
    Command.Builder veto =
        Command.newBuilder().setActor(TestSite.ADMIN.toBuilder().setUserId(77).setLogin("ravi"));
    veto.getReviewBuilder()
        .setNumber(number)
        .getPublishBuilder()
        .setBody("No")
        .setVerdict(Verdict.REQUEST_CHANGES);
    bangalore.accept(veto);
    Command.Builder rescue = Command.newBuilder();
    HistoryRescue.forEachItem(
        bangalore.view(),
        item -> {
          if (HistoryRescue.isMissing(frankfurt.view(), "bangalore", item)) {
            rescue.getRescueHistoryBuilder().setSite("bangalore").addItems(item);
          }
        });

    frankfurt.accept(rescue);

    assertThat(frankfurt.accept(rescue).getSequence()).as("record of the repeat").isZero();
    assertThat(frankfurt.view().refs().list("refs/rescue/"))
        .extracting(RefState::getObjectId)
        .containsExactly(TestSite.formatId(3), TestSite.formatId(3));
    ReviewView view = new ReviewView(frankfurt.view());
    assertThat(view.listNumbers()).containsExactly(number);
    Vote vote = Reviews.findVote(view.getReview(number), 77).orElseThrow();
    assertThat(vote.getVerdict()).isEqualTo(Verdict.REQUEST_CHANGES);
    assertThat(view.getComment(vote.getSummaryId()).getBody()).endsWith("No");
  }

  private static Command.Builder buildVote(int number, long userId, Verdict verdict) {
    Command.Builder vote =
        Command.newBuilder()
            .setActor(TestSite.ADMIN.toBuilder().setUserId(userId).setLogin("user" + userId));
    vote.getReviewBuilder()
        .setNumber(number)
        .getPublishBuilder()
        .setBody("Text")
        .setVerdict(verdict);
    return vote;
  }

  private Command.Builder buildRevision(int commit) {
    Command.Builder push = bangalore.buildPush("bangalore/topic", commit);
    push.getPushBuilder()
        .getUpdatesBuilder(0)
        .getReviewUploadBuilder()
        .setCreate(true)
        .setTargetBranch("main")
        .addCommitsBuilder()
        .setId(TestSite.formatId(commit))
        .setSubject("Subject");
    return push;
  }
}
