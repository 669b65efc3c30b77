package dev.legate.core.review;

import static dev.legate.core.proto.Verdict.APPROVE;
import static dev.legate.core.proto.Verdict.REQUEST_CHANGES;
import static dev.legate.core.review.ReviewCommands.BEN;
import static dev.legate.core.review.ReviewCommands.buildCommand;
import static dev.legate.core.review.ReviewCommands.buildEdit;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.proto.Command;
import dev.legate.core.proto.Comment;
import dev.legate.core.proto.CommentAnchor;
import dev.legate.core.proto.NewComment;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.ReviewDraft;
import dev.legate.core.proto.ReviewEdit;
import dev.legate.core.proto.WriteDraft;
import dev.legate.core.review.comment.Drafts;
import dev.legate.core.review.comment.LegacyDrafts;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DraftPublicationTest extends VoteFixture {
  private static final NewComment FIRST = createComment(1, "First");
  private static final NewComment SECOND = createComment(2, "Second");
  private static final ReviewDraft DRAFT =
      ReviewDraft.newBuilder()
          .setDraftId(9)
          .setVerdict(APPROVE)
          .setRevision(1)
          .addComments(FIRST)
          .addComments(SECOND)
          .build();

  @BeforeEach
  void saveDraft() {
    bangalore.accept(
        Command.newBuilder().setWriteDraft(createWrite(ReviewDraft.getDefaultInstance(), DRAFT)));
  }

  @Test
  void publishesDraftOnceAndRemovesItInTheSameRecord() {
    bangalore.accept(buildPublication());

    bangalore.expectRefusal(buildPublication(), Code.CONFLICT);
    assertThat(getDraft()).isEqualTo(ReviewDraft.getDefaultInstance());
    assertVerdictsAfterDelivery(APPROVE);
    ReviewView reviews = new ReviewView(frankfurt.view());
    assertThat(reviews.listCommentHeaders(number))
        .map(header -> reviews.loadBody(header).getBody())
        .containsExactly("", "First", "Second");
  }

  @Test
  void refusedPublicationKeepsTheDraft() {
    frankfurt.accept(buildEdit(number, ReviewEdit.newBuilder().setClosed(true)));
    deliverAll();

    bangalore.expectRefusal(buildPublication(), Code.INVALID);

    assertThat(getDraft()).isEqualTo(DRAFT);
  }

  @Test
  void listsVoteThatEqualsReplacedVote() {
    List.of(APPROVE, REQUEST_CHANGES, APPROVE).forEach(verdict -> castVote(bangalore, verdict));

    assertThat(new ReviewView(bangalore.view()).listCommentHeaders(number, Comment.Kind.SUMMARY))
        .map(Comment::getVerdict)
        .containsExactly(APPROVE, REQUEST_CHANGES, APPROVE);
  }

  @Test
  void hidesPartsThatFormat5PublishedWhenTheirRecordArrives() {
    Comment.Builder comment = Comment.newBuilder().setReviewNumber(number).setAuthor(BEN);
    for (long key :
        List.of(
            LegacyDrafts.computeKey(9, "APPROVE 1 "),
            LegacyDrafts.computeKey(1, "First"),
            LegacyDrafts.computeKey(2, "Second, before its edit"))) {
      writeRows(
          bangalore, tables -> LegacyDrafts.addComment(tables, comment.setDraftKey(key).build()));
    }

    assertThat(getDraft()).isEqualTo(ReviewDraft.newBuilder().addComments(SECOND).build());
  }

  private ReviewDraft getDraft() {
    return Drafts.getDraft(bangalore.view(), number, BEN.getId());
  }

  private Command.Builder buildPublication() {
    return buildCommand(
        BEN,
        number,
        command ->
            command
                .setWriteDraft(createWrite(DRAFT, ReviewDraft.getDefaultInstance()))
                .getPublishBuilder()
                .setVerdict(APPROVE)
                .addAllComments(DRAFT.getCommentsList()));
  }

  private WriteDraft.Builder createWrite(ReviewDraft expected, ReviewDraft next) {
    return WriteDraft.newBuilder()
        .setNumber(number)
        .setUserId(BEN.getId())
        .setExpected(expected)
        .setDraft(next);
  }

  private static NewComment createComment(long draftId, String body) {
    return NewComment.newBuilder()
        .setDraftId(draftId)
        .setBody(body)
        .setAnchor(CommentAnchor.newBuilder().setPath("a.txt"))
        .build();
  }
}
