package dev.legate.server.email;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SmtpSenderTest {
  private final List<String> commands = new CopyOnWriteArrayList<>();

  @ParameterizedTest
  @ValueSource(strings = {"šlice@example.com", "kovač@example.com"})
  void sendsNothingToAnAddressThatSmtpWouldAlter(String address) throws IOException {
    assertThat(sendToServerThatRefusesData(address, "550")).isEqualTo(SmtpSender.Result.REJECTED);
    assertThat(commands).noneMatch(command -> command.startsWith("RCPT"));
  }

  @ParameterizedTest
  @CsvSource({"554, REJECTED", "451, DEFERRED"})
  void attributesRefusalOfDataToTheMessage(String code, SmtpSender.Result expected)
      throws IOException {
    assertThat(sendToServerThatRefusesData("alice@example.com", code)).isEqualTo(expected);
  }

  private SmtpSender.Result sendToServerThatRefusesData(String address, String code)
      throws IOException {
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Thread.ofVirtual().start(() -> serveConnection(server, code));
      return new SmtpSender(
              new EmailConfig(
                  HostAndPort.fromParts("127.0.0.1", server.getLocalPort()),
                  "legate@example.com",
                  EmailConfig.Security.NONE,
                  null,
                  null))
          .sendEmail(new AttentionEmail("id", "thread", address, "Subject", "Text"));
    }
  }

  private void serveConnection(ServerSocket server, String dataCode) {
    try (Socket socket = server.accept()) {
      var input = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
      socket.getOutputStream().write("220 ready\r\n".getBytes(UTF_8));
      for (String line = input.readLine(); line != null; line = input.readLine()) {
        commands.add(line);
        socket
            .getOutputStream()
            .write(((line.equals("DATA") ? dataCode : "250") + " reply\r\n").getBytes(UTF_8));
      }
    } catch (IOException e) {
      // The client may close early, or never connect.
    }
  }
}
