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

class SiteRecoverTest {
  @Test
  void printsWaitReasonOnce(@TempDir Path directory) throws IOException {
    String waiting = "{\"recovering\": true, \"recoveryWaitReason\": \"asha/app is incomplete\"}";
    Iterator<String> responses = List.of("{}", waiting, waiting, "{}").iterator();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          byte[] body = responses.next().getBytes(UTF_8);
          exchange.sendResponseHeaders(200, body.length);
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
                  "recover",
                  "--url=http://localhost:" + server.getAddress().getPort(),
                  "--token-file=" + Files.writeString(directory.resolve("token"), "token"));

      assertThat(exitCode).isZero();
      assertThat(errors.toString()).containsOnlyOnce("asha/app is incomplete");
    } finally {
      server.stop(0);
    }
  }
}
