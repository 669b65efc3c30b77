package dev.legate.federation.write;

import static dev.legate.core.RefusedException.requireAccepted;

import com.google.common.collect.Multimaps;
import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.SiteLog;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.core.RefusedException;
import dev.legate.core.lease.DelegationView;
import dev.legate.core.lease.Delegations;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.Delegation;
import dev.legate.core.proto.DelegationList;
import dev.legate.core.proto.RefUpdate;
import dev.legate.core.proto.Refusal;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.federation.FederationConfig;
import dev.legate.federation.SiteMethod;
import dev.legate.federation.link.Links;
import dev.legate.federation.site.Blocking;
import dev.legate.federation.site.LocalSite;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;

/** Has the delegated scopes that a command touches claimed before the command is evaluated. */
final class DelegationGuard {
  private static final SiteMethod<DelegationList, CommandResult> CLAIM =
      new SiteMethod<>("ClaimScopes", DelegationList.parser(), CommandResult.parser());
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private final LocalSite site;
  private final SiteLog cluster;
  private final FederationConfig config;
  private final Links links;
  private final SiteCalls calls;

  DelegationGuard(
      LocalSite site, SiteLog cluster, FederationConfig config, Links links, SiteCalls calls) {
    this.site = site;
    this.cluster = cluster;
    this.config = config;
    this.links = links;
    this.calls = calls;
    calls.register(CLAIM, (_, projectId, delegations) -> claimHere(projectId, delegations));
  }

  /** Passes {@code command} to {@code submitter}, with the version that it was checked against. */
  CommandResult submit(Command command, Function<Command, CommandResult> submitter) {
    if (!DelegationView.isRelevant(command)) {
      return submitter.apply(command);
    }
    CommandResult result = submitter.apply(checkCommand(markDelegatedNames(command)));
    if (Delegations.isOutdated(result.getRefusal())) {
      cluster.syncCatalog();
      result = submitter.apply(checkCommand(markDelegatedNames(command)));
    }
    // A marked name that cannot become provisional needs its delegate now.
    return Delegations.isOutdated(result.getRefusal())
        ? submitter.apply(checkCommand(command))
        : result;
  }

  /** Leaves the delegations of other sites to the claims of provisional branches. */
  private Command markDelegatedNames(Command command) {
    if (!command.getPush().getAllowsProvisional() || command.hasForwarding()) {
      return command;
    }
    Command.Builder marked = command.toBuilder();
    try (ProjectHandle project = cluster.readStale(command.getProjectId())) {
      DelegationView.listNewBranches(command).stream()
          .filter(name ->
              readDelegations().listUnclaimedForBranch(project.view(), name).stream()
                  .anyMatch(delegation ->
                      delegation.hasTransfer() || !getDecidingSite(delegation).equals(site.name())))
          .forEach(marked.getPushBuilder()::addDelegatedNames);
    }
    return marked.build();
  }

  private Command checkCommand(Command command) {
    long projectId = command.getProjectId();
    // A shard has no fence if its site or all of its projects are newer than the last transfer.
    if (!cluster.catalog().exists() || site.catalog().findProject(projectId).isEmpty()) {
      cluster.syncCatalog();
    }
    Deadline deadline = Deadline.after(config.progressTimeout());
    do {
      // Read first, because the catalog and the project may advance during the check.
      long deletedLeaseCount =
          cluster.readStale(projectId, view -> view.state().getDeletedLeaseCount());
      long version = site.catalog().getVersion();
      List<Delegation> unclaimed =
          cluster.readStale(projectId, view -> readDelegations().listUnclaimed(view, command));
      if (unclaimed.isEmpty()) {
        return command.toBuilder()
            .setDelegationVersion(version)
            .setDeletedLeaseCount(deletedLeaseCount)
            .build();
      }
      Multimaps.index(unclaimed, this::getDecidingSite)
          .asMap()
          .forEach((decidingSite, delegations) ->
              tryClaim(command, decidingSite, List.copyOf(delegations)));
    } while (!deadline.isExpired());
    throw new RefusedException(
        Code.UNAVAILABLE, "a branch prefix is moving between sites; try again");
  }

  /** The primary ends a transfer, and succeeds a retired delegate. */
  private String getDecidingSite(Delegation delegation) {
    return !delegation.hasTransfer()
            && site.topology().listActiveSites().contains(delegation.getSite())
        ? delegation.getSite()
        : site.topology().getPrimary();
  }

  private void tryClaim(Command command, String decidingSite, List<Delegation> delegations) {
    DelegationList request = DelegationList.newBuilder().addAllDelegations(delegations).build();
    String[] scopes = delegations.stream().map(Delegation::getScope).toArray(String[]::new);
    try {
      Preparation.run(
          () -> calls.call(decidingSite, command.getProjectId(), CLAIM, request, scopes));
    } catch (RefusedException e) {
      switch (e.getCode()) {
        case CONFLICT, LEASE_REQUIRED, PROJECT_UNKNOWN -> Blocking.sleep(POLL_INTERVAL);
        case SITE_DISCONNECTED -> throw refuseDisconnected(command, decidingSite, delegations);
        default -> throw e;
      }
    }
  }

  /** Names the affected refs of a push, so that its other refs can proceed. */
  private RefusedException refuseDisconnected(
      Command command, String owner, List<Delegation> delegations) {
    List<Refusal> causes =
        cluster.readStale(
            command.getProjectId(),
            view ->
                command.getPush().getUpdatesList().stream()
                    .map(RefUpdate::getName)
                    .filter(name ->
                        !Collections.disjoint(
                            delegations, readDelegations().listUnclaimedForBranch(view, name)))
                    .map(name -> links.refuseDisconnected(owner, name).getRefusal())
                    .toList());
    return causes.isEmpty()
        ? links.refuseDisconnected(owner, delegations.getFirst().getScope())
        : new RefusedException(causes.getFirst().toBuilder().addAllCauses(causes).build());
  }

  private CommandResult claimHere(long projectId, DelegationList delegations) {
    site.requireWritable();
    cluster.syncCatalog();
    long version = site.catalog().getVersion();
    for (Delegation delegation : delegations.getDelegationsList()) {
      if (delegation.hasTransfer()
          || !readDelegations().getEntry(delegation.getScope()).equals(delegation)) {
        throw new RefusedException(
            Code.CONFLICT, "%s is moving between sites".formatted(delegation.getScope()));
      }
    }
    return requireAccepted(
        cluster.submit(
            site.newCommand(projectId)
                .setDelegationVersion(version)
                // A claim reads the rows itself.
                .setDeletedLeaseCount(Long.MAX_VALUE)
                .setClaimScopes(delegations)
                .setDisconnected(!links.isReachable(site.topology().getPrimary()))
                .build()));
  }

  private DelegationView readDelegations() {
    return new DelegationView(cluster.catalog().tables());
  }
}
