package dev.legate.testing.simulation;

import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.HandoffPolicy;
import dev.legate.core.proto.PushOutcome;
import dev.legate.core.request.RequestView;
import dev.legate.core.routing.Routing;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One client's write, routed to the owner and retried under the same request ID. */
final class SimulatedRequest {
  /** A client waits for this many turns before it repeats its request. */
  private static final int TIMEOUT_TURN_COUNT = 2;

  private static final int REQUESTS_PER_LOST_REPLY = 4;

  private final Installation installation;
  private final SimulatedRouter.Context context;
  private final SimulatedSite entrySite;
  private final Command command;
  private @Nullable SimulatedRouter router;
  private @Nullable CommandResult answer;
  private int idleTurnCount;
  private boolean finished;

  SimulatedRequest(
      Installation installation,
      SimulatedNetwork network,
      SimulatedSite entrySite,
      Command command,
      HandoffPolicy.Mode handoffMode) {
    this.installation = installation;
    this.context =
        new SimulatedRouter.Context(installation, network, handoffMode, command.getRequestId());
    this.entrySite = entrySite;
    this.command = command;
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
    if (router != null) {
      router.stop();
    }
  }

  /** Returns what the client was told, or empty while the outcome is unknown. */
  Optional<CommandResult> findAnswer() {
    return Optional.ofNullable(answer);
  }

  /** Continues the request, or repeats it. Earlier attempts may still be in flight. */
  void startAttempt() {
    if (finished || !entrySite.isServing() || context.resumeWaiters()) {
      idleTurnCount = 0;
      return;
    }
    if (router != null) {
      if (command.getRequestId().hashCode() % REQUESTS_PER_LOST_REPLY == 0 && router.loseReply()) {
        return;
      }
      if (!RequestView.isRepeatable(command) || ++idleTurnCount < TIMEOUT_TURN_COUNT) {
        return;
      }
      router.stop();
    }
    idleTurnCount = 0;
    SimulatedRouter started = new SimulatedRouter(context, entrySite);
    router = started;
    started.runFrom(
        new Routing(started, command).executeCommand(),
        command,
        result -> {
          if (result.hasRefusal() && command.hasPushPart()) {
            started.runFrom(
                new Routing(started, command).closeRequest(command.getRequestId()),
                command,
                _ -> finishWith(findAppliedCopy().orElse(result)));
          } else {
            finishWith(result);
          }
        });
  }

  private Optional<CommandResult> findAppliedCopy() {
    return entrySite.view().requests().getPushOutcome(command).getAppliedPartsList().stream()
        .map(PushOutcome.AppliedPart::getResult)
        .findFirst();
  }

  private void finishWith(CommandResult result) {
    finished = true;
    answer = result;
    if (result.hasRefusal()) {
      installation.ledger().addRefusal(command.getRequestId());
    }
  }
}
