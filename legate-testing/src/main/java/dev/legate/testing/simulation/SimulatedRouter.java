package dev.legate.testing.simulation;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.HandoffPolicy;
import dev.legate.core.proto.Refusal;
import dev.legate.core.proto.ScopeList;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.request.RequestTable;
import dev.legate.core.routing.Routing;
import dev.legate.core.routing.RoutingStep;
import dev.legate.core.stream.VersionVectors;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Performs the actions of the real {@link Routing} at one site, over the simulated network. */
final class SimulatedRouter implements Routing.Environment {
  private static final CommandResult DONE = CommandResult.getDefaultInstance();

  /** What all sites' routers share for one request. */
  static final class Context {
    private final Installation installation;
    private final SimulatedNetwork network;
    private final HandoffPolicy.Mode handoffMode;
    private final String requestId;
    private final List<Waiter> waiters = new ArrayList<>();
    private int attemptCount;

    Context(
        Installation installation,
        SimulatedNetwork network,
        HandoffPolicy.Mode handoffMode,
        String requestId) {
      this.installation = installation;
      this.network = network;
      this.handoffMode = handoffMode;
      this.requestId = requestId;
    }

    /** Continues the routings whose records have arrived, and returns whether there were any. */
    boolean resumeWaiters() {
      List<Waiter> ready = waiters.stream().filter(Waiter::isReady).toList();
      waiters.removeAll(ready);
      ready.forEach(waiter -> waiter.continuation().run());
      return !ready.isEmpty();
    }
  }

  private record Waiter(SimulatedSite site, VersionVector records, Runnable continuation) {
    boolean isReady() {
      return site.servesRequests() && VersionVectors.covers(site.getApplied(), records);
    }
  }

  private final Context context;
  private final SimulatedSite site;
  private final int restoreCount;
  private boolean stopped;
  private int sendCount;
  private @Nullable Consumer<CommandResult> unansweredSend;

  SimulatedRouter(Context context, SimulatedSite site) {
    this.context = context;
    this.site = site;
    this.restoreCount = site.restoreCount();
  }

  @Override
  public String getSite() {
    return site.name();
  }

  @Override
  public String createAttemptId() {
    return context.requestId + "/" + context.attemptCount++;
  }

  @Override
  public List<String> listUnreachablePeers() {
    return context.installation.listPeers(site).stream()
        .filter(peer -> context.network.isCut(new SimulatedNetwork.Route(peer, site)))
        .map(SimulatedSite::name)
        .toList();
  }

  /** Gives up, as after a timeout. Messages in flight may still arrive. */
  void stop() {
    stopped = true;
  }

  /**
   * Breaks the connection of the first send, which may still run. Returns false if it has ended.
   */
  boolean loseReply() {
    if (sendCount != 1 || unansweredSend == null) {
      return false;
    }
    answerSend(
        CommandResult.newBuilder()
            .setRefusal(
                Refusal.newBuilder()
                    .setCode(Refusal.Code.UNAVAILABLE)
                    .setDetail(Refusal.Detail.REPLY_LOST))
            .build());
    return true;
  }

  /** Runs a routing from {@code step} on. An unknown outcome never reaches {@code onAnswer}. */
  void runFrom(RoutingStep step, Command command, Consumer<CommandResult> onAnswer) {
    if (stopped || site.restoreCount() != restoreCount) {
      return;
    }
    switch (step) {
      case RoutingStep.Answer answer -> onAnswer.accept(answer.result());
      case RoutingStep.Unknown _ -> {}
      case RoutingStep.Perform perform ->
          performAction(
              perform.action(),
              command,
              result -> runFrom(perform.next().apply(result), command, onAnswer));
    }
  }

  private void performAction(
      RoutingStep.Action action, Command command, Consumer<CommandResult> next) {
    switch (action) {
      case RoutingStep.Submit submit -> next.accept(execute(submit.command().toBuilder()));
      // The site has yet to notice any cut.
      case RoutingStep.RequireLink _ -> next.accept(DONE);
      case RoutingStep.ReadProgress _ ->
          next.accept(RequestTable.getProgress(site.view(), command));
      case RoutingStep.Prepare prepare -> {
        prepare.refusal().getRequiredScopesList().forEach(this::requestLoan);
        context.waiters.add(
            new Waiter(site, VersionVector.getDefaultInstance(), () -> next.accept(DONE)));
      }
      case RoutingStep.ReturnLeases loan ->
          next.accept(
              execute(
                  Command.newBuilder()
                      .setPlaceScopes(ScopeList.newBuilder().addAllScopes(loan.scopes()))));
      case RoutingStep.Send send -> {
        Command.Builder forwarded = command.toBuilder().setAttemptId(send.attempt().getId());
        if (!command.hasForwarding()) {
          forwarded.setForwarding(Commands.createForwarding(site.name(), context.handoffMode));
        }
        int sendIndex = ++sendCount;
        unansweredSend = next;
        callSite(
            send.attempt().getCallee(),
            forwarded.build(),
            Routing::executeCommand,
            reply -> {
              if (sendIndex == sendCount) {
                answerSend(reply);
              }
            });
      }
      case RoutingStep.Cancel cancel ->
          callSite(
              cancel.callee(),
              Command.newBuilder()
                  .setAttemptId(cancel.attemptId())
                  .setTimeMillis(command.getTimeMillis())
                  .build(),
              routing -> routing.closeRequest("canceled"),
              next);
    }
  }

  private void answerSend(CommandResult reply) {
    Consumer<CommandResult> next = unansweredSend;
    unansweredSend = null;
    if (next != null) {
      next.accept(reply);
    }
  }

  private void requestLoan(String scope) {
    if (site.view().isPrimary()) {
      execute(Commands.createRecall(scope));
    } else {
      callSite(
          site.view().state().getPrimary(),
          Commands.createLoan(scope, site.name()).build(),
          Routing::executeCommand,
          _ -> {});
    }
  }

  private void callSite(
      String name,
      Command command,
      Function<Routing, RoutingStep> handler,
      Consumer<CommandResult> next) {
    SimulatedSite callee = context.installation.getSite(name);
    var route = new SimulatedNetwork.Route(site, callee);
    BooleanSupplier isAccepted = route.captureIncarnations();
    context.network.sendCallMessage(
        route,
        () -> {
          if (callee.servesRequests() && isAccepted.getAsBoolean()) {
            SimulatedRouter router = new SimulatedRouter(context, callee);
            router.runFrom(
                handler.apply(new Routing(router, command)),
                command,
                result -> sendReply(route.reverse(), () -> next.accept(result)));
          }
        });
  }

  private void sendReply(SimulatedNetwork.Route route, Runnable continuation) {
    Waiter waiter = new Waiter(site, route.sender().getApplied(), continuation);
    context.network.sendCallMessage(
        route,
        () -> {
          if (waiter.isReady()) {
            continuation.run();
          } else {
            context.waiters.add(waiter);
          }
        });
  }

  @CanIgnoreReturnValue
  private CommandResult execute(Command.Builder command) {
    return context.installation.execute(site, command).result();
  }
}
