package dev.legate.server.http;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.cluster.rpc.RpcException;
import dev.legate.cluster.rpc.RpcStream;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.federation.proto.RelayOutcome;
import dev.legate.server.auth.Principal;
import dev.legate.server.auth.TokenScope;
import dev.legate.server.proto.ProxyAttempt;
import dev.legate.server.proto.ProxyHeader;
import dev.legate.server.proto.ProxyRequestHead;
import dev.legate.server.proto.ProxyRequestPart;
import dev.legate.server.proto.ProxyResponsePart;
import dev.legate.server.proto.RelayedUser;
import dev.legate.storage.admission.Reservation;
import dev.legate.storage.io.Spool;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends a client's request to another node, and that node's response to the client. */
final class ProxyExchange implements AutoCloseable {
  private static final Duration HEALTH_CHECK_INTERVAL = Duration.ofMillis(100);

  private final RequestContext request;
  private final long projectId;
  private final boolean isDownload;
  private final Duration idleTimeout;
  private final Supplier<Spool> spools;
  private final int windowBytes;
  private final Reservation window;
  private volatile ProxyAttempt attempt;
  private volatile @Nullable ReplayableInput streamedBody;
  private volatile boolean hasCopiedContent;
  private @Nullable ProxyRequestPart firstPart;
  private boolean streamReusable;
  private Optional<RelayedUser> user;
  private Consumer<RelayOutcome> beforeLastPart = _ -> {};
  private Runnable beforeStoredOutcome = () -> {};

  ProxyExchange(
      RequestContext request,
      Route route,
      long projectId,
      Duration idleTimeout,
      Supplier<Spool> spools,
      int windowBytes) {
    this.request = request;
    this.spools = spools;
    this.projectId = projectId;
    isDownload = route.isDownload();
    attempt = isDownload ? ProxyAttempt.ONLY_ATTEMPT : ProxyAttempt.FIRST_ATTEMPT;
    if (request.getProxyAttempt() == ProxyAttempt.SECOND_ATTEMPT) {
      attempt = ProxyAttempt.SECOND_ATTEMPT;
    }
    user = request.findRelayedUser();
    this.idleTimeout = idleTimeout;
    this.windowBytes = windowBytes;
    // The receiver fills the stream's window unasked, so the request must not be sent without it.
    window = request.task().newReservation().add(windowBytes);
  }

  /** Names the user to the receiver, and delays the response's end by {@code beforeLastPart}. */
  void targetPrimary(String site, Consumer<RelayOutcome> beforeLastPart) {
    this.beforeLastPart = beforeLastPart;
    Principal principal = request.principal();
    user =
        Optional.of(
            RelayedUser.newBuilder()
                .setSite(site)
                .setSshBaseUrl(request.sshBaseUrl())
                .setId(principal.id())
                .setCredential(principal.credential())
                .addAllScopes(principal.scopes().stream().map(TokenScope::toString).toList())
                .build());
  }

  /** Runs {@code action} before the client gets an outcome that only the receiver's site stores. */
  void runBeforeStoredOutcome(Runnable action) {
    beforeStoredOutcome = action;
  }

  /** Returns whether only this exchange still has the body, so that no local handler can run. */
  boolean hasReadBody() {
    return streamedBody != null || (firstPart != null && !firstPart.getContent().isEmpty());
  }

  boolean isSecondAttempt() {
    return attempt == ProxyAttempt.SECOND_ATTEMPT;
  }

  /** Returns whether another node could take over a write. Any thread may call it. */
  boolean canFailOver() {
    ReplayableInput body = streamedBody;
    return attempt == ProxyAttempt.FIRST_ATTEMPT
        && !hasCopiedContent
        && (body == null || body.isReplayable());
  }

  void beginSecondAttempt() {
    attempt = ProxyAttempt.SECOND_ATTEMPT;
    ProxyRequestPart.Builder part = requireNonNull(firstPart).toBuilder();
    part.getHeadBuilder().setAttempt(attempt);
    firstPart = part.build();
  }

  @Override
  public void close() {
    window.close();
    ReplayableInput body = streamedBody;
    if (body != null) {
      body.close();
    }
  }

  boolean isStreamReusable() {
    return streamReusable;
  }

  /**
   * Returns false if the request has had no effect, and can be sent to another node.
   *
   * @throws RpcException if the node failed after it may have begun to execute the request
   */
  boolean trySend(RpcStream<ProxyRequestPart, ProxyResponsePart> stream, BooleanSupplier nodeHealth)
      throws IOException {
    // A download leaves a failing node only once, so that a starved site still completes it.
    boolean mayLeaveNode = isDownload && firstPart == null && nodeHealth.getAsBoolean();
    if (firstPart == null) {
      firstPart = readFirstPart();
    }
    boolean sent = false;
    ProxyResponsePart reply;
    try {
      if (!isDownload) {
        request.task().beginWrite();
      }
      stream.send(firstPart, idleTimeout);
      sent = true;
      if (mayLeaveNode && !awaitReplyWhileHealthy(stream, nodeHealth)) {
        return false;
      }
      reply = stream.receive(idleTimeout);
    } catch (RpcException e) {
      if (sent && !isDownload) {
        throw e;
      }
      return false;
    }
    if (reply == null) {
      return false;
    }
    if (!firstPart.getLast()) {
      sendBody(stream);
      reply = receivePart(stream);
    }
    copyResponsePart(reply);
    while (!reply.getLast()) {
      reply = receivePart(stream);
      copyResponsePart(reply);
    }
    return true;
  }

