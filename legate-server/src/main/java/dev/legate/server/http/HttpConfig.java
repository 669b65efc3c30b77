package dev.legate.server.http;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.InetAddresses;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The listener for Git, REST and the web pages.
 *
 * @param healthPort a further port that serves only health checks, without TLS
 * @param publicUrl the site's URL in links; by default the scheme and host of each request
 * @param behindTlsProxy a proxy terminates TLS and appends the client to {@code X-Forwarded-For}
 * @param maxConnections open connections, beyond which more are closed before their handshake
 * @param drainDelay how long a stopping node keeps serving after {@code /readyz} starts to fail
 * @param stopTimeout how long a stopping node then waits for requests in progress
 */
public record HttpConfig(
    String host,
    int port,
    @Nullable Integer healthPort,
    @Nullable URI publicUrl,
    @Nullable Tls tls,
    boolean behindTlsProxy,
    Duration idleTimeout,
    int maxConnections,
    Duration drainDelay,
    Duration stopTimeout) {

  /** PEM files. The certificate file holds the whole chain, the server's certificate first. */
  public record Tls(Path certificate, Path privateKey) {}

  public HttpConfig {
    checkArgument(port >= 0 && port <= 65535, "port must be between 0 and 65535: %s", port);
    checkArgument(
        healthPort == null || (healthPort > 0 && healthPort <= 65535 && healthPort != port),
        "healthPort must be between 1 and 65535, and differ from port: %s",
        healthPort);
    checkArgument(maxConnections > 0, "maxConnections must be positive: %s", maxConnections);
    checkArgument(
        publicUrl == null || publicUrl.toString().matches("https?://[^/?#@]+/?"),
        "publicUrl must have the form http(s)://HOST[:PORT]: %s",
        publicUrl);
    checkArgument(
        tls != null || behindTlsProxy || isLoopback(host),
        "host %s is not a loopback address, so credentials would cross the network in clear text;"
            + " set tls, or set behindTlsProxy if a proxy terminates TLS",
        host);
  }

  public static HttpConfig defaults() {
    return new HttpConfig(
        "127.0.0.1",
        8080,
        null,
        null,
        null,
        false,
        Duration.ofMinutes(5),
        8192,
        Duration.ofSeconds(2),
        Duration.ofSeconds(30));
  }

  private static boolean isLoopback(String host) {
    return host.equalsIgnoreCase("localhost")
        || (InetAddresses.isInetAddress(host) && InetAddresses.forString(host).isLoopbackAddress());
  }
}
