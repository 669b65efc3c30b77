package dev.legate.cli.local;

import dev.legate.cli.CommandException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The shape of a local cluster, fixed when it is created.
 *
 * @param sites site names; the first is the primary
 * @param nodeCount the nodes of each site that bootstrap it
 * @param shardCount the project shards with which each site starts, or 0 for one on each node
 * @param spareNodeCount further nodes of each site that are configured, but neither started nor
 *     members until an administrator adds them
 * @param spareSites further sites that are configured, but neither started nor joined
 * @param isPartitionable whether traffic inside a site goes through the emulator too. It needs all
 *     of 127.0.0.0/8 on the loopback interface, as on Linux.
 * @param configOverrides values by dotted configuration key. A {@code SITE:} or {@code NODE:}
 *     prefix limits a key to those nodes.
 * @param jvmOptions added to the command line of every node
 */
public record ClusterSpec(
    List<String> sites,
    int nodeCount,
    int shardCount,
    int spareNodeCount,
    List<String> spareSites,
    boolean isPartitionable,
    Map<String, Object> configOverrides,
    List<String> jvmOptions) {
  private static final Pattern SITE_NAME = Pattern.compile("[a-z][a-z0-9-]{0,30}");
  private static final int MAX_SITE_COUNT = 9;
  private static final int MAX_NODE_COUNT = 30;

  public ClusterSpec {
    if (sites.isEmpty()
        || sites.size() > MAX_SITE_COUNT
        || Set.copyOf(sites).size() < sites.size()) {
      throw new CommandException(
          "--sites must be 1 to %d distinct names, but is %s".formatted(MAX_SITE_COUNT, sites));
    }
    for (String site : sites) {
      if (!SITE_NAME.matcher(site).matches()) {
        throw new CommandException("Site name '%s' does not match %s".formatted(site, SITE_NAME));
      }
    }
    if (nodeCount < 1 || nodeCount > MAX_NODE_COUNT) {
      throw new CommandException(
          "--nodes must be 1 to %d, but is %d".formatted(MAX_NODE_COUNT, nodeCount));
    }
  }
}
