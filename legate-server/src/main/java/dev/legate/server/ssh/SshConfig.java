package dev.legate.server.ssh;

import static com.google.common.base.Preconditions.checkArgument;

import java.net.URI;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The SSH listener.
 *
 * @param publicUrl the site's SSH address in clone URLs; by default {@code port} on the HTTP host
 * @param maxConnections open connections, beyond which more are closed at once
 * @param stopTimeout how long a stopping node waits for commands in progress
 */
public record SshConfig(
    String host,
    int port,
    @Nullable URI publicUrl,
    Duration idleTimeout,
    int maxConnections,
    Duration stopTimeout) {
  public SshConfig {
    checkArgument(port > 0 && port <= 65535, "port=%s must be between 1 and 65535", port);
    checkArgument(
        publicUrl == null || publicUrl.toString().matches("ssh://[^/?#]+"),
        "publicUrl must have the form ssh://git@HOST[:PORT]: %s",
        publicUrl);
    checkArgument(idleTimeout.isPositive(), "idleTimeout=%s must be positive", idleTimeout);
    checkArgument(maxConnections > 0, "maxConnections=%s must be positive", maxConnections);
  }

  public static SshConfig defaults() {
    return new SshConfig(
        "127.0.0.1", 2222, null, Duration.ofMinutes(5), 2048, Duration.ofSeconds(30));
  }

  /** Returns the prefix of SSH remotes for a client that reaches the site as {@code host}. */
  public String formatBaseUrl(String host) {
    return publicUrl == null ? "ssh://git@" + host + ":" + port : publicUrl.toString();
  }
}