  private boolean awaitReplyWhileHealthy(RpcStream<?, ?> stream, BooleanSupplier nodeHealth) {
    Deadline deadline = Deadline.after(idleTimeout);
    while (!stream.awaitInput(HEALTH_CHECK_INTERVAL)) {
      if (!nodeHealth.getAsBoolean() || deadline.isExpired()) {
        return false;
      }
    }
    return true;
  }

  /** Returns the head, with the body if that is known to be small. */
  private ProxyRequestPart readFirstPart() throws IOException {
    HttpServletRequest http = request.http().req();
    long length =
        http.getHeader("Transfer-Encoding") == null ? Math.max(0, http.getContentLengthLong()) : -1;
    ProxyRequestHead.Builder head =
        ProxyRequestHead.newBuilder()
            .setProjectId(projectId)
            .setMethod(http.getMethod())
            .setTarget(NodeProxy.formatTarget(http))
            .setContentLength(length)
            .setAttempt(attempt)
            .setTraceId(request.traceId())
            .setClientAddress(request.clientAddress())
            .setBaseUrl(request.baseUrl());
    user.ifPresent(head::setUser);
    for (String name : Collections.list(http.getHeaderNames())) {
      if (!NodeProxy.CONNECTION_HEADERS.contains(name)) {
        for (String value : Collections.list(http.getHeaders(name))) {
          head.addHeaders(ProxyHeader.newBuilder().setName(name).setValue(value));
        }
      }
    }
    ProxyRequestPart.Builder part = ProxyRequestPart.newBuilder().setHead(head);
    if (length >= 0 && length <= NodeProxy.CHUNK_BYTES) {
      part.setLast(true)
          .setContent(
              UnsafeByteOperations.unsafeWrap(request.openBodyForProxy().readNBytes((int) length)));
    } else {
      // The buffer of the spool.
      request.task().newReservation().add(NodeProxy.CHUNK_BYTES);
    }
    return part.build();
  }

  private void sendBody(RpcStream<ProxyRequestPart, ProxyResponsePart> stream) throws IOException {
    ReplayableInput input = streamedBody;
    if (input == null) {
      input = new ReplayableInput(request.openBodyForProxy(), spools.get());
      streamedBody = input;
    }
    InputStream body = input.openStream();
    byte[] buffer = new byte[NodeProxy.CHUNK_BYTES];
    int unmarkedBytes = 0;
    boolean acknowledgementPending = false;
    for (int count = body.read(buffer); count >= 0; count = body.read(buffer)) {
      ProxyRequestPart.Builder part =
          ProxyRequestPart.newBuilder().setContent(ByteString.copyFrom(buffer, 0, count));
      unmarkedBytes += count;
      if (unmarkedBytes >= windowBytes) {
        if (acknowledgementPending) {
          awaitAcknowledgement(stream);
        }
        part.setNeedsAcknowledgement(true);
        acknowledgementPending = true;
        unmarkedBytes = 0;
      }
      stream.send(part.build(), idleTimeout);
    }
    stream.send(ProxyRequestPart.newBuilder().setLast(true).build(), idleTimeout);
  }

  /** A handler can start its response before it has read the request. */
  private void awaitAcknowledgement(RpcStream<ProxyRequestPart, ProxyResponsePart> stream)
      throws IOException {
    for (ProxyResponsePart part = receivePart(stream);
        !part.getAcknowledgement();
        part = receivePart(stream)) {
      copyResponsePart(part);
    }
  }

  private void copyResponsePart(ProxyResponsePart part) throws IOException {
    if (part.getAcknowledgement()) {
      return;
    }
    if (part.getHeadersList().stream()
        .anyMatch(header -> RefusedKeys.marksStoredOutcome(header.getName()))) {
      beforeStoredOutcome.run();
    }
    if (part.getLast()) {
      beforeLastPart.accept(part.getOutcome());
    }
    HttpServletResponse response = request.http().res();
    if (part.getStatus() != 0 && !response.isCommitted()) {
      copyResponseHead(part, response);
    } else if (part.getStatus() != 0 && part.getStatus() != response.getStatus()) {
      // A push can send its status before it writes.
      throw new OutcomeUnknownException("the second attempt ended with status " + part.getStatus());
    }
    if (ProjectHolders.isResponseContent(part.getContent())) {
      hasCopiedContent = true;
    }
    streamReusable = part.getReusable();
    OutputStream client = request.openBinaryResponse();
    part.getContent().writeTo(client);
    if (!part.getLast()) {
      // The handler flushed, or filled its buffer.
      client.flush();
    }
  }

  private static void copyResponseHead(ProxyResponsePart head, HttpServletResponse response) {
    response.setStatus(head.getStatus());
    Set<String> seenNames = new HashSet<>();
    for (ProxyHeader header : head.getHeadersList()) {
      if (seenNames.add(header.getName())) {
        response.setHeader(header.getName(), header.getValue());
      } else {
        response.addHeader(header.getName(), header.getValue());
      }
    }
  }

  private ProxyResponsePart receivePart(RpcStream<ProxyRequestPart, ProxyResponsePart> stream) {
    return requireNonNull(stream.receive(idleTimeout), "The response lacks its last part");
  }
}
