package dev.legate.federation.stream;

import static dev.legate.core.ProjectView.CATALOG_ID;

import com.google.common.base.Stopwatch;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import dev.legate.cluster.ShardHandle;
import dev.legate.cluster.SiteLog;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.ProjectView;
import dev.legate.core.placement.ProjectPlacements;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.federation.proto.DeliveryResult;
import dev.legate.federation.proto.MissingContent;
import dev.legate.federation.site.Blocking;
import dev.legate.federation.site.LocalSite;
import dev.legate.storage.scheduler.Scheduler;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Runs the {@link Receiver} of one shard. An event runs on the thread that brings it, under this
 * object's lock, and each effect on a thread of its own.
 */
final class ReceiverDriver implements ReceiverEnvironment {
  /** Covers timeouts, and what no listener reports, such as the installation of a snapshot. */
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final int shardId;
  private final LocalSite site;
  private final SiteLog log;
  private final Scheduler scheduler;
  private final ContentStore content;
  private final Receiver receiver;
  private final Stopwatch uptime = Stopwatch.createStarted();

  /** A project is added before it is read, so that no commit after the read goes unnoticed. */
  private final Set<Long> watchedProjectIds = ConcurrentHashMap.newKeySet();

  ReceiverDriver(
      int shardId,
      LocalSite site,
      SiteLog log,
      Scheduler scheduler,
      ContentStore content,
      Duration waitTimeout) {
    this.shardId = shardId;
    this.site = site;
    this.log = log;
    this.scheduler = scheduler;
    this.content = content;
    this.receiver = new Receiver(this, waitTimeout);
  }

  /** Returns the result of {@code event}, after starting the effects that it causes. */
  synchronized <T> T callReceiver(Function<Receiver, T> event) {
    receiver.setTime(uptime.elapsed().toMillis());
    T result = event.apply(receiver);
    List<ReceiverEffect> effects = receiver.poll();
    watchedProjectIds.removeIf(projectId -> !receiver.isWaiting(projectId));
    effects.forEach(effect -> scheduler.start("receive records", () -> runEffect(effect)));
    return result;
  }

  /** Waits for the answer to a request about {@code projectId}. */
  @CanIgnoreReturnValue
  DeliveryResult awaitResult(long projectId, Future<DeliveryResult> result) {
    while (!Blocking.awaitDone(result, POLL_INTERVAL)) {
      if (!scheduler.isRunning()) {
        throw new OutcomeUnknownException("the node is stopping");
      }
      recordProgress(List.of(projectId));
    }
    return Blocking.await(result);
  }

  /** Takes no lock, because the caller applies the log. */
  void signalCommit(long projectId) {
    if (projectId == CATALOG_ID && !watchedProjectIds.isEmpty()) {
      scheduler.start("resume deliveries", () -> recordProgress(watchedProjectIds));
    } else if (watchedProjectIds.contains(projectId)) {
      scheduler.start("resume deliveries", () -> recordProgress(List.of(projectId)));
    }
  }

  @Override
  public <T> T readProject(long projectId, Function<ProjectView, T> reader) {
    watchedProjectIds.add(projectId);
    // Unlike a read by project, this does not wait while the project moves to another shard.
    try (ShardHandle shard = log.readShardStale(shardId)) {
      ProjectPlacements.requireActive(shard.reader(), projectId);
      return reader.apply(shard.project(projectId));
    }
  }

  @Override
  public Optional<MissingContent> findMissing(
      long projectId, ObjectPayload payload, Set<ByteString> pendingIds) {
    try (ShardHandle shard = log.readShardStale(shardId)) {
      return Payloads.findMissing(shard.objects(projectId), payload, pendingIds);
    }
  }

  @Override
  public Command.Builder newCommand(long projectId) {
    return site.newCommand(projectId);
  }

  @Override
  public int getIncarnation(String peer) {
    return site.getIncarnation(peer);
  }

  @Override
  public boolean isPurged(long projectId) {
    return site.isPurged(projectId);
  }

  private void recordProgress(Collection<Long> projectIds) {
    var _ =
        callReceiver(_ -> {
          projectIds.forEach(receiver::recordProgress);
          return projectIds;
        });
  }

  private void runEffect(ReceiverEffect effect) {
    switch (effect) {
      case ReceiverEffect.StoreContent store ->
          completeEffect(store.result(), () -> content.storeContent(store));
      case ReceiverEffect.Commit commit ->
          completeEffect(commit.result(), () -> log.submitAll(commit.commands()));
      case ReceiverEffect.ReadPosition read ->
          completeEffect(
              read.result(),
              () -> log.read(read.projectId(), ReceiverEffect.ReadPosition::describePosition));
    }
  }

  private <T> void completeEffect(CompletableFuture<T> result, Supplier<T> action) {
    try {
      T value = action.get();
      var _ = callReceiver(_ -> result.complete(value));
    } catch (RuntimeException e) {
      var _ = callReceiver(_ -> result.completeExceptionally(e));
    }
  }
}
