package dev.legate.testing.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.legate.cluster.tls.CertificateAuthority;
import dev.legate.cluster.tls.TlsFiles;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Serves a site as {@code https://HOST} to clients that accept neither plain HTTP nor a port. */
public final class HttpsProxy implements AutoCloseable {
  private final TestSite site;
  private final TlsFiles tls;
  private final ServerSocket server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());

  public HttpsProxy(TestSite site, Path directory) throws IOException {
    this.site = site;
    this.tls =
        CertificateAuthority.create(directory.resolve("authority"))
            .issue(site.name(), "git", directory.resolve("https"));
    Thread.ofVirtual()
        .start(() -> {
          try {
            while (true) {
              Socket client = server.accept();
              Thread.ofVirtual().start(() -> serveTunnel(client));
            }
          } catch (IOException _) {
            // The proxy was closed.
          }
        });
  }

  public String getHost() {
    return "git." + site.name() + ".legate.internal";
  }

  /** Returns the variables that make Git, Go and Node.js programs use and trust this proxy. */
  public Map<String, String> getEnvironment() {
    String url = "http://127.0.0.1:" + server.getLocalPort();
    String authority = tls.authority().toString();
    return Map.of(
        "HTTPS_PROXY",
        url,
        "https_proxy",
        url,
        "NO_PROXY",
        "",
        "no_proxy",
        "",
        "SSL_CERT_FILE",
        authority,
        "GIT_SSL_CAINFO",
        authority,
        "NODE_EXTRA_CA_CERTS",
        authority);
  }

  @Override
  public void close() throws IOException {
    server.close();
  }

  private void serveTunnel(Socket client) {
    try (client) {
      BufferedReader reader =
          new BufferedReader(new InputStreamReader(client.getInputStream(), UTF_8));
      List<String> head = reader.lines().takeWhile(line -> !line.isEmpty()).toList();
      if (head.isEmpty() || !head.getFirst().startsWith("CONNECT " + getHost() + ":443 ")) {
        return;
      }
      client.getOutputStream().write("HTTP/1.1 200 OK\r\n\r\n".getBytes(UTF_8));
      try (Socket secured =
              tls.createSslContext().getSocketFactory().createSocket(client, null, true);
          Socket backend = new Socket(InetAddress.getLoopbackAddress(), site.url().getPort())) {
        Thread.ofVirtual().start(() -> copyUntilClosed(backend, secured));
        copyUntilClosed(secured, backend);
      }
    } catch (IOException _) {
      // The client reports the failure.
    }
  }

  private static void copyUntilClosed(Socket source, Socket destination) {
    try (destination) {
      source.getInputStream().transferTo(destination.getOutputStream());
    } catch (IOException _) {
      // The other direction has ended.
    }
  }
}
