package dev.legate.core.rescue;

import dev.legate.core.ProjectView;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.Comment;
import dev.legate.core.proto.Orphan;
import dev.legate.core.proto.OrphanReviewChange;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.ReviewChange;
import dev.legate.core.release.ReleaseAssets;
import dev.legate.core.release.Releases;
import dev.legate.core.request.RepeatableIds;
import dev.legate.core.review.ReviewView;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * Makes a request take effect once although its first attempt is an orphan. A repeat before the
 * rescue replaces the orphan, and one after it gets the orphan's result.
 */
final class OrphanRequests {
  /** By ID, or by the negative number of a review: the logical time of its last record. */
  private final Map<Long, Long> lastUseTimes = new HashMap<>();

  /** Must see every record before {@link #describeRequest} sees one. */
  void addRecord(ProjectRecord record) {
    record.getChangesList().stream()
        .flatMapToLong(OrphanRequests::streamUsedKeys)
        .forEach(key -> lastUseTimes.merge(key, record.getLogicalTime(), Math::max));
  }

  /** The uploader decides whether a new project is replaceable, because that needs its copy. */
  void describeRequest(ProjectRecord record, Orphan.Builder work) {
    List<Long> createdKeys =
        work.getReviewChangesList().stream()
            .flatMapToLong(late -> streamCreatedKeys(late.getChange()))
            .boxed()
            .toList();
    if (RepeatableIds.isRepeatable(record.getRequestId())
        && !record.hasPushPart()
        && work.getRefChangesCount() == 0
        && (!createdKeys.isEmpty() || work.getNewProjectsCount() > 0)) {
      work.setRequestId(record.getRequestId())
          .setResult(record.getResult())
          .setReplaceable(
              work.getNewProjectsCount() == 0
                  && work.getDraftsCount() == 0
                  && createdKeys.stream()
                      .allMatch(
                          key -> lastUseTimes.getOrDefault(key, 0L) <= record.getLogicalTime()));
    }
  }

  static boolean isReplaced(ProjectView primary, Orphan orphan) {
    return orphan.getReplaceable() && hasRecord(primary, orphan);
  }

  /** Makes the rescue's record answer the repeats, if the orphan's result is true of it. */
  static void adoptResult(RescueContext rescue) {
    Orphan orphan = rescue.orphan();
    ProjectView view = rescue.context().view();
    if (!orphan.getRequestId().isEmpty()
        && !hasRecord(view, orphan)
        && orphan.getReviewChangesList().stream().allMatch(late -> isKept(view, late))
        && orphan.getNewProjectsList().stream()
            .allMatch(late ->
                CatalogEntities.getCreationMillis(new CatalogView(view), late.getProject().getId())
                    == late.getProject().getCreatedAtMillis())) {
      rescue.context().answerRequest(orphan.getRequestId(), orphan.getResult());
    }
  }

  private static boolean hasRecord(ProjectView view, Orphan orphan) {
    return view.requests().findPosition(orphan.getRequestId()).isPresent();
  }

  /** Returns whether what {@code late} created has its original number or ID in {@code view}. */
  private static boolean isKept(ProjectView view, OrphanReviewChange late) {
    ReviewView reviews = new ReviewView(view);
    ReviewChange change = late.getChange();
    Comment comment = change.getComment();
    return switch (change.getKindCase()) {
      case STATUS ->
          reviews.findStatus(change.getStatus().getCommitId(), change.getStatus().getId()).stream()
              .anyMatch(stored -> stored.getCreated().equals(change.getStatus().getCreated()));
      case RELEASE ->
          new Releases(view)
              .findRelease(change.getRelease().getId()).stream()
                  .anyMatch(stored -> stored.getCreated().equals(change.getRelease().getCreated()));
      case ASSET ->
          new ReleaseAssets(view)
              .findAsset(change.getAsset().getId()).stream()
                  .anyMatch(stored -> stored.getCreated().equals(change.getAsset().getCreated()));
      case COMMENT ->
          reviews.findComment(comment.getId()).stream()
              .anyMatch(stored ->
                  stored.getCreated().equals(comment.getCreated())
                      && stored.getKind() == comment.getKind()
                      && stored.getVerdict() == comment.getVerdict());
      default ->
          reviews.findReview(change.getNumber()).stream()
              .anyMatch(stored -> stored.getCreated().equals(late.getReview().getCreated()));
    };
  }

  private static LongStream streamCreatedKeys(ReviewChange change) {
    return switch (change.getKindCase()) {
      case UPDATE ->
          LongStream.of(-change.getNumber())
              .filter(_ -> change.getUpdate().getReview().getVersion() == 1);
      case COMMENT ->
          LongStream.of(change.getComment().getId()).filter(_ -> !change.getComment().hasEdited());
      case STATUS -> LongStream.of(change.getStatus().getId());
      case RELEASE -> LongStream.of(change.getRelease().getId());
      case ASSET -> LongStream.of(change.getAsset().getId());
      default -> LongStream.empty();
    };
  }

  private static LongStream streamUsedKeys(Change change) {
    ReviewChange review = change.getReview();
    // The primary derives these again.
    if (review.hasCompletedRevision() || review.hasMergePreviewId()) {
      return LongStream.empty();
    }
    return LongStream.of(
            -review.getNumber(),
            -change.getDraft().getNumber(),
            review.getComment().getId(),
            review.getComment().getThreadId(),
            review.getResolution().getThreadId(),
            review.getRegisterWrite().getValue().getDismissal().getSummaryId(),
            review.getStatus().getCheckRun().getId(),
            review.getRelease().getId(),
            review.getAsset().getId(),
            review.getAsset().getReleaseId())
        .filter(key -> key != 0);
  }
}
