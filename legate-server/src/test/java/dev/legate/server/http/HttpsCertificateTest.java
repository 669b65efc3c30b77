package dev.legate.server.http;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.cluster.tls.CertificateAuthority;
import dev.legate.cluster.tls.TlsFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.security.cert.Certificate;
import javax.net.ssl.SSLSocket;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HttpsCertificateTest {
  @Test
  void presentsARenewedCertificateOnceItsKeyIsThereToo(@TempDir Path directory) throws Exception {
    CertificateAuthority authority = CertificateAuthority.create(directory.resolve("authority"));
    TlsFiles live = authority.issue("site", "old", directory.resolve("live"));
    TlsFiles renewed = authority.issue("site", "new", directory.resolve("renewed"));
    Certificate oldCertificate = TlsFiles.readCertificates(live.certificate())[0];
    var certificate =
        new HttpsCertificate(new HttpConfig.Tls(live.certificate(), live.privateKey()));
    Server server = new Server();
    var connector = new ServerConnector(server, certificate.getContextFactory());
    connector.setHost(InetAddress.getLoopbackAddress().getHostAddress());
    server.addConnector(connector);
    server.start();
    try {
      replaceFile(renewed.certificate(), live.certificate());
      certificate.reloadIfChanged();
      assertThat(fetchCertificate(renewed, connector)).isEqualTo(oldCertificate);

      replaceFile(renewed.privateKey(), live.privateKey());
      certificate.reloadIfChanged();
      assertThat(fetchCertificate(renewed, connector))
          .isEqualTo(TlsFiles.readCertificates(renewed.certificate())[0]);
    } finally {
      server.stop();
    }
  }

  private static void replaceFile(Path source, Path target) throws IOException {
    Files.copy(source, target, REPLACE_EXISTING);
    Files.setLastModifiedTime(target, FileTime.fromMillis(1000));
  }

  private static Certificate fetchCertificate(TlsFiles client, ServerConnector connector)
      throws IOException {
    try (var socket =
        (SSLSocket)
            client
                .createSslContext()
                .getSocketFactory()
                .createSocket(InetAddress.getLoopbackAddress(), connector.getLocalPort())) {
      return socket.getSession().getPeerCertificates()[0];
    }
  }
}
