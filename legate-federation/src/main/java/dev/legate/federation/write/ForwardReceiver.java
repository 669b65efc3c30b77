package dev.legate.federation.write;

import static dev.legate.core.RefusedException.requireAccepted;

import com.google.common.collect.Sets;
import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.SiteLog;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.Forwarding;
import dev.legate.core.proto.HandoffPolicy;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.federation.FederationConfig;
import dev.legate.federation.proto.ForwardResult;
import dev.legate.federation.proto.MissingContent;
import dev.legate.federation.site.LocalSite;
import dev.legate.federation.stream.Payloads;
import dev.legate.storage.scheduler.Scheduler;
import java.util.Optional;
import java.util.Set;

/** Evaluates the commands that other sites forward, and decides whether their leases follow. */
public final class ForwardReceiver {
  /** Everything else is either site-local or an administrator's act at the primary itself. */
  private static final Set<Command.KindCase> FORWARDABLE_KINDS =
      Sets.immutableEnumSet(
          Command.KindCase.PUSH,
          Command.KindCase.REVIEW,
          Command.KindCase.CATALOG,
          Command.KindCase.EDIT_SUBSCRIPTION,
          Command.KindCase.PROTECT,
          Command.KindCase.PROTECT_DEFAULT_BRANCH,
          Command.KindCase.UNPROTECT_PATTERN,
          Command.KindCase.LOCK_LFS_PATH,
          Command.KindCase.RELEASE_LFS_LOCK_ID,
          Command.KindCase.GRANT_LEASE,
          Command.KindCase.LEND_LEASE,
          Command.KindCase.PIN_LEASE,
          Command.KindCase.CEDE_NAMES,
          Command.KindCase.DISMISS_ALIAS,
          Command.KindCase.RESERVE_NUMBERS,
          Command.KindCase.SKIP_NUMBERS_THROUGH);

  private final LocalSite site;
  private final SiteLog cluster;
  private final CommandRouter router;
  private final HandoffLimiter handoffs;
  private final StarvationGuard starvationGuard;
  private final HandoffPolicy handoffPolicy;

  public ForwardReceiver(
      LocalSite site,
      SiteLog cluster,
      FederationConfig config,
      Scheduler scheduler,
      CommandRouter router,
      HandoffLimiter handoffs) {
    this.site = site;
    this.cluster = cluster;
    this.router = router;
    this.handoffs = handoffs;
    this.starvationGuard = new StarvationGuard(cluster, scheduler, router);
    FederationConfig.Leases leases = config.leases();
    this.handoffPolicy =
        HandoffPolicy.newBuilder()
            .setMode(HandoffPolicy.Mode.ADAPTIVE)
            .setIdleMillis(leases.idleTime().toMillis())
            .setMinimumTenureMillis(leases.minimumTenure().toMillis())
            .build();
  }

  public void registerMethods(SiteCalls calls) {
    calls.register(Forward.METHOD, this::receiveCommand);
  }

  private ForwardResult receiveCommand(String sender, long projectId, Command received) {
    if (!FORWARDABLE_KINDS.contains(received.getKindCase())) {
      throw new RefusedException(
          Code.FORBIDDEN, "a %s command cannot be forwarded".formatted(received.getKindCase()));
    }
    // Only the primary forwards on behalf of another site.
    String writer =
        site.topology().mayRelayRequests(sender) ? received.getForwarding().getSite() : sender;
    Command.Builder command =
        received.toBuilder()
            .setProjectId(projectId)
            .setForwarding(Forwarding.newBuilder().setSite(writer));
    if (received.hasObjects()) {
      try (ProjectHandle project = cluster.readStale(projectId)) {
        command.getObjectsBuilder().setPruneEpoch(project.view().log().state().getPruneEpoch());
        Optional<MissingContent> missing =
            Payloads.findMissing(project.objects(), received.getObjects(), Set.of());
        if (missing.isPresent()) {
          return ForwardResult.newBuilder().setMissing(missing.get()).build();
        }
      }
    }
    CommandResult result =
        received.hasPush() && !received.getPush().getImported()
            ? executePush(sender, command)
            : router.execute(command.build());
    return ForwardResult.newBuilder().setAccepted(requireAccepted(result)).build();
  }

  private CommandResult executePush(String sender, Command.Builder push) {
    if (handoffs.allowsHandoffWithReply(sender)) {
      push.getForwardingBuilder().setHandoffPolicy(handoffPolicy);
    }
    Command command = push.build();
    CommandResult result = router.execute(command);
    starvationGuard.observePush(command, result);
    return result;
  }
}
