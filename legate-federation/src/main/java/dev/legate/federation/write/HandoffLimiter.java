package dev.legate.federation.write;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import dev.legate.cluster.RecordListener;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.LogState;
import dev.legate.core.proto.OutboxState;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.stream.LoggedRecord;
import dev.legate.core.stream.VersionVectors;
import dev.legate.federation.FederationConfig;
import dev.legate.federation.link.Links;
import dev.legate.federation.site.Blocking;
import dev.legate.federation.site.LocalSite;
import dev.legate.storage.scheduler.PeriodicTask;
import dev.legate.storage.scheduler.Scheduler;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Caps the grants, recalls and releases that a peer has not acknowledged, in the shards that this
 * node holds. A cut takes seconds to notice, and each handoff started meanwhile leaves a scope that
 * nobody can write until the link returns.
 */
public final class HandoffLimiter implements RecordListener {
  /** A forward proves that the link worked a moment ago, and a cut stops forwards by itself. */
  private static final int FORWARD_LIMIT_FACTOR = 8;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private record PendingHandoff(long projectId, long sequence, String peer, Deadline expiry) {}

  private final LocalSite site;
  private final SiteCluster cluster;
  private final FederationConfig config;
  private final PeriodicTask worker;
  private final Links links;
  private final Counter handoffCounter;
  private final Set<PendingHandoff> pending = ConcurrentHashMap.newKeySet();
  private final Multiset<String> startingByPeer = ConcurrentHashMultiset.create();

  public HandoffLimiter(
      LocalSite site,
      SiteCluster cluster,
      FederationConfig config,
      Scheduler scheduler,
      Links links,
      MeterRegistry meters) {
    this.site = site;
    this.cluster = cluster;
    this.config = config;
    this.worker = scheduler.createWorker("track-handoffs", POLL_INTERVAL, this::removeFinished);
    this.links = links;
    this.handoffCounter = meters.counter("legate.lease.handoffs");
    Gauge.builder("legate.lease.handoffs.unacknowledged", pending::size).register(meters);
  }

  public void start() {
    worker.start();
  }

  @Override
  public void onRecordsApplied(int shardId, long projectId, List<LoggedRecord> records) {
    for (LoggedRecord logged : records) {
      ProjectRecord record = logged.record();
      // The scopes of a site that joins were writable nowhere else before.
      if (!record.getOrigin().equals(site.name())
          || record.getChangesList().stream().anyMatch(Change::hasSite)) {
        continue;
      }
      // The scopes of one record count as one handoff.
      Deadline expiry = Deadline.after(config.linkTimeout().multipliedBy(2));
      for (Change change : record.getChangesList()) {
        String otherSite =
            (change.hasLease() ? change.getLease() : change.getLeaseRecalled()).getSite();
        if (!otherSite.isEmpty() && !otherSite.equals(site.name())) {
          pending.add(
              new PendingHandoff(
                  projectId, record.getSequence(), site.topology().getNextHop(otherSite), expiry));
          worker.signal();
          if (change.hasLease() && cluster.isLeader(shardId)) {
            handoffCounter.increment();
          }
        }
      }
    }
  }

  boolean allowsHandoffWithReply(String peer) {
    return countHandoffs(peer) < (long) getLimit() * FORWARD_LIMIT_FACTOR;
  }

  /** Submits a step of a handoff with {@code peer}, once that is connected and below the cap. */
  CommandResult submitStep(String peer, Command command) {
    Deadline deadline = Deadline.after(config.progressTimeout().dividedBy(2));
    links.requireConnected(peer);
    while (!tryStart(peer)) {
      if (deadline.isExpired()) {
        throw new RefusedException(
            Code.OVERLOADED,
            "%d lease handoffs await an acknowledgement from %s".formatted(getLimit(), peer));
      }
      Blocking.sleep(POLL_INTERVAL);
      links.requireConnected(peer);
    }
    try {
      return cluster.submit(command);
    } finally {
      startingByPeer.remove(peer);
    }
  }

  private synchronized boolean tryStart(String peer) {
    return countHandoffs(peer) < getLimit() && startingByPeer.add(peer);
  }

  private long countHandoffs(String peer) {
    return startingByPeer.count(peer)
        + pending.stream().filter(handoff -> handoff.peer().equals(peer)).count();
  }

  private int getLimit() {
    return config.leases().maxUnacknowledgedHandoffs();
  }

  /** Returns whether any handoff is still pending. */
  private boolean removeFinished() {
    pending.removeIf(this::isFinished);
    return !pending.isEmpty();
  }

  private boolean isFinished(PendingHandoff handoff) {
    // By the expiry a cut would have been noticed, so the handoff only waits behind a backlog.
    if (handoff.expiry().isExpired() || !cluster.isLocal(handoff.projectId())) {
      return true;
    }
    LogState log = cluster.readStale(handoff.projectId(), view -> view.log().state());
    OutboxState outbox = log.getOutboxesOrDefault(handoff.peer(), OutboxState.getDefaultInstance());
    return outbox.getPendingRecords() == 0
        || VersionVectors.covers(outbox.getAcknowledged(), site.name(), handoff.sequence());
  }
}
