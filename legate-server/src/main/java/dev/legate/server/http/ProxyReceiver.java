package dev.legate.server.http;

import dev.legate.cluster.SitePlacement;
import dev.legate.cluster.rpc.RpcStream;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.federation.failover.PrimaryRelay;
import dev.legate.federation.proto.RelayOutcome;
import dev.legate.server.proto.ProxyRequestHead;
import dev.legate.server.proto.ProxyRequestPart;
import dev.legate.server.proto.ProxyResponsePart;
import jakarta.servlet.http.HttpServletRequest;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpHeaderValue;
import org.eclipse.jetty.http.HttpURI;
import org.eclipse.jetty.http.MetaData;
import org.eclipse.jetty.server.ConnectionMetaData;
import org.eclipse.jetty.server.Connector;
import org.eclipse.jetty.server.HttpChannel;
import org.eclipse.jetty.util.component.Graceful;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the requests of other nodes' {@link NodeProxy}, running Jetty on the call's thread. */
final class ProxyReceiver {
  private static final Logger logger = LoggerFactory.getLogger(ProxyReceiver.class);
  private static final String ORIGIN_ATTRIBUTE = RequestOrigin.class.getName();

  private final SitePlacement cluster;
  private final Duration idleTimeout;
  private final AtomicInteger activeCount = new AtomicInteger();
  private final Graceful.Shutdown shutdown =
      new Graceful.Shutdown(ProxyReceiver.class) {
        @Override
        public boolean isShutdownDone() {
          return activeCount.get() == 0;
        }
      };
  private volatile @Nullable ConnectionMetaData connection;

  ProxyReceiver(SitePlacement cluster, Duration idleTimeout) {
    this.cluster = cluster;
    this.idleTimeout = idleTimeout;
  }

  /** Returns the origin of a request that another node has passed to this one. */
  static Optional<RequestOrigin> findOrigin(HttpServletRequest request) {
    return Optional.ofNullable((RequestOrigin) request.getAttribute(ORIGIN_ATTRIBUTE));
  }

  void startAccepting(Connector connector) {
    // A stopping server waits for its graceful beans.
    connector.getServer().addBean(shutdown);
    connection = new ProxyConnection(connector);
  }

  void stopAccepting() {
    connection = null;
  }

  /** Serves requests until one is declined or fails. */
  void receive(RpcStream<ProxyResponsePart, ProxyRequestPart> stream) {
    Duration timeout = ProxyStreamPool.MAX_IDLE_TIME.plus(idleTimeout);
    for (ProxyRequestPart part = stream.receive(timeout);
        part != null;
        part = stream.receive(timeout)) {
      if (part.getPing() && connection != null) {
        stream.send(ProxyResponsePart.getDefaultInstance(), idleTimeout);
      } else if (part.getPing() || !tryServe(part, stream, Optional.empty())) {
        return;
      }
    }
  }

  /** Serves one request of a {@link PrimaryProxy}, on any node. */
  void receiveFromReplica(
      PrimaryRelay relay, String replica, RpcStream<ProxyResponsePart, ProxyRequestPart> stream) {
    ProxyRequestPart part = stream.receive(idleTimeout);
    if (part == null) {
      return;
    }
    Supplier<RelayOutcome> outcome;
    try {
      outcome = relay.beginRequest(replica, part.getHead().getProjectId());
    } catch (RefusedException | OutcomeUnknownException e) {
      logger.debug("Declined a request of {}", replica, e);
      return;
    }
    var _ = tryServe(part, stream, Optional.of(outcome));
  }

  /** {@code outcome} is present for a request of another site. */
  private boolean tryServe(
      ProxyRequestPart firstPart,
      RpcStream<ProxyResponsePart, ProxyRequestPart> stream,
      Optional<Supplier<RelayOutcome>> outcome) {
    boolean fromOtherSite = outcome.isPresent();
    activeCount.incrementAndGet();
    try {
      ConnectionMetaData current = connection;
      ProxyRequestHead head = firstPart.getHead();
      if (current == null
          || !(fromOtherSite
              || ProjectHolders.confirmLocal(
                  cluster, head.getProjectId(), NodeProxy.isFetch(head.getTarget())))) {
        return false;
      }
      if (!firstPart.getLast()) {
        stream.send(ProxyResponsePart.getDefaultInstance(), idleTimeout);
      }
      ProxyHttpStream httpStream =
          new ProxyHttpStream(
              firstPart,
              stream,
              idleTimeout,
              last -> {
                last.setReusable(connection != null);
                outcome.map(Supplier::get).ifPresent(last::setOutcome);
              });
      HttpChannel channel = new HttpChannel.DefaultFactory().newHttpChannel(current);
      channel.setHttpStream(httpStream);
      channel.initialize();
      Runnable handler = channel.onRequest(toMetaData(head, current));
      channel.getRequest().setAttribute(ORIGIN_ATTRIBUTE, toOrigin(head, fromOtherSite));
      handler.run();
      httpStream.finishExchange();
      return true;
    } finally {
      activeCount.decrementAndGet();
      shutdown.check();
    }
  }

  private static MetaData.Request toMetaData(ProxyRequestHead head, ConnectionMetaData connection) {
    HttpFields.Mutable headers = HttpFields.build();
    head.getHeadersList().forEach(header -> headers.add(header.getName(), header.getValue()));
    // A further proxy would take a request without either header for one without a body.
    if (head.getContentLength() < 0) {
      headers.put(HttpHeader.TRANSFER_ENCODING, HttpHeaderValue.CHUNKED);
    }
    return new MetaData.Request(
        head.getMethod(),
        // Handlers take the site's URL from the origin.
        HttpURI.build("http://localhost").pathQuery(head.getTarget()),
        connection.getHttpVersion(),
        headers,
        head.getContentLength());
  }

  private static RequestOrigin toOrigin(ProxyRequestHead head, boolean fromOtherSite) {
    return new RequestOrigin(
        head.getTraceId(),
        head.getClientAddress(),
        head.getBaseUrl(),
        /* proxied= */ true,
        head.getAttempt(),
        fromOtherSite,
        head.hasUser() ? Optional.of(head.getUser()) : Optional.empty());
  }
}
