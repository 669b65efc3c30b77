package dev.legate.testing.simulation;

import static dev.legate.core.ProjectView.CATALOG_ID;

import dev.legate.core.ProjectView;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.kv.Key;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.Orphan;
import dev.legate.core.proto.OrphanBatch;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.RefChange;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewChange;
import dev.legate.core.proto.Revision;
import dev.legate.core.ref.RefNames;
import dev.legate.core.ref.RefView;
import dev.legate.core.rescue.DeferredOrphans;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.Reviews;
import dev.legate.core.status.MissedStatuses;
import dev.legate.core.stream.VersionVectors;
import java.util.Optional;

/** Looks for the content of an acknowledged record in a site's rows, whether applied or rescued. */
final class KeptWrites {
  private KeptWrites() {}

  /** Returns the first change of {@code record} whose content {@code site} lacks. */
  static Optional<Change> findLostChange(SimulatedSite site, ProjectRecord record) {
    ProjectView view = site.view(record.getProjectId());
    return record.getChangesList().stream()
        .filter(change -> !view.exists() || !isKept(view, record, change))
        .findFirst();
  }

  /** Returns whether a rescue could get the content of {@code record} from {@code site}. */
  static boolean holdsRecord(SimulatedSite site, ProjectRecord record) {
    // A catalog that is catching up also lacks the tokens whose creation it has yet to apply.
    long creationCount = site.catalog().state().getSitesCount() + 1L + Installation.TOKEN_COUNT;
    return (findLostChange(site, record).isEmpty() || hasDeferredRecord(site, record))
        && (record.getProjectId() != CATALOG_ID
            || site.catalog().log().getAppliedSequence(Installation.SITE_NAMES.getFirst())
                >= creationCount);
  }

  /** Returns whether a deferred orphan of {@code site} has the content of {@code record}. */
  static boolean hasDeferredRecord(SimulatedSite site, ProjectRecord record) {
    return site.view(record.getProjectId()).tables().stream(DeferredOrphans.ORPHANS, Key.EMPTY)
        .anyMatch(orphan ->
            orphan.getSite().equals(record.getOrigin())
                && orphan.getSequence() == record.getSequence());
  }

  /**
   * Checks that a record of a rescue changes nothing that needs a review or an approval, except in
   * a ref that only a rescue of an unrelated history has written.
   */
  static void checkRescue(ProjectView primary, OrphanBatch batch, ProjectRecord record) {
    boolean unrelated = batch.getOrphansList().stream().allMatch(Orphan::getWholeHistory);
    for (Change change : record.getChangesList()) {
      Violation.check(
          !change.hasRef()
              || !primary.isProtected(change.getRef().getName())
              || (unrelated
                  && primary
                      .refs()
                      .streamHistoryBackward(change.getRef().getName())
                      .allMatch(update -> update.getOriginalTimeMillis() != 0)),
          "P5: a rescue moved the protected %s",
          change.getRef().getName());
      Review review = change.getReview().getUpdate().getReview();
      Violation.check(
          !MissedStatuses.isMerge(change)
              || record.getChangesList().stream()
                  .anyMatch(other -> other.getRef().getName().equals(Reviews.getTargetRef(review)))
              || hasCommit(primary.refs(), Reviews.getTargetRef(review), review.getMergeCommitId()),
          "a rescue marked review %d as merged, but its target lacks the merge",
          review.getNumber());
      Violation.check(
          !change.getCatalog().hasToken() || change.getCatalog().getRemoved(),
          "a rescue created a token");
    }
  }

  private static boolean isKept(ProjectView view, ProjectRecord record, Change change) {
    if (change.hasRef()) {
      return isKept(view, record, change.getRef());
    }
    if (change.getCatalog().getRemoved()) {
      return new CatalogView(view).findToken(change.getCatalog().getToken().getHash()).isEmpty();
    }
    ReviewView reviews = new ReviewView(view);
    ReviewChange late = change.getReview();
    return switch (late.getKindCase()) {
      case UPDATE -> isKept(reviews, late.getUpdate().getReview());
      case COMMENT ->
          reviews
              .findComment(late.getComment().getId())
              .filter(kept -> kept.getReviewNumber() == late.getNumber())
              .isPresent();
      case STATUS ->
          reviews.findStatus(late.getStatus().getCommitId(), late.getStatus().getId()).isPresent();
      default -> true;
    };
  }

  private static boolean isKept(ProjectView view, ProjectRecord record, RefChange change) {
    if (VersionVectors.covers(view.log().getApplied(), record)) {
      return view.refs().listHistory(change.getName(), change.getVersion(), 1).stream()
          .anyMatch(entry ->
              entry.getOldId().equals(change.getOldId())
                  && entry.getNewId().equals(change.getNewId()));
    }
    return change.getNewId().isEmpty()
        || change.getName().startsWith(RefNames.QUEUE_PREFIX)
        || hasCommit(view.refs(), change.getName(), change.getNewId())
        || isRescued(view.refs(), change.getNewId());
  }

  private static boolean isKept(ReviewView view, Review late) {
    Revision revision = late.getCurrentRevision();
    return view.findReview(late.getNumber())
            .filter(kept -> kept.getId() == late.getId())
            .isPresent()
        && (!revision.getCreated().equals(late.getUpdated())
            || view.listRevisions(late.getNumber()).stream()
                .anyMatch(kept ->
                    kept.getCreated().equals(revision.getCreated())
                        || kept.getHeadId().equals(revision.getHeadId()))
            || isRescued(view.project().refs(), revision.getHeadId()));
  }

  private static boolean isRescued(RefView refs, String commitId) {
    return refs.stream(RefNames.RESCUE_PREFIX)
        .anyMatch(ref -> hasCommit(refs, ref.getName(), commitId));
  }

  private static boolean hasCommit(RefView refs, String name, String commitId) {
    return refs.streamHistoryBackward(name).anyMatch(entry -> entry.getNewId().equals(commitId));
  }
}
