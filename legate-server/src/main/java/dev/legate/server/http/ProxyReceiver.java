package dev.legate.server.http;

import com.google.common.base.Suppliers;
import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.escape.Escaper;
import com.google.common.net.PercentEscaper;
import com.google.protobuf.ByteString;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.rpc.RpcStream;
import dev.legate.server.proto.ProxyHeader;
import dev.legate.server.proto.ProxyRequestPart;
import dev.legate.server.proto.ProxyResponsePart;
import jakarta.servlet.http.HttpServletRequest;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.Iterator;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves the requests of other nodes' {@link NodeProxy} by replaying them on a loopback port. */
final class ProxyReceiver {
  static final String LOOPBACK_HOST = "127.0.0.1";

  /** Carries an unguessable key into {@link #origins}, so that no client can claim an origin. */
  private static final String ORIGIN_HEADER = "X-Legate-Origin";

  /** Browsers send characters such as "|" unescaped, which {@link URI} rejects. */
  private static final Escaper TARGET_ESCAPER =
      new PercentEscaper("-._~!$&'()*+,;=:@/?%", /* plusForSpace= */ false);

  private final SiteCluster cluster;
  private final Duration idleTimeout;
  private final Map<String, RequestOrigin> origins = new ConcurrentHashMap<>();
  private final Supplier<HttpClient> client = Suppliers.memoize(ProxyReceiver::createClient);
  private volatile int loopbackPort;

  ProxyReceiver(SiteCluster cluster, Duration idleTimeout) {
    this.cluster = cluster;
    this.idleTimeout = idleTimeout;
  }

  void startAccepting(int loopbackPort) {
    this.loopbackPort = loopbackPort;
  }

  void stopAccepting() {
    loopbackPort = 0;
  }

  /** Returns the origin of a request that this receiver is replaying. */
  Optional<RequestOrigin> findOrigin(HttpServletRequest request) {
    return Optional.ofNullable(request.getHeader(ORIGIN_HEADER)).map(origins::get);
  }

  void receive(RpcStream<ProxyResponsePart, ProxyRequestPart> stream)
      throws IOException, InterruptedException {
    ProxyRequestPart head = stream.receive(idleTimeout);
    int port = loopbackPort;
    if (head == null || port == 0 || !cluster.isLocal(head.getProjectId())) {
      return;
    }
    // The confirmation proves that the sender has not given up and passed the request elsewhere.
    stream.send(ProxyResponsePart.getDefaultInstance(), idleTimeout);
    if (stream.receive(idleTimeout) == null) {
      return;
    }
    String originKey = UUID.randomUUID().toString();
    origins.put(
        originKey,
        new RequestOrigin(
            head.getTraceId(),
            head.getClientAddress(),
            head.getBaseUrl(),
            head.getStartsConnection(),
            /* proxied= */ true));
    try {
      URI uri =
          URI.create(
              "http://%s:%d%s"
                  .formatted(LOOPBACK_HOST, port, TARGET_ESCAPER.escape(head.getTarget())));
      HttpRequest.Builder request =
          HttpRequest.newBuilder(uri)
              .method(
                  head.getMethod(),
                  head.getHasBody()
                      ? BodyPublishers.ofInputStream(() -> openBody(stream))
                      : BodyPublishers.noBody());
      head.getHeadersList().forEach(header -> request.header(header.getName(), header.getValue()));
      sendResponse(
          client
              .get()
              .send(
                  request.setHeader(ORIGIN_HEADER, originKey).build(),
                  BodyHandlers.ofInputStream()),
          stream);
    } finally {
      origins.remove(originKey);
    }
  }

  private InputStream openBody(RpcStream<ProxyResponsePart, ProxyRequestPart> stream) {
    Iterator<InputStream> chunks =
        new AbstractIterator<>() {
          @Override
          protected @Nullable InputStream computeNext() {
            ProxyRequestPart part = stream.receive(idleTimeout);
            return part == null ? endOfData() : part.getContent().newInput();
          }
        };
    return new SequenceInputStream(Iterators.asEnumeration(chunks));
  }

  private void sendResponse(
      HttpResponse<InputStream> response, RpcStream<ProxyResponsePart, ProxyRequestPart> stream)
      throws IOException {
    try (InputStream body = response.body()) {
      ProxyResponsePart.Builder head =
          ProxyResponsePart.newBuilder().setStatus(response.statusCode());
      response
          .headers()
          .map()
          .forEach((name, values) -> {
            // A handler that closes its connection means the client's.
            if (!NodeProxy.CONNECTION_HEADERS.contains(name)
                || name.equalsIgnoreCase("Connection")) {
              values.forEach(
                  value -> head.addHeaders(ProxyHeader.newBuilder().setName(name).setValue(value)));
            }
          });
      stream.send(head.build(), idleTimeout);
      byte[] buffer = new byte[NodeProxy.CHUNK_BYTES];
      for (int count = body.read(buffer); count >= 0; count = body.read(buffer)) {
        stream.send(
            ProxyResponsePart.newBuilder()
                .setContent(ByteString.copyFrom(buffer, 0, count))
                .build(),
            idleTimeout);
      }
    }
  }

  private static HttpClient createClient() {
    return HttpClient.newBuilder()
        .version(HttpClient.Version.HTTP_1_1)
        .proxy(HttpClient.Builder.NO_PROXY)
        .executor(Executors.newVirtualThreadPerTaskExecutor())
        .build();
  }
}
