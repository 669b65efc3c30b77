package dev.legate.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.legate.cli.catalog.ProjectName;
import dev.legate.cli.client.RestClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExportCommandTest {
  @Test
  void entryThatShiftsToTheNextPageIsWrittenOnce(@TempDir Path directory) throws IOException {
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0),
            0,
            "/",
            ExportCommandTest::sendOverlappingPage);
    server.start();
    Path file = directory.resolve("reviews.json");
    try {
      URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());

      assertThat(
              ExportCommand.writeReviews(
                  new RestClient(url, "token"), new ProjectName("acme", "app"), file))
          .isEqualTo(3);
    } finally {
      server.stop(0);
    }

    JsonNode reviews = new ObjectMapper().readTree(file.toFile());
    assertThat(reviews).map(review -> review.path("number").asInt()).containsExactly(1, 2, 3);
    assertThat(reviews.path(0).path("comments").findValuesAsText("id"))
        .containsExactly("1", "2", "3");
  }

  private static void sendOverlappingPage(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath();
    String page = "[{\"id\": %1$d, \"number\": %1$d}, {\"id\": %2$d, \"number\": %2$d}]";
    if (path.endsWith("/aliases") || path.endsWith("/revisions")) {
      page = "[]";
    } else if (exchange.getRequestURI().getQuery().equals("page=2")) {
      page = page.formatted(2, 3);
    } else {
      page = page.formatted(1, 2);
      exchange.getResponseHeaders().add("Link", "<%s?page=2>; rel=\"next\"".formatted(path));
    }
    try (exchange) {
      exchange.sendResponseHeaders(200, 0);
      exchange.getResponseBody().write(page.getBytes(UTF_8));
    }
  }
}
