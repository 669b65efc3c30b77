package dev.legate.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.legate.cli.LegateCommand;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SiteRejoinTest {
  private static final String OUTAGE = "{\"message\": \"no leader\"}";

  @Test
  void printsEachStepOnceAndOutlastsAnOutage(@TempDir Path directory) throws IOException {
    String sites = "{\"sites\": [{\"site\": \"austin\", \"role\": \"replica\", %s}]}";
    String waiting =
        sites.formatted("\"state\": \"rejoining\", \"completedProjects\": 1, \"totalProjects\": 3");
    String edits = "[{\"site\": \"austin\", \"description\": \"created the user asha\"}]";
    Iterator<String> responses =
        List.of(waiting, waiting, waiting, OUTAGE, sites.formatted("\"state\": \"serving\""), edits)
            .iterator();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          String response = responses.next();
          byte[] body = response.getBytes(UTF_8);
          exchange.sendResponseHeaders(response.equals(OUTAGE) ? 503 : 200, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    server.start();
    StringWriter errors = new StringWriter();
    try {
      int exitCode =
          LegateCommand.createCommandLine()
              .setErr(new PrintWriter(errors))
              .execute(
                  "site",
                  "rejoin",
                  "austin",
                  "--url=http://localhost:" + server.getAddress().getPort(),
                  "--token-file=" + Files.writeString(directory.resolve("token"), "token"));

      assertThat(exitCode).isZero();
      assertThat(errors.toString())
          .containsOnlyOnce("austin is rejoining, 1 of 3 projects")
          .contains("no leader", "created the user asha");
    } finally {
      server.stop(0);
    }
  }
}
