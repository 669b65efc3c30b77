package dev.legate.testing.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A GitHub API on loopback. Its lists have pages of two items, whatever the client asks for. */
final class GitHubMock implements AutoCloseable {
  static final String TOKEN = "old-token";

  private static final int PAGE_SIZE = 2;
  private static final Pattern LIST_PATH =
      Pattern.compile(
          ".*/(?:comments|reviews|events|issues|teams|collaborators|branches|rulesets)");
  private static final JsonMapper JSON = new JsonMapper();

  private final HttpServer server;
  private final Map<String, JsonNode> bodiesByPath = new ConcurrentHashMap<>();
  private final Map<String, Queue<Failure>> failuresByPath = new ConcurrentHashMap<>();
  private final List<String> requestedPaths = new CopyOnWriteArrayList<>();

  private record Failure(int status, Map<String, String> headers) {}

  GitHubMock() throws IOException {
    server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/api/v3", this::answer);
    server.start();
  }

  String getUrl() {
    return "http://127.0.0.1:%d/api/v3".formatted(server.getAddress().getPort());
  }

  /** {@code json} has single quotes for double ones. */
  void putBody(String path, String json) throws IOException {
    bodiesByPath.put(path, JSON.readTree(json.replace('\'', '"')));
  }

  void failOnce(String path, int status, Map<String, String> headers) {
    failuresByPath
        .computeIfAbsent(path, _ -> new ConcurrentLinkedQueue<>())
        .add(new Failure(status, headers));
  }

  List<String> getRequestedPaths() {
    return requestedPaths;
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void answer(HttpExchange exchange) throws IOException {
    try (exchange) {
      String path = exchange.getRequestURI().getPath().substring("/api/v3".length());
      requestedPaths.add(path);
      Failure failure = failuresByPath.getOrDefault(path, new ArrayDeque<>()).poll();
      JsonNode body =
          bodiesByPath.getOrDefault(
              path, LIST_PATH.matcher(path).matches() ? JSON.createArrayNode() : null);
      if (!("Bearer " + TOKEN).equals(exchange.getRequestHeaders().getFirst("Authorization"))) {
        respond(exchange, 401, Map.of("message", "Bad credentials"));
      } else if (failure != null) {
        failure.headers().forEach(exchange.getResponseHeaders()::add);
        respond(exchange, failure.status(), Map.of("message", "Failure"));
      } else if (body == null) {
        respond(exchange, 404, Map.of("message", "Not Found"));
      } else {
        respond(exchange, 200, body.isArray() ? selectPage(exchange, path, body) : body);
      }
    }
  }

  private List<JsonNode> selectPage(HttpExchange exchange, String path, JsonNode items) {
    Matcher parameter =
        Pattern.compile("\\bpage=(\\d+)")
            .matcher(String.valueOf(exchange.getRequestURI().getQuery()));
    int page = parameter.find() ? Integer.parseInt(parameter.group(1)) : 1;
    if (page * PAGE_SIZE < items.size()) {
      exchange
          .getResponseHeaders()
          .add(
              "Link",
              "<%s%s?page=1>; rel=\"first\", <%1$s%2$s?page=%d>; rel=\"next\""
                  .formatted(getUrl(), path, page + 1));
    }
    return items.valueStream().skip((page - 1L) * PAGE_SIZE).limit(PAGE_SIZE).toList();
  }

  private static void respond(HttpExchange exchange, int status, Object body) throws IOException {
    byte[] bytes = JSON.writeValueAsString(body).getBytes(UTF_8);
    exchange.getResponseHeaders().add("Content-Type", "application/json");
    exchange.sendResponseHeaders(status, bytes.length);
    exchange.getResponseBody().write(bytes);
  }
}
