package dev.legate.testing.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.legate.testing.cluster.TestCluster;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.kohsuke.github.GHEventPayload;
import org.kohsuke.github.GitHub;

/** An HTTP server on loopback that records deliveries. */
public final class WebhookReceiver implements AutoCloseable {
  private final HttpServer server;
  private final List<Received> received = new CopyOnWriteArrayList<>();
  private volatile ToIntFunction<String> responder = _ -> 200;
  private volatile Consumer<Received> listener = _ -> {};

  record Received(Headers headers, String body, int responseStatus) {
    String getGuid() {
      return headers.getFirst("X-GitHub-Delivery");
    }

    String getEvent() {
      return headers.getFirst("X-GitHub-Event");
    }

    /** Parses the body with the library that Jenkins uses. */
    <T extends GHEventPayload> T parseAs(Class<T> type) {
      try {
        return GitHub.offline().parseEventPayload(new StringReader(body), type);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  public WebhookReceiver() throws IOException {
    server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::receive);
    server.start();
  }

  public String getUrl() {
    return "http://127.0.0.1:" + server.getAddress().getPort() + "/github-webhook/";
  }

  /** Sets an action that runs on each delivery before it is answered. */
  void setListener(Consumer<Received> listener) {
    this.listener = listener;
  }

  public void setResponseStatus(int status) {
    setResponder(_ -> status);
  }

  /** Sets the function from a request's body to the status of its response. */
  void setResponder(ToIntFunction<String> responder) {
    this.responder = responder;
  }

  public void clearDeliveries() {
    received.clear();
  }

  /** Waits for {@code count} distinct deliveries that got {@code status}, and returns all such. */
  List<Received> awaitDeliveries(int status, int count) {
    return await()
        .atMost(TestCluster.TIMEOUT)
        .until(() -> listDistinct(status), deliveries -> deliveries.size() >= count);
  }

  public String awaitBodyContaining(String text) {
    return await()
        .atMost(TestCluster.TIMEOUT)
        .until(
            () ->
                received.stream()
                    .map(Received::body)
                    .filter(body -> body.contains(text))
                    .findFirst(),
            Optional::isPresent)
        .orElseThrow();
  }

  /** Returns the new IDs in the accepted push events of {@code ref}, in order of arrival. */
  public List<String> listPushedIds(String ref) {
    return listDistinct(200).stream()
        .filter(delivery -> delivery.getEvent().equals("push"))
        .map(delivery -> delivery.parseAs(GHEventPayload.Push.class))
        .filter(push -> push.getRef().equals(ref))
        .map(GHEventPayload.Push::getHead)
        .toList();
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private List<Received> listDistinct(int status) {
    Set<String> guids = new HashSet<>();
    return received.stream()
        .filter(delivery -> delivery.responseStatus() == status && guids.add(delivery.getGuid()))
        .toList();
  }

  private void receive(HttpExchange exchange) throws IOException {
    try (exchange) {
      String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
      int status = responder.applyAsInt(body);
      Received delivery = new Received(exchange.getRequestHeaders(), body, status);
      listener.accept(delivery);
      received.add(delivery);
      exchange.sendResponseHeaders(status, -1);
    }
  }
}
