package dev.legate.federation.write;

import static dev.legate.core.RefusedException.requireAccepted;

import com.google.protobuf.Empty;
import com.google.protobuf.StringValue;
import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.SiteCluster;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Attempt;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.Lease;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.Refusal;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.request.RequestTable;
import dev.legate.core.routing.Routing;
import dev.legate.core.routing.RoutingStep;
import dev.legate.federation.FederationConfig;
import dev.legate.federation.SiteMethod;
import dev.legate.federation.link.Links;
import dev.legate.federation.link.PeerLink;
import dev.legate.federation.link.SiteTransport;
import dev.legate.federation.site.LocalSite;
import dev.legate.storage.admission.Admission;
import dev.legate.storage.scheduler.Scheduler;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Clock;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.LongConsumer;

/** Performs the actions of each request's {@link Routing} on this node. */
public final class CommandRouter {
  /** Continues routing on a node of this site that holds the project. */
  private static final SiteMethod<Command, CommandResult> ROUTE =
      new SiteMethod<>("Route", Command.parser(), CommandResult.parser());

  private static final SiteMethod<StringValue, Empty> CANCEL =
      new SiteMethod<>("CancelAttempt", StringValue.parser(), Empty.parser());

  private final LocalSite site;
  private final SiteCluster cluster;
  private final Clock clock;
  private final Links links;
  private final SiteTransport transport;

  private final LeaseSteps leaseSteps;
  private final LeaseLoans loans;
  private final LongConsumer projectReconciler;
  private final SiteCalls calls;
  private final NodeEnvironment environment;
  private final NumberRefills numbers;
  private final Admission admission;
  private final Timer forwardTimer;

  public CommandRouter(
      LocalSite site,
      SiteCluster cluster,
      FederationConfig config,
      Scheduler scheduler,
      Clock clock,
      Links links,
      SiteTransport transport,
      SiteCalls calls,
      LeaseSteps leaseSteps,
      LongConsumer projectReconciler,
      Admission admission,
      MeterRegistry meters) {
    this.site = site;
    this.cluster = cluster;
    this.clock = clock;
    this.links = links;
    this.transport = transport;

    this.leaseSteps = leaseSteps;
    this.loans = new LeaseLoans(site, cluster, calls, leaseSteps, this::execute);
    this.projectReconciler = projectReconciler;
    this.calls = calls;
    this.admission = admission;
    this.environment = new NodeEnvironment(site, links);
    this.numbers = new NumberRefills(site, cluster, config, scheduler, links, this::execute);
    this.forwardTimer =
        Timer.builder("legate.forward").publishPercentiles(0.5, 0.99).register(meters);
    transport.register(ROUTE, SiteTransport.Callers.LOCAL_NODES, (_, _, command) -> route(command));
    calls.register(CANCEL, (_, projectId, attemptId) -> serveCancellation(projectId, attemptId));
  }

  /** Runs a command that writes a record; see {@link dev.legate.federation.Federation#execute}. */
  public CommandResult execute(Command command) {
    try {
      if (command.hasRequestStep()) {
        // A step writes no record, so a read-only site can take it.
        site.requireReadable();
        return route(command.toBuilder().setTimeMillis(clock.millis()).build());
      }
      site.requireWritable();
      Command.Builder stamped = site.stamp(site.checkAuthorization(command.toBuilder()));
      if (command.getRequestId().isEmpty()) {
        stamped.setRequestId(UUID.randomUUID().toString());
      }
      ServedAttempt.stampCommand(stamped);
      cluster.replicateFiles(command.getProjectId(), command.getObjects());
      return route(stamped.build());
    } catch (RefusedException e) {
      return e.toResult(site.name());
    }
  }

  /** Makes {@code newOwner} the owner of {@code scope}, or throws the refusal. */
  public void moveLease(long projectId, String scope, String newOwner) {
    Lease.Builder lease = Lease.newBuilder().setScope(scope).setSite(newOwner);
    requireAccepted(
        execute(Command.newBuilder().setProjectId(projectId).setGrantLease(lease).build()));
  }

  /** See {@link dev.legate.federation.Federation#borrowLease}. */
  public void borrowLease(long projectId, String scope, Set<String> answeredSites) {
    LeaseSteps.runWithoutProbes(
        answeredSites,
        () -> Preparation.run(() -> requireAccepted(loans.requestLoan(projectId, scope))));
  }

