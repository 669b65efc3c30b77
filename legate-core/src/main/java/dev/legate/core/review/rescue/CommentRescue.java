package dev.legate.core.review.rescue;

import dev.legate.core.CommandContext;
import dev.legate.core.proto.Comment;
import dev.legate.core.proto.CommentAnchor;
import dev.legate.core.proto.Grant.Role;
import dev.legate.core.proto.Orphan;
import dev.legate.core.proto.OrphanReview;
import dev.legate.core.proto.OrphanReviewChange;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewChange;
import dev.legate.core.proto.Revision;
import dev.legate.core.proto.Verdict;
import dev.legate.core.proto.Vote;
import dev.legate.core.rescue.RescueContext;
import dev.legate.core.rescue.RescueMarkers;
import dev.legate.core.review.ReviewChanges;
import dev.legate.core.review.ReviewEmitter;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.Reviews;
import dev.legate.core.review.StampOrder;
import dev.legate.core.review.WriteStamps;
import dev.legate.core.review.vote.ReviewRegisters;
import java.util.Optional;
import java.util.stream.Stream;

/** Keeps an orphan's comments on one review. */
final class CommentRescue {
  private final RescueContext rescue;
  private final Orphan orphan;
  private final CommandContext context;
  private final ReviewView view;
  private final Review review;
  private final OrphanReview lateReview;

  CommentRescue(RescueContext rescue, Review review, OrphanReview lateReview) {
    this.rescue = rescue;
    this.orphan = rescue.orphan();
    this.context = rescue.context();
    this.view = new ReviewView(context.view());
    this.review = review;
    this.lateReview = lateReview;
  }

  static String formatAnchor(CommentAnchor anchor) {
    return "`%s%s`".formatted(anchor.getPath(), anchor.getLine() > 0 ? ":" + anchor.getLine() : "");
  }

  void rescueComment(Comment late) {
    String markerId = RescuedReviews.formatMarkerId("comment", late.getId(), late.getCreated());
    long id = RescueMarkers.findCopyId(context.view(), markerId).orElse(late.getId());
    Optional<Comment> current = view.findComment(id);
    if (current.filter(stored -> stored.getCreated().equals(late.getCreated())).isPresent()) {
      rescueEdit(current.get(), late, RescueMarkers.contains(context.view(), markerId));
      return;
    }
    if (current.isPresent()) {
      // A site that was rolled back without its witness noticing has issued the ID again.
      id = context.allocateId();
    }
    if (current.isPresent() || !rescue.hasRole(Role.READ)) {
      RescueMarkers.emit(context, markerId, id);
    }
    Comment comment = adaptComment(late, id).build();
    emitComment(comment.toBuilder());
    if (comment.getVerdict() == Verdict.REQUEST_CHANGES && hasLegacyVote(late.getId())) {
      ReviewRegisters.addVeto(
          context,
          review.getNumber(),
          Vote.newBuilder()
              .setUser(comment.getAuthor())
              .setVerdict(comment.getVerdict())
              .setRevision(comment.getRevision())
              .setSummaryId(id)
              .build());
    }
  }

  /** Adds {@code body} as a new general comment of the orphan's author. */
  void addComment(String body) {
    emitComment(
        Comment.newBuilder()
            .setId(context.allocateId())
            .setReviewNumber(review.getNumber())
            .setAuthor(Reviews.toUser(context.actor()))
            .setBody(body)
            .setRevision(review.getCurrentRevision().getNumber())
            .setCreated(WriteStamps.create(context)));
  }

  /** A comment that {@code isRescued} is kept in its last form, whatever its author's role. */
  private void rescueEdit(Comment current, Comment late, boolean isRescued) {
    if (current.getDeleted()
        || StampOrder.ASCENDING.compare(current.getEdited(), late.getEdited()) >= 0) {
      return;
    }
    boolean isAuthor = current.getAuthor().getId() == orphan.getActor().getUserId();
    if (!(isAuthor ? isRescued || rescue.hasRole(Role.READ) : rescue.hasRole(Role.ADMIN))) {
      rescue.listUnappliedEdit(
          late.getBody().isEmpty()
              ? "deletion of comment %d".formatted(current.getId())
              : "edit of comment %d: %s".formatted(current.getId(), late.getBody()));
    } else if (ReviewChanges.getCommentOwner(context.view(), current).equals(context.site())) {
      Comment.Builder adapted = adaptComment(late, current.getId());
      ReviewEmitter.emit(
          context,
          review.getNumber(),
          ReviewChange.newBuilder()
              .setComment(
                  current.toBuilder()
                      .setBody(adapted.getBody())
                      .setDeleted(late.getDeleted())
                      .setEdited(late.getEdited())));
    } else if (late.getBody().isEmpty()) {
      addComment("Deleted comment %d, which only its site can repeat.".formatted(current.getId()));
    } else {
      addComment("Edit of comment %d:\n\n%s".formatted(current.getId(), late.getBody()));
    }
  }

