package dev.legate.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Tunables of replication inside a site.
 *
 * @param electionTimeout silence after which a follower may stand for election; a node raises it up
 *     to tenfold while its site is starved
 * @param requestTimeout how long a read or a write waits for a shard's majority
 * @param maxCatalogStaleness age of the local catalog beyond which a node refuses to use it, and so
 *     the longest time for which a credential revoked at this site can still work
 * @param maxQueuedBytes commands waiting on one node for one shard, beyond which writes are refused
 * @param raftLogRetentionBytes log that each shard keeps for copies that fall behind
 * @param payloadRetention how long a delivered record keeps its request ID and can be sent again
 * @param recordRetention how long a delivered record stays in its project's log
 * @param exclusionDelay silence of a member after which the others can restart without it
 * @param rebuildDelay silence of a node after which its copies are rebuilt on spare nodes
 * @param fetchesPerCopy fetches a second for each copy of a shard, beyond which it gets read copies
 * @param witnessDirectory shared by the site's nodes, outside their disks and the snapshots of
 *     those; absent only at a site without peers
 */
public record ClusterConfig(
    Duration electionTimeout,
    Duration requestTimeout,
    Duration maxCatalogStaleness,
    long maxQueuedBytes,
    long raftLogRetentionBytes,
    Duration payloadRetention,
    Duration recordRetention,
    Duration exclusionDelay,
    Duration rebuildDelay,
    int fetchesPerCopy,
    @Nullable Path witnessDirectory) {
  public ClusterConfig {
    checkAtLeast("electionTimeout", electionTimeout, Duration.ofMillis(50));
    checkAtLeast("requestTimeout", requestTimeout, electionTimeout.multipliedBy(4));
    checkAtLeast("maxCatalogStaleness", maxCatalogStaleness, Duration.ofSeconds(1));
    checkAtLeast("maxQueuedBytes", maxQueuedBytes, 4L * SiteCluster.MAX_COMMAND_BYTES);
    checkAtLeast("raftLogRetentionBytes", raftLogRetentionBytes, 64L << 10);
    checkAtLeast("payloadRetention", payloadRetention, Duration.ofSeconds(1));
    checkAtLeast("recordRetention", recordRetention, payloadRetention);
    checkAtLeast("exclusionDelay", exclusionDelay, Duration.ofSeconds(1));
    checkAtLeast("rebuildDelay", rebuildDelay, Duration.ofSeconds(1));
    checkAtLeast("fetchesPerCopy", fetchesPerCopy, 1);
  }

  public static ClusterConfig defaults() {
    return new ClusterConfig(
        Duration.ofMillis(200),
        Duration.ofSeconds(10),
        Duration.ofSeconds(5),
        64L << 20,
        32L << 20,
        Duration.ofDays(7),
        Duration.ofDays(180),
        Duration.ofSeconds(30),
        Duration.ofMinutes(10),
        /* fetchesPerCopy= */ 150,
        /* witnessDirectory= */ null);
  }

  private static <T extends Comparable<T>> void checkAtLeast(String name, T value, T minimum) {
    checkArgument(value.compareTo(minimum) >= 0, "%s=%s must be at least %s", name, value, minimum);
  }
}
