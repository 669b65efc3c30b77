package dev.legate.cluster.rpc;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.Message;
import dev.legate.cluster.tls.NodeIdentity;
import dev.legate.cluster.tls.TlsFiles;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal;
import io.grpc.Context;
import io.grpc.Grpc;
import io.grpc.HandlerRegistry;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerMethodDefinition;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves {@link RpcMethod}s on the node's RPC port. Each call runs on its own virtual thread. A
 * {@link RefusedException} from a handler is rethrown at the caller; any other exception reaches it
 * as an {@link RpcException}.
 */
public final class RpcServer implements AutoCloseable {
  static final Duration KEEPALIVE_INTERVAL = Duration.ofSeconds(30);

  private static final Logger logger = LoggerFactory.getLogger(RpcServer.class);
  private static final int MAX_CALLS_PER_CONNECTION = 4096;

  /** Answers one request. */
  @FunctionalInterface
  public interface UnaryHandler<Q, R> {
    R handle(NodeIdentity caller, Q request) throws IOException, InterruptedException;
  }

  /** Serves one streaming call, which completes when the handler returns. */
  @FunctionalInterface
  public interface StreamHandler<Q, R> {
    void handle(NodeIdentity caller, RpcStream<R, Q> stream)
        throws IOException, InterruptedException;
  }

  private interface CallStarter<Q, R> {
    ServerCall.Listener<Q> startCall(NodeIdentity caller, ServerCall<Q, R> call);
  }

  private final String site;
  private final Map<String, ServerMethodDefinition<?, ?>> methods = new ConcurrentHashMap<>();
  private final List<Predicate<NodeIdentity>> membershipChecks = new CopyOnWriteArrayList<>();
  private final Set<String> methodsForNonMembers = ConcurrentHashMap.newKeySet();
  private final AcceptedSockets sockets = new AcceptedSockets();
  private final Server server;

  public RpcServer(String site, InetSocketAddress bindAddress, TlsFiles tls) throws IOException {
    this.site = site;
    NettyServerBuilder builder =
        NettyServerBuilder.forAddress(bindAddress, RpcCredentials.createForServer(tls))
            .directExecutor()
            .fallbackHandlerRegistry(new MethodRegistry())
            .maxInboundMessageSize(RpcMethod.MAX_MESSAGE_BYTES)
            .maxConcurrentCallsPerConnection(MAX_CALLS_PER_CONNECTION)
            .flowControlWindow(RpcChannel.FLOW_CONTROL_WINDOW_BYTES)
            .keepAliveTime(KEEPALIVE_INTERVAL.toSeconds(), SECONDS)
            .permitKeepAliveTime(1, SECONDS)
            .permitKeepAliveWithoutCalls(true);
    Sockets.configureServer(builder, sockets::addSocket);
    server = builder.build();
  }

  public <Q extends Message, R extends Message> void register(
      RpcMethod<Q, R> method, UnaryHandler<Q, R> handler) {
    addMethod(method, (caller, call) -> startUnaryCall(handler, caller, call));
  }

  /**
   * Like {@link #register(RpcMethod, UnaryHandler)}, but a non-member is refused only if {@code
   * nonMemberHandler} has no answer for it.
   */
  public <Q extends Message, R extends Message> void register(
      RpcMethod<Q, R> method,
      UnaryHandler<Q, R> handler,
      UnaryHandler<Q, Optional<R>> nonMemberHandler) {
    register(
        method,
        (caller, request) ->
            isNonMember(caller)
                ? nonMemberHandler
                    .handle(caller, request)
                    .orElseThrow(() ->
                        new RefusedException(Refusal.Code.FORBIDDEN, describeNonMember(caller)))
                : handler.handle(caller, request));
    methodsForNonMembers.add(method.name());
  }

  public <Q extends Message, R extends Message> void registerStream(
      RpcMethod<Q, R> method, StreamHandler<Q, R> handler) {
    addMethod(
        method,
        (caller, call) -> {
          HandlerStream<Q, R> stream = new HandlerStream<>(call, caller.node());
          findLinkSocket(caller, call)
              .ifPresent(socket -> socket.prepareTransfer(/* idle= */ false));
          ServerCall.Listener<Q> listener = stream.start();
          Thread.ofVirtual().name(method.name()).start(() -> runHandler(handler, caller, stream));
          return listener;
        });
  }

  private <Q extends Message, R extends Message> void addMethod(
      RpcMethod<Q, R> method, CallStarter<Q, R> starter) {
    ServerMethodDefinition<Q, R> definition =
        ServerMethodDefinition.create(
            method.descriptor(), (call, headers) -> startCall(method, starter, call));
    checkState(
        methods.putIfAbsent(method.name(), definition) == null,
        "Method %s is already registered",
        method.name());
  }

