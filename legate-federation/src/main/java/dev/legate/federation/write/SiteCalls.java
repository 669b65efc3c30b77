package dev.legate.federation.write;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.google.protobuf.Empty;
import com.google.protobuf.Message;
import dev.legate.cluster.SiteLog;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.core.Messages;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Attempt;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.LogState;
import dev.legate.core.proto.Refusal;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.routing.Routing;
import dev.legate.core.stream.VersionVectors;
import dev.legate.federation.FederationConfig;
import dev.legate.federation.SiteMethod;
import dev.legate.federation.link.MethodTable;
import dev.legate.federation.link.SiteTransport;
import dev.legate.federation.link.SiteTransport.Callers;
import dev.legate.federation.proto.CallRequest;
import dev.legate.federation.proto.CallResponse;
import dev.legate.federation.proto.ReadKeys;
import dev.legate.federation.site.Blocking;
import dev.legate.federation.site.LocalSite;
import dev.legate.federation.site.ProjectWatcher;
import dev.legate.federation.stream.EarlyDelivery;
import dev.legate.storage.scheduler.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;

/**
 * Calls between sites that are ordered with a project's streams: the callee first applies what the
 * caller had applied, and the caller then applies what the callee had. The records travel beside
 * the request and the reply, so the ordering adds no round trip.
 */
public final class SiteCalls {
  static final SiteMethod<CallRequest, CallResponse> CALL =
      new SiteMethod<>("Call", CallRequest.parser(), CallResponse.parser());

  /** Hands a call to a node of the calling site that can follow the project's streams. */
  private static final SiteMethod<CallRequest, BytesValue> START_CALL =
      new SiteMethod<>("StartCall", CallRequest.parser(), BytesValue.parser());

  private static final SiteMethod<Empty, Empty> SYNCHRONIZE =
      new SiteMethod<>("Synchronize", Empty.parser(), Empty.parser());

  private static final Duration HANDOVER_POLL_INTERVAL = Duration.ofMillis(50);

  private final LocalSite site;
  private final SiteLog cluster;
  private final FederationConfig config;
  private final Scheduler scheduler;
  private final SiteTransport transport;
  private final CallOrdering ordering;
  private final ProjectWatcher watcher;
  private final LongPredicate servesProject;
  private final ReplyRecords replyRecords;
  private final RelayProgress relayProgress;
  private final MethodTable methods = new MethodTable();

  public SiteCalls(
      LocalSite site,
      SiteLog cluster,
      FederationConfig config,
      Scheduler scheduler,
      SiteTransport transport,
      CallOrdering ordering,
      ProjectWatcher watcher,
      LongPredicate servesProject) {
    this.servesProject = servesProject;
    this.site = site;
    this.cluster = cluster;
    this.config = config;
    this.scheduler = scheduler;
    this.transport = transport;
    this.ordering = ordering;
    this.watcher = watcher;
    this.replyRecords = new ReplyRecords(config, scheduler, transport, ordering, watcher);
    this.relayProgress = new RelayProgress(transport);
    methods.register(SYNCHRONIZE, (_, _, request) -> request);
    transport.register(CALL, Callers.PEERS, this::serveCall);
    transport.register(
        START_CALL,
        Callers.LOCAL_NODES,
        (_, projectId, request) -> BytesValue.of(runOrRelay(projectId, request)));
  }

  public <Q extends Message, R extends Message> void register(
      SiteMethod<Q, R> method, SiteMethod.Handler<Q, R> handler) {
    methods.register(method, handler);
  }

  /** See {@link dev.legate.federation.Federation#call}. */
  @CanIgnoreReturnValue
  public <Q extends Message, R extends Message> R call(
      String callee, long projectId, SiteMethod<Q, R> method, Q request, String... subjects) {
    return call(callee, projectId, Attempt.getDefaultInstance(), method, request, subjects);
  }

  /** Makes a call whose handler can no longer write once {@code attempt} is canceled. */
  public <Q extends Message, R extends Message> R call(
      String callee,
      long projectId,
      Attempt attempt,
      SiteMethod<Q, R> method,
      Q request,
      String... subjects) {
    BytesValue body =
        transport.sendToLocalHolder(
            projectId,
            START_CALL,
            createRequest(callee, attempt, method, request, List.of(subjects)));
    return Messages.parse(method.responseParser(), body.getValue());
  }

  /**
   * Like {@link #call} to the primary, and repeats a request that has met the move of that role.
   */
  @CanIgnoreReturnValue
  public <Q extends Message, R extends Message> R callPrimary(
      long projectId, SiteMethod<Q, R> method, Q request, String... subjects) {
    Deadline deadline = Deadline.after(config.progressTimeout());
    while (true) {
      try {
        return call(site.topology().getPrimary(), projectId, method, request, subjects);
      } catch (RefusedException e) {
        // The refusal can arrive before this site has heard of the first handover.
        if (e.getCode() != Code.NOT_OWNER) {
          throw e;
        }
        if (deadline.isExpired() || !servesProject.test(projectId)) {
          throw new RefusedException(
              Code.UNAVAILABLE,
              "the primary role is moving to %s; try again"
                  .formatted(site.topology().getPrimary()));
        }
        Blocking.sleep(HANDOVER_POLL_INTERVAL);
        site.loadTopology();
      }
    }
  }

