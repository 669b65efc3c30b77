package dev.legate.server.webhook;

import static dev.legate.core.ProjectView.CATALOG_ID;
import static dev.legate.core.RefusedException.requireAccepted;

import com.google.protobuf.Empty;
import com.google.protobuf.Int64Value;
import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.ShardHandle;
import dev.legate.cluster.ShardLocation;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.concurrent.FailureIsolator;
import dev.legate.cluster.rpc.RpcException;
import dev.legate.cluster.rpc.RpcMethod;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.Project;
import dev.legate.server.auth.Catalog;
import dev.legate.server.webhook.proto.Delivery;
import dev.legate.server.webhook.proto.Webhook;
import dev.legate.storage.admission.Admission;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drives the queues of the projects whose shard this node leads. Enqueuing and sending are separate
 * workers, so a slow receiver does not delay the rendering of payloads.
 */
final class WebhookDispatcher implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(WebhookDispatcher.class);

  private static final RpcMethod<Int64Value, Empty> WAKE =
      RpcMethod.unary("Webhooks/Wake", Int64Value.getDefaultInstance(), Empty.getDefaultInstance());
  private static final RpcMethod<Empty, Empty> SWEEP =
      RpcMethod.unary("Webhooks/Sweep", Empty.getDefaultInstance(), Empty.getDefaultInstance());
  private static final Duration WAKE_TIMEOUT = Duration.ofSeconds(1);
  private static final int MAX_CONCURRENT_ENQUEUES = 16;
  private static final int MAX_CONCURRENT_SENDS = 256;

  /** Finds what a signal missed because of stale hooks. */
  private static final Duration SWEEP_INTERVAL = Duration.ofMinutes(5);

  private static final Optional<Duration> CONTINUE = Optional.of(Duration.ZERO);

  private final SiteCluster cluster;
  private final Catalog catalog;
  private final HookStore hooks;
  private final EventEnqueuer enqueuer;
  private final WebhookSender sender;
  private final Admission admission;
  private final Clock clock;
  private final Map<Integer, Long> tenureCounts = new ConcurrentHashMap<>();
  private final Set<Retry> scheduledRetries = ConcurrentHashMap.newKeySet();
  private final KeyedWorkers<Tenure> sweepWorkers;
  private final KeyedWorkers<Long> enqueueWorkers;
  private final KeyedWorkers<QueueId> sendWorkers;

  /**
   * One period of leadership. Each starts with a sweep, even if the previous worker still sleeps.
   */
  private record Tenure(int shardId, long number) {}

  private record QueueId(long projectId, int hookId) {}

  private record Retry(QueueId queueId, long dueMillis) {}

  WebhookDispatcher(
      SiteCluster cluster,
      Catalog catalog,
      HookStore hooks,
      EventEnqueuer enqueuer,
      WebhookSender sender,
      FailureIsolator isolator,
      Admission admission,
      Clock clock) {
    this.cluster = cluster;
    this.catalog = catalog;
    this.hooks = hooks;
    this.enqueuer = enqueuer;
    this.sender = sender;
    this.admission = admission;
    this.clock = clock;
    Admission.Job rendering = admission.newJob("webhook events", Double.MAX_VALUE);
    // Separate, so that slow receivers cannot hold the memory for rendering.
    Admission.Job sending = admission.newJob("webhook deliveries", Double.MAX_VALUE);
    sweepWorkers = new KeyedWorkers<>(1, isolator, rendering, this::sweepShard);
    enqueueWorkers =
        new KeyedWorkers<>(MAX_CONCURRENT_ENQUEUES, isolator, rendering, this::enqueueEvents);
    sendWorkers = new KeyedWorkers<>(MAX_CONCURRENT_SENDS, isolator, sending, this::sendNext);
    cluster.addRecordListener((shardId, projectId, _) -> {
      if (projectId != CATALOG_ID
          && cluster.isLeader(shardId)
          && hooks.mayHaveObservers(projectId)) {
        enqueueWorkers.signal(projectId);
      }
    });
    cluster.addLeadershipListener((shardId, leader) -> {
      if (leader) {
        restartSweeps(shardId);
      }
    });
    cluster
        .rpcServer()
        .register(
            SWEEP,
            (_, request) -> {
              cluster.listShards().stream()
                  .map(ShardLocation::shardId)
                  .filter(cluster::isLeader)
                  .forEach(this::restartSweeps);
              return request;
            });
    cluster
        .rpcServer()
        .register(
            WAKE,
            (_, projectId) -> {
              enqueueWorkers.signal(projectId.getValue());
              return Empty.getDefaultInstance();
            });
  }

  /** Tells the project's leader about a delivery that no record caused, such as a ping. */
  void wakeLeader(long projectId) {
    try {
      cluster
          .locate(projectId)
          .leader()
          .ifPresent(node ->
              cluster
                  .getChannel(node, "catalog")
                  .call(WAKE, Int64Value.of(projectId), WAKE_TIMEOUT));
    } catch (RpcException | RefusedException e) {
      logger.debug("The delivery waits for the next sweep: projectId={}", projectId, e);
    }
  }

  /** Makes the leaders of a project, or of all shards, resume the queues of an activated hook. */
  void wakeLeaders(long targetId) {
    if (catalog.view().findProject(targetId).isPresent()) {
      wakeLeader(targetId);
      return;
    }
    for (String node :
        cluster.listShards().stream()
            .flatMap(shard -> shard.leader().stream())
            .distinct()
            .toList()) {
      try {
        cluster.getChannel(node, "catalog").call(SWEEP, Empty.getDefaultInstance(), WAKE_TIMEOUT);
      } catch (RpcException | RefusedException e) {
        logger.debug("Deliveries wait for the next sweep: node={}", node, e);
      }
    }
  }

  @Override
  public void close() {

    sweepWorkers.close();
    enqueueWorkers.close();
    sendWorkers.close();
  }

  private void restartSweeps(int shardId) {
    sweepWorkers.signal(new Tenure(shardId, tenureCounts.merge(shardId, 1L, Long::sum)));
  }

  private Optional<Duration> sweepShard(Tenure tenure) {
    int shardId = tenure.shardId();
    if (!cluster.isLeader(shardId) || tenureCounts.getOrDefault(shardId, 0L) != tenure.number()) {
      return Optional.empty();
    }
    try (ShardHandle shard = cluster.readShard(shardId)) {
      hooks
          .streamObservedProjects()
          .filter(project -> hasWork(project, shard.project(project.getId())))
          .forEach(project -> enqueueWorkers.signal(project.getId()));
    }
    return Optional.of(SWEEP_INTERVAL);
  }

  private boolean hasWork(Project project, ProjectView view) {
    return view.log().getApplied().getHeadsCount() > 0
        && hooks.listObservers(project).stream()
            .map(hook -> new DeliveryQueue(view, hook))
            .anyMatch(DeliveryQueue::hasWork);
  }

  private Optional<Duration> enqueueEvents(long projectId) {
    Optional<Project> project = findLedProject(projectId);
    List<Duration> delays = new ArrayList<>();
    for (Webhook hook : project.map(hooks::listObservers).orElse(List.of())) {
      enqueuer.enqueueBatch(project.orElseThrow(), hook).ifPresent(delays::add);
      sendWorkers.signal(new QueueId(projectId, hook.getId()));
    }
    return delays.stream().min(Duration::compareTo);
  }

  private Optional<Duration> sendNext(QueueId id) {
    Optional<Webhook> hook =
        findLedProject(id.projectId()).stream()
            .flatMap(project -> hooks.listObservers(project).stream())
            .filter(found -> found.getId() == id.hookId())
            .findFirst();
    if (hook.isEmpty()) {
      return Optional.empty();
    }
    long nowMillis = clock.millis();
    if (attemptDelivery(id, hook.get(), queue -> queue.findDueOvertaken(nowMillis)).isPresent()) {
      return CONTINUE;
    }
    try (ProjectHandle handle = cluster.read(id.projectId())) {
      DeliveryQueue queue = new DeliveryQueue(handle.view(), hook.get());
      Optional<Command> hold = queue.holdFirst();
      if (hold.isPresent()) {
        requireAccepted(cluster.submit(hold.get()));
        return CONTINUE;
      }
      if (queue.findFirst().isEmpty()) {
        queue.findNextDueMillis().ifPresent(dueMillis -> scheduleRetry(id, dueMillis));
        return Optional.empty();
      }
    }
    return attemptDelivery(id, hook.get(), DeliveryQueue::findFirst)
        .filter(first -> first.getPending() && !probeReceiver(id, hook.get(), first))
        .map(RetryPolicy::getDelay)
        .or(() -> CONTINUE);
  }

  /** Returns whether a later delivery has overtaken the rejected {@code first}. */
  private boolean probeReceiver(QueueId id, Webhook hook, Delivery first) {
    if (attemptDelivery(id, hook, queue -> queue.findProbe(first)).orElse(first).getPending()) {
      return false;
    }
    // The receiver may just have recovered, and then nothing else needs to overtake.
    var _ =
        attemptDelivery(
            id, hook, queue -> queue.findDelivery(first.getId()).filter(Delivery::getPending));
    return true;
  }

  /** A sleeping worker would delay new events until the retry. */
  private void scheduleRetry(QueueId id, long dueMillis) {
    Retry retry = new Retry(id, dueMillis);
    if (scheduledRetries.add(retry)) {
      CompletableFuture.delayedExecutor(dueMillis - clock.millis(), TimeUnit.MILLISECONDS)
          .execute(() -> {
            scheduledRetries.remove(retry);
            sendWorkers.signal(id);
          });
    }
  }

  /**
   * Attempts the delivery that {@code selector} finds, if any, and stores and returns the result.
   */
  private Optional<Delivery> attemptDelivery(
      QueueId id, Webhook hook, Function<DeliveryQueue, Optional<Delivery>> selector) {
    DeliveryQueue.Entry entry;
    try (ProjectHandle handle = cluster.read(id.projectId())) {
      DeliveryQueue queue = new DeliveryQueue(handle.view(), hook);
      Optional<Delivery> delivery = selector.apply(queue);
      if (delivery.isEmpty()) {
        return Optional.empty();
      }
      admission.getCurrentTask().newReservation().add(delivery.get().getPayloadBytes());
      entry = queue.loadEntry(delivery.get(), handle.objects().getPurgedIds());
    }
    // A recovering site would refuse the fetch with which the receiver responds to the event.
    catalog.requireSiteReadable();
    Delivery result = sender.attemptDelivery(hook, entry);
    try (ProjectHandle handle = cluster.readStale(id.projectId())) {
      DeliveryQueue queue = new DeliveryQueue(handle.view(), hook);
      requireAccepted(cluster.submit(queue.recordAttempt(entry.delivery(), result)));
      if (!result.getPending() && !RecordReader.isAtEnd(handle.view().log(), queue.getCursor())) {
        // The queue may have been full.
        enqueueWorkers.signal(id.projectId());
      }
    }
    return Optional.of(result);
  }

  private Optional<Project> findLedProject(long projectId) {
    return cluster.isLeader(cluster.locate(projectId).shardId())
        ? catalog.findInSite(view -> view.findProject(projectId))
        : Optional.empty();
  }
}
