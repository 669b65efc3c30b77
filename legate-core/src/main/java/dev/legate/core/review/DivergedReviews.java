package dev.legate.core.review;

import dev.legate.core.CommandContext;
import dev.legate.core.ProjectView;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.kv.Table;
import dev.legate.core.lease.LeaseRows;
import dev.legate.core.lease.Scopes;
import dev.legate.core.number.ReviewNumbers;
import dev.legate.core.proto.Comment;
import dev.legate.core.proto.RescueItem;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewChange;
import dev.legate.core.proto.ReviewEvent;
import dev.legate.core.proto.ReviewUpdate;
import dev.legate.core.proto.Verdict;
import dev.legate.core.proto.Vote;
import dev.legate.core.proto.WriteStamp;
import dev.legate.core.ref.RefNames;
import dev.legate.core.ref.Refs;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Copies the reviews and comments of a replica's diverged history to the primary's. Both histories
 * may have used a number or an ID, so stamps identify the rows, and each copy gets new ones.
 */
public final class DivergedReviews {
  /** Site-local: the new number or ID of each copied row, which makes a repeat harmless. */
  private static final Table<Long> COPIES = Table.ofLongs(0xc9);

  private DivergedReviews() {}

  public static void forEachItem(ProjectView replica, Consumer<RescueItem> visitor) {
    ReviewView view = new ReviewView(replica);
    for (int number : view.listNumbers()) {
      Review review = view.getReview(number);
      visitor.accept(RescueItem.newBuilder().setWholeReview(true).setReview(review).build());
      for (Comment header : view.listCommentHeaders(number)) {
        int revision = header.hasAnchor() ? header.getAnchor().getRevision() : header.getRevision();
        visitor.accept(
            RescueItem.newBuilder()
                .setComment(view.loadBody(header))
                .setReview(Review.newBuilder().setNumber(number).setCreated(review.getCreated()))
                .setCurrentVeto(
                    header.getVerdict() == Verdict.REQUEST_CHANGES
                        && review.getVotesList().stream()
                            .anyMatch(vote -> vote.getSummaryId() == header.getId()))
                .setCommitId(
                    replica
                        .tables()
                        .find(ReviewTables.REVISIONS, Key.of(number).add(revision))
                        .orElse(review.getCurrentRevision())
                        .getHeadId())
                .build());
      }
    }
  }

  public static boolean isMissing(ProjectView primary, RescueItem item) {
    ReviewView view = new ReviewView(primary);
    if (item.hasComment()) {
      Comment late = item.getComment();
      return primary.tables().find(COPIES, createKey(late)).isEmpty()
          && view.findComment(late.getId())
              .filter(current -> current.getCreated().equals(late.getCreated()))
              .filter(current ->
                  StampOrder.ASCENDING.compare(current.getEdited(), late.getEdited()) >= 0)
              .isEmpty();
    }
    String headId = Reviews.getHeadId(item.getReview());
    return findCounterpart(view, item.getReview())
        .filter(current ->
            view.hasRevisionWithHead(current, headId)
                || primary
                    .tables()
                    .find(COPIES, createKey(item.getReview()).add(headId))
                    .isPresent())
        .isEmpty();
  }

  public static void rescue(
      MutableTables tables, CommandContext context, String site, RescueItem item) {
    if (!isMissing(context.view(), item)) {
      return;
    }
    ReviewView view = new ReviewView(context.view());
    Review late = item.getReview();
    Optional<Review> current = findCounterpart(view, late);
    if (item.hasComment()) {
      copyComment(tables, context, current.orElseThrow(), item);
      return;
    }
    int number;
    String notice;
    if (current.isPresent()) {
      number = current.get().getNumber();
      String headId = Reviews.getHeadId(late);
      String name =
          "%s%s/%s/changes/%d"
              .formatted(RefNames.RESCUE_PREFIX, site, headId.substring(0, 12), number);
      Refs.update(context, name, context.view().refs().getObjectId(name), headId);
      tables.put(COPIES, createKey(late).add(headId), (long) number);
      notice =
          "a revision recovered from the replaced history of %s is at %s".formatted(site, name);
    } else {
      number = copyReview(context, late);
      tables.put(COPIES, createKey(late), (long) number);
      notice =
          "recovered from the replaced history of %s, where its number was %d"
              .formatted(site, late.getNumber());
    }
    ReviewEvents.emit(context, view.getReview(number), ReviewEvent.Kind.RESCUED, notice);
    AttentionSet attention = new AttentionSet(context, number);
    attention.add(late.getAuthor(), notice);
    attention.emitChanges();
  }

