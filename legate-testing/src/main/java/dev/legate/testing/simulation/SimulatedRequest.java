package dev.legate.testing.simulation;

import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.HandoffPolicy;
import dev.legate.core.proto.Refusal;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.ref.RefNames;
import org.jspecify.annotations.Nullable;

/** One client's write, routed to the owner and retried under the same request ID. */
final class SimulatedRequest {
  private static final int MAX_ATTEMPT_COUNT = 6;

  private final Installation installation;
  private final SimulatedNetwork network;
  private final SimulatedSite entrySite;
  private final Command command;
  private final HandoffPolicy.Mode handoffMode;
  private @Nullable SimulatedSite lastOwner;
  private int attemptCount;
  private int unansweredCount;
  private boolean finished;

  SimulatedRequest(
      Installation installation,
      SimulatedNetwork network,
      SimulatedSite entrySite,
      Command command,
      HandoffPolicy.Mode handoffMode) {
    this.installation = installation;
    this.network = network;
    this.entrySite = entrySite;
    this.command = command;
    this.handoffMode = handoffMode;
  }

  SimulatedSite entrySite() {
    return entrySite;
  }

  long startMillis() {
    return command.getTimeMillis();
  }

  boolean isFinished() {
    return finished;
  }

  /** Starts an attempt at the entry site. Earlier attempts may still be in flight. */
  void startAttempt() {
    if (finished || entrySite.isRecovering()) {
      return;
    }
    if (lastOwner != null && isUploadInDoubt()) {
      forward(lastOwner);
    } else {
      handleResult(evaluate(entrySite, command.toBuilder()));
    }
  }

  /**
   * The site that evaluates an upload depends on which reviews match, and so can change without a
   * handoff that would carry the request ID along. Such a request must not move while in doubt.
   */
  private boolean isUploadInDoubt() {
    return unansweredCount > 0
        && command.getPush().getUpdatesList().stream()
            .anyMatch(update -> RefNames.isUpload(update.getName()));
  }

  private void forward(SimulatedSite owner) {
    lastOwner = owner;
    SimulatedNetwork.Route route = new SimulatedNetwork.Route(entrySite, owner);
    unansweredCount++;
    network.sendCallMessage(
        route,
        () -> {
          if (!owner.isRecovering()
              && !installation.isRetired(entrySite)
              && !installation.isRetired(owner)) {
            CommandResult result =
                evaluate(
                    owner,
                    command.toBuilder()
                        .setForwarding(Commands.createForwarding(entrySite.name(), handoffMode)));
            network.sendCallMessage(
                route.reverse(),
                () -> {
                  unansweredCount--;
                  handleResult(result);
                });
          }
        });
  }

  private CommandResult evaluate(SimulatedSite site, Command.Builder attempt) {
    CommandResult result = installation.execute(site, attempt).result();
    if (site.view().isPrimary()) {
      result
          .getRefusal()
          .getRequiredScopesList()
          .forEach(scope -> installation.execute(site, Command.newBuilder().setRecallScope(scope)));
    }
    return result;
  }

  private void handleResult(CommandResult result) {
    if (finished || !result.hasRefusal()) {
      finished = true;
      return;
    }
    Refusal refusal = result.getRefusal();
    boolean retryable =
        refusal.getCode() == Code.NOT_OWNER || refusal.getCode() == Code.LEASE_REQUIRED;
    if (!retryable || isUploadInDoubt() || ++attemptCount >= MAX_ATTEMPT_COUNT) {
      finished = true;
      // With an attempt unanswered, the client is told "outcome unknown" instead.
      if (unansweredCount == 0) {
        installation.ledger().addRefusal(command.getRequestId());
      }
    } else if (refusal.getCode() == Code.NOT_OWNER
        && !refusal.getOwner().equals(entrySite.name())) {
      forward(installation.getSite(refusal.getOwner()));
    }
  }
}
