package dev.legate.testing.simulation;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.ProjectView;
import dev.legate.core.proto.Attempt;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.HandoffPolicy;
import dev.legate.core.proto.PushOutcome;
import dev.legate.core.proto.Refusal;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.RequestStep;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.request.RequestView;
import dev.legate.core.stream.VersionVectors;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** One client's write, routed to the owner and retried under the same request ID. */
final class SimulatedRequest {
  private static final int MAX_HOP_COUNT = 6;

  /** A callee's confirmation, which holds once the entry site has the callee's records. */
  private record Cancellation(String attemptId, VersionVector calleeApplied) {}

  private final Installation installation;
  private final SimulatedNetwork network;
  private final SimulatedSite entrySite;
  private final Command command;
  private final HandoffPolicy.Mode handoffMode;

  /** Of a request that is not repeatable, and so has no row in the request table. */
  private final List<SimulatedSite> unansweredCallees = new ArrayList<>();

  private @Nullable Cancellation cancellation;
  private @Nullable CommandResult pendingRefusal;
  private @Nullable CommandResult answer;
  private int hopCount;
  private int attemptCount;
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

  /** Leaves the outcome unknown. Messages in flight may still arrive. */
  void abandon() {
    finished = true;
  }

  /** Returns what the client was told, or empty while the outcome is unknown. */
  Optional<CommandResult> findAnswer() {
    return Optional.ofNullable(answer);
  }

  /** Starts an attempt at the entry site. Earlier attempts may still be in flight. */
  void startAttempt() {
    if (finished || entrySite.isRecovering()) {
      return;
    }
    if (cancellation != null
        && VersionVectors.covers(entrySite.getApplied(), cancellation.calleeApplied())) {
      executeStep(RequestStep.newBuilder().setEndAttemptId(cancellation.attemptId()));
      cancellation = null;
    }
    if (pendingRefusal != null) {
      settleRefusal(pendingRefusal);
    } else if (unansweredCallees.isEmpty()) {
      handleResult(evaluate(entrySite, command.toBuilder()));
    } else {
      forward(unansweredCallees.getFirst());
    }
  }

  private void forward(SimulatedSite owner) {
    if (!RequestView.isRepeatable(command)) {
      unansweredCallees.add(owner);
      sendForward(owner, /* attemptId= */ "");
      return;
    }
    Attempt.Builder attempt =
        Attempt.newBuilder()
            .setId(command.getRequestId() + "/" + attemptCount++)
            .setRequestId(command.getRequestId())
            .setCallee(owner.name());
    CommandResult result = executeStep(RequestStep.newBuilder().setBeginAttempt(attempt));
    if (result.hasRefusal() || result.getSequence() > 0) {
      handleResult(result);
    } else {
      sendForward(owner, attempt.getId());
    }
  }

  private void sendForward(SimulatedSite owner, String attemptId) {
    sendCommand(
        owner,
        command.toBuilder()
            .setAttemptId(attemptId)
            .setForwarding(Commands.createForwarding(entrySite.name(), handoffMode)),
        (result, _) -> {
          if (result.getRefusal().getCode() == Code.ATTEMPT_CANCELED) {
            return;
          }
          unansweredCallees.remove(owner);
          if (!attemptId.isEmpty() && result.getSequence() == 0) {
            executeStep(RequestStep.newBuilder().setEndAttemptId(attemptId));
          }
          // The answer to a push waits for the record, which a later call finds.
          if (!command.hasPushPart() || result.getSequence() == 0) {
            handleResult(result);
          }
        });
  }

  /** Returns false if the request has no unanswered attempt. */
  @CanIgnoreReturnValue
  private boolean sendCancellation() {
    Optional<Attempt> unanswered = entrySite.view().requests().findUnanswered(command);
    unanswered.ifPresent(attempt ->
        sendCommand(
            installation.getSite(attempt.getCallee()),
            command.toBuilder()
                .setAttemptId(attempt.getId())
                .setRequestStep(RequestStep.newBuilder().setCloseWithReason("canceled")),
            (_, applied) -> cancellation = new Cancellation(attempt.getId(), applied)));
    return unanswered.isPresent();
  }

  private void sendCommand(
      SimulatedSite callee,
      Command.Builder sent,
      BiConsumer<CommandResult, VersionVector> onReply) {
    var route = new SimulatedNetwork.Route(entrySite, callee);
    network.sendCallMessage(
        route,
        () -> {
          if (!callee.isRecovering()
              && !installation.isRetired(entrySite)
              && !installation.isRetired(callee)) {
            CommandResult result = evaluate(callee, sent);
            VersionVector applied = callee.getApplied();
            network.sendCallMessage(route.reverse(), () -> onReply.accept(result, applied));
          }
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
    if (finished) {
      return;
    }
    Refusal refusal = result.getRefusal();
    boolean retryable =
        refusal.getCode() == Code.NOT_OWNER || refusal.getCode() == Code.LEASE_REQUIRED;
    if (!result.hasRefusal()) {
      finishWith(result);
    } else if (!unansweredCallees.isEmpty()) {
      finished = true;
    } else if (refusal.getCode() == Code.ATTEMPT_UNANSWERED) {
      sendCancellation();
    } else if (!retryable || ++hopCount >= MAX_HOP_COUNT) {
      settleRefusal(result);
    } else if (refusal.getCode() == Code.NOT_OWNER
        && !refusal.getOwner().equals(entrySite.name())) {
      forward(installation.getSite(refusal.getOwner()));
    }
  }

  /** Answers with {@code refused} once no other attempt can take effect, unless one has. */
  private void settleRefusal(CommandResult refused) {
    pendingRefusal = refused;
    if (command.hasPushPart()) {
      executeStep(RequestStep.newBuilder().setCloseWithReason(command.getRequestId()));
    }
    if (!sendCancellation()) {
      ProjectView view = entrySite.view();
      Optional<CommandResult> applied =
          command.hasPushPart()
              ? view.requests().getPushOutcome(command).getAppliedPartsList().stream()
                  .map(PushOutcome.AppliedPart::getResult)
                  .findFirst()
              : view.log().findResult(command.getRequestId());
      finishWith(applied.orElse(refused));
    }
  }

  private void finishWith(CommandResult result) {
    finished = true;
    answer = result;
    if (result.hasRefusal()) {
      installation.ledger().addRefusal(command.getRequestId());
    }
  }

  @CanIgnoreReturnValue
  private CommandResult executeStep(RequestStep.Builder step) {
    return installation.execute(entrySite, command.toBuilder().setRequestStep(step)).result();
  }
}
