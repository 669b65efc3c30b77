package dev.legate.federation.write;

import static dev.legate.core.RefusedException.requireAccepted;

import dev.legate.cluster.ProjectHandle;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.core.number.ReviewNumbers;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.Lease;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.Refusal;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.federation.SiteMethod;
import dev.legate.federation.link.Links;
import dev.legate.federation.link.SiteTransport;
import dev.legate.federation.site.LocalSite;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;

/**
 * Finds the site that can accept a command. The local state machine always decides first, so no
 * routing decision rests on a cached view of the leases.
 */
public final class CommandRouter {
  /** Continues routing on a node of this site that holds the project. */
  private static final SiteMethod<Command, CommandResult> ROUTE =
      new SiteMethod<>("Route", Command.parser(), CommandResult.parser());

  private static final int MAX_HOP_COUNT = 8;

  private final LocalSite site;
  private final Links links;
  private final SiteTransport transport;
  private final Forwarder forwarder;
  private final LeaseSteps leaseSteps;
  private final ProjectInitializer initializer;
  private final RemoteAttempts attempts;
  private final NumberRefills numbers;
  private final Timer forwardTimer;

  public CommandRouter(
      LocalSite site,
      Links links,
      SiteTransport transport,
      SiteCalls calls,
      LeaseSteps leaseSteps,
      ProjectInitializer initializer,
      RemoteAttempts attempts,
      MeterRegistry meters) {
    this.site = site;
    this.links = links;
    this.transport = transport;
    this.forwarder = new Forwarder(site, calls, attempts);
    this.leaseSteps = leaseSteps;
    this.initializer = initializer;
    this.attempts = attempts;
    this.numbers = new NumberRefills(site, links, this::execute);
    this.forwardTimer =
        Timer.builder("legate.forward").publishPercentiles(0.5, 0.99).register(meters);
    transport.register(ROUTE, SiteTransport.Callers.LOCAL_NODES, (_, _, command) -> route(command));
  }

  /** Runs a command that writes a record; see {@link dev.legate.federation.Federation#execute}. */
  public CommandResult execute(Command command) {
    try {
      site.requireWritable();
      Command.Builder stamped = site.stamp(command.toBuilder());
      if (command.getRequestId().isEmpty()) {
        stamped.setRequestId(UUID.randomUUID().toString());
      }
      RemoteAttempts.stampAttempt(stamped);
      site.cluster().replicateFiles(command.getProjectId(), command.getObjects());
      return route(stamped.build());
    } catch (RefusedException e) {
      return toResult(e);
    }
  }

  /** Makes {@code newOwner} the owner of {@code scope}, or throws the refusal. */
  public void moveLease(long projectId, String scope, String newOwner) {
    Lease.Builder lease = Lease.newBuilder().setScope(scope).setSite(newOwner);
    requireAccepted(
        execute(Command.newBuilder().setProjectId(projectId).setGrantLease(lease).build()));
  }

  /** See {@link dev.legate.federation.Federation#borrowLease}. */
  public void borrowLease(long projectId, String scope) {
    Lease.Builder lease = Lease.newBuilder().setScope(scope).setSite(site.name());
    Command command = Command.newBuilder().setProjectId(projectId).setLendLease(lease).build();
    Preparation.run(() -> requireAccepted(execute(command)));
  }

  private CommandResult route(Command command) {
    long projectId = command.getProjectId();
    if (!site.cluster().isLocal(projectId)) {
      return transport.sendToLocalHolder(projectId, ROUTE, command);
    }
    CommandResult result;
    try {
      result = submitToOwner(command);
    } catch (RefusedException e) {
      result = toResult(e);
    }
    if (result.hasRefusal()) {
      attempts.requireAnswered(command, result.getRefusal());
    }
    return result;
  }

  private CommandResult toResult(RefusedException refused) {
    return CommandResult.newBuilder().setSite(site.name()).setRefusal(refused.getRefusal()).build();
  }

