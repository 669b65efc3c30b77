package dev.legate.cluster;

import com.google.protobuf.Empty;
import com.google.protobuf.Int32Value;
import dev.legate.cluster.concurrent.Parallel;
import dev.legate.cluster.rpc.RpcException;
import dev.legate.cluster.rpc.RpcMethod;
import dev.legate.cluster.rpc.RpcServer;
import dev.legate.cluster.shard.NodeContext;
import dev.legate.cluster.topology.SiteTopology;
import dev.legate.core.FormatVersion;
import dev.legate.core.Formats;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.FormatLevels;
import io.micrometer.core.instrument.Gauge;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Raises the format versions that a site accepts and writes, as its nodes are upgraded. */
public final class SiteFormats {
  private static final Logger logger = LoggerFactory.getLogger(SiteFormats.class);
  private static final RpcMethod<Empty, Int32Value> GET_NEWEST_VERSION =
      RpcMethod.unary(
          "Upgrade/GetNewestVersion", Empty.getDefaultInstance(), Int32Value.getDefaultInstance());
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

  private final SiteCluster cluster;
  private final NodeContext context;

  SiteFormats(SiteCluster cluster, NodeContext context, RpcServer server) {
    this.cluster = cluster;
    this.context = context;
    server.register(GET_NEWEST_VERSION, (_, _) -> Int32Value.of(FormatVersion.CURRENT));
    Map.<String, Supplier<Number>>of(
            "node", () -> FormatVersion.CURRENT,
            "supported", () -> getLevels().getSupported(),
            "accepted", () -> getLevels().getAccepted(),
            "active", () -> getLevels().getActive())
        .forEach((level, version) ->
            Gauge.builder("legate.format.version", version)
                .tag("level", level)
                .register(context.meters()));
  }

  /** Returns the levels in this node's copy of the metadata shard. It never blocks. */
  public FormatLevels getLevels() {
    return context.topology().getFormatLevels();
  }

  /**
   * Stores the result of {@link Formats#computeNextLevels}. It does nothing except on the leader of
   * the metadata shard, and during an upgrade or its rollback.
   */
  public void advanceLevels(boolean isPrimary, Collection<FormatLevels> peers) {
    FormatLevels cached = getLevels();
    if (!cluster.isLeader(SiteCluster.METADATA_SHARD_ID)
        || (Formats.isCurrent(cached) && cached.getSupported() == FormatVersion.CURRENT)) {
      return;
    }
    FormatLevels stored = SiteTopology.readFormatLevels(cluster.syncCatalog());
    FormatLevels current = Formats.applyMinimum(stored);
    int supported = Math.max(current.getAccepted(), readSupportedVersion());
    FormatLevels next = Formats.computeNextLevels(current, supported, isPrimary, peers);
    if (!next.equals(current)) {
      RefusedException.requireAccepted(cluster.submit(SiteTopology.createUpdate(stored, next)));
      logger.info(
          "Format versions of the site: supported={}, accepted={}, active={}",
          next.getSupported(),
          next.getAccepted(),
          next.getActive());
    }
  }

  private int readSupportedVersion() {
    return Parallel.mapAll(
            SiteTopology.read(cluster.syncCatalog()).getNodesList(),
            node -> readNewestVersion(node.getName()))
        .stream()
        .min(Integer::compare)
        .orElse(0);
  }

  /** Returns 0 for a node that does not answer, which may return with an earlier release. */
  private int readNewestVersion(String node) {
    try {
      return context
          .getChannel(node, NodeContext.CONTROL_CHANNEL)
          .call(GET_NEWEST_VERSION, Empty.getDefaultInstance(), CALL_TIMEOUT)
          .getValue();
    } catch (RpcException | RefusedException _) {
      return 0;
    }
  }
}