  /** Returns when each site has applied what the other had of the project. */
  public void synchronize(String callee, long projectId, String... subjects) {
    call(callee, projectId, SYNCHRONIZE, Empty.getDefaultInstance(), subjects);
  }

  /** Returns when this site has applied what {@code callee} had written to {@code subjects}. */
  public void receiveRecords(String callee, long projectId, String... subjects) {
    CallRequest request =
        createRequest(
            callee,
            Attempt.getDefaultInstance(),
            SYNCHRONIZE,
            Empty.getDefaultInstance(),
            List.of(subjects));
    var _ =
        transport.sendToLocalHolder(
            projectId, START_CALL, request.toBuilder().setReplyOnly(true).build());
  }

  CallRequest createRequest(
      String callee,
      Attempt attempt,
      SiteMethod<?, ?> method,
      Message request,
      List<String> subjects) {
    return CallRequest.newBuilder()
        .setMethod(method.name())
        .setBody(request.toByteString())
        .setCaller(site.name())
        .setCallee(callee)
        .addAllSubjects(subjects)
        .setAttempt(attempt)
        .build();
  }

  OutgoingCall openCall(long projectId, CallRequest request, LogState log) {
    return new OutgoingCall(
        site,
        cluster,
        config,
        scheduler,
        transport,
        ordering,
        replyRecords,
        relayProgress,
        projectId,
        request,
        log);
  }

  private ByteString runOrRelay(long projectId, CallRequest request) {
    if (request.getCallee().equals(site.name())) {
      return methods.dispatch(
          request.getMethod(), request.getCaller(), projectId, request.getBody());
    }
    OutgoingCall call = openCall(projectId, request, readLog(projectId));
    CallResponse.Builder response = CallResponse.newBuilder();
    RefusedException.requireAccepted(
        RoutingLoop.runSteps(
            site.name(),
            Routing.callIdempotent(request.getCallee()),
            _ -> {
              response.mergeFrom(
                  call.sendRequest(/* files= */ List.of(), /* isFinal= */ _ -> false));
              call.awaitRecords(response.getApplied());
              return CommandResult.getDefaultInstance();
            }));
    return response.getBody();
  }

  private CallResponse serveCall(String sender, long projectId, CallRequest request) {
    if (site.topology().isPrimary()
        && !request.getCaller().equals(sender)
        && !site.topology().mayRelayRequests(sender)) {
      throw new RefusedException(
          Code.FORBIDDEN, "%s cannot call on behalf of %s".formatted(sender, request.getCaller()));
    }
    boolean isAbsent = !site.isSettled() && !servesProject.test(projectId);
    // A replica's Admit can still be in transit, among the records that the call waits for.
    if (isAbsent && site.topology().isPrimary()) {
      return refuseAbsentProject();
    }
    if (!watcher.awaitCondition(
        projectId,
        config.progressTimeout().dividedBy(4),
        view -> VersionVectors.covers(view.log().getApplied(), request.getAfter()))) {
      // The caller repeats the call while the count falls.
      return CallResponse.newBuilder()
          .setMissingRecordCount(watcher.countMissing(projectId, request.getAfter()))
          .build();
    }
    if (isAbsent && !servesProject.test(projectId)) {
      return refuseAbsentProject();
    }
    Optional<ReadKeys> uncovered = ordering.findUncoveredReads(projectId, request);
    if (uncovered.isPresent()) {
      return CallResponse.newBuilder().setUncoveredReads(uncovered.get()).build();
    }
    CallResponse.Builder response = CallResponse.newBuilder();
    try {
      response.setBody(
          ServedAttempt.runHandler(request.getAttempt(), () -> runOrRelay(projectId, request)));
    } catch (RefusedException e) {
      response.setRefusal(e.getRefusal());
    }
    try {
      LogState log = findLogWithRecord(projectId, request).orElseGet(() -> readLog(projectId));
      Optional<EarlyDelivery.Result> early = ordering.tryOvertake(projectId, sender, log, request);
      if (early.isEmpty()) {
        ordering.expedite(projectId, sender, log, _ -> {});
      }
      return response
          .setApplied(early.map(EarlyDelivery.Result::after).orElse(log.getApplied()))
          .build();
    } catch (RefusedException e) {
      throw new OutcomeUnknownException("the project became unavailable after the call", e);
    }
  }

  /** A thrown refusal would only make the caller try another node. */
  private CallResponse refuseAbsentProject() {
    return CallResponse.newBuilder()
        .setRefusal(
            Refusal.newBuilder()
                .setCode(Code.UNAVAILABLE)
                .setMessage("%s has yet to receive the project".formatted(site.name())))
        .build();
  }

  /**
   * A forwarded command's record is its last effect, so a node that has it needs no read barrier.
   */
  private Optional<LogState> findLogWithRecord(long projectId, CallRequest request) {
    return request.getOrderedByCommand()
        ? cluster.readStale(
            projectId,
            view ->
                view.requests()
                    .findPosition(request.getAttempt().getRequestId())
                    .map(_ -> view.log().state()))
        : Optional.empty();
  }

  private LogState readLog(long projectId) {
    return cluster.read(projectId, view -> view.log().state());
  }
}
