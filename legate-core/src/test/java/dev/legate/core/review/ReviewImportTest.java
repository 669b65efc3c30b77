package dev.legate.core.review;

import static dev.legate.core.TestSite.formatId;
import static dev.legate.core.imports.TestImports.addComment;
import static dev.legate.core.imports.TestImports.buildImport;
import static dev.legate.core.imports.TestImports.buildReview;
import static dev.legate.core.review.ReviewCommands.ASHA;
import static dev.legate.core.review.ReviewCommands.buildEdit;
import static dev.legate.core.review.ReviewCommands.buildReply;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.TestSite;
import dev.legate.core.TwoSiteFixture;
import dev.legate.core.imports.ImportView;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.ImportedReview;
import dev.legate.core.proto.MirrorState;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewEdit;
import dev.legate.core.proto.Revision;
import dev.legate.core.proto.WriteStamp;
import dev.legate.core.rescue.TestRescues;
import dev.legate.core.review.branch.TargetSuccessors;
import dev.legate.core.review.comment.CommentThread;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReviewImportTest extends TwoSiteFixture {
  private static final int NUMBER = 700;

  @Test
  void reachesReplicasAndRepeatsWithoutARecord() {
    ImportedReview.Builder source = buildReview(NUMBER, 2, 3).addResolvedThreadIds(1);
    addComment(source, "a", "Why?");
    addComment(source, "b", "Done");
    frankfurt.accept(buildImport(source));

    assertThat(frankfurt.accept(buildImport(source)).getSequence()).isZero();

    frankfurt.deliverTo(bangalore);
    assertThat(new ImportView(bangalore.view()).exportReview(NUMBER))
        .isEqualTo(new ImportView(frankfurt.view()).exportReview(NUMBER));
    ReviewView replica = new ReviewView(bangalore.view());
    assertThat(replica.listThreads(NUMBER)).singleElement().matches(CommentThread::isResolved);
    assertThat(replica.getActivity(NUMBER).getUpdatedAtMillis()).isEqualTo(500);
    assertThat(bangalore.view().refs().getObjectId("refs/changes/00/700/1")).isEqualTo(formatId(2));
    assertThat(bangalore.openReview()).isGreaterThan(NUMBER);
  }

  @Test
  void followsEditedAndDeletedCommentsAndKeepsTheirThread() {
    ImportedReview.Builder source = buildReview(NUMBER, 2);
    addComment(source, "a", "Why?");
    addComment(source, "b", "Becuase");
    frankfurt.accept(buildImport(source));
    long threadId = getView().listThreads(NUMBER).getFirst().id();
    frankfurt.accept(buildReply(ASHA, NUMBER, threadId, "Local"));

    addComment(source.clearComments(), "b", "Because");
    addComment(source, "c", "Thanks");
    frankfurt.accept(buildImport(source.addResolvedThreadIds(1)));

    assertThat(listBodies()).containsExactly("Because", "Thanks", "Local");
    assertThat(getView().listThreads(NUMBER))
        .singleElement()
        .matches(thread -> thread.id() == threadId && !thread.isResolved());
  }

  @Test
  void keepsTheNumbersOfRevisionsThatTheSourceHasForgotten() {
    for (int[] commits : new int[][] {{2, 3}, {4}, {2, 4}, {2, 4, 3}}) {
      ImportedReview.Builder source = buildReview(NUMBER, commits);
      source.getReviewBuilder().clearChangeId().setSourceBranch("fork:topic").setDetached(true);
      frankfurt.accept(buildImport(source));
    }

    assertThat(getView().listRevisions(NUMBER))
        .map(Revision::getHeadId)
        .containsExactly(formatId(2), formatId(3), formatId(4), formatId(3));
  }

  @Test
  void numbersPatchSetsWithOneCommitApart() {
    frankfurt.accept(buildImport(buildReview(NUMBER, 2, 2, 3, 2)));
    frankfurt.accept(buildImport(buildReview(NUMBER, 2, 2, 3, 2, 4)));

    assertThat(getView().listRevisions(NUMBER)).hasSize(5);
  }

  @Test
  void refusesToOverwriteWorkInLegate() {
    int ownNumber = frankfurt.openReview();
    frankfurt.expectRefusal(buildImport(buildReview(ownNumber, 2)), Code.ALREADY_EXISTS);
    ImportedReview.Builder source = buildReview(NUMBER, 2);
    frankfurt.accept(buildImport(source));
    frankfurt.accept(buildEdit(NUMBER, ReviewEdit.newBuilder().setTitle("Edited")));

    frankfurt.expectRefusal(buildImport(buildReview(NUMBER, 2, 3)), Code.CONFLICT);

    addComment(source, "a", "Late");
    frankfurt.accept(buildImport(source));
    assertThat(getView().getReview(NUMBER).getTitle()).isEqualTo("Edited");
    assertThat(listBodies()).containsExactly("Late");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void survivesARescueWithItsLaterWrites(boolean byRows) {
    TestSite lost = new TestSite(frankfurt.name);
    lost.store = frankfurt.store.copy();
    ImportedReview.Builder source = buildReview(NUMBER, 2);
    addComment(source, "a", "Why?");
    lost.accept(buildImport(source));
    long threadId = new ReviewView(lost.view()).listThreads(NUMBER).getFirst().id();
    lost.accept(buildReply(ASHA, NUMBER, threadId, "Local"));
    lost.accept(
        buildImport(
            source.clearRevisions().addAllRevisions(buildReview(NUMBER, 2, 3).getRevisionsList())));
    lost.accept(buildEdit(NUMBER, ReviewEdit.newBuilder().setTitle("Edited")));
    frankfurt.timeMillis += 60_000;
    frankfurt.accept(frankfurt.buildPush("other", 9));
    if (byRows) {
      TestRescues.dropLog(lost.store, TestSite.PROJECT_ID);
    }

    TestRescues.rescueSite(lost, frankfurt);

    assertThat(TestRescues.listUnappliedEdits(frankfurt.store))
        .noneMatch(edit -> edit.contains("review"));
    assertThat(getView().getReview(NUMBER).getTitle()).isEqualTo("Edited");
    assertThat(getView().listRevisions(NUMBER)).hasSize(2);
    assertThat(listBodies()).containsExactly("Why?", "Local");
    assertThat(getView().listThreads(NUMBER)).hasSize(1);
  }

  @Test
  void doesNotTakeAnImportedBranchForAMergedTopic() {
    Command.Builder push = frankfurt.buildPush("develop", 2);
    push.getPushBuilder().setImported(true);
    frankfurt.accept(push);
    ImportedReview.Builder release = buildReview(NUMBER, 2);
    release
        .getReviewBuilder()
        .clearChangeId()
        .setSourceBranch("develop")
        .setState(Review.State.MERGED)
        .setClosed(WriteStamp.newBuilder().setTimeMillis(400).setLogicalTime(400_000));
    ImportedReview.Builder feature = buildReview(NUMBER + 1, 3);
    feature.getReviewBuilder().setTargetBranch("develop");
    frankfurt.accept(buildImport(release));
    frankfurt.accept(buildImport(feature));

    assertThat(new TargetSuccessors(getView()).listOutdatedReviews("develop")).isEmpty();
  }

  @Test
  void mirrorTakesOnlyTheWritesOfItsImport() {
    frankfurt.accept(Command.newBuilder().setSetMirror(MirrorState.MIRROR_ACTIVE));
    frankfurt.accept(buildImport(buildReview(NUMBER, 2)));
    frankfurt.deliverTo(bangalore);

    bangalore.expectRefusal(bangalore.buildPush("bangalore/topic", 2), Code.PROJECT_CLOSED);
    frankfurt.expectRefusal(
        buildEdit(NUMBER, ReviewEdit.newBuilder().setClosed(true)), Code.PROJECT_CLOSED);
    Command.Builder rewrite = frankfurt.buildPush("main", 5);
    rewrite.getPushBuilder().setImported(true).getUpdatesBuilder(0).setFastForward(false);
    frankfurt.accept(rewrite);

    frankfurt.accept(Command.newBuilder().setSetMirror(MirrorState.MIRROR_FINISHED));
    rewrite.getPushBuilder().getUpdatesBuilder(0).setOldId(formatId(5)).setNewId(formatId(6));
    frankfurt.expectRefusal(rewrite, Code.FORBIDDEN);
    frankfurt.deliverTo(bangalore);
    bangalore.accept(bangalore.buildPush("bangalore/topic", 2));
  }

  private ReviewView getView() {
    return new ReviewView(frankfurt.view());
  }

  private List<String> listBodies() {
    return getView().listCommentHeaders(NUMBER).stream()
        .map(header -> getView().loadBody(header).getBody())
        .toList();
  }
}