  /**
   * Refuses every later call from a node for which {@code isNonMember} holds. It must not block.
   */
  public void refuseNonMembers(Predicate<NodeIdentity> isNonMember) {
    membershipChecks.add(isNonMember);
  }

  public void start() throws IOException {
    server.start();
  }

  /** Returns the bound port of a started server. */
  public int getPort() {
    return server.getPort();
  }

  @Override
  public void close() {
    try {
      server.shutdownNow().awaitTermination(5, SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private <Q extends Message, R extends Message> ServerCall.Listener<Q> startCall(
      RpcMethod<Q, R> method, CallStarter<Q, R> starter, ServerCall<Q, R> call) {
    NodeIdentity caller;
    try {
      caller =
          NodeIdentity.ofPeer(
              requireNonNull(call.getAttributes().get(Grpc.TRANSPORT_ATTR_SSL_SESSION)));
    } catch (SSLPeerUnverifiedException e) {
      return rejectCall(call, Status.UNAUTHENTICATED.withDescription(e.getMessage()));
    }
    if (isNonMember(caller) && !methodsForNonMembers.contains(method.name())) {
      return rejectCall(call, Status.PERMISSION_DENIED.withDescription(describeNonMember(caller)));
    }
    if (!method.otherSitesAllowed() && !caller.site().equals(site)) {
      return rejectCall(
          call, Status.PERMISSION_DENIED.withDescription("only for nodes of site " + site));
    }
    return starter.startCall(caller, call);
  }

  private Optional<LinkSocket> findLinkSocket(NodeIdentity caller, ServerCall<?, ?> call) {
    return caller.site().equals(site)
        ? Optional.empty()
        : sockets.findLinkSocket(
            requireNonNull(call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR)));
  }

  private boolean isNonMember(NodeIdentity caller) {
    return membershipChecks.stream().anyMatch(check -> check.test(caller));
  }

  private static String describeNonMember(NodeIdentity caller) {
    return "node %s was removed from site %s or never added"
        .formatted(caller.node(), caller.site());
  }

  /** The handler's thread starts with the request, so it never waits for the transport. */
  private <Q extends Message, R extends Message> ServerCall.Listener<Q> startUnaryCall(
      UnaryHandler<Q, R> handler, NodeIdentity caller, ServerCall<Q, R> call) {
    HandlerStream<Q, R> stream = new HandlerStream<>(call, caller.node());
    Optional<LinkSocket> socket = findLinkSocket(caller, call);
    call.request(2);
    return new ServerCall.Listener<>() {
      private @Nullable Q request;

      @Override
      public void onMessage(Q message) {
        request = message;
        if (socket.isPresent() && message.getSerializedSize() > RpcChannel.MAX_SMALL_BYTES) {
          // Tells a ChannelPool that the connection is free, while the handler is still running.
          stream.sendHeaders();
        }
      }

      @Override
      public void onHalfClose() {
        StreamHandler<Q, R> respond =
            (_, _) -> {
              R response = handler.handle(caller, requireNonNull(request, "request"));
              if (socket.isPresent() && response.getSerializedSize() > RpcChannel.MAX_SMALL_BYTES) {
                socket.get().prepareTransfer(/* idle= */ false);
              }
              stream.writeMessage(response);
            };
        ScopedValue.Carrier served = ScopedValue.where(ServedCall.CONTEXT, Context.current());
        Thread.ofVirtual()
            .name(call.getMethodDescriptor().getFullMethodName())
            .start(() -> served.run(() -> runHandler(respond, caller, stream)));
      }
    };
  }

  private static <Q> ServerCall.Listener<Q> rejectCall(ServerCall<Q, ?> call, Status status) {
    call.close(status, new Metadata());
    return new ServerCall.Listener<>() {};
  }

  private static <Q, R> void runHandler(
      StreamHandler<Q, R> handler, NodeIdentity caller, HandlerStream<Q, R> stream) {
    try {
      handler.handle(caller, stream);
      stream.finishSending();
    } catch (RefusedException e) {
      Metadata trailers = new Metadata();
      trailers.put(BlockingStream.REFUSAL_TRAILER, e.getRefusal());
      stream.abort(Status.FAILED_PRECONDITION, trailers);
    } catch (RpcException | OutcomeUnknownException | InterruptedException e) {
      logger.debug("Call from {} did not complete", caller.node(), e);
      stream.abort(Status.ABORTED.withDescription(e.getMessage()), new Metadata());
    } catch (IOException | RuntimeException e) {
      logger.warn("Call from {} failed", caller.node(), e);
      stream.abort(Status.INTERNAL.withDescription(e.toString()), new Metadata());
    } finally {
      stream.close();
    }
  }

  private final class MethodRegistry extends HandlerRegistry {
    @Override
    public @Nullable ServerMethodDefinition<?, ?> lookupMethod(
        String methodName, @Nullable String authority) {
      return methods.get(methodName);
    }
  }
}
