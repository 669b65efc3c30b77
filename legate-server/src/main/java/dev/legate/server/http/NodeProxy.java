package dev.legate.server.http;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSortedSet;
import com.google.protobuf.ByteString;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.rpc.RpcException;
import dev.legate.cluster.rpc.RpcMethod;
import dev.legate.cluster.rpc.RpcStream;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.server.proto.ProxyHeader;
import dev.legate.server.proto.ProxyRequestPart;
import dev.legate.server.proto.ProxyResponsePart;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;

/**
 * Passes a request for a project to a node that holds it. The request travels over the mutually
 * authenticated RPC port, so nodes need neither each other's HTTP addresses nor their certificates.
 */
final class NodeProxy {
  static final RpcMethod<ProxyRequestPart, ProxyResponsePart> METHOD =
      RpcMethod.streaming(
          "legate.Http/Proxy",
          ProxyRequestPart.getDefaultInstance(),
          ProxyResponsePart.getDefaultInstance());
  static final int CHUNK_BYTES = 64 << 10;

  /** Headers that describe one connection and not the message. */
  static final ImmutableSortedSet<String> CONNECTION_HEADERS =
      ImmutableSortedSet.orderedBy(String.CASE_INSENSITIVE_ORDER)
          .add(
              "Connection",
              "Content-Length",
              "Date",
              "Expect",
              "Host",
              "HTTP2-Settings",
              "Keep-Alive",
              "TE",
              "Transfer-Encoding",
              "Upgrade")
          .build();

  /** Silence after which the next holder is tried. Nothing has been executed by then. */
  private static final Duration INVITATION_TIMEOUT = Duration.ofSeconds(1);

  private final SiteCluster cluster;
  private final Duration idleTimeout;

  NodeProxy(SiteCluster cluster, Duration idleTimeout) {
    this.cluster = cluster;
    this.idleTimeout = idleTimeout;
  }

  /**
   * Has another node serve {@code request} and returns true, unless this node holds the project.
   */
  boolean forwardUnlessLocal(RequestContext request, boolean isWrite) throws IOException {
    return ProjectHolders.forwardUnlessLocal(
        cluster, request.access(), node -> tryForward(node, request, isWrite));
  }

  /** Returns false, with the request unread and unexecuted, if {@code node} does not take it. */
  private boolean tryForward(String node, RequestContext request, boolean isWrite)
      throws IOException {
    try (RpcStream<ProxyRequestPart, ProxyResponsePart> stream =
        cluster.getChannel(node, "http").openStream(METHOD)) {
      try {
        stream.send(createHead(request), INVITATION_TIMEOUT);
        if (stream.receive(INVITATION_TIMEOUT) == null) {
          return false;
        }
      } catch (RpcException e) {
        return false;
      }
      sendBody(request.http().req().getInputStream(), stream);
      copyResponse(stream, request.http().res());
      return true;
    } catch (RpcException e) {
      String message = "node %s failed while it served the request".formatted(node);
      throw isWrite
          ? new OutcomeUnknownException("outcome unknown: " + message, e)
          : new RefusedException(Code.UNAVAILABLE, message);
    }
  }

  private static ProxyRequestPart createHead(RequestContext request) {
    HttpServletRequest http = request.http().req();
    ProxyRequestPart.Builder head =
        ProxyRequestPart.newBuilder()
            .setProjectId(request.access().projectId())
            .setMethod(http.getMethod())
            .setTarget(
                http.getRequestURI()
                    + (http.getQueryString() == null ? "" : "?" + http.getQueryString()))
            .setHasBody(
                http.getContentLengthLong() > 0 || http.getHeader("Transfer-Encoding") != null)
            .setTraceId(request.traceId())
            .setClientAddress(request.clientAddress())
            .setStartsConnection(request.startsConnection())
            .setBaseUrl(request.baseUrl());
    for (String name : Collections.list(http.getHeaderNames())) {
      if (!CONNECTION_HEADERS.contains(name)) {
        for (String value : Collections.list(http.getHeaders(name))) {
          head.addHeaders(ProxyHeader.newBuilder().setName(name).setValue(value));
        }
      }
    }
    return head.build();
  }

  private void sendBody(InputStream body, RpcStream<ProxyRequestPart, ProxyResponsePart> stream)
      throws IOException {
    stream.send(ProxyRequestPart.getDefaultInstance(), idleTimeout);
    byte[] buffer = new byte[CHUNK_BYTES];
    for (int count = body.read(buffer); count >= 0; count = body.read(buffer)) {
      stream.send(
          ProxyRequestPart.newBuilder().setContent(ByteString.copyFrom(buffer, 0, count)).build(),
          idleTimeout);
    }
    stream.finishSending();
  }

  private void copyResponse(
      RpcStream<ProxyRequestPart, ProxyResponsePart> stream, HttpServletResponse response)
      throws IOException {
    ProxyResponsePart head = requireNonNull(stream.receive(idleTimeout), "response head");
    response.setStatus(head.getStatus());
    Set<String> seenNames = new HashSet<>();
    for (ProxyHeader header : head.getHeadersList()) {
      if (seenNames.add(header.getName())) {
        response.setHeader(header.getName(), header.getValue());
      } else {
        response.addHeader(header.getName(), header.getValue());
      }
    }
    for (ProxyResponsePart part = head; part != null; part = stream.receive(idleTimeout)) {
      part.getContent().writeTo(response.getOutputStream());
    }
  }
}
