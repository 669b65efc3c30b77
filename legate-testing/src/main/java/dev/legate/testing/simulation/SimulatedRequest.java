package dev.legate.testing.simulation;

import dev.legate.core.Attempts;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.HandoffPolicy;
import dev.legate.core.proto.Refusal;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.ref.RefNames;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One client's write, routed to the owner and retried under the same request ID. */
final class SimulatedRequest {
  private static final int MAX_ATTEMPT_COUNT = 6;

  private final Installation installation;
  private final SimulatedNetwork network;
  private final SimulatedSite entrySite;
  private final Command command;
  private final HandoffPolicy.Mode handoffMode;

  /** Each forward supersedes the unanswered ones at its site, as under an idempotency key. */
  private final boolean repeatable;

  private final Map<String, SimulatedSite> ownersByUnansweredId = new LinkedHashMap<>();
  private @Nullable SimulatedSite lastOwner;
  private int attemptCount;
  private int forwardCount;
  private boolean finished;

  SimulatedRequest(
      Installation installation,
      SimulatedNetwork network,
      SimulatedSite entrySite,
      Command command,
      HandoffPolicy.Mode handoffMode,
      boolean repeatable) {
    this.installation = installation;
    this.network = network;
    this.entrySite = entrySite;
    this.command = command;
    this.handoffMode = handoffMode;
    this.repeatable = repeatable;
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
    return !ownersByUnansweredId.isEmpty()
        && command.getPush().getUpdatesList().stream()
            .anyMatch(update -> RefNames.isUpload(update.getName()));
  }

  private void forward(SimulatedSite owner) {
    lastOwner = owner;
    List<String> supersededIds =
        ownersByUnansweredId.entrySet().stream()
            .filter(entry -> repeatable && entry.getValue().equals(owner))
            .map(Map.Entry::getKey)
            .toList();
    String attemptId = command.getRequestId() + "/" + forwardCount++;
    ownersByUnansweredId.put(attemptId, owner);
    Runnable handler = () -> answerForward(owner, attemptId, supersededIds);
    network.sendCallMessage(
        new SimulatedNetwork.Route(entrySite, owner),
        repeatable ? () -> admitForward(owner, supersededIds, handler) : handler);
  }

  /** The handler runs some steps after the arrival, so a later attempt can overtake it. */
  private void admitForward(SimulatedSite owner, List<String> supersededIds, Runnable handler) {
    installation.execute(
        owner,
        Command.newBuilder()
            .setLocalWrite(
                new Attempts(owner.view()).planSupersession(supersededIds, startMillis())));
    network.sendCallMessage(new SimulatedNetwork.Route(entrySite, owner), handler);
  }

  private void answerForward(SimulatedSite owner, String attemptId, List<String> supersededIds) {
    if (owner.isRecovering()
        || installation.isRetired(entrySite)
        || installation.isRetired(owner)) {
      return;
    }
    CommandResult result =
        evaluate(
            owner,
            command.toBuilder()
                .setAttemptId(attemptId)
                .setForwarding(Commands.createForwarding(entrySite.name(), handoffMode)));
    network.sendCallMessage(
        new SimulatedNetwork.Route(owner, entrySite),
        () -> {
          ownersByUnansweredId.remove(attemptId);
          if (result.getRefusal().getCode() != Code.UNAVAILABLE) {
            supersededIds.forEach(ownersByUnansweredId::remove);
          }
          handleResult(result);
        });
  }

  private CommandResult evaluate(SimulatedSite site, Command.Builder attempt) {
    CommandResult result = installation.execute(site, attempt).result();
    if (site.view().isPrimary()) {
      result
          .getRefusal()
          .getRequiredScopesList()
          .forEach(scope -> installation.execute(site, Commands.createRecall(scope)));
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
      if (ownersByUnansweredId.isEmpty()) {
        installation.ledger().addRefusal(command.getRequestId());
      }
    } else if (refusal.getCode() == Code.NOT_OWNER
        && !refusal.getOwner().equals(entrySite.name())) {
      forward(installation.getSite(refusal.getOwner()));
    }
  }
}