  private CommandResult submitToOwner(Command initialCommand) {
    Command command = initialCommand;
    long projectId = command.getProjectId();
    numbers.refillIfShort(command);
    for (int hop = 0; hop < MAX_HOP_COUNT; hop++) {
      CommandResult result = leaseSteps.submit(command);
      if (!result.hasRefusal()) {
        return result;
      }
      Refusal refusal = result.getRefusal();
      switch (refusal.getCode()) {
        case NOT_OWNER -> {
          if (!canForward(command, refusal.getOwner())) {
            return result;
          }
          Optional<CommandResult> accepted = tryForward(command, refusal);
          if (accepted.isPresent()) {
            return accepted.get();
          }
        }
        case LEASE_REQUIRED -> acquireScopes(command, refusal.getRequiredScopesList());
        case ATTEMPT_UNANSWERED -> attempts.settleAttempt(command);
        case PROJECT_UNKNOWN -> Preparation.run(() -> initializer.initializeProject(projectId));
        case UNAVAILABLE -> {
          if (!ReviewNumbers.isExhaustion(refusal) || !numbers.tryRefill(projectId)) {
            return result;
          }
        }
        case PRUNE_EPOCH_CHANGED -> command = revalidateObjects(command, refusal);
        default -> {
          return result;
        }
      }
    }
    throw new RefusedException(
        Code.OVERLOADED,
        "ownership changed %d times during the request; try again".formatted(MAX_HOP_COUNT));
  }

  /** A forwarded command never goes back towards its sender, which follows the handoff itself. */
  private boolean canForward(Command command, String owner) {
    return !command.hasForwarding()
        || (site.topology().isPrimary() && !owner.equals(command.getForwarding().getSite()));
  }

  /** Returns empty if the command must be evaluated at this site again. */
  private Optional<CommandResult> tryForward(Command command, Refusal notOwner) {
    Timer.Sample sample = Timer.start();
    try {
      CommandResult result = forwarder.forward(command, notOwner.getOwner());
      sample.stop(forwardTimer);
      return Optional.of(result);
    } catch (RefusedException e) {
      if (e.getCode() == Code.ATTEMPT_UNANSWERED) {
        attempts.settleAttempt(command);
        return Optional.empty();
      }
      if (e.getCode() == Code.NOT_OWNER || e.getCode() == Code.PRUNE_EPOCH_CHANGED) {
        return Optional.empty();
      }
      if (e.getCode() == Code.SITE_DISCONNECTED && e.getRefusal().getSubject().isEmpty()) {
        throw new RefusedException(toDisconnected(notOwner));
      }
      throw e;
    }
  }

  private Refusal toDisconnected(Refusal notOwner) {
    return links
        .refuseDisconnected(notOwner.getOwner(), notOwner.getSubject())
        .getRefusal()
        .toBuilder()
        .addAllCauses(notOwner.getCausesList().stream().map(this::toDisconnected).toList())
        .build();
  }

  private void acquireScopes(Command command, List<String> scopes) {
    long projectId = command.getProjectId();
    if (!site.topology().isPrimary()) {
      scopes.forEach(scope -> borrowLease(projectId, scope));
      return;
    }
    leaseSteps.probePeer(projectId, command.getGrantLease().getSite(), scopes);
    Map<String, List<String>> scopesByOwner = leaseSteps.prepareRecall(projectId, scopes);
    try {
      Preparation.run(() -> leaseSteps.recallAll(projectId, scopesByOwner));
    } catch (RefusedException e) {
      // The scopes will return, but their move is a part of what these commands ask for.
      if (command.hasGrantLease() || command.hasProtect()) {
        throw new OutcomeUnknownException(
            "%s was recalled, but its release has not arrived: %s"
                .formatted(scopes.getFirst(), e.getMessage()),
            e);
      }
      throw e;
    }
  }

  private Command revalidateObjects(Command command, Refusal refusal) {
    try (ProjectHandle project = site.cluster().read(command.getProjectId())) {
      ObjectPayload payload =
          project
              .objects()
              .revalidate(command.getObjects())
              .orElseThrow(() -> new RefusedException(refusal));
      return command.toBuilder().setObjects(payload).build();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
