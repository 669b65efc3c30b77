package dev.legate.testing.email;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** An SMTP server that counts messages by recipient, and answers 452 for some recipients. */
final class DeferringSmtpServer implements AutoCloseable {
  final Set<String> deferredRecipients = ConcurrentHashMap.newKeySet();
  final Multiset<String> deferrals = ConcurrentHashMultiset.create();
  final Multiset<String> deliveries = ConcurrentHashMultiset.create();

  private final ServerSocket server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());

  DeferringSmtpServer() throws IOException {
    Thread.startVirtualThread(this::acceptConnections);
  }

  String getAddress() {
    return "127.0.0.1:" + server.getLocalPort();
  }

  private void acceptConnections() {
    while (!server.isClosed()) {
      try (Socket socket = server.accept()) {
        answerCommands(socket);
      } catch (IOException _) {
        // The client does not wait for the reply to QUIT.
      }
    }
  }

  private void answerCommands(Socket socket) throws IOException {
    var input = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
    String recipient = "";
    writeReply(socket, 220);
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      int code = 250;
      if (line.startsWith("RCPT")) {
        recipient = line.replaceAll(".*<|>.*", "");
        if (deferredRecipients.contains(recipient)) {
          deferrals.add(recipient);
          code = 452;
        }
      } else if (line.equals("DATA")) {
        writeReply(socket, 354);
        if (input.lines().anyMatch("."::equals)) {
          deliveries.add(recipient);
        }
      }
      writeReply(socket, code);
    }
  }

  private static void writeReply(Socket socket, int code) throws IOException {
    socket.getOutputStream().write((code + " reply\r\n").getBytes(UTF_8));
  }

  @Override
  public void close() throws IOException {
    server.close();
  }
}
