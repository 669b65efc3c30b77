package dev.legate.federation.stream;

import static dev.legate.core.ProjectView.CATALOG_ID;

import com.google.common.base.Stopwatch;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.legate.cluster.ShardHandle;
import dev.legate.cluster.SiteCluster;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.ProjectView;
import dev.legate.core.placement.ProjectPlacements;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.federation.proto.DeliveryResult;
import dev.legate.federation.proto.MissingContent;
import dev.legate.federation.site.Blocking;
import dev.legate.federation.site.Identities;
import dev.legate.federation.site.LocalSite;
import dev.legate.storage.scheduler.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Runs the {@link Receiver} of one shard. An event runs on the thread that brings it, under this
 * object's lock, and each effect on a thread of its own.
 */
final class ReceiverDriver implements ReceiverEnvironment {
  /** Covers timeouts, and what no listener reports, such as the installation of a snapshot. */
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** Slows backlog to a few small commits a second, until the database has caught up. */
  private static final Duration DATABASE_DEBT_DELAY = Duration.ofMillis(100);

  private final int shardId;
  private final LocalSite site;
  private final SiteCluster log;
  private final Scheduler scheduler;
  private final ContentStore content;
  private final Receiver receiver;
  private final Stopwatch uptime = Stopwatch.createStarted();

  /** A project is added before it is read, so that no commit after the read goes unnoticed. */
  private final Set<Long> watchedProjectIds = ConcurrentHashMap.newKeySet();

  private final Set<Long> signaledProjectIds = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean isResumeQueued = new AtomicBoolean();

  ReceiverDriver(
      int shardId,
      LocalSite site,
      SiteCluster log,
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
      signalProgress(projectId);
    }
    return Blocking.await(result);
  }

  /** Takes no lock, because the caller applies the log. */
  void signalCommit(long projectId) {
    if (projectId == CATALOG_ID
        ? !watchedProjectIds.isEmpty()
        : watchedProjectIds.contains(projectId)) {
      signalProgress(projectId);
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
    return site.newCommand(projectId).setSiteTerm(site.topology().term());
  }

  @Override
  public int getIncarnation(String peer) {
    return site.getIncarnation(peer);
  }

  @Override
  public boolean isPurged(long projectId) {
    return site.isPurged(projectId);
  }

  /** Signals share one pass, because a pass for the catalog plans every waiting project. */
  private void signalProgress(long projectId) {
    signaledProjectIds.add(projectId);
    if (isResumeQueued.compareAndSet(false, true)) {
      scheduler.start("resume deliveries", () -> callReceiver(_ -> recordSignals()));
    }
  }

  private boolean recordSignals() {
    isResumeQueued.set(false);
    return signaledProjectIds.removeIf(projectId -> {
      receiver.recordProgress(projectId);
      if (projectId == CATALOG_ID) {
        watchedProjectIds.forEach(receiver::recordProgress);
      }
      return true;
    });
  }

  private void runEffect(ReceiverEffect effect) {
    switch (effect) {
      case ReceiverEffect.StoreContent store ->
          completeEffect(
              store.result(),
              () -> {
                content.storeContent(store);
                return Empty.getDefaultInstance();
              });
      case ReceiverEffect.Commit commit ->
          completeEffect(commit.result(), () -> submitCommands(commit));
      case ReceiverEffect.ReadPosition read ->
          completeEffect(
              read.result(),
              () -> log.read(read.projectId(), ReceiverEffect.ReadPosition::describePosition));
    }
  }

  private List<CommandResult> submitCommands(ReceiverEffect.Commit commit) {
    // In a rejoin or a promotion, a paused commit would delay projects that users wait for.
    if (!commit.yieldsToUsers() || Identities.hasOperation(site.identity())) {
      return log.submitAll(commit.commands());
    }
    try (var _ = log.getBackgroundWork().startCommit()) {
      if (log.getBackgroundWork().hasUsers() && log.isDiskBehind()) {
        Blocking.sleep(DATABASE_DEBT_DELAY);
      }
      return log.submitAll(commit.commands());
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
