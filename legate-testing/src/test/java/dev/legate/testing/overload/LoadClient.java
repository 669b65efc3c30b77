package dev.legate.testing.overload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Suppliers;
import com.google.common.io.ByteStreams;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cli.client.RestClient;
import dev.legate.server.http.Route;
import dev.legate.testing.client.SmartHttpClient;
import dev.legate.testing.client.WebSession;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestUser;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Gatherers;

/** Calls routes as one user, and discards the responses. */
final class LoadClient implements AutoCloseable {
  /** The status of a response that the server aborted, as it must if it fails after the headers. */
  static final int ABORTED = 499;

  private static final int CLIENT_COUNT = Integer.getInteger("overload.clients", 16);
  private static final int PARTIAL_READ_BYTES = 1 << 20;
  private static final ObjectMapper JSON = new ObjectMapper();

  private final HttpClient http = SmartHttpClient.createHttpClient();
  private final RestClient api;
  private final Supplier<List<String>> sessionHeaders;

  record Reply(int status, String prefix) {
    boolean isTransientFailure() {
      return status == 429 || status == 503 || prefix.contains("has no memory");
    }
  }

  LoadClient(TestNode node, TestUser user) {
    api = node.api(user);
    sessionHeaders = Suppliers.memoize(() -> signIn(node, user));
  }

  @CanIgnoreReturnValue
  static <T> List<T> runClients(Supplier<T> client) {
    return runConcurrently(CLIENT_COUNT, client);
  }

  @CanIgnoreReturnValue
  static <T> List<T> runConcurrently(int count, Supplier<T> client) {
    return Collections.nCopies(count, client).stream()
        .gather(Gatherers.mapConcurrent(count, Supplier::get))
        .toList();
  }

  /** All clients but one disconnect from a long response once it is well under way. */
  List<Reply> sendCall(RouteCases.Call call, boolean concurrently) {
    HttpRequest request = createRequest(call);
    AtomicLong maxBytes = new AtomicLong(Long.MAX_VALUE);
    return runConcurrently(
        concurrently ? CLIENT_COUNT : 1,
        () -> sendRequest(request, () -> maxBytes.getAndSet(PARTIAL_READ_BYTES)));
  }

  Reply sendBytes(String method, String target, String contentType, byte[] body) {
    return sendRequest(
        api.newRequest(target)
            .headers("Content-Type", contentType, "Git-Protocol", "version=2")
            .method(method, BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(body)))
            .build(),
        () -> Long.MAX_VALUE);
  }

  private Reply sendRequest(HttpRequest request, LongSupplier maxBytes) {
    try {
      HttpResponse<InputStream> response = http.send(request, BodyHandlers.ofInputStream());
      try (InputStream body = response.body()) {
        String prefix = new String(body.readNBytes(300), UTF_8);
        if (response.statusCode() < 400) {
          ByteStreams.exhaust(ByteStreams.limit(body, maxBytes.getAsLong()));
        } else {
          ByteStreams.exhaust(body);
        }
        return new Reply(response.statusCode(), prefix);
      }
    } catch (IOException e) {
      return new Reply(ABORTED, e.toString());
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public void close() {
    http.shutdownNow();
  }

  /** Returns the names and values of the headers of a new session. */
  private static List<String> signIn(TestNode node, TestUser user) {
    var session = new WebSession(node.url());
    String cookie =
        session
            .post("/login", Map.of("token", user.token()))
            .headers()
            .firstValue("Set-Cookie")
            .orElseThrow()
            .replaceFirst(";.*", "");
    return List.of(
        "Cookie",
        cookie,
        "X-CSRF-Token",
        session.readCsrfToken("/projects"),
        "X-Requested-With",
        "fetch");
  }

  private HttpRequest createRequest(RouteCases.Call call) {
    Route route = call.route();
    HttpRequest.Builder request =
        api.newRequest(call.target())
            .setHeader("Accept", "application/vnd.github." + call.accept());
    if (route.client() == Route.Client.BROWSER) {
      request.headers(sessionHeaders.get().toArray(String[]::new));
    } else if (route.path().endsWith("-pack")) {
      request.setHeader(
          "Content-Type", route.path().replaceFirst(".*/", "application/x-") + "-request");
    }
    String method = route.method().name();
    return request
        .method(
            method,
            method.equals("GET")
                ? BodyPublishers.noBody()
                : BodyPublishers.ofString(encodeBody(call)))
        .build();
  }

  private static String encodeBody(RouteCases.Call call) {
    if (!(call.body() instanceof Map<?, ?> fields)) {
      return call.body().toString();
    }
    return call.route().client() == Route.Client.BROWSER
        ? fields.entrySet().stream()
            .map(field -> field.getKey() + "=" + RestClient.encode(field.getValue().toString()))
            .collect(joining("&"))
        : JSON.valueToTree(fields).toString();
  }
}