  /** Makes a general comment of one whose revision or thread this history lacks. */
  private Comment.Builder adaptComment(Comment late, long id) {
    Optional<Integer> revision = findRevision(late.getRevision());
    Comment.Builder comment =
        late.toBuilder()
            .setId(id)
            .setReviewNumber(review.getNumber())
            .setRevision(revision.orElse(review.getCurrentRevision().getNumber()));
    if (!hasComment(late.getSummaryId(), Comment.Kind.SUMMARY)) {
      comment.clearSummaryId();
    }
    if (late.hasAnchor()) {
      boolean startsThread = late.getThreadId() == late.getId();
      Optional<Integer> anchorRevision = findRevision(late.getAnchor().getRevision());
      if (anchorRevision.isEmpty()
          || !(startsThread || hasComment(late.getThreadId(), Comment.Kind.INLINE))) {
        return makeGeneral(
            comment,
            "Comment on %s in".formatted(formatAnchor(late.getAnchor())),
            late.getAnchor().getRevision());
      }
      comment.getAnchorBuilder().setRevision(anchorRevision.get());
      return comment.setThreadId(startsThread ? id : late.getThreadId());
    }
    if (late.getVerdict() == Verdict.APPROVE && !rescue.hasRole(Role.WRITE)) {
      return makeGeneral(comment, "Approval of", late.getRevision());
    }
    if (revision.isPresent() || late.getVerdict() == Verdict.NO_VERDICT) {
      return comment;
    }
    // A request for changes counts against any revision, and an approval only for its own.
    return late.getVerdict() == Verdict.APPROVE
        ? makeGeneral(comment, "Approval of", late.getRevision())
        : prependSubject(comment, "Request for changes to", late.getRevision());
  }

  private Comment.Builder makeGeneral(Comment.Builder comment, String subject, int lateRevision) {
    return prependSubject(comment, subject, lateRevision)
        .setKind(Comment.Kind.GENERAL)
        .clearAnchor()
        .clearThreadId()
        .clearSummaryId()
        .clearVerdict();
  }

  private Comment.Builder prependSubject(
      Comment.Builder comment, String subject, int lateRevision) {
    String commitId =
        lateReview.getRevisionsList().stream()
            .filter(revision -> revision.getNumber() == lateRevision)
            .map(Revision::getHeadId)
            .findFirst()
            .orElse("an unknown commit");
    return comment.getDeleted()
        ? comment
        : comment.setBody("%s `%s`:\n\n%s".formatted(subject, commitId, comment.getBody()).strip());
  }

  private Optional<Integer> findRevision(int lateNumber) {
    return RescuedReviews.findRevision(view, review, lateReview, lateNumber);
  }

  private boolean hasComment(long id, Comment.Kind kind) {
    return view.findComment(id)
        .filter(
            comment -> comment.getReviewNumber() == review.getNumber() && comment.getKind() == kind)
        .isPresent();
  }

  private void emitComment(Comment.Builder comment) {
    ReviewEmitter.emit(
        context,
        review.getNumber(),
        ReviewChange.newBuilder().setComment(comment.setOwnerSite(context.site())));
  }

  /** Formats 3 to 5 had no registers. Of their votes, only a request for changes is cast again. */
  private boolean hasLegacyVote(long summaryId) {
    return orphan.getReviewChangesList().stream()
        .map(OrphanReviewChange::getChange)
        .flatMap(change ->
            Stream.concat(
                Stream.of(change.getLatestVote().getQueued()),
                change.getUpdate().getReview().getVotesList().stream()))
        .anyMatch(vote -> vote.getSummaryId() == summaryId && !vote.hasRevisionCreated());
  }
}
