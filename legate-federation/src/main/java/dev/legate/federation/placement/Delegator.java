package dev.legate.federation.placement;

import static dev.legate.core.ProjectView.CATALOG_ID;
import static dev.legate.core.RefusedException.requireAccepted;

import com.google.common.collect.Sets;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.Empty;
import dev.legate.cluster.SiteCluster;
import dev.legate.core.RefusedException;
import dev.legate.core.lease.DelegationView;
import dev.legate.core.lease.Scopes;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.Delegation;
import dev.legate.core.proto.DelegationList;
import dev.legate.core.proto.DelegationTransfer;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.federation.FederationConfig;
import dev.legate.federation.SiteMethod;
import dev.legate.federation.link.Links;
import dev.legate.federation.project.ProjectReconciler;
import dev.legate.federation.site.LocalSite;
import dev.legate.federation.write.SiteCalls;
import dev.legate.storage.scheduler.PeriodicTask;
import dev.legate.storage.scheduler.Scheduler;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.stream.Stream;

/**
 * Moves delegations in the background. The primary marks them as in transfer, passes the {@link
 * DelegationBarrier}, and then names their new sites. One transfer serves many scopes.
 */
public final class Delegator {
  private static final SiteMethod<DelegationList, Empty> TRANSFER =
      new SiteMethod<>("TransferDelegations", DelegationList.parser(), Empty.parser());
  private static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final Duration RESUME_INTERVAL = Duration.ofSeconds(5);
  private static final int MAX_SCOPES_PER_TRANSFER = 1000;

  /** A scope that is used at two sites moves at most this often to each. */
  private static final Duration MIN_TRANSFER_INTERVAL = Duration.ofHours(12);

  private final LocalSite site;
  private final SiteCluster cluster;
  private final Scheduler scheduler;
  private final PeriodicTask worker;
  private final Clock clock;
  private final Links links;
  private final SiteCalls calls;
  private final DelegationBarrier barrier;
  private final ConcurrentMap<String, String> requestedSitesByScope = new ConcurrentHashMap<>();
  private Set<Delegation> lastSeenTransfers = Set.of();

  public Delegator(
      LocalSite site,
      SiteCluster cluster,
      FederationConfig config,
      Scheduler scheduler,
      Clock clock,
      Links links,
      SiteCalls calls,
      ProjectReconciler reconciler) {
    this.site = site;
    this.cluster = cluster;
    this.scheduler = scheduler;
    this.worker = scheduler.createWorker("delegate-scopes", INTERVAL, this::sendRequests);
    this.clock = clock;
    this.links = links;
    this.calls = calls;
    this.barrier = new DelegationBarrier(site, cluster, config, calls, reconciler);
    calls.register(TRANSFER, (_, _, requests) -> transferAtPrimary(requests));
  }

  public void start() {
    worker.start();
    scheduler.repeat("resume-transfers-of-delegations", RESUME_INTERVAL, this::resumeTransfers);
  }

  /** Revokes the delegations that cover the scope of a site that is about to join. */
  public void revokeForSite(String name) {
    transferAtPrimary(
        toList(
            Scopes.listSelfAndAncestors(Scopes.ofSite(name)).stream()
                .map(scope -> createRequest(scope, ""))));
  }

  /** Does not block. A request that a restart loses recurs with the activity that caused it. */
  void requestDelegation(String scope, String nextSite) {
    if (isDue(readDelegations().getEntry(scope), nextSite)) {
      requestedSitesByScope.put(scope, nextSite);
      worker.signal();
    }
  }

  /** Returns whether any request remains. */
  private boolean sendRequests() {
    if (requestedSitesByScope.isEmpty()
        || !site.topology().listPeers().stream().allMatch(links::isReachable)) {
      return !requestedSitesByScope.isEmpty();
    }
    DelegationList requests =
        toList(
            requestedSitesByScope.entrySet().stream()
                .limit(MAX_SCOPES_PER_TRANSFER)
                .map(entry -> createRequest(entry.getKey(), entry.getValue())));
    calls.call(site.topology().getPrimary(), CATALOG_ID, TRANSFER, requests);
    requests
        .getDelegationsList()
        .forEach(request -> requestedSitesByScope.remove(request.getScope(), request.getSite()));
    return !requestedSitesByScope.isEmpty();
  }

