package dev.legate.federation.write;

import static dev.legate.core.RefusedException.requireAccepted;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.google.common.collect.Lists;
import dev.legate.cluster.SiteLog;
import dev.legate.cluster.concurrent.Parallel;
import dev.legate.core.ProjectView;
import dev.legate.core.lease.Placement;
import dev.legate.core.lease.ScopeQueries;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.Lease;
import dev.legate.core.proto.LogState;
import dev.legate.core.proto.ScopeList;
import dev.legate.federation.FederationConfig;
import dev.legate.federation.link.Links;
import dev.legate.federation.link.PeerLink;
import dev.legate.federation.site.LocalSite;
import dev.legate.federation.stream.StreamScheduler;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * Starts grants, recalls and releases, none of them while the other site is disconnected. A cut
 * takes seconds to notice, so the primary first completes a round trip to that site, unless a user
 * is waiting for a step that travels with the request or its reply.
 */
public final class LeaseSteps {
  /** Keeps a command with scopes of the maximum length well below the size limit. */
  private static final int MAX_SCOPES_PER_COMMAND = 500;

  private static final ScopedValue<Set<String>> ANSWERED_PEERS = ScopedValue.newInstance();

  private final LocalSite site;
  private final SiteLog cluster;
  private final Links links;
  private final HandoffLimiter handoffs;
  private final StreamScheduler streams;
  private final SiteCalls calls;
  private final DelegationGuard delegations;

  public LeaseSteps(
      LocalSite site,
      SiteLog cluster,
      FederationConfig config,
      Links links,
      HandoffLimiter handoffs,
      StreamScheduler streams,
      SiteCalls calls) {
    this.site = site;
    this.cluster = cluster;
    this.links = links;
    this.handoffs = handoffs;
    this.streams = streams;
    this.calls = calls;
    this.delegations = new DelegationGuard(site, cluster, config, links, calls);
  }

  /** Runs {@code request} without a second round trip to the peers that have just answered it. */
  static void runWithoutProbes(Set<String> answeredPeers, Runnable request) {
    ScopedValue.where(ANSWERED_PEERS, answeredPeers).run(request);
  }

  /** Submits any command at this site, after the precautions that its kind needs. */
  CommandResult submit(Command command) {
    return switch (command.getKindCase()) {
      case GRANT_LEASE, LEND_LEASE, RELEASE_SCOPE, PLACE_SCOPES ->
          delegations.submit(command, this::startStep);
      default -> delegations.submit(command, cluster::submit);
    };
  }

  private CommandResult startStep(Command command) {
    long projectId = command.getProjectId();
    String peer = cluster.read(projectId, view -> findOtherSite(view, command));
    if (command.hasGrantLease() && !peer.equals(command.getForwarding().getSite())) {
      probePeer(projectId, peer, List.of(command.getGrantLease().getScope()));
    }
    return submitStep(peer, command);
  }

  /** Takes the primary's next step with {@code peer} in the planned move of each scope. */
  public void placeAll(long projectId, String peer, List<String> scopes) {
    probePeer(projectId, peer, scopes);
    advanceMoves(projectId, peer, scopes);
  }

  /** Like {@link #placeAll} at any site, for a {@code peer} that has just answered. */
  void advanceMoves(long projectId, String peer, List<String> scopes) {
    for (ScopeList batch : partition(scopes)) {
      submitBatch(peer, site.newCommand(projectId).setPlaceScopes(batch));
    }
  }

  Map<String, List<String>> groupByOtherOwner(long projectId, List<String> scopes) {
    Map<String, List<String>> scopesByOwner =
        cluster.read(
            projectId,
            view ->
                scopes.stream()
                    .collect(
                        groupingBy(
                            scope -> ScopeQueries.getOwner(view, scope), TreeMap::new, toList())));
    scopesByOwner.remove(site.name());
    return scopesByOwner;
  }

  /** Returns the scopes of each other site, or refuses without effect if one does not answer. */
  Map<String, List<String>> probeOwners(long projectId, List<String> scopes) {
    Map<String, List<String>> scopesByOwner = groupByOtherOwner(projectId, scopes);
    forEachOwner(
        scopesByOwner,
        (owner, ownedScopes) -> {
          if (links.findTo(owner).filter(PeerLink::awaitConnected).isEmpty()) {
            throw links.refuseDisconnected(owner, ownedScopes.getFirst());
          }
          probePeer(projectId, site.topology().getNextHop(owner), ownedScopes);
        });
    return scopesByOwner;
  }

  /** Recalls the scopes to the primary, which this site is, and waits for their release. */
  void recallAll(long projectId, Map<String, List<String>> scopesByOwner) {
    scopesByOwner.forEach((owner, scopes) -> {
      for (ScopeList batch : partition(scopes)) {
        submitBatch(owner, site.newCommand(projectId).setRecallScopes(batch));
      }
    });
    // A replica releases in the commit that applies the recall.
    synchronizeAll(projectId, scopesByOwner);
  }

  void synchronizeAll(long projectId, Map<String, List<String>> scopesByOwner) {
    forEachOwner(
        scopesByOwner,
        (owner, scopes) -> calls.synchronize(owner, projectId, scopes.toArray(String[]::new)));
  }

  /** Calls all owners at once. */
  private static void forEachOwner(
      Map<String, List<String>> scopesByOwner, BiConsumer<String, List<String>> call) {
    Parallel.runAll(
        scopesByOwner.entrySet(), entry -> call.accept(entry.getKey(), entry.getValue()));
  }

  /**
   * Refuses unless {@code peer} answers now. Does nothing for a site that is not a peer, or to
   * which the state machine gives no lease.
   */
  void probePeer(long projectId, String peer, List<String> scopes) {
    if (site.loadTopology().listPeers().contains(peer)
        && !ANSWERED_PEERS.orElse(Set.of()).contains(peer)
        && cluster.read(projectId, view -> !view.exists() || view.listWriters().contains(peer))) {
      Preparation.run(() -> calls.synchronize(peer, projectId, scopes.toArray(String[]::new)));
    }
  }

  private void submitBatch(String peer, Command.Builder command) {
    requireAccepted(delegations.submit(command.build(), checked -> submitStep(peer, checked)));
  }

  private CommandResult submitStep(String peer, Command command) {
    long projectId = command.getProjectId();
    if (!site.loadTopology().listPeers().contains(peer)) {
      return cluster.submit(command);
    }
    LogState log = cluster.readStale(projectId, view -> view.log().state());
    CommandResult result = handoffs.submitStep(peer, command);
    // Nobody can write the scope while the step waits behind the project's backlog.
    streams.expedite(projectId, peer, log);
    return result;
  }

  private static List<ScopeList> partition(List<String> scopes) {
    return Lists.partition(scopes, MAX_SCOPES_PER_COMMAND).stream()
        .map(batch -> ScopeList.newBuilder().addAllScopes(batch).build())
        .toList();
  }

  /** Returns the other party to the step, or this site if the command starts none here. */
  private static String findOtherSite(ProjectView view, Command command) {
    if (!view.isPrimary()) {
      return command.hasReleaseScope() || command.hasPlaceScopes()
          ? view.state().getPrimary()
          : view.site();
    }
    if (command.hasPlaceScopes()) {
      return Placement.planMove(view, command.getPlaceScopes().getScopes(0))
          .map(move -> move.getPeer(view.site()))
          .orElse(view.site());
    }
    Lease lease = command.hasGrantLease() ? command.getGrantLease() : command.getLendLease();
    return ScopeQueries.getOwner(view, lease.getScope()).equals(view.site())
        ? lease.getSite()
        : view.site();
  }
}
