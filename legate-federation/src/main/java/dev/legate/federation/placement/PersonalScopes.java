package dev.legate.federation.placement;

import static dev.legate.core.RefusedException.requireAccepted;

import com.google.common.cache.CacheBuilder;
import com.google.protobuf.Int64Value;
import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.SiteCluster;
import dev.legate.core.LocalEntries;
import dev.legate.core.Messages;
import dev.legate.core.ProjectView;
import dev.legate.core.lease.Scopes;
import dev.legate.core.policy.CreationScopes;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.LeasePin;
import dev.legate.federation.link.Links;
import dev.legate.federation.site.Blocking;
import dev.legate.federation.site.LocalSite;
import dev.legate.federation.write.CommandRouter;
import dev.legate.storage.scheduler.Scheduler;
import java.time.Clock;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;

/** Moves a user's personal scopes in a project to the site where the user works. */
public final class PersonalScopes {
  private static final String CLAIM_PREFIX = "federation/personal/";

  /** A user who works at two sites moves the scopes at most this often from each. */
  private static final Duration MIN_CLAIM_INTERVAL = Duration.ofHours(12);

  private static final Duration RECHECK_INTERVAL = Duration.ofMinutes(10);
  private static final int MAX_REMEMBERED_USER_COUNT = 100_000;
  private static final int MAX_CONCURRENT_CLAIMS = 256;

  private record ProjectUser(long projectId, String login) {}

  private final LocalSite site;
  private final SiteCluster cluster;
  private final Scheduler scheduler;
  private final Clock clock;
  private final Links links;
  private final CommandRouter router;

  private final Semaphore claimSlots = new Semaphore(MAX_CONCURRENT_CLAIMS);
  private final Set<ProjectUser> recentlyChecked =
      Collections.newSetFromMap(
          CacheBuilder.newBuilder()
              .maximumSize(MAX_REMEMBERED_USER_COUNT)
              .expireAfterWrite(RECHECK_INTERVAL)
              .<ProjectUser, Boolean>build()
              .asMap());

  public PersonalScopes(
      LocalSite site,
      SiteCluster cluster,
      Scheduler scheduler,
      Clock clock,
      Links links,
      CommandRouter router) {
    this.site = site;
    this.cluster = cluster;
    this.scheduler = scheduler;
    this.clock = clock;
    this.links = links;
    this.router = router;
  }

  /** Starts a claim if one may be due. One that is skipped or fails recurs at the next activity. */
  public void recordUserActivity(long projectId, String login) {
    ProjectUser user = new ProjectUser(projectId, login);
    if (recentlyChecked.contains(user)
        || site.topology().listPeers().isEmpty()
        || !links.isReachable(site.topology().getPrimary())
        || !claimSlots.tryAcquire()) {
      return;
    }
    recentlyChecked.add(user);
    scheduler.start(
        "claim personal scopes",
        () -> {
          boolean finished = false;
          try {
            finished = tryClaim(user);

          } finally {
            claimSlots.release();
            if (!finished) {
              recentlyChecked.remove(user);
            }
          }
        });
  }

  private boolean tryClaim(ProjectUser user) {
    long projectId = user.projectId();
    if (!cluster.isLocal(projectId)) {
      return false;
    }
    String key = CLAIM_PREFIX + user.login();
    long nowMillis = clock.millis();
    List<String> scopes;
    try (ProjectHandle project = cluster.readStale(projectId)) {
      ProjectView view = project.view();
      long claimedAtMillis = Messages.readLocal(view, key, Int64Value.parser()).getValue();
      scopes =
          Scopes.listPersonalScopes(user.login()).stream()
              .filter(scope -> isClaimable(view, scope))
              .toList();
      if (scopes.isEmpty()
          || !Intervals.hasElapsed(MIN_CLAIM_INTERVAL, claimedAtMillis, nowMillis)) {
        return view.exists();
      }
      if (!scopes.stream().map(view.leases()::getOwner).allMatch(links::isReachable)) {
        return false;
      }
    }
    List<CompletableFuture<Void>> moves =
        scopes.stream()
            .map(scope -> scheduler.runAsync(() -> claimScope(projectId, scope)))
            .toList();
    moves.forEach(Blocking::await);
    site.writeLocal(projectId, LocalEntries.putMessage(key, Int64Value.of(nowMillis)));
    return true;
  }

  /** The pin keeps a colleague's push from taking one of the user's branches to another site. */
  private void claimScope(long projectId, String scope) {
    LeasePin.Builder pin =
        LeasePin.newBuilder().setScope(scope).setSite(site.name()).setAutomatic(true);
    Future<CommandResult> pinResult =
        scheduler.supplyAsync(() ->
            router.execute(Command.newBuilder().setProjectId(projectId).setPinLease(pin).build()));
    router.moveLease(projectId, scope, site.name());
    requireAccepted(Blocking.await(pinResult));
  }

  /** An inherited scope is claimed too, so that it stays here when {@code refs/heads} moves. */
  private boolean isClaimable(ProjectView view, String scope) {
    boolean claimed =
        view.leases().findRow(scope).filter(row -> row.getSite().equals(site.name())).isPresent()
            && view.leases()
                .findPin(scope)
                .filter(pin -> pin.getSite().equals(site.name()))
                .isPresent();
    return !claimed
        && view.refs().find(scope).isEmpty()
        && CreationScopes.isPersonalScopeMovable(view, scope, site.name());
  }
}
