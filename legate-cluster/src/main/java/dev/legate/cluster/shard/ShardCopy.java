package dev.legate.cluster.shard;

import com.google.common.base.Throwables;
import com.google.common.collect.Comparators;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.cluster.proto.MemberStatus;
import dev.legate.cluster.raft.ConsensusGroup;
import dev.legate.cluster.raft.GroupClient;
import dev.legate.cluster.raft.GroupDirectory;
import dev.legate.cluster.raft.Quorums;
import dev.legate.cluster.topology.Placements;
import dev.legate.core.RefusedException;
import dev.legate.storage.LogPosition;
import dev.legate.storage.ShardStore;
import dev.legate.storage.scheduler.PeriodicTask;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this node's copy of one shard running: it opens the Raft member, reopens it after a
 * failure, and refills it from a snapshot when the log cannot bring it up to date.
 *
 * <p>Every node has a copy of the metadata shard. One that is not a voter follows the leader's
 * committed entries instead.
 */
final class ShardCopy implements LocalCopy, AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(ShardCopy.class);
  private static final Duration SUPERVISION_INTERVAL = Duration.ofMillis(50);
  private static final Duration IDLE_SUPERVISION_INTERVAL = Duration.ofSeconds(1);
  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(1);
  static final Duration MAX_SERVING_LAG = Duration.ofSeconds(1);
  private static final Duration MAX_REOPEN_DELAY = Duration.ofSeconds(5);
  private static final Duration ADMISSION_TIMEOUT = Duration.ofSeconds(3);

  private final int shardId;
  private final NodeContext context;
  private final GroupClient client;
  private final GroupDirectory directory;
  private final ShardStore store;
  private final ShardDownloads downloads;
  private final ShardApplier applier;
  private final RetentionHolds holds;
  private final LogCompactor compactor;
  private final CatalogFollower catalogFollower;
  private final PeriodicTask supervisor;
  private volatile @Nullable ConsensusGroup group;
  private volatile boolean caughtUp;
  private volatile boolean leading;
  private volatile boolean lagging;
  private volatile Optional<String> lastFailure = Optional.empty();
  private Duration reopenDelay = Duration.ZERO;
  private Deadline admissionDeadline = Deadline.after(ADMISSION_TIMEOUT);

  ShardCopy(int shardId, NodeContext context, GroupClient client) {
    this.shardId = shardId;
    this.context = context;
    this.client = client;
    directory = context.consensus().getDirectory(shardId);
    store = context.store().openShard(shardId);
    downloads = new ShardDownloads(shardId, context, store, client);
    applier =
        new ShardApplier(
            context.settings().site(),
            shardId,
            store,
            downloads::ensurePresent,
            context.listeners()::notifyRecords,
            position -> context.listeners().notifyIssue(shardId, position),
            () -> context.listeners().notifyShardChange(shardId),
            context.meters().counter("legate.cluster.internal.errors")::increment);
    holds = new RetentionHolds(context, store);
    store.retainFilesFrom(holds::getFileIndex);
    compactor = new LogCompactor(shardId, context, store, applier, holds);
    catalogFollower = new CatalogFollower(context, downloads, applier, this::findSource);
    supervisor = context.scheduler().createTask("copy-" + shardId, Duration.ZERO, this::supervise);
  }

  void start() {
    supervisor.start();
  }

  @Override
  public ShardStore store() {
    return store;
  }

  @Override
  public ShardApplier applier() {
    return applier;
  }

  ShardDownloads downloads() {
    return downloads;
  }

  RetentionHolds holds() {
    return holds;
  }

  LogCompactor compactor() {
    return compactor;
  }

  Optional<ConsensusGroup> findGroup() {
    return Optional.ofNullable(group);
  }

  @Override
  public boolean hasCaughtUp() {
    return caughtUp;
  }

  boolean isServing() {
    return caughtUp
        // Until its inclusion commits, the shard cannot do without another member.
        && !isExcluded()
        && !downloads.isBlockingApplier()
        && (leading || !lagging);
  }

  private boolean isExcluded() {
    return applier.getExclusion().getMember().equals(context.nodeName());
  }

  boolean isLeading() {
    return leading;
  }

  /** Returns why this copy does not serve requests, or empty if it does. */
  Optional<String> describeProblem() {
    return findGroup()
        .flatMap(ConsensusGroup::describeRecovery)
        .or(() -> caughtUp ? Optional.empty() : Optional.of(lastFailure.orElse("catching up")));
  }

  /**
   * Returns the leader that this copy has caught up with. Does nothing on the leader, or without
   * one, when no other copy would serve sooner.
   */
  Optional<MemberStatus> measureLag() {
    return leading || client.isInOutage()
        ? Optional.empty()
        : client
            .confirmLeader(Deadline.after(LEADER_TIMEOUT))
            .filter(leader -> waitUntilCaughtUp(leader, Deadline.after(MAX_SERVING_LAG)));
  }

  @CanIgnoreReturnValue
  @Override
  public boolean waitUntilCaughtUp(MemberStatus leader, Deadline deadline) {
    Predicate<LogPosition> isCovered = position -> applier.covers(position, leader);
    // Later requests go to other copies until a read, such as the supervisor's, is fast again.
    lagging =
        !applier.waitUntil(isCovered, Comparators.min(deadline, Deadline.after(MAX_SERVING_LAG)));
    boolean covered = applier.waitUntil(isCovered, deadline);
    if (covered && !caughtUp && (group != null || shardId == SiteCluster.METADATA_SHARD_ID)) {
      caughtUp = true;
      lastFailure = Optional.empty();
    }
    return covered;
  }

  @Override
  public void close() {
    downloads.close();
    supervisor.close();
    closeGroup();
  }

  private void supervise() throws IOException, InterruptedException {
    ConsensusGroup current = group;
    try {
      if (current != null) {
        superviseGroup(current);
        reopenDelay = caughtUp ? Duration.ZERO : reopenDelay;
        current.awaitChange(
            leading, caughtUp && !lagging ? IDLE_SUPERVISION_INTERVAL : SUPERVISION_INTERVAL);
      } else if (directory.exists()) {
        Thread.sleep(reopenDelay);
        reopenDelay =
            Comparators.min(
                MAX_REOPEN_DELAY, reopenDelay.multipliedBy(2).plus(SUPERVISION_INTERVAL));
        openGroup();
      } else if (shardId != SiteCluster.METADATA_SHARD_ID
          || (catalogFollower.advance() && isDesiredMember())) {
        rebuildFromSnapshot();
      }
    } catch (RefusedException e) {
      lastFailure = Optional.of(e.getRefusal().getMessage());
      // The delay is for a failing disk, not for nodes that have yet to start.
      reopenDelay = Duration.ZERO;
      throw e;
    } catch (IOException | RuntimeException e) {
      lastFailure = Optional.of(Throwables.getRootCause(e).toString());
      throw e;
    }
  }

  private void openGroup() throws IOException {
    Optional<String> preferredLeader =
        Placements.findPreferredLeader(context.topology().get(), shardId);
    ConsensusGroup opened =
        context
            .consensus()
            .openGroup(
                shardId, applier, preferredLeader.map(context.nodeName()::equals).orElse(true));
    group = opened;
    applier.setLineage(opened.getStatus().getLineage());
    admissionDeadline = Deadline.after(ADMISSION_TIMEOUT);
  }

  private void closeGroup() {
    ConsensusGroup current = group;
    group = null;
    caughtUp = false;
    setLeading(false);
    if (current != null) {
      current.close();
    }
  }

  private void superviseGroup(ConsensusGroup current) throws IOException {
    Optional<Throwable> failure = current.findFailure();
    if (current.needsSnapshot()) {
      logger.info(
          "Shard {} needs a snapshot: {}",
          shardId,
          failure.map(Throwable::getMessage).orElse("The leader has purged the next entry"));
      closeGroup();
      rebuildFromSnapshot();
      return;
    }
    if (failure.isPresent()) {
      closeGroup();
      throw new IOException("The copy of shard " + shardId + " stopped", failure.get());
    }
    setLeading(current.getStatus().getLeading());
    if (shardId == SiteCluster.METADATA_SHARD_ID && isOutsideMembership()) {
      closeGroup();
      directory.delete();
    } else if ((!caughtUp || lagging) && client.findLeader().isPresent()) {
      Deadline deadline = Deadline.after(LEADER_TIMEOUT);
      client.confirmLeader(deadline).ifPresent(leader -> waitUntilCaughtUp(leader, deadline));
    }
  }

  /** A node outside the membership receives no entries, so its topology cannot tell it to leave. */
  private boolean isOutsideMembership() {
    if (isDesiredMember() && !admissionDeadline.isExpired()) {
      return false;
    }
    admissionDeadline = Deadline.after(ADMISSION_TIMEOUT);
    return client
        .confirmLeader(Deadline.after(LEADER_TIMEOUT))
        .filter(Quorums::hasSettledMembership)
        .filter(leader -> !leader.getMembersList().contains(context.nodeName()))
        .isPresent();
  }

  private void rebuildFromSnapshot() throws IOException {
    MemberStatus source = findSource();
    logger.info("Shard {}: copying a snapshot from {}", shardId, source.getNode());
    downloads.downloadSnapshot(source, applier);
    directory.continueFromSnapshot(source.getLineage(), applier.getAppliedPosition());
    logger.info("Shard {}: copied a snapshot at {}", shardId, applier.getAppliedPosition());
  }

  private MemberStatus findSource() {
    // Without a log, even a current copy cannot vote, and its vote may be needed for any leader.
    long minimumIndex = applier.getAppliedPosition().index() + (directory.exists() ? 1 : 0);
    return client
        .findCatchUpSource(minimumIndex)
        .orElseThrow(() -> context.createOutageRefusal(shardId));
  }

  private boolean isDesiredMember() {
    return Placements.listDesiredMembers(context.topology().getPlacement(shardId))
        .contains(context.nodeName());
  }

  private void setLeading(boolean nowLeading) {
    if (leading != nowLeading) {
      leading = nowLeading;
      logger.info("Shard {}: this node {} the leader", shardId, nowLeading ? "is" : "is no longer");
      context.listeners().notifyLeadership(shardId, nowLeading);
      context.meters().counter("legate.cluster.leadership.changes").increment();
    }
  }
}