  /**
   * Runs {@code call}, which writes at {@code callee}, as the only outstanding attempt of its
   * request.
   */
  public CommandResult callSite(
      String callee, long projectId, String requestId, Function<Attempt, CommandResult> call) {
    Routing routing =
        createRouting(Command.newBuilder().setProjectId(projectId).setRequestId(requestId));
    return runFrom(routing.callSite(callee), routing, send -> call.apply(send.attempt()));
  }

  /** See {@link dev.legate.federation.Federation#requireAnswered}. */
  public void requireAnswered(long projectId, String requestId, Refusal refusal) {
    Routing routing =
        createRouting(Command.newBuilder().setProjectId(projectId).setRequestId(requestId));
    if (!runFrom(routing.answer(new RefusedException(refusal).toResult(site.name())), routing)
        .hasRefusal()) {
      throw new OutcomeUnknownException(
          "another attempt of this request has taken effect: " + refusal.getMessage());
    }
  }

  /** See {@link dev.legate.federation.Federation#storeRefusal}. */
  private CommandResult commitRefusal(Command command) {
    long projectId = command.getProjectId();
    String requestId = command.getRequestId();
    Refusal refusal =
        Refusal.newBuilder().setMessage(command.getRequestStep().getCloseWithReason()).build();
    CommandResult result = requireAccepted(leaseSteps.submit(command));
    cluster
        .read(projectId, view -> view.requests().listUnanswered(requestId))
        .forEach(attempt -> requireAnswered(projectId, attempt.getRequestId(), refusal));
    if (cluster.read(projectId, view -> view.requests().hasEffect(requestId))) {
      throw new OutcomeUnknownException(
          "this request has taken effect at least in part, but this attempt failed: "
              + refusal.getMessage());
    }
    return result;
  }

  /** See {@link dev.legate.federation.Federation#storeSuccess}. */
  private CommandResult commitUnchanged(Command command) {
    long projectId = command.getProjectId();
    String requestId = command.getRequestId();
    CommandResult result = requireAccepted(leaseSteps.submit(command));
    for (Attempt attempt : cluster.read(projectId, view -> listAttemptsToCancel(view, requestId))) {
      cancelAttempt(projectId, attempt.getCallee(), attempt.getId());
    }
    return result;
  }

  /** Throws if a rescue can apply an attempt of a step that has had no effect so far. */
  private static List<Attempt> listAttemptsToCancel(ProjectView view, String requestId) {
    List<Attempt> attempts = view.requests().listUnanswered(requestId);
    if (attempts.stream()
        .anyMatch(attempt ->
            RequestTable.awaitsRescue(view, attempt)
                && !view.requests().hasEffect(attempt.getRequestId()))) {
      throw new OutcomeUnknownException(RequestTable.AWAITING_RESCUE_MESSAGE);
    }
    return attempts.stream().filter(attempt -> RequestTable.isCancelable(view, attempt)).toList();
  }

  /** See {@link Routing#closeRequest}. */
  public void closeRequest(Command request, String reason) {
    Routing routing = createRouting(request.toBuilder());
    requireAccepted(runFrom(routing.closeRequest(reason), routing));
  }

  private CommandResult route(Command command) {
    long projectId = command.getProjectId();
    if (!cluster.isLocal(projectId)) {
      return transport.sendToLocalHolder(projectId, ROUTE, command);
    }
    if (command.hasRequestStep()) {
      return command.getRequestStep().hasCloseWithReason()
          ? commitRefusal(command)
          : commitUnchanged(command);
    }
    numbers.refillIfShort(command);
    Routing routing = new Routing(environment, command);
    return runFrom(routing.executeCommand(), routing);
  }

  private Routing createRouting(Command.Builder request) {
    return new Routing(environment, request.setTimeMillis(clock.millis()).build());
  }

  private CommandResult runFrom(RoutingStep first, Routing routing) {
    // A routing repeats the same action to send an attempt again.
    IdentityHashMap<RoutingStep.Send, Forward> forwards = new IdentityHashMap<>(1);
    return runFrom(
        first,
        routing,
        send ->
            forwardCommand(
                forwards.computeIfAbsent(
                    send, _ -> new Forward(site, cluster, calls, routing.getCommand(), send)),
                send));
  }

