package dev.legate.federation.placement;

import static dev.legate.core.ProjectView.CATALOG_ID;
import static dev.legate.core.RefusedException.requireAccepted;

import com.google.common.collect.Sets;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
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
import dev.legate.federation.link.Links;
import dev.legate.federation.project.ProjectReconciler;
import dev.legate.federation.site.LocalSite;
import dev.legate.federation.write.SiteCalls;
import dev.legate.storage.scheduler.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Revokes the delegations that formats 4 and 5 created. The primary marks them as in transfer,
 * passes the {@link DelegationBarrier}, and then removes their sites. Until then they stay in
 * force, because a delegate's backlog can hold claims.
 */
public final class Delegator {

  private static final Duration INTERVAL = Duration.ofSeconds(5);
  private static final int MAX_SCOPES_PER_TRANSFER = 1000;

  private final LocalSite site;
  private final SiteCluster cluster;
  private final Scheduler scheduler;

  private final Links links;

  private final DelegationBarrier barrier;

  private Set<Delegation> lastSeenTransfers = Set.of();
  private boolean finished;

  public Delegator(
      LocalSite site,
      SiteCluster cluster,
      FederationConfig config,
      Scheduler scheduler,
      Links links,
      SiteCalls calls,
      ProjectReconciler reconciler) {
    this.site = site;
    this.cluster = cluster;
    this.scheduler = scheduler;

    this.links = links;

    this.barrier = new DelegationBarrier(site, cluster, config, calls, reconciler);
  }

  public void start() {

    scheduler.repeat("revoke-delegations", INTERVAL, this::revokeBatch);
  }

  /** Revokes the delegations that cover the scope of a site that is about to join. */
  public void revokeForSite(String name) {
    revokeScopes(Scopes.listSelfAndAncestors(Scopes.ofSite(name)));
  }

  private void revokeBatch() {
    if (!site.isCoordinator() || !site.topology().isPrimary() || !site.isSettled()) {
      return;
    }
    if (finished || !site.topology().listPeers().stream().allMatch(links::isReachable)) {
      return;
    }
    cluster.syncCatalog();
    List<Delegation> remaining = readDelegations().listInEffect();
    finished = remaining.isEmpty();
    resumeTransfers(remaining.stream().filter(Delegation::hasTransfer).collect(Collectors.toSet()));
    revokeScopes(
        remaining.stream()
            .filter(entry -> !entry.hasTransfer())
            .map(Delegation::getScope)
            .limit(MAX_SCOPES_PER_TRANSFER)
            .toList());
  }

  /** Ends the transfers of a node that failed. If that node is only slow, one of the two wins. */
  private void resumeTransfers(Set<Delegation> transfers) {
    List<Delegation> abandoned = List.copyOf(Sets.intersection(transfers, lastSeenTransfers));
    lastSeenTransfers = transfers;
    if (!abandoned.isEmpty()) {
      finishTransfers(abandoned, site.catalog().getVersion());
    }
  }

  private void revokeScopes(List<String> scopes) {
    if (!planTransfers(scopes).isEmpty()) {
      barrier.requirePassable();
      List<Delegation> transfers = planTransfers(scopes);
      finishTransfers(transfers, commitVersions(transfers.stream()).getSequence());
    }
  }

  private List<Delegation> planTransfers(List<String> scopes) {
    cluster.syncCatalog();
    List<Delegation> transfers = new ArrayList<>();
    for (String scope : scopes) {
      Delegation current = readDelegations().getEntry(scope);
      if (current.hasTransfer()) {
        throw new RefusedException(
            Code.UNAVAILABLE,
            "%s is moving between sites; try again".formatted(current.getScope()));
      }
      if (!current.getSite().isEmpty()) {
        transfers.add(
            toNextVersion(current)
                .setTransfer(
                    DelegationTransfer.newBuilder()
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
    commitVersions(transfers.stream().map(entry -> toNextVersion(entry).clearSite().build()));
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

  private static DelegationList toList(Stream<Delegation> delegations) {
    return DelegationList.newBuilder().addAllDelegations(delegations.toList()).build();
  }
}
