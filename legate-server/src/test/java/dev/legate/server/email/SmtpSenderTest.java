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
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SmtpSenderTest {
  private final List<String> commands = new CopyOnWriteArrayList<>();
  private EmailConfig.Security security = EmailConfig.Security.NONE;

  /** Makes the server offer STARTTLS. */
  private @Nullable SSLContext serverContext;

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

  @Test
  void sendsNothingToAServerWithoutStartTls() throws IOException {
    security = EmailConfig.Security.STARTTLS;

    assertThat(sendToServerThatRefusesData("alice@example.com", "451"))
        .isEqualTo(SmtpSender.Result.UNAVAILABLE);
    assertThat(commands).noneMatch(command -> command.startsWith("MAIL"));
  }

  @ParameterizedTest
  @CsvSource({
    "ip:127.0.0.1, true, DEFERRED",
    "ip:127.0.0.1, false, UNAVAILABLE",
    "dns:other.example.com, true, UNAVAILABLE"
  })
  void continuesAfterStartTlsOnlyWithTrustedCertificateOfTheHost(
      String subjectName, boolean trusted, SmtpSender.Result expected, @TempDir Path directory)
      throws Exception {
    security = EmailConfig.Security.STARTTLS;
    SSLContext context = createSelfSignedContext(directory.resolve("keys.p12"), subjectName);
    serverContext = context;
    SSLContext original = SSLContext.getDefault();
    SSLContext.setDefault(trusted ? context : original);
    try {
      assertThat(sendToServerThatRefusesData("alice@example.com", "451")).isEqualTo(expected);
    } finally {
      SSLContext.setDefault(original);
    }

    assertThat(commands).contains("STARTTLS");
    assertThat(commands.stream().anyMatch(command -> command.startsWith("MAIL")))
        .isEqualTo(expected == SmtpSender.Result.DEFERRED);
  }

  /** Returns a context that presents and trusts a new certificate for {@code subjectName}. */
  private static SSLContext createSelfSignedContext(Path file, String subjectName)
      throws Exception {
    String keytool = Path.of(System.getProperty("java.home"), "bin", "keytool").toString();
    Process process =
        new ProcessBuilder(
                keytool,
                "-genkeypair",
                "-keyalg",
                "EC",
                "-dname",
                "CN=smtp",
                "-ext",
                "san=" + subjectName,
                "-storepass",
                "password",
                "-keystore",
                file.toString())
            .start();
    assertThat(process.waitFor()).isZero();
    KeyStore store = KeyStore.getInstance(file.toFile(), "password".toCharArray());
    KeyManagerFactory keys = KeyManagerFactory.getInstance("PKIX");
    keys.init(store, "password".toCharArray());
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(store);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
    return context;
  }

  private SmtpSender.Result sendToServerThatRefusesData(String address, String code)
      throws IOException {
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Thread.ofVirtual().start(() -> serveConnection(server, code));
      return new SmtpSender(
              new EmailConfig(
                  HostAndPort.fromParts("127.0.0.1", server.getLocalPort()),
                  "legate@example.com",
                  security,
                  null,
                  null))
          .sendEmail(new AttentionEmail("id", "thread", address, "Subject", "Text"));
    }
  }

  private void serveConnection(ServerSocket server, String dataCode) {
    try (Socket socket = server.accept()) {
      writeReply(socket, "220 ready");
      answerCommands(socket, dataCode);
    } catch (IOException e) {
      // The client may close early, or never connect.
    }
  }

  private void answerCommands(Socket socket, String dataCode) throws IOException {
    var input = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      commands.add(line);
      if (serverContext != null && line.equals("STARTTLS")) {
        writeReply(socket, "220 ready");
        answerCommands(serverContext.getSocketFactory().createSocket(socket, null, true), dataCode);
        return;
      } else if (serverContext != null && line.startsWith("EHLO")) {
        writeReply(socket, "250-server\r\n250 STARTTLS");
      } else {
        writeReply(socket, (line.equals("DATA") ? dataCode : "250") + " reply");
      }
    }
  }

  private static void writeReply(Socket socket, String reply) throws IOException {
    socket.getOutputStream().write((reply + "\r\n").getBytes(UTF_8));
  }
}
