package dev.legate.core.review;

import static dev.legate.core.review.ReviewCommands.BEN;
import static dev.legate.core.review.ReviewCommands.buildBranchPush;
import static dev.legate.core.review.ReviewCommands.buildCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.TwoSiteFixture;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.Comment;
import dev.legate.core.proto.CommentAnchor;
import dev.legate.core.proto.NewComment;
import dev.legate.core.proto.PublishComments;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.ReviewDraft;
import dev.legate.core.proto.Verdict;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PublishedDraftsTest extends TwoSiteFixture {
  private static final NewComment FIRST = createComment(1, "First");
  private static final NewComment SECOND = createComment(2, "Second");
  private static final NewComment EDITED = createComment(2, "Second, edited");

  private final PublishComments.Builder vote =
      PublishComments.newBuilder()
          .setDraftId(9)
          .setVerdict(Verdict.APPROVE)
          .addComments(FIRST)
          .addComments(SECOND);
  private int number;
  private List<Long> firstIds;

  @BeforeEach
  void publishAtOwnerOnly() {
    number =
        bangalore
            .accept(buildBranchPush(bangalore, "bangalore/login", 2))
            .getReviews(0)
            .getNumber();
    bangalore.deliverTo(frankfurt);
    firstIds = publishVote();
  }

  @Test
  void publishesOnlyTextThatHasNotArrived() {
    assertThat(publishVote()).isEqualTo(firstIds);
    vote.setComments(1, EDITED);
    publishVote();

    ReviewView reviews = new ReviewView(bangalore.view());
    assertThat(reviews.listCommentHeaders(number))
        .map(header -> reviews.loadBody(header).getBody())
        .containsExactly("", "First", "Second", "Second, edited");
  }

  @Test
  void listsVoteThatEqualsReplacedVote() {
    bangalore.accept(ReviewCommands.buildVote(BEN, number, Verdict.REQUEST_CHANGES));

    publishVote();

    assertThat(new ReviewView(bangalore.view()).listCommentHeaders(number, Comment.Kind.SUMMARY))
        .map(Comment::getVerdict)
        .containsExactly(Verdict.APPROVE, Verdict.REQUEST_CHANGES, Verdict.APPROVE);
  }

  @Test
  void leavesUnconfirmedCommentsToOwner() {
    vote.clearVerdict().setUnconfirmed(true);

    frankfurt.expectRefusal(buildPublication(), Code.NOT_OWNER);
  }

  @Test
  void removesPublishedPartsFromDraftWhenTheirRecordArrives() {
    ReviewDraft draft =
        ReviewDraft.newBuilder()
            .setDraftId(9)
            .setVerdict(Verdict.APPROVE)
            .setRevision(1)
            .setUnconfirmed(true)
            .addComments(FIRST)
            .addComments(EDITED)
            .build();
    assertThat(removePublished(draft)).isEqualTo(draft);

    bangalore.deliverTo(frankfurt);

    assertThat(removePublished(draft))
        .isEqualTo(ReviewDraft.newBuilder().setDraftId(9).addComments(EDITED).build());
  }

  private ReviewDraft removePublished(ReviewDraft draft) {
    return new PublishedDrafts(frankfurt.view().tables(), number, BEN.getId()).removeFrom(draft);
  }

  private List<Long> publishVote() {
    return bangalore.accept(buildPublication()).getReviews(0).getCreatedIdsList();
  }

  private Command.Builder buildPublication() {
    return buildCommand(BEN, number, command -> command.setPublish(vote));
  }

  private static NewComment createComment(long draftId, String body) {
    return NewComment.newBuilder()
        .setDraftId(draftId)
        .setBody(body)
        .setAnchor(CommentAnchor.newBuilder().setPath("a.txt"))
        .build();
  }
}