  /** Returns the primary's version of {@code late}, or its copy. */
  private static Optional<Review> findCounterpart(ReviewView view, Review late) {
    return view.findReview(late.getNumber())
        .filter(current -> current.getCreated().equals(late.getCreated()))
        .or(() ->
            view.project()
                .tables()
                .find(COPIES, createKey(late))
                .map(number -> view.getReview(number.intValue())));
  }

  private static int copyReview(CommandContext context, Review late) {
    int number = ReviewNumbers.consumeNext(context);
    Review.Builder review =
        ReviewRescue.detachReview(late)
            .setNumber(number)
            .setId(context.allocateId())
            .setVersion(1)
            .setUpdated(WriteStamps.create(context))
            .clearPreviousUpdate();
    review.getCurrentRevisionBuilder().setNumber(1).clearParentReview();
    assignToRescue(context, review.getCurrentRevisionBuilder().getCreatedBuilder());
    if (review.hasClosed()) {
      assignToRescue(context, review.getClosedBuilder());
    }
    LeaseRows.setRow(context, Scopes.ofReview(number), context.site());
    ReviewEmitter.emit(
        context,
        number,
        ReviewChange.newBuilder().setUpdate(ReviewUpdate.newBuilder().setReview(review)));
    return number;
  }

  private static void copyComment(
      MutableTables tables, CommandContext context, Review review, RescueItem item) {
    Comment late = item.getComment();
    Comment.Builder copy =
        late.getKind() == Comment.Kind.GENERAL
            ? late.toBuilder()
            : ReviewRescue.toGeneralComment(late, item.getCommitId());
    copy.setId(context.allocateId())
        .setReviewNumber(review.getNumber())
        .setRevision(review.getCurrentRevision().getNumber())
        .setOwnerSite(context.site())
        .clearDraftKey();
    assignToRescue(context, copy.getCreatedBuilder());
    if (copy.hasEdited()) {
      assignToRescue(context, copy.getEditedBuilder());
    }
    tables.put(COPIES, createKey(late), copy.getId());
    if (item.getCurrentVeto()) {
      copy.setKind(Comment.Kind.SUMMARY).setVerdict(Verdict.REQUEST_CHANGES);
    }
    ReviewEmitter.emit(context, review.getNumber(), ReviewChange.newBuilder().setComment(copy));
    if (item.getCurrentVeto()) {
      ReviewRegisters.addVeto(
          context,
          review.getNumber(),
          Vote.newBuilder()
              .setUser(late.getAuthor())
              .setVerdict(Verdict.REQUEST_CHANGES)
              .setRevision(copy.getRevision())
              .setSummaryId(copy.getId())
              .build());
    }
  }

  /** The record that {@code stamp} names is discarded, so the copy would read as pending. */
  private static void assignToRescue(CommandContext context, WriteStamp.Builder stamp) {
    stamp.setSite(context.site()).setSequence(context.sequence());
  }

  private static Key createKey(Review review) {
    return addStamp(Key.of("review").add(review.getNumber()), review.getCreated());
  }

  private static Key createKey(Comment comment) {
    return addStamp(
        addStamp(Key.of("comment").add(comment.getId()), comment.getCreated()),
        comment.getEdited());
  }

  private static Key addStamp(Key prefix, WriteStamp stamp) {
    return prefix.add(stamp.getLogicalTime()).add(stamp.getSite());
  }
}
