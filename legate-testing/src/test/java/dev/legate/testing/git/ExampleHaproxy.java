package dev.legate.testing.git;

import static com.google.common.base.Preconditions.checkState;
import static org.awaitility.Awaitility.await;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cluster.tls.CertificateAuthority;
import dev.legate.cluster.tls.TlsFiles;
import dev.legate.testing.client.ProcessResult;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Function;

/**
 * The installed HAProxy with the shipped example, in which only addresses and paths are changed.
 */
final class ExampleHaproxy implements AutoCloseable {
  private static final Path EXAMPLE = Path.of("../release/examples/haproxy.cfg");

  private final Path directory;
  private final TestSite site;
  private final int httpsPort = findFreePort();
  private final int sshPort = findFreePort();
  private ProcessHandle process;

  /** Sends the requests for each node of {@code site} to the {@code HOST:PORT} of {@code route}. */
  ExampleHaproxy(Path directory, TestSite site, Function<TestNode, String> route)
      throws IOException {
    this.directory = directory;
    this.site = site;
    CertificateAuthority authority = CertificateAuthority.create(directory);
    Files.copy(directory.resolve("ca.pem"), directory.resolve("legate-ca.pem"));
    issueCertificate(authority, "site");
    int nodePort = findFreePort();
    int nodeSshPort = findFreePort();
    int healthPort = findFreePort();
    String config =
        Files.readString(EXAMPLE)
            .replace("/etc/haproxy", directory.toString())
            // The default of HAProxy 2.8 and later, which the rest of the line can override.
            .replace("bind :443", "bind 127.0.0.1:" + httpsPort + " alpn h2,http/1.1")
            .replace("bind :2022", "bind 127.0.0.1:" + sshPort)
            .replaceAll(":8080\\b", ":" + nodePort)
            .replaceAll("(?<=:|port )8081\\b", Integer.toString(healthPort))
            .replaceAll(":2222\\b", ":" + nodeSshPort);
    for (int number = 1; number <= 3; number++) {
      TestNode node = site.node(number - 1);
      String host = "127.0.1." + number;
      config =
          config.replace("fra%d.example.com".formatted(number), host)
              + formatTlsTerminator(
                  node.name(),
                  host + ":" + nodePort,
                  host + ":" + healthPort,
                  issueCertificate(authority, node.name()),
                  route.apply(node))
              + formatSshRelay(node, host + ":" + nodeSshPort);
    }
    checkState(!config.contains("example.com"), "An address of the example was not replaced");
    Files.writeString(directory.resolve("haproxy.cfg"), config);
    process = startProcess();
  }

  /** Points the remote "origin" of {@code git} at this proxy. */
  void configureRemote(StockGit git, TestUser user, TestProject project) {
    String authority = "site.%s.legate.internal:%d".formatted(site.name(), httpsPort);
    git.run("config", "http.sslCAInfo", directory.resolve("ca.pem").toString());
    git.run("config", "http.curloptResolve", authority + ":127.0.0.1");
    git.run(
        "remote",
        "set-url",
        "origin",
        "https://%s:%s@%s/%s.git"
            .formatted(user.login(), user.token(), authority, project.fullName()));
  }

  String formatSshUrl(TestProject project) {
    return "ssh://git@127.0.0.1:%d/%s.git".formatted(sshPort, project.fullName());
  }

  /** Breaks all connections, while a second process takes over the ports. */
  void failOver() {
    ProcessHandle previous = process;
    process = startProcess();
    previous.destroyForcibly();
    // A daemon that has exited has no command, even if no process reaps it.
    await().atMost(TestCluster.TIMEOUT).until(() -> previous.info().command().isEmpty());
  }

  @Override
  public void close() {
    process.destroyForcibly();
  }

  /** The command returns once its daemon listens. */
  private ProcessHandle startProcess() {
    ProcessResult.run(
            new ProcessBuilder("haproxy", "-D", "-f", "haproxy.cfg", "-p", "haproxy.pid")
                .directory(directory.toFile()),
            TestCluster.TIMEOUT)
        .requireSuccess();
    try {
      long pid = Long.parseLong(Files.readString(directory.resolve("haproxy.pid")).strip());
      return ProcessHandle.of(pid).orElseThrow();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @CanIgnoreReturnValue
  private Path issueCertificate(CertificateAuthority authority, String name) throws IOException {
    TlsFiles files = authority.issue(site.name(), name, directory.resolve(name));
    return Files.writeString(
        directory.resolve(name + ".pem"),
        Files.readString(files.certificate()) + Files.readString(files.privateKey()));
  }

  /**
   * The nodes of a local cluster serve plain HTTP on one port, whereas the example expects TLS and
   * a health port.
   */
  private static String formatTlsTerminator(
      String name, String address, String healthAddress, Path certificate, String target) {
    return """

    listen %s-tls
        bind %s ssl crt %s
        bind %s
        server node %s no-check
    """
        .formatted(name, address, certificate, healthAddress, target);
  }

  private static String formatSshRelay(TestNode node, String address) {
    return """
    listen %s-ssh
        bind %s
        server node 127.0.0.1:%d no-check
    """
        .formatted(node.name(), address, node.sshPort());
  }

  private static int findFreePort() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    }
  }
}
