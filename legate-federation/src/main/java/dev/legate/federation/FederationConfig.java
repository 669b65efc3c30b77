package dev.legate.federation;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import dev.legate.cluster.tls.NodeIdentity;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * The sites of the installation, and the policies between them.
 *
 * @param sites the founding sites, the primary first; empty for a single site. A site that joins
 *     later lists the primary and itself.
 * @param addresses for each peer site, the {@code host:port} at which this node reaches each of its
 *     nodes, by node name. No other address of a peer is ever dialed.
 * @param linkTimeout silence after which a peer counts as disconnected
 * @param progressTimeout time without progress after which a request across the link ends
 * @param acknowledgementInterval how long acknowledgements are collected into one Raft entry
 * @param bulkConnections connections to each peer node for packs and backlog
 * @param outboxLimitBytes pending bytes for one peer above which the site refuses new objects
 * @param tunnelBytesPerSecond limits the backlog that this node sends to one peer through a third
 *     site. With 0, the node neither uses nor carries a tunnel.
 * @param mergeQueueTimeout how long the primary waits for the statuses of a queue's first commit
 */
public record FederationConfig(
    List<String> sites,
    Map<String, Map<String, String>> addresses,
    Duration heartbeatInterval,
    Duration linkTimeout,
    Duration progressTimeout,
    Duration acknowledgementInterval,
    int bulkConnections,
    long outboxLimitBytes,
    long tunnelBytesPerSecond,
    Duration mergeQueueTimeout,
    Leases leases) {

  /**
   * When leases move without an administrator.
   *
   * @param idleTime a forwarded push takes the lease of a branch that was not written for this long
   * @param minimumTenure how long a site keeps a branch that both sites write
   * @param maxUnacknowledgedHandoffs bounds the scopes that a cut can leave without a writer
   * @param adaptiveCreationScopes whether a prefix moves to the site that creates branches under it
   */
  public record Leases(
      Duration idleTime,
      Duration minimumTenure,
      int maxUnacknowledgedHandoffs,
      boolean adaptiveCreationScopes) {
    public Leases {
      checkArgument(
          maxUnacknowledgedHandoffs > 0,
          "maxUnacknowledgedHandoffs must be positive, but is %s",
          maxUnacknowledgedHandoffs);
    }
  }

  public FederationConfig {
    sites = List.copyOf(sites);
    addresses = Map.copyOf(addresses);
    checkArgument(
        sites.stream().distinct().count() == sites.size(), "sites has a duplicate: %s", sites);
    addresses.forEach(
        (site, nodes) -> nodes.forEach((node, address) -> checkAddress(site, node, address)));
    checkArgument(
        heartbeatInterval.isPositive() && linkTimeout.compareTo(heartbeatInterval) > 0,
        "heartbeatInterval=%s must be positive and below linkTimeout=%s",
        heartbeatInterval,
        linkTimeout);
    checkArgument(
        progressTimeout.isPositive() && acknowledgementInterval.isPositive(),
        "progressTimeout=%s and acknowledgementInterval=%s must be positive",
        progressTimeout,
        acknowledgementInterval);
    checkArgument(
        mergeQueueTimeout.isPositive(),
        "mergeQueueTimeout must be positive, but is %s",
        mergeQueueTimeout);
    checkArgument(
        bulkConnections > 0, "bulkConnections must be positive, but is %s", bulkConnections);
    checkArgument(
        outboxLimitBytes > 0, "outboxLimitBytes must be positive, but is %s", outboxLimitBytes);
  }

  public static FederationConfig defaults() {
    return new FederationConfig(
        List.of(),
        Map.of(),
        Duration.ofMillis(500),
        Duration.ofSeconds(3),
        Duration.ofSeconds(20),
        Duration.ofMillis(250),
        16,
        Long.MAX_VALUE,
        /* tunnelBytesPerSecond= */ 4 << 20,
        Duration.ofHours(1),
        new Leases(Duration.ofMinutes(30), Duration.ofMinutes(1), 32, true));
  }

  /** Throws {@link IllegalArgumentException} unless the names and the address are valid. */
  public static void checkAddress(String site, String node, String address) {
    NodeIdentity.checkName("site", site);
    NodeIdentity.checkName("node", node);
    checkArgument(
        HostAndPort.fromString(address).hasPort(),
        "addresses.%s.%s must be host:port, but is \"%s\"",
        site,
        node,
        address);
  }
}
