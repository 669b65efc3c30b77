package dev.legate.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.legate.cli.LegateCommand;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SiteVerifyTest {
  @Test
  void failsForAProjectThatItCouldNotCompare(@TempDir Path directory) throws IOException {
    assertThat(runVerify(directory, "in_transit")).isEqualTo(1);
  }

  @Test
  void comparesAProjectAgainAfterItsRecordsHaveArrived(@TempDir Path directory) throws IOException {
    assertThat(runVerify(directory, "equal")).isZero();
    assertThat(runVerify(directory, "different")).isEqualTo(1);
  }

  private static int runVerify(Path directory, String laterResult) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          byte[] body =
              getResponse(exchange.getRequestURI().toString(), laterResult).getBytes(UTF_8);
          exchange.sendResponseHeaders(200, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    server.start();
    try {
      return LegateCommand.createCommandLine()
          .execute(
              "site",
              "verify",
              "--url=http://localhost:" + server.getAddress().getPort(),
              "--token-file=" + Files.writeString(directory.resolve("token"), "token"));

    } finally {
      server.stop(0);
    }
  }

  private static String getResponse(String uri, String laterResult) {
    if (uri.endsWith("/verify?after=2")) {
      return "[{\"id\": 3, \"project\": \"asha/app\", \"result\": \"%s\"}]".formatted(laterResult);
    }
    if (uri.endsWith("/verify?after=-1")) {
      return "[{\"id\": 3, \"project\": \"asha/app\", \"result\": \"in_transit\"}]";
    }
    return uri.contains("/verify")
        ? "[]"
        : "{\"site\": \"frankfurt\", \"peers\": [{\"site\": \"bangalore\"}]}";
  }
}
