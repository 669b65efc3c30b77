package dev.legate.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.legate.cluster.NodeAddress;
import dev.legate.cluster.tls.CertificateAuthority;
import dev.legate.cluster.tls.TlsFiles;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PeerTransportTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final PeerRequest REQUEST =
      new PeerRequest(PeerRequest.Operation.PROPOSE, 1, new byte[] {42});

  @TempDir Path directory;
  private CertificateAuthority authority;
  private PeerServer server;

  @BeforeEach
  void startEchoServer() throws IOException {
    authority = CertificateAuthority.create(directory.resolve("authority"));
    SSLContext tls = authority.issue("frankfurt", "a", directory.resolve("a")).createSslContext();
    server =
        new PeerServer(
            "frankfurt",
            tls,
            Thread::startVirtualThread,
            (_, request) -> CompletableFuture.completedFuture(request.content().toByteArray()));
    server.start(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  @Test
  void answersNodeOfSameSite() throws IOException {
    assertThat(callServer(authority, "frankfurt", "a")).containsExactly(42);
  }

  @Test
  void rejectsFrameOfAnotherFormatVersion() {
    byte[] statusRequest = {-3, 5, 0, 0, 0, 1, 0, 0, 0, 0};

    assertThatThrownBy(() ->
            PeerRequest.readFrom(new DataInputStream(new ByteArrayInputStream(statusRequest))))
        .hasMessageContaining("format version 3");
  }

  @Test
  void rejectsNodeOfOtherSite() {
    assertThatThrownBy(() -> callServer(authority, "bangalore", "a"))
        .isInstanceOf(IOException.class);
  }

  @Test
  void rejectsCertificateOfOtherAuthority() throws IOException {
    CertificateAuthority other = CertificateAuthority.create(directory.resolve("other"));

    assertThatThrownBy(() -> callServer(other, "frankfurt", "a")).isInstanceOf(IOException.class);
  }

  @Test
  void sendsNothingToNodeWithOtherName() {
    assertThatThrownBy(() -> callServer(authority, "frankfurt", "c"))
        .isInstanceOf(PeerClient.NotSentException.class)
        .hasMessageContaining("presented the certificate of");
  }

  private byte[] callServer(CertificateAuthority issuer, String callerSite, String expectedNode)
      throws IOException {
    TlsFiles issued = issuer.issue(callerSite, "b", directory.resolve("b"));
    TlsFiles tls =
        new TlsFiles(
            directory.resolve("authority/ca.pem"), issued.certificate(), issued.privateKey());
    try (PeerClient client =
        new PeerClient(
            "frankfurt",
            tls.createSslContext(),
            Thread::startVirtualThread,
            node -> Optional.of(new NodeAddress(node, "127.0.0.1", 1, server.getPort())))) {
      client.start();
      return PeerClient.awaitReply(client.startCall(expectedNode, REQUEST, TIMEOUT, () -> false));
    }
  }
}
