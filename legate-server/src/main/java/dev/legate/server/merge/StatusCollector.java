package dev.legate.server.merge;

import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.core.lease.Scopes;
import dev.legate.core.proto.MergeQueueEntry;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Review;
import dev.legate.core.review.MergeQueueView;
import dev.legate.core.review.MergeRules;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.Reviews;
import dev.legate.federation.Federation;
import dev.legate.server.review.ReviewStore;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;

/** Fetches, before a merge, the statuses that other sites have accepted but not yet delivered. */
final class StatusCollector {
  private final ReviewStore store;
  private final Federation federation;

  StatusCollector(ReviewStore store, Federation federation) {
    this.store = store;
    this.federation = federation;
  }

  /** Skips {@code callerSite}, whose statuses preceded its request. */
  void receiveStatuses(long projectId, int number, String callerSite) {
    Set<String> reporters =
        store.read(projectId, snapshot -> listReporters(snapshot.reviews(), number));
    for (String site : federation.sites()) {
      if (reporters.contains(site)
          && !site.equals(federation.site())
          && !site.equals(callerSite)
          && federation.isConnected(site)) {
        receiveFrom(site, projectId, number);
      }
    }
  }

  /**
   * Returns the review's owner and each site with a status on its head or its queued commit, if any
   * is required.
   */
  private static Set<String> listReporters(ReviewView view, int number) {
    Review review = view.getReview(number);
    Set<String> sites = new HashSet<>();
    if (Reviews.isOpen(review)
        && MergeRules.getEffectiveRule(view.project(), review).getRequiredStatusesCount() > 0) {
      sites.add(view.getOwner(review));
      Stream.concat(
              Stream.of(Reviews.getHeadId(review)),
              new MergeQueueView(view).findEntry(review).map(MergeQueueEntry::getCommitId).stream())
          .flatMap(commitId -> view.listStatuses(commitId).stream())
          .forEach(status -> sites.add(status.getCreated().getSite()));
    }
    return sites;
  }

  /** A site that turns out to be cut off blocks no merge. It flags the merge later if need be. */
  private void receiveFrom(String site, long projectId, int number) {
    try {
      federation.synchronize(site, projectId, Scopes.ofReview(number));
    } catch (RefusedException | OutcomeUnknownException e) {
      boolean disconnected =
          !federation.isConnected(site)
              || (e instanceof RefusedException refused
                  && refused.getCode() == Code.SITE_DISCONNECTED);
      if (!disconnected) {
        throw new RefusedException(
            Code.UNAVAILABLE,
            "the statuses of review #%d did not arrive from %s; try again".formatted(number, site));
      }
    }
  }
}
