package dev.legate.cluster;

import java.util.List;
import java.util.Optional;

/**
 * Where a shard is, as far as this node knows.
 *
 * @param nodes the nodes that hold it, the one most likely to answer first
 * @param sharesPushes whether pushes should go to all of those nodes instead of the first
 */
public record ShardLocation(
    int shardId, List<String> nodes, Optional<String> leader, boolean sharesPushes) {}
