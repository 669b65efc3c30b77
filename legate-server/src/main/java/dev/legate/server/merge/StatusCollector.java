package dev.legate.server.merge;

import com.google.common.collect.Maps;
import dev.legate.cluster.concurrent.Parallel;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.catalog.DisconnectedMerges;
import dev.legate.core.mergequeue.MergeQueueView;
import dev.legate.core.proto.MergeQueueEntry;
import dev.legate.core.proto.MergeRequest;
import dev.legate.core.proto.Refusal;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Review;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.Reviews;
import dev.legate.core.review.merge.MergeRules;
import dev.legate.federation.Federation;
import dev.legate.server.auth.Catalog;
import dev.legate.server.review.ReviewStore;
import java.time.Clock;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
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
  private final Catalog catalog;
  private final Clock clock;

  public StatusCollector(ReviewStore store, Federation federation, Catalog catalog, Clock clock) {
    this.store = store;
    this.federation = federation;
    this.catalog = catalog;
    this.clock = clock;
  }

  /** Returns the refusal for a merge that must hear from a site that is disconnected. */
  Optional<Refusal> findDisconnection(ProjectView project, Review review) {
    return listRequiredSites(project, review).stream()
        .filter(site -> !federation.isConnected(site))
        .findFirst()
        .map(site -> createRefusal(site, review.getNumber()));
  }

  /**
   * Asks all sites at once, and returns those that have answered. Skips {@code callerSite}, whose
   * records preceded its request.
   */
  Set<String> receiveStatuses(long projectId, MergeRequest request, String callerSite) {
    Sources sources = store.read(projectId, snapshot -> findSources(snapshot.reviews(), request));
    Set<String> sites = new LinkedHashSet<>(sources.requiredSites());
    sources.optionalSites().stream().filter(federation::isConnected).forEach(sites::add);
    sites.remove(federation.site());
    sites.remove(callerSite);
    for (String site : sites) {
      if (!federation.isConnected(site) && sources.requiredSites().contains(site)) {
        throw new RefusedException(createRefusal(site, request.getNumber()));
      }
    }
    Map<String, Boolean> answers =
        Parallel.computeAll(
            sites, site -> receiveFrom(site, projectId, request, sources.reviewOwners()));
    for (String site : sources.requiredSites()) {
      if (!answers.getOrDefault(site, true)) {
        throw new RefusedException(createRefusal(site, request.getNumber()));
      }
    }
    return Maps.filterValues(answers, Boolean::booleanValue).keySet();
  }

  private Sources findSources(ReviewView view, MergeRequest request) {
    List<Review> reviews =
        MergeRequests.listNumbers(request).stream().map(view::getReview).toList();
    return new Sources(
        listRequiredSites(view.project(), reviews.getLast()),
        reviews.stream()
            .flatMap(review -> listOptionalSites(view, review).stream())
            .collect(Collectors.toSet()),
        reviews.stream().map(view::getOwner).collect(Collectors.toSet()));
  }

  private List<String> listRequiredSites(ProjectView project, Review review) {
    return Reviews.isOpen(review)
            && project.isProtected(Reviews.getTargetRef(review))
            && !DisconnectedMerges.areAllowed(catalog.view(), project.projectId(), clock.millis())
        ? federation.listWriters(project)
        : List.of();
  }

  /** Returns the sites that a merge hears from if they are connected. */
  private List<String> listOptionalSites(ReviewView view, Review review) {
    List<String> writers = federation.listWriters(view.project());
    return Reviews.isOpen(review) && view.project().isProtected(Reviews.getTargetRef(review))
        ? writers
        : writers.stream().filter(listReporters(view, review)::contains).toList();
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
