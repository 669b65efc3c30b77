package dev.legate.testing.email;

import static org.awaitility.Awaitility.await;

import dev.legate.cli.local.PortAllocator;
import dev.legate.storage.io.Disk;
import dev.legate.testing.cluster.TestCluster;
import jakarta.mail.MessagingException;
import jakarta.mail.internet.MimeMessage;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** An aiosmtpd process on loopback, which stores its messages in a Maildir. */
public final class SmtpServer implements AutoCloseable {
  private final int port = PortAllocator.reserveRange(1, /* seed= */ 0);
  private final Path maildir;
  private Process process;

  public SmtpServer(Path maildir) throws IOException {
    this.maildir = maildir;
    start();
  }

  public String getAddress() {
    return "127.0.0.1:" + port;
  }

  void start() throws IOException {
    process =
        new ProcessBuilder(
                "aiosmtpd",
                "--nosetuid",
                "--listen",
                getAddress(),
                "--class",
                "aiosmtpd.handlers.Mailbox",
                maildir.toString())
            .redirectErrorStream(true)
            .redirectOutput(Path.of(maildir + ".log").toFile())
            .start();
    await().atMost(TestCluster.TIMEOUT).until(() -> Files.exists(maildir.resolve("new")));
  }

  public List<MimeMessage> listMessages(String recipient) throws IOException, MessagingException {
    List<MimeMessage> messages = new ArrayList<>();
    for (Path file : Disk.listDirectory(maildir.resolve("new"))) {
      var message = new MimeMessage(null, new ByteArrayInputStream(Files.readAllBytes(file)));
      if (message.getHeader("X-RcptTo", null).equals(recipient)) {
        messages.add(message);
      }
    }
    return messages;
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