  private CommandResult runFrom(
      RoutingStep first, Routing routing, Function<RoutingStep.Send, CommandResult> sender) {
    return RoutingLoop.runSteps(
        site.name(), first, action -> performAction(action, routing, sender));
  }

  private CommandResult performAction(
      RoutingStep.Action action,
      Routing routing,
      Function<RoutingStep.Send, CommandResult> sender) {
    CommandResult result = CommandResult.getDefaultInstance();
    switch (action) {
      case RoutingStep.Submit submit -> result = leaseSteps.submit(submit.command());
      case RoutingStep.Send send -> result = sender.apply(send);
      case RoutingStep.ReadProgress read ->
          result = readProgress(routing.getCommand(), read.linearizable());
      case RoutingStep.Prepare prepare -> prepareCommand(routing, prepare.refusal());
      case RoutingStep.ReturnLeases loan ->
          Preparation.run(
              () -> loans.returnAll(routing.getCommand().getProjectId(), loan.scopes()));
      case RoutingStep.RequireLink link -> requireLink(link.notOwner());
      case RoutingStep.Cancel cancel ->
          cancelAttempt(routing.getCommand().getProjectId(), cancel.callee(), cancel.attemptId());
    }
    return result;
  }

  private CommandResult readProgress(Command command, boolean linearizable) {
    Function<ProjectView, CommandResult> query = view -> RequestTable.getProgress(view, command);
    try {
      return linearizable
          ? cluster.read(command.getProjectId(), query)
          : cluster.readStale(command.getProjectId(), query);
    } catch (RefusedException e) {
      throw new OutcomeUnknownException(
          "the state of earlier attempts is unavailable: " + e.getMessage(), e);
    }
  }

  private void prepareCommand(Routing routing, Refusal refusal) {
    Command command = routing.getCommand();
    switch (refusal.getCode()) {
      case LEASE_REQUIRED -> loans.borrowAll(command, refusal.getRequiredScopesList());
      case PROJECT_UNKNOWN ->
          Preparation.run(() -> projectReconciler.accept(command.getProjectId()));
      case PRUNE_EPOCH_CHANGED -> routing.replaceObjects(revalidateObjects(command, refusal));
      case NUMBERS_EXHAUSTED -> {
        if (!numbers.tryRefill(command.getProjectId())) {
          throw new RefusedException(refusal.toBuilder().setCode(Code.UNAVAILABLE).build());
        }
      }
      default -> throw new IllegalArgumentException("No preparation: code=" + refusal.getCode());
    }
  }

  private void requireLink(Refusal notOwner) {
    if (links.findTo(notOwner.getOwner()).filter(PeerLink::awaitConnected).isEmpty()) {
      throw new RefusedException(toDisconnected(notOwner));
    }
  }

  private CommandResult forwardCommand(Forward forward, RoutingStep.Send send) {
    admission.getCurrentTask().releaseSlot();
    try {
      CommandResult result = forward.sendCommand();
      forwardTimer.record(forward.getElapsed());
      return result;
    } catch (RefusedException e) {
      throw e.getCode() == Code.SITE_DISCONNECTED && e.getRefusal().getSubject().isEmpty()
          ? new RefusedException(toDisconnected(send.notOwner()))
          : e;
    }
  }

  private void cancelAttempt(long projectId, String callee, String attemptId) {
    calls.call(callee, projectId, CANCEL, StringValue.of(attemptId));
  }

  private Empty serveCancellation(long projectId, StringValue attemptId) {
    // A restored site may have yet to receive back the record that it wrote for the attempt.
    site.requireReadable();
    closeRequest(
        Command.newBuilder().setProjectId(projectId).setAttemptId(attemptId.getValue()).build(),
        "a repeat of this request has canceled this attempt");
    return Empty.getDefaultInstance();
  }

  private Refusal toDisconnected(Refusal notOwner) {
    return links
        .refuseDisconnected(notOwner.getOwner(), notOwner.getSubject())
        .getRefusal()
        .toBuilder()
        .addAllCauses(notOwner.getCausesList().stream().map(this::toDisconnected).toList())
        .build();
  }

  private ObjectPayload revalidateObjects(Command command, Refusal refusal) {
    try (ProjectHandle project = cluster.read(command.getProjectId())) {
      return project
          .objects()
          .revalidate(command.getObjects())
          .orElseThrow(() -> new RefusedException(refusal));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
