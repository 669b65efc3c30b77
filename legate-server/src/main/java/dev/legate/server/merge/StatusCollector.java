package dev.legate.server.merge;

import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.mergequeue.MergeQueueView;
import dev.legate.core.proto.MergeQueueEntry;
import dev.legate.core.proto.MergeRequest;
import dev.legate.core.proto.Refusal;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Review;
import dev.legate.core.review.MergeRules;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.Reviews;
import dev.legate.federation.Federation;
import dev.legate.federation.FederationConfig;
import dev.legate.server.review.ReviewStore;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Fetches, before a merge, the statuses, threads and queued votes that other sites have accepted
 * but not yet delivered.
 */
public final class StatusCollector {
  private record Sources(
      List<String> requiredSites, Set<String> optionalSites, Set<String> reviewOwners) {}

  private final ReviewStore store;
  private final Federation federation;
  private final boolean mergeWhileDisconnected;

  public StatusCollector(ReviewStore store, Federation federation, FederationConfig config) {
    this.mergeWhileDisconnected = config.mergeWhileDisconnected();
    this.store = store;
    this.federation = federation;
  }

  /** Returns the refusal for a merge that must hear from a site that is disconnected. */
  Optional<Refusal> findDisconnection(ProjectView project, Review review) {
    return listRequiredSites(project, review).stream()
        .filter(site -> !federation.isConnected(site))
        .findFirst()
        .map(site -> createRefusal(site, review.getNumber()));
  }

  /** Skips {@code callerSite}, whose records preceded its request. */
  void receiveStatuses(long projectId, MergeRequest request, String callerSite) {
    int number = request.getNumber();
    Sources sources = store.read(projectId, snapshot -> findSources(snapshot.reviews(), request));
    for (String site : federation.sites()) {
      boolean required = sources.requiredSites().contains(site);
      if ((required || sources.optionalSites().contains(site))
          && !site.equals(federation.site())
          && !site.equals(callerSite)) {
        boolean received =
            federation.isConnected(site)
                && receiveFrom(site, projectId, request, sources.reviewOwners());
        if (required && !received) {
          throw new RefusedException(createRefusal(site, number));
        }
      }
    }
  }

  private Sources findSources(ReviewView view, MergeRequest request) {
    List<Review> reviews =
        MergeRequests.listNumbers(request).stream().map(view::getReview).toList();
    return new Sources(
        listRequiredSites(view.project(), reviews.getLast()),
        reviews.stream()
            .flatMap(review -> listOptionalSites(view, review, request).stream())
            .collect(Collectors.toSet()),
        reviews.stream().map(view::getOwner).collect(Collectors.toSet()));
  }

  /** A site accepts no write until the project has admitted it. */
  private List<String> listRequiredSites(ProjectView project, Review review) {
    return Reviews.isOpen(review)
            && !mergeWhileDisconnected
            && project.isProtected(Reviews.getTargetRef(review))
        ? federation.sites().stream().filter(project::isCurrent).toList()
        : List.of();
  }

  /**
   * Returns the sites that a merge hears from if they are connected. Merge when ready can start in
   * the middle of any site's backlog, and nobody waits for its round trips.
   */
  private Collection<String> listOptionalSites(
      ReviewView view, Review review, MergeRequest request) {
    return request.getAutoMerge() && view.project().isProtected(Reviews.getTargetRef(review))
        ? federation.sites()
        : listReporters(view, review);
  }

  private static Refusal createRefusal(String site, int number) {
    return Refusal.newBuilder()
        .setCode(Code.SITE_DISCONNECTED)
        .setOwner(site)
        .setSubject("review #" + number)
        .setMessage(
            "review #%d may have statuses, threads or votes at %s, which is disconnected; merge later or choose \"merge when ready\""
                .formatted(number, site))
        .build();
  }

  /**
   * Returns the review's owner and each site with a status on its head or its queued commit, if any
   * is required.
   */
  private static Set<String> listReporters(ReviewView view, Review review) {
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

  /** Returns false if {@code site} turns out to be disconnected. */
  private boolean receiveFrom(
      String site, long projectId, MergeRequest request, Set<String> reviewOwners) {
    try {
      if (reviewOwners.contains(site)) {
        // The owner may have a later revision, and needs this site's rules to select its statuses.
        federation.synchronize(site, projectId, MergeRequests.listScopes(request));
      } else {
        federation.receiveRecords(site, projectId, MergeRequests.listScopes(request));
      }
      return true;
    } catch (RefusedException | OutcomeUnknownException e) {
      boolean disconnected =
          !federation.isConnected(site)
              || (e instanceof RefusedException refused
                  && refused.getCode() == Code.SITE_DISCONNECTED);
      if (!disconnected) {
        throw new RefusedException(
            Code.UNAVAILABLE,
            "the statuses of review #%d did not arrive from %s; try again"
                .formatted(request.getNumber(), site));
      }
      return false;
    }
  }
}
