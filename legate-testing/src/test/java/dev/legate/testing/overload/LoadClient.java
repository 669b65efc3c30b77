package dev.legate.testing.overload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.legate.cli.client.RestClient;
import dev.legate.server.http.Route;
import dev.legate.testing.client.SmartHttpClient;
import dev.legate.testing.client.WebSession;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestUser;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.Map;

/** Calls routes as one user, and discards the responses. */
final class LoadClient implements AutoCloseable {
  /** The status of a response that the server aborted, as it must if it fails after the headers. */
  static final int ABORTED = 499;

  private static final ObjectMapper JSON = new ObjectMapper();

  private final HttpClient http = SmartHttpClient.createHttpClient();
  private final RestClient api;
  private final String cookie;
  private final String csrfToken;

  record Reply(int status, String prefix) {
    /** Returns whether the request was valid: it succeeded, or read until it lacked memory. */
    boolean showsWork() {
      return status < 400 || prefix.contains("has no memory");
    }
  }

  LoadClient(TestNode node, TestUser user) {
    api = node.api(user);
    var session = new WebSession(node.url());
    cookie =
        session
            .post("/login", Map.of("token", user.token()))
            .headers()
            .firstValue("Set-Cookie")
            .orElseThrow()
            .replaceFirst(";.*", "");
    csrfToken = session.readCsrfToken("/projects");
  }

  Reply sendCall(RouteCases.Call call) {
    return sendRequest(createRequest(call));
  }

  Reply sendBytes(String method, String target, String contentType, byte[] body) {
    return sendRequest(
        api.newRequest(target)
            .headers("Content-Type", contentType, "Git-Protocol", "version=2")
            .method(method, BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(body)))
            .build());
  }

  private Reply sendRequest(HttpRequest request) {
    try {
      HttpResponse<InputStream> response = http.send(request, BodyHandlers.ofInputStream());
      try (InputStream body = response.body()) {
        String prefix = new String(body.readNBytes(300), UTF_8);
        body.transferTo(OutputStream.nullOutputStream());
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

  private HttpRequest createRequest(RouteCases.Call call) {
    String method = call.route().method().name();
    String body =
        call.route().client() == Route.Client.BROWSER
            ? call.body().entrySet().stream()
                .map(field -> field.getKey() + "=" + RestClient.encode(field.getValue().toString()))
                .collect(joining("&"))
            : JSON.valueToTree(call.body()).toString();
    return api.newRequest(call.target())
        .setHeader("Accept", "application/vnd.github." + call.accept())
        .headers("Cookie", cookie, "X-CSRF-Token", csrfToken, "X-Requested-With", "fetch")
        .method(
            method, method.equals("GET") ? BodyPublishers.noBody() : BodyPublishers.ofString(body))
        .build();
  }
}
