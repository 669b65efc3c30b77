package dev.legate.federation.write;

import com.google.common.cache.CacheBuilder;
import dev.legate.cluster.SiteLog;
import dev.legate.core.policy.CreationScopes;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.RefUpdate;
import dev.legate.core.proto.Refusal;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.ref.RefNames;
import dev.legate.storage.scheduler.Scheduler;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.stream.Collectors;

/**
 * Gives a site its turn on a branch that the owner updates more than once per round trip. There,
 * every forwarded compare-and-set is stale on arrival, so the site would never win a write, and
 * never gain the majority that moves a lease.
 */
final class StarvationGuard {
  private static final int MAX_CONSECUTIVE_CONFLICTS = 3;
  private static final int MAX_TRACKED_BRANCH_COUNT = 10_000;

  private record Contender(long projectId, String branch, String site) {}

  private final SiteLog cluster;
  private final Scheduler scheduler;
  private final CommandRouter router;

  /** Distinct old IDs, because a client that repeats one stale push has not lost a race. */
  private final ConcurrentMap<Contender, Set<String>> staleIdsByContender =
      CacheBuilder.newBuilder()
          .maximumSize(MAX_TRACKED_BRANCH_COUNT)
          .expireAfterAccess(Duration.ofMinutes(1))
          .<Contender, Set<String>>build()
          .asMap();

  StarvationGuard(SiteLog cluster, Scheduler scheduler, CommandRouter router) {

    this.cluster = cluster;
    this.scheduler = scheduler;
    this.router = router;
  }

  void observePush(Command command, CommandResult result) {
    Set<String> conflictingNames =
        result.getRefusal().getCausesList().stream()
            .filter(cause -> cause.getCode() == Code.CONFLICT)
            .map(Refusal::getSubject)
            .collect(Collectors.toSet());
    for (RefUpdate update : command.getPush().getUpdatesList()) {
      Contender contender =
          new Contender(
              command.getProjectId(), update.getName(), command.getForwarding().getSite());
      if (!result.hasRefusal()) {
        staleIdsByContender.remove(contender);
      } else if (RefNames.isBranch(update.getName())
          && conflictingNames.contains(update.getName())) {
        countConflict(contender, update.getOldId());
      }
    }
  }

  private void countConflict(Contender contender, String staleId) {
    Set<String> staleIds =
        staleIdsByContender.computeIfAbsent(contender, _ -> ConcurrentHashMap.newKeySet());
    staleIds.add(staleId);
    if (staleIds.size() >= MAX_CONSECUTIVE_CONFLICTS
        && staleIdsByContender.remove(contender) != null) {
      scheduler.start("hand off " + contender.branch(), () -> handOff(contender));
    }
  }

  private void handOff(Contender contender) {
    if (cluster.readStale(
        contender.projectId(),
        view -> CreationScopes.isMovable(view, contender.branch(), contender.site()))) {
      router.moveLease(contender.projectId(), contender.branch(), contender.site());
    }
  }
}
