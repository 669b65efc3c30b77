package dev.legate.cluster.shard;

import com.google.common.util.concurrent.AtomicLongMap;
import com.google.protobuf.Empty;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.proto.LoadReport;
import dev.legate.cluster.rpc.RpcException;
import dev.legate.cluster.rpc.RpcMethod;
import dev.legate.cluster.rpc.RpcServer;
import dev.legate.core.RefusedException;
import dev.legate.core.placement.ProjectPlacements;
import dev.legate.storage.ShardSnapshot;
import dev.legate.storage.ShardStore;
import java.time.Duration;
import java.util.Optional;

/** Reports this node's requests, and the sizes of the projects that it leads. */
public final class LoadReporter {
  private static final RpcMethod<Empty, LoadReport> GET_LOAD =
      RpcMethod.unary(
          "legate.Cluster/GetLoad", Empty.getDefaultInstance(), LoadReport.getDefaultInstance());
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final NodeContext context;
  private final ShardRegistry shards;
  private final AtomicLongMap<Long> requestCounts = AtomicLongMap.create();

  public LoadReporter(NodeContext context, ShardRegistry shards) {
    this.context = context;
    this.shards = shards;
  }

  public void register(RpcServer server) {
    server.register(GET_LOAD, (_, _) -> createReport());
  }

  public void countRequest(long projectId) {
    requestCounts.incrementAndGet(projectId);
  }

  /** Returns empty if {@code node} does not answer. */
  public Optional<LoadReport> tryFetchReport(String node) {
    try {
      return Optional.of(
          context
              .getChannel(node, NodeContext.CONTROL_CHANNEL)
              .call(GET_LOAD, Empty.getDefaultInstance(), TIMEOUT));
    } catch (RpcException | RefusedException _) {
      return Optional.empty();
    }
  }

  private LoadReport createReport() {
    LoadReport.Builder report = LoadReport.newBuilder();
    requestCounts
        .asMap()
        .keySet()
        .forEach(id -> report.putRequestCounts(id, requestCounts.remove(id)));
    for (Shard shard : shards.list()) {
      if (shard.isLeader() && shard.id() != SiteCluster.METADATA_SHARD_ID) {
        report.putShards(shard.id(), measureProjects(shard.getReplica().store()));
      }
    }
    return report.build();
  }

  private static LoadReport.Shard measureProjects(ShardStore store) {
    LoadReport.Shard.Builder sizes = LoadReport.Shard.newBuilder();
    try (ShardSnapshot snapshot = store.openSnapshot()) {
      snapshot.listProjectIds().stream()
          .filter(id -> ProjectPlacements.isActive(snapshot.reader(), id))
          .forEach(id -> sizes.putSizes(id, store.objects(id).computeSizeBytes()));
    }
    return sizes.build();
  }
}
