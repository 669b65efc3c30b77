package dev.legate.server.webhook;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.rpc.RpcException;
import dev.legate.cluster.rpc.RpcMethod;
import dev.legate.core.RefusedException;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.server.auth.Catalog;
import dev.legate.server.webhook.proto.LogPoint;
import dev.legate.server.webhook.proto.LogPointMap;
import dev.legate.server.webhook.proto.QueueUpdate;
import dev.legate.server.webhook.proto.Webhook;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Starts and deletes a hook's queues, which for an organization are spread over all shards. */
final class QueueUpdater {
  private static final RpcMethod<QueueUpdate, LogPointMap> UPDATE_QUEUES =
      RpcMethod.unary(
          "Webhooks/UpdateQueues",
          QueueUpdate.getDefaultInstance(),
          LogPointMap.getDefaultInstance());
  private static final Duration NODE_TIMEOUT = Duration.ofSeconds(10);
  private static final int PROJECTS_PER_CALL = 100;

  private final SiteCluster cluster;
  private final Catalog catalog;

  QueueUpdater(SiteCluster cluster, Catalog catalog) {
    this.cluster = cluster;
    this.catalog = catalog;
    cluster.rpcServer().register(UPDATE_QUEUES, (_, update) -> applyUpdate(update));
  }

  /**
   * Moves the cursors of the inactive {@code hook} to the end of each project's log, and returns
   * those ends by project ID.
   */
  Map<Long, LogPoint> startQueues(Webhook hook) {
    return updateQueues(
        QueueUpdate.Action.START,
        hook,
        HookStore.streamProjects(catalog.syncView(), hook.getTargetId()));
  }

  /** Returns the end of each observed project's log, by project ID. */
  Map<Long, LogPoint> readLogEnds(Webhook hook) {
    return updateQueues(
        QueueUpdate.Action.READ_END,
        hook,
        HookStore.streamProjects(catalog.syncView(), hook.getTargetId()));
  }

  /** Deletes the queues and logs of the inactive {@code hook}. */
  void deleteQueues(Webhook hook) {
    CatalogView view = catalog.syncView();
    // An organization's hook also has logs in the projects that have left the organization.
    updateQueues(
        QueueUpdate.Action.DELETE,
        hook,
        view.findProject(hook.getTargetId())
            .map(Stream::of)
            .orElseGet(() ->
                view.streamProjectsById(0)
                    .filter(project ->
                        project.getOwnerId() == hook.getTargetId()
                            || project.getTransferVersion() > 0)));
  }

  @CanIgnoreReturnValue
  private Map<Long, LogPoint> updateQueues(
      QueueUpdate.Action action, Webhook hook, Stream<Project> projects) {
    Map<Integer, List<Long>> idsByShard =
        projects
            .map(Project::getId)
            .collect(Collectors.groupingBy(id -> cluster.locate(id).shardId()));
    Map<Long, LogPoint> points = new HashMap<>();
    idsByShard.forEach((shardId, ids) -> {
      for (List<Long> batch : Lists.partition(ids, PROJECTS_PER_CALL)) {
        points.putAll(
            sendUpdate(
                    QueueUpdate.newBuilder()
                        .setAction(action)
                        .setHook(hook)
                        .setShardId(shardId)
                        .addAllProjectIds(batch)
                        .build())
                .getPointsMap());
      }
    });
    return points;
  }

  private LogPointMap sendUpdate(QueueUpdate update) {
    RefusedException unavailable =
        new RefusedException(
            Code.UNAVAILABLE,
            "no node of shard %d could update the webhook's queues".formatted(update.getShardId()));
    for (String node : cluster.locate(update.getProjectIds(0)).nodes()) {
      try {
        return cluster.getChannel(node, "catalog").call(UPDATE_QUEUES, update, NODE_TIMEOUT);
      } catch (RpcException | RefusedException e) {
        unavailable.addSuppressed(e);
      }
    }
    throw unavailable;
  }

  private LogPointMap applyUpdate(QueueUpdate update) {
    LogPointMap.Builder points = LogPointMap.newBuilder();
    List<Command> commands = new ArrayList<>();
    for (long projectId : update.getProjectIdsList()) {
      try (ProjectHandle project = cluster.read(projectId)) {
        DeliveryQueue queue = new DeliveryQueue(project.view(), update.getHook());
        points.putPoints(projectId, ActivePeriods.readEnd(project.view()));
        if (update.getAction() == QueueUpdate.Action.DELETE) {
          commands.addAll(queue.deleteAll());
        } else if (update.getAction() == QueueUpdate.Action.START) {
          commands.add(queue.skipToEnd(update.getHook().getActivatedAtMillis()));
        }
      }
    }
    cluster.submitAll(commands).forEach(RefusedException::requireAccepted);
    return points.build();
  }
}
