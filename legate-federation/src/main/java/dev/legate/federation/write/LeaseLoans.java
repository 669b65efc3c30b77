package dev.legate.federation.write;

import static dev.legate.core.RefusedException.requireAccepted;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import com.google.protobuf.Empty;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.concurrent.Parallel;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.lease.Placement;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.Lease;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.ScopeList;
import dev.legate.federation.SiteMethod;
import dev.legate.federation.site.LocalSite;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * Borrows the leases that a command needs, and returns them before its answer. A refusal from here
 * means that every lease is with its owner; otherwise the outcome is unknown.
 */
final class LeaseLoans {
  private static final SiteMethod<ScopeList, Empty> RETURN =
      new SiteMethod<>("ReturnLeases", ScopeList.parser(), Empty.parser());

  /** A recall and a grant. A scope that needs more has been borrowed by another request. */
  private static final int MAX_RETURN_STEP_COUNT = 2;

  private final LocalSite site;
  private final SiteCluster cluster;
  private final SiteCalls calls;
  private final LeaseSteps steps;
  private final Function<Command, CommandResult> executor;

  LeaseLoans(
      LocalSite site,
      SiteCluster cluster,
      SiteCalls calls,
      LeaseSteps steps,
      Function<Command, CommandResult> executor) {
    this.site = site;
    this.cluster = cluster;
    this.calls = calls;
    this.steps = steps;
    this.executor = executor;
    calls.register(RETURN, (_, projectId, scopes) -> serveReturn(projectId, scopes));
  }

  /** Has the primary lend {@code scope} to this site. */
  CommandResult requestLoan(long projectId, String scope) {
    Lease.Builder lease = Lease.newBuilder().setScope(scope).setSite(site.name());
    return executor.apply(Command.newBuilder().setProjectId(projectId).setLendLease(lease).build());
  }

  void borrowAll(Command command, List<String> scopes) {
    long projectId = command.getProjectId();
    steps.probePeer(projectId, command.getGrantLease().getSite(), scopes);
    Map<String, List<String>> scopesByOwner = steps.probeOwners(projectId, scopes);
    if (!isPrimary(projectId)) {
      borrowFromPrimary(projectId, scopes);
      return;
    }
    try {
      steps.recallAll(projectId, scopesByOwner);
    } catch (RefusedException e) {
      // The role has moved, and the next round borrows from the new primary.
      if (e.getCode() == Code.NOT_OWNER) {
        return;
      }
      throw new OutcomeUnknownException(
          "%s was recalled, but its release has not arrived: %s"
              .formatted(scopes.getFirst(), e.getMessage()),
          e);
    }
  }

  /** Returns once the site to which each scope belongs can write it. */
  void returnAll(long projectId, List<String> scopes) {
    ScopeList request = ScopeList.newBuilder().addAllScopes(scopes).build();
    if (!isPrimary(projectId)) {
      steps.advanceMoves(projectId, site.topology().getPrimary(), scopes);
    }
    calls.callPrimary(projectId, RETURN, request, scopes.toArray(String[]::new));
  }

  /** During a switchover, a project's primary can differ from the catalog's. */
  private boolean isPrimary(long projectId) {
    return cluster.read(projectId, ProjectView::isPrimary);
  }

  private void borrowFromPrimary(long projectId, List<String> scopes) {
    Map<String, CommandResult> results =
        Parallel.computeAll(Set.copyOf(scopes), scope -> requestLoan(projectId, scope));
    List<String> borrowedScopes =
        results.entrySet().stream()
            .filter(entry -> !entry.getValue().hasRefusal())
            .map(Map.Entry::getKey)
            .toList();
    if (!borrowedScopes.isEmpty() && borrowedScopes.size() < results.size()) {
      try {
        returnAll(projectId, borrowedScopes);
      } catch (RefusedException e) {
        throw new OutcomeUnknownException(
            "%s is still on loan: %s".formatted(borrowedScopes.getFirst(), e.getMessage()), e);
      }
    }
    results.values().forEach(result -> requireAccepted(result));
  }

  private Empty serveReturn(long projectId, ScopeList request) {
    site.requireWritable();
    List<String> scopes = request.getScopesList();
    Map<String, List<String>> scopesByPeer = planMoves(projectId, scopes);
    int stepCount = 0;
    do {
      scopesByPeer.forEach((peer, batch) -> steps.advanceMoves(projectId, peer, batch));
      steps.synchronizeAll(projectId, steps.groupByOtherOwner(projectId, scopes));
      scopesByPeer = planMoves(projectId, scopes);
    } while (!scopesByPeer.isEmpty() && ++stepCount < MAX_RETURN_STEP_COUNT);
    if (!isPrimary(projectId)) {
      throw RefusedException.forOtherOwner("the lease table", site.topology().getPrimary());
    }
    return Empty.getDefaultInstance();
  }

  private Map<String, List<String>> planMoves(long projectId, List<String> scopes) {
    return cluster.read(
        projectId,
        view ->
            scopes.stream()
                .flatMap(scope -> Placement.planMove(view, scope).stream())
                .collect(
                    groupingBy(
                        move -> move.getPeer(site.name()),
                        mapping(Placement.Move::scope, toList()))));
  }
}
