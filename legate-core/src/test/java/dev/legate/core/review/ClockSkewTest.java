package dev.legate.core.review;

import static dev.legate.core.TestSite.formatId;
import static dev.legate.core.review.ReviewCommands.ASHA;
import static dev.legate.core.review.ReviewCommands.buildBranchPush;
import static dev.legate.core.review.ReviewCommands.buildCommand;
import static dev.legate.core.review.ReviewCommands.buildInlineComment;
import static dev.legate.core.review.ReviewCommands.buildMerge;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.TestSite;
import dev.legate.core.TwoSiteFixture;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.LeasePin;
import dev.legate.core.proto.RefHistoryEntry;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Release;
import dev.legate.core.proto.Review;
import dev.legate.core.release.FieldStamps;
import dev.legate.core.release.Releases;
import dev.legate.core.review.branch.SourceHistory;
import dev.legate.core.review.branch.TargetSuccessors;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Frankfurt's clock is a day ahead of Bangalore's. */
class ClockSkewTest extends TwoSiteFixture {
  ClockSkewTest() {
    frankfurt.timeMillis = Duration.ofDays(1).toMillis();
  }

  @Test
  void reviewFollowsATopicBranchThatWasCreatedAfterItsTarget() {
    createAtFrankfurt("develop", 2);
    int parent = openReview("bangalore/parent", 3, "develop");
    int child = openReview("bangalore/child", 4, "bangalore/parent");

    mergeReview(parent, 2);

    assertThat(findSuccessor(child)).contains("develop");
  }

  @Test
  void reviewStaysOnABranchThatWasCreatedBeforeItsTarget() {
    createAtFrankfurt("develop", 2);
    bangalore.accept(bangalore.buildPush("bangalore/release", 3));
    int parent = openReview("develop", 4, "bangalore/release");
    int child = openReview("bangalore/child", 5, "develop");

    mergeReview(parent, 3);

    assertThat(findSuccessor(child)).isEmpty();
  }

  @Test
  void sourceHistoryOmitsAnEarlierBranchOfTheSameName() {
    frankfurt.accept(frankfurt.buildPush("topic", 2));
    frankfurt.accept(frankfurt.buildPush("topic", 0));
    frankfurt.grant("refs/heads/topic", bangalore);
    frankfurt.deliverTo(bangalore);

    ReviewView reviews = new ReviewView(bangalore.view());
    Review review = reviews.getReview(openReview("topic", 3, "main"));

    assertThat(SourceHistory.streamPushes(reviews, review, review.getCurrentRevision()))
        .extracting(RefHistoryEntry::getNewId)
        .containsExactly(formatId(3));
  }

  @Test
  void laterEditOfAReleaseWinsAndConcurrentEditsOfOtherFieldsSurvive() {
    long id =
        frankfurt
            .accept(
                buildCommand(ASHA, 0, command -> command.getPutReleaseBuilder().setTagName("v1")))
            .getReviews(0)
            .getCreatedIds(0);
    editRelease(frankfurt, id, "name", "first");
    frankfurt.deliverTo(bangalore);

    editRelease(bangalore, id, "name", "second");
    frankfurt.timeMillis *= 2;
    editRelease(frankfurt, id, "body", "notes");
    bangalore.deliverTo(frankfurt);
    frankfurt.deliverTo(bangalore);

    assertThat(List.of(frankfurt, bangalore))
        .map(site -> new Releases(site.view()).findRelease(id).orElseThrow())
        .map(release -> release.getName() + " " + release.getBody())
        .containsOnly("second notes");
  }

  @Test
  void laterEditOfACommentWinsAtItsOwner() {
    int number = frankfurt.openReview();
    long id =
        frankfurt.accept(buildInlineComment(ASHA, number, "first")).getReviews(0).getCreatedIds(0);
    frankfurt.accept(buildCommentEdit(number, id, "second"));
    frankfurt.deliverTo(bangalore);

    bangalore.expectRefusal(buildCommentEdit(number, id, "third"), Code.NOT_OWNER);
    frankfurt.timeMillis = bangalore.timeMillis;
    frankfurt.accept(buildCommentEdit(number, id, "third"));
    frankfurt.deliverTo(bangalore);

    assertThat(List.of(frankfurt, bangalore))
        .map(site -> new ReviewView(site.view()).getComment(id).getBody())
        .containsOnly("third");
  }

  @Test
  void laterGrantAndPinWinAtThePrimary() {
    String scope = "refs/heads/team";
    frankfurt.grant(scope, bangalore);
    frankfurt.accept(buildPin(scope, bangalore));

    // A forwarded command can have the time of the site that forwards it.
    frankfurt.timeMillis = bangalore.timeMillis;
    frankfurt.accept(buildPin(scope, frankfurt));
    frankfurt.reconcileLeases(bangalore);

    assertThat(List.of(frankfurt, bangalore))
        .map(site -> site.getOwner("team"))
        .containsOnly("frankfurt");
  }

  private void createAtFrankfurt(String branch, int commit) {
    frankfurt.accept(frankfurt.buildPush(branch, commit));
    frankfurt.grant("refs/heads/" + branch, bangalore);
    frankfurt.deliverTo(bangalore);
  }

  private int openReview(String branch, int commit, String target) {
    Command.Builder push = buildBranchPush(bangalore, branch, commit);
    push.getPushBuilder().getUpdatesBuilder(0).getReviewUploadBuilder().setTargetBranch(target);
    return bangalore.accept(push).getReviews(0).getNumber();
  }

  private void mergeReview(int number, int targetCommit) {
    bangalore.accept(
        buildMerge(bangalore, number, merge -> merge.setOldTargetId(formatId(targetCommit))));
  }

  private Optional<String> findSuccessor(int number) {
    ReviewView reviews = new ReviewView(bangalore.view());
    return new TargetSuccessors(reviews)
        .findSuccessor(reviews.getReview(number))
        .map(TargetSuccessors.Successor::branch);
  }

  private static void editRelease(TestSite site, long id, String field, String value) {
    Release.Builder edit =
        new Releases(site.view()).findRelease(id).orElseThrow().toBuilder().clearFieldStamps();
    FieldStamps.editField(edit, field, value);
    site.accept(buildCommand(ASHA, 0, command -> command.setPutRelease(edit)));
  }

  private static Command.Builder buildCommentEdit(int number, long id, String body) {
    return buildCommand(
        ASHA, number, command -> command.getEditCommentBuilder().setCommentId(id).setBody(body));
  }

  private static Command.Builder buildPin(String scope, TestSite site) {
    return Command.newBuilder()
        .setPinLease(LeasePin.newBuilder().setScope(scope).setSite(site.name));
  }
}
