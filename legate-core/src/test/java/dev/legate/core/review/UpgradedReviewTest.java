package dev.legate.core.review;

import static dev.legate.core.review.ReviewCommands.ASHA;
import static dev.legate.core.review.ReviewCommands.BEN;
import static dev.legate.core.review.ReviewCommands.buildBranchPush;
import static dev.legate.core.review.ReviewCommands.buildCommand;
import static dev.legate.core.review.ReviewCommands.buildEdit;
import static dev.legate.core.review.ReviewCommands.buildInlineComment;
import static dev.legate.core.review.ReviewCommands.buildReply;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.RefusedException;
import dev.legate.core.ShardStateMachine;
import dev.legate.core.TestSite;
import dev.legate.core.TwoSiteFixture;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.kv.Table;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.lease.Scopes;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.Comment;
import dev.legate.core.proto.Lease;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewEdit;
import dev.legate.testsupport.ExpectedFailure;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Reviews that format 3 wrote. The rows that it stored differently are written directly. */
class UpgradedReviewTest extends TwoSiteFixture {
  private static final Table<Lease> LEASES = Table.ofMessages(0x05, Lease.parser());

  private final int number =
      frankfurt.accept(buildBranchPush(frankfurt, "topic", 2)).getReviews(0).getNumber();

  @Test
  void replyAfterTheResolutionReopensTheThread() {
    long threadId = raceReplyWithResolution(/* replyTimeMillis= */ 4000);

    assertThat(List.of(frankfurt, bangalore)).noneMatch(this::isResolved);

    frankfurt.accept(buildResolution(threadId));
    assertThat(isResolved(frankfurt)).isTrue();
  }

  @Test
  @ExpectedFailure(
      journal = "bugs/inexact-upgrade.md",
      message = "resolved despite the reply.*be false but was true")
  void unseenReplyBeforeTheResolutionReopensTheThread() {
    long threadId = raceReplyWithResolution(/* replyTimeMillis= */ 2000);

    assertThat(isResolved(frankfurt)).as("%d is resolved despite the reply", threadId).isFalse();
  }

  @Test
  void reopenedReviewFollowsItsRestoredBranch() {
    detachReview();
    frankfurt.expectRefusal(buildReopening(), Code.INVALID);
    frankfurt.accept(frankfurt.buildPush("topic", 3));

    frankfurt.accept(buildReopening());

    assertFollowsBranch(frankfurt, bangalore);
  }

  @Test
  void reopeningBorrowsTheBranchFromAnotherSite() {
    detachReview();
    frankfurt.grant("refs/heads/topic", bangalore);
    frankfurt.deliverTo(bangalore);
    bangalore.accept(bangalore.buildPush("topic", 3));
    bangalore.deliverTo(frankfurt);

    Command.Builder recall = Command.newBuilder();
    recall
        .getRecallScopesBuilder()
        .addAllScopes(
            frankfurt.expectRefusal(buildReopening(), Code.LEASE_REQUIRED).getRequiredScopesList());
    frankfurt.accept(recall);
    frankfurt.deliverTo(bangalore);
    bangalore.deliverTo(frankfurt);
    frankfurt.accept(buildReopening());
    frankfurt.reconcileLeases(bangalore);

    assertFollowsBranch(bangalore, frankfurt);
  }

  @Test
  @ExpectedFailure(
      journal = "bugs/inexact-upgrade.md",
      message = "the stored row.*to contain:.*body: \"Why\\?\".*but did not")
  void sitesStoreTheSameRowForACommentThatCrossesTheUpgrade() {
    Comment comment = addFormat3Comment();
    Key key = Key.of(number).add(comment.getId());
    writeRows(
        frankfurt,
        tables -> {
          tables.put(ReviewTables.COMMENTS, key, comment);
          tables.delete(ReviewTables.COMMENT_BODIES, key);
        });

    frankfurt.deliverTo(bangalore);

    for (TestSite site : List.of(frankfurt, bangalore)) {
      ReviewView view = new ReviewView(site.view());
      assertThat(view.getComment(comment.getId())).isEqualTo(comment);
      assertThat(view.listCommentHeaders(number)).containsExactly(ReviewView.toHeader(comment));
    }
    assertThat(bangalore.view().tables().find(ReviewTables.COMMENTS, key))
        .as("the stored row")
        .contains(comment);
  }