  /** Ends the transfers of a node that failed. If that node is only slow, one of the two wins. */
  private void resumeTransfers() {
    if (!site.isCoordinator() || !site.topology().isPrimary() || !site.isSettled()) {
      return;
    }
    Set<Delegation> transfers = readDelegations().listTransfers();
    List<Delegation> abandoned = List.copyOf(Sets.intersection(transfers, lastSeenTransfers));
    lastSeenTransfers = transfers;
    if (!abandoned.isEmpty()) {
      finishTransfers(abandoned, site.catalog().getVersion());
    }
  }

  @CanIgnoreReturnValue
  private Empty transferAtPrimary(DelegationList requests) {
    if (!planTransfers(requests).isEmpty()) {
      barrier.requirePassable();
      List<Delegation> transfers = planTransfers(requests);
      finishTransfers(transfers, commitVersions(transfers.stream()).getSequence());
    }
    return Empty.getDefaultInstance();
  }

  private List<Delegation> planTransfers(DelegationList requests) {
    cluster.syncCatalog();
    List<Delegation> transfers = new ArrayList<>();
    for (Delegation request : requests.getDelegationsList()) {
      Delegation current = readDelegations().getEntry(request.getScope());
      if (current.hasTransfer()) {
        throw new RefusedException(
            Code.UNAVAILABLE,
            "%s is moving between sites; try again".formatted(current.getScope()));
      }
      if (isDue(current, request.getSite())) {
        transfers.add(
            toNextVersion(current)
                .setTransfer(
                    DelegationTransfer.newBuilder()
                        .setNextSite(request.getSite())
                        .setIncarnation(site.getIncarnation(site.name())))
                .build());
      }
    }
    return transfers;
  }

  private void finishTransfers(List<Delegation> transfers, long catalogVersion) {
    try {
      barrier.pass(catalogVersion);
    } catch (RuntimeException e) {
      // An earlier incarnation may have completed its transfer, in a record that was lost.
      commitVersions(
          transfers.stream()
              .filter(
                  entry -> entry.getTransfer().getIncarnation() == site.getIncarnation(site.name()))
              .map(entry -> toNextVersion(entry).build()));
      throw e;
    }
    commitVersions(
        transfers.stream()
            .map(entry ->
                toNextVersion(entry)
                    .setSite(entry.getTransfer().getNextSite())
                    .putReceivedAtMillis(entry.getTransfer().getNextSite(), clock.millis())
                    .build()));
  }

  private boolean isDue(Delegation current, String nextSite) {
    if (current.getSite().equals(nextSite)) {
      return false;
    }
    List<String> sites = site.topology().listActiveSites();
    long receivedAtMillis = current.getReceivedAtMillisOrDefault(nextSite, 0);
    return nextSite.isEmpty()
        || (sites.size() > 1
            && sites.contains(nextSite)
            && Intervals.hasElapsed(MIN_TRANSFER_INTERVAL, receivedAtMillis, clock.millis()));
  }

  @CanIgnoreReturnValue
  private CommandResult commitVersions(Stream<Delegation> versions) {
    site.requireWritable();
    return requireAccepted(
        cluster.submit(site.newCommand(CATALOG_ID).setUpdateDelegations(toList(versions)).build()));
  }

  private DelegationView readDelegations() {
    return new DelegationView(cluster.catalog().tables());
  }

  private static Delegation.Builder toNextVersion(Delegation current) {
    return current.toBuilder().setVersion(current.getVersion() + 1).clearTransfer();
  }

  private static Delegation createRequest(String scope, String nextSite) {
    return Delegation.newBuilder().setScope(scope).setSite(nextSite).build();
  }

  private static DelegationList toList(Stream<Delegation> delegations) {
    return DelegationList.newBuilder().addAllDelegations(delegations.toList()).build();
  }
}
