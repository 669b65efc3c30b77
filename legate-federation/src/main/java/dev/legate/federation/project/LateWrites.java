package dev.legate.federation.project;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import dev.legate.core.lease.Scopes;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.RescueNotice;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.Revision;
import dev.legate.core.review.Reviews;
import dev.legate.core.stream.LogView;
import dev.legate.core.stream.LoggedRecord;
import java.util.List;
import java.util.Map;

/**
 * Finds the pushes and comments that any site accepted between the request to delete a project and
 * its closing at that site.
 */
final class LateWrites {
  private static final int MAX_NOTICES_PER_USER = 10;

  private final Table<Long, String, RescueNotice> noticesByUserAndRef = HashBasedTable.create();

  private boolean closingFound;

  private LateWrites() {}

  /** Returns a notice for the latest such writes of each user, from the primary's {@code log}. */
  static List<RescueNotice> listNotices(LogView log, String primary, Project deleted) {
    LateWrites writes = new LateWrites();
    log.scanBackward(Long.MAX_VALUE, logged -> writes.visitRecord(logged, primary, deleted));
    return List.copyOf(writes.noticesByUserAndRef.values());
  }

  /** Returns whether earlier records can be late too. */
  private boolean visitRecord(LoggedRecord logged, String primary, Project deleted) {
    ProjectRecord record = logged.record();
    boolean fromPrimary = record.getOrigin().equals(primary);
    // The closing follows the catalog's change, by as long as the project's shard is unavailable.
    if (closingFound && precedesDeletion(logged, deleted)) {
      return !fromPrimary;
    }
    record.getChangesList().forEach(change -> addChange(record, change));
    closingFound |=
        fromPrimary
            && record.getChangesList().stream().anyMatch(change -> change.getSite().getClosed());
    return true;
  }

  /** Clocks only add notices: for a write that the primary checked just before the deletion. */
  private static boolean precedesDeletion(LoggedRecord logged, Project deleted) {
    long knownVersion =
        Math.max(logged.record().getCatalogVersion(), logged.arrival().catalogVersion());
    return logged.record().getTimeMillis() < deleted.getUpdatedAtMillis()
        && (deleted.getSpecVersion() == 0 || knownVersion < deleted.getSpecVersion());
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
