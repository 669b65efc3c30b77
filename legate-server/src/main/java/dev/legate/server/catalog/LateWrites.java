package dev.legate.server.catalog;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import dev.legate.core.lease.Scopes;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.RescueNotice;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.Revision;
import dev.legate.core.review.Reviews;
import dev.legate.core.stream.LogView;
import java.util.List;
import java.util.Map;

/**
 * Finds the pushes and comments that replicas accepted before they learned that the primary closed
 * a project.
 */
final class LateWrites {
  private static final int MAX_NOTICES_PER_USER = 10;

  private final Table<Long, String, RescueNotice> noticesByUserAndRef = HashBasedTable.create();

  private LateWrites() {}

  /** Returns a notice for the latest such writes of each user, from the primary's {@code log}. */
  static List<RescueNotice> listNotices(LogView log, String primary) {
    LateWrites writes = new LateWrites();
    log.scanBackward(
        Long.MAX_VALUE,
        logged -> {
          ProjectRecord record = logged.record();
          record.getChangesList().forEach(change -> writes.addChange(record, change));
          return !record.getOrigin().equals(primary)
              || record.getChangesList().stream().noneMatch(change -> change.getSite().getClosed());
        });
    return List.copyOf(writes.noticesByUserAndRef.values());
  }

  private void addChange(ProjectRecord record, Change change) {
    Review review = change.getReview().getUpdate().getReview();
    Revision revision = review.getCurrentRevision();
    if (!change.getRef().getNewId().isEmpty()) {
      addNotice(record, change.getRef().getName(), change.getRef().getNewId());
    } else if (review.hasUpdated()
        && review.getSourceBranch().isEmpty()
        && revision.getCreated().equals(review.getUpdated())) {
      addNotice(record, Reviews.formatHeadRef(review.getNumber()), revision.getHeadId());
    } else if (change.getReview().hasComment()) {
      addNotice(record, Scopes.ofReview(change.getReview().getNumber()), /* objectId= */ "");
    }
  }

  private void addNotice(ProjectRecord record, String ref, String objectId) {
    Map<String, RescueNotice> notices = noticesByUserAndRef.row(record.getActor().getUserId());
    if (notices.size() < MAX_NOTICES_PER_USER) {
      notices.putIfAbsent(
          ref,
          RescueNotice.newBuilder()
              .setUserId(record.getActor().getUserId())
              .setProjectId(record.getProjectId())
              .setSite(record.getOrigin())
              .setSequence(record.getSequence())
              .setRef(ref)
              .setRescueRef(ref)
              .setObjectId(objectId)
              .setRescuedAtMillis(record.getTimeMillis())
              .build());
    }
  }
}
