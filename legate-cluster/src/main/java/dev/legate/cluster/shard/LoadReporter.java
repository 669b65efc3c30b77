package dev.legate.cluster.shard;

import com.google.common.base.Ticker;
import com.google.protobuf.Empty;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.proto.FetchCounts;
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

/** Reports this node's requests and free space, and the sizes of the projects that it leads. */
public final class LoadReporter {
  private static final RpcMethod<Empty, LoadReport> GET_LOAD =
      RpcMethod.unary(
          "legate.Cluster/GetLoad", Empty.getDefaultInstance(), LoadReport.getDefaultInstance());
  private static final RpcMethod<Empty, FetchCounts> GET_FETCH_COUNTS =
      RpcMethod.unary(
          "legate.Cluster/GetFetchCounts",
          Empty.getDefaultInstance(),
          FetchCounts.getDefaultInstance());

  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final NodeContext context;
  private final ShardRegistry shards;
  private final RequestCounter requests;

  public LoadReporter(NodeContext context, ShardRegistry shards) {
    this.context = context;
    this.shards = shards;
    requests =
        new RequestCounter(
            context.settings().dataDirectory().resolve("request-counts"), Ticker.systemTicker());
  }

  public void register(RpcServer server) {
    server.register(GET_LOAD, (_, _) -> createReport());
    server.register(GET_FETCH_COUNTS, (_, _) -> readFetchCounts());
  }

  public void countRequest(long projectId) {
    requests.countRequest(projectId);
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

  /** Returns empty if {@code node} does not answer. */
  public Optional<FetchCounts> tryReadFetchCounts(String node) {
    try {
      return Optional.of(
          context
              .getChannel(node, NodeContext.CONTROL_CHANNEL)
              .call(GET_FETCH_COUNTS, Empty.getDefaultInstance(), TransferService.SILENCE_TIMEOUT));
    } catch (RpcException | RefusedException _) {
      return Optional.empty();
    }
  }

  private FetchCounts readFetchCounts() {
    FetchCounts.Builder counts = FetchCounts.newBuilder();
    shards.list().stream()
        .filter(shard -> shard.getFetchCount() > 0)
        .forEach(shard -> counts.putCounts(shard.id(), shard.getFetchCount()));
    return counts.build();
  }

  private LoadReport createReport() {
    LoadReport.Builder report =
        LoadReport.newBuilder()
            .putAllRequestCounts(requests.readCounts())
            .setBusyNanos(measureBusyTime().toNanos())
            .setFreeBytes(context.store().getUnreservedBytes());
    for (Shard shard : shards.list()) {
      if (shard.isLeader() && shard.id() != SiteCluster.METADATA_SHARD_ID) {
        report.putShards(shard.id(), measureProjects(shard.getCopy().store()));
      }
    }
    return report.build();
  }

  private static Duration measureBusyTime() {
    return ProcessHandle.current()
        .info()
        .totalCpuDuration()
        .orElse(Duration.ZERO)
        .dividedBy(Runtime.getRuntime().availableProcessors());
  }

  private static LoadReport.Shard measureProjects(ShardStore store) {
    LoadReport.Shard.Builder sizes = LoadReport.Shard.newBuilder();
    try (ShardSnapshot snapshot = store.openSnapshot()) {
      snapshot.listProjectIds().stream()
          .filter(id -> ProjectPlacements.isActive(snapshot.reader(), id))
          .forEach(id -> sizes.putSizes(id, store.objects(id).measureDiskBytes()));
    }
    return sizes.build();
  }
}