  private Comment addFormat3Comment() {
    applyAsFormat3(frankfurt, buildInlineComment(BEN, number, "Why?"));
    ReviewView view = new ReviewView(frankfurt.view());
    return view.loadBody(view.listCommentHeaders(number).getFirst());
  }

  /** Returns the ID of the thread. The resolution's time is 3000 ms. */
  private long raceReplyWithResolution(long replyTimeMillis) {
    long threadId = addFormat3Comment().getId();
    frankfurt.deliverTo(bangalore);
    frankfurt.timeMillis = 3000;
    bangalore.timeMillis = replyTimeMillis;
    applyAsFormat3(frankfurt, buildResolution(threadId));
    applyAsFormat3(bangalore, buildReply(BEN, number, threadId, "Still wrong"));
    assertThat(isResolved(frankfurt)).isTrue();
    frankfurt.deliverTo(bangalore);
    bangalore.deliverTo(frankfurt);
    return threadId;
  }

  private void detachReview() {
    frankfurt.accept(frankfurt.buildPush("topic", 0));
    frankfurt.deliverTo(bangalore);
    Review detached = getReview(frankfurt).toBuilder().setDetached(true).build();
    Lease row =
        Lease.newBuilder()
            .setScope(Scopes.ofReview(number))
            .setSite(frankfurt.name)
            .setEpoch(1)
            .build();
    for (TestSite site : List.of(frankfurt, bangalore)) {
      writeRows(
          site,
          tables -> {
            tables.put(ReviewTables.REVIEWS, Key.of(number), detached);
            tables.put(LEASES, Key.of(row.getScope()), row);
          });
      assertThat(site.view().leases().findRow(row.getScope())).contains(row);
    }
  }

  private void assertFollowsBranch(TestSite owner, TestSite peer) {
    owner.accept(owner.buildPush("topic", 4));
    owner.deliverTo(peer);
    for (TestSite site : List.of(owner, peer)) {
      assertThat(Reviews.getHeadId(getReview(site))).isEqualTo(TestSite.formatId(4));
      assertThat(site.view().leases().findRow(Scopes.ofReview(number))).isEmpty();
    }
  }

  private Command.Builder buildReopening() {
    return buildEdit(number, ReviewEdit.newBuilder().setClosed(false));
  }

  private Command.Builder buildResolution(long threadId) {
    return buildCommand(
        ASHA,
        number,
        command -> command.getResolveThreadBuilder().setThreadId(threadId).setResolved(true));
  }

  private boolean isResolved(TestSite site) {
    return new ReviewView(site.view()).listThreads(number).getFirst().isResolved();
  }

  private Review getReview(TestSite site) {
    return new ReviewView(site.view()).getReview(number);
  }

  private static void applyAsFormat3(TestSite site, Command.Builder command) {
    WriteBuffer buffer = new WriteBuffer(site.store);
    command.setProjectId(TestSite.PROJECT_ID).setTimeMillis(site.timeMillis).setFormatVersion(3);
    RefusedException.requireAccepted(
        new ShardStateMachine(site.name, 1).apply(buffer, command.build()).result());
    buffer.writeTo(site.store);
  }

  private static void writeRows(TestSite site, Consumer<MutableTables> write) {
    WriteBuffer buffer = new WriteBuffer(site.store);
    write.accept(new MutableTables(buffer, TestSite.PROJECT_ID));
    buffer.writeTo(site.store);
  }
}
