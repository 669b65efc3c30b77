package dev.legate.core.review.rescue;

import com.google.common.base.Ascii;
import dev.legate.core.CommandContext;
import dev.legate.core.proto.OrphanReview;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewEvent;
import dev.legate.core.proto.Revision;
import dev.legate.core.proto.WriteStamp;
import dev.legate.core.rescue.RescueContext;
import dev.legate.core.rescue.RescueMarkers;
import dev.legate.core.review.AttentionSet;
import dev.legate.core.review.ReviewEvents;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.Reviews;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds the primary's counterparts of an orphan's review and revisions, by their stamps. */
final class RescuedReviews {
  private RescuedReviews() {}

  static Optional<Review> findReview(ReviewView view, OrphanReview late) {
    return view.findReview(late.getNumber())
        .filter(review -> review.getCreated().equals(late.getCreated()))
        .or(() ->
            RescueMarkers.findCopyId(view.project(), formatMarkerId(late))
                .map(number -> view.getReview(number.intValue())));
  }

  /** Returns the number at the primary of the revision that had {@code number} in {@code late}. */
  static Optional<Integer> findRevision(
      ReviewView view, Review review, OrphanReview late, int number) {
    return late.getRevisionsList().stream()
        .filter(revision -> revision.getNumber() == number)
        .findFirst()
        .flatMap(revision -> findRevision(view, review, revision));
  }

  private static Optional<Integer> findRevision(ReviewView view, Review review, Revision late) {
    // A rescue numbers revisions anew only if it skips one, which lowers the later numbers.
    return IntStream.iterate(
            Math.min(late.getNumber(), review.getCurrentRevision().getNumber()),
            number -> number > 0,
            number -> number - 1)
        .mapToObj(number -> view.getRevision(review, number))
        .takeWhile(revision ->
            revision.getCreated().getLogicalTime() >= late.getCreated().getLogicalTime())
        .filter(revision -> revision.getCreated().equals(late.getCreated()))
        .map(Revision::getNumber)
        .findFirst();
  }

  /** Names the marker of a review that needed a new number. */
  static String formatMarkerId(OrphanReview late) {
    return formatMarkerId("review", late.getNumber(), late.getCreated());
  }

  static String formatMarkerId(String kind, long id, WriteStamp created) {
    return "%s/%d/%d".formatted(kind, id, created.getLogicalTime());
  }

  static String describeUnappliedEvent(ReviewEvent event) {
    String kind = Ascii.toLowerCase(event.getKind().name()).replace('_', ' ');
    return "a change was not applied (%s)".formatted((kind + " " + event.getDetail()).strip());
  }

  /** Adds {@code text} to the timeline, and asks for the attention of the authors. */
  static void addNotice(RescueContext rescue, Review review, String text) {
    CommandContext context = rescue.context();
    String notice = "rescued from %s: %s".formatted(rescue.orphan().getSite(), text);
    ReviewEvents.emit(context, review, ReviewEvent.Kind.RESCUED, notice);
    AttentionSet attention = new AttentionSet(context, review.getNumber());
    Stream.of(review.getAuthor(), Reviews.toUser(context.actor()))
        .filter(user -> user.getId() != 0)
        .forEach(user -> attention.add(user, notice));
    attention.emitChanges();
  }
}
