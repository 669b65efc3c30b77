package dev.legate.federation.stream;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.SiteCluster;
import dev.legate.core.RefusedException;
import dev.legate.core.stream.LogView;
import dev.legate.core.stream.RecordParts;
import dev.legate.federation.FederationConfig;
import dev.legate.federation.link.AdaptiveWindow;
import dev.legate.federation.link.PeerLink;
import dev.legate.federation.link.SiteTransport;
import dev.legate.federation.proto.DeliveryResult;
import dev.legate.federation.site.Blocking;
import dev.legate.federation.site.LocalSite;
import dev.legate.storage.scheduler.Scheduler;
import java.io.UncheckedIOException;
import java.time.Clock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the {@link Replicator} of one link on one thread, and each of its effects on another. */
final class ReplicatorDriver implements Replicator.Environment {
  private static final Logger logger = LoggerFactory.getLogger(ReplicatorDriver.class);

  /** The link reports no events, so its state is read at least this often. */
  private static final long MAX_WAIT_MILLIS = 100;

  private final LocalSite site;
  private final SiteCluster cluster;
  private final Scheduler scheduler;
  private final PeerLink link;
  private final DeliverySender deliveries;
  private final AdaptiveWindow window;
  private final EffectRunner effects;
  private final Replicator replicator;
  private final BlockingQueue<Runnable> events = new LinkedBlockingQueue<>();
  private final Stopwatch uptime = Stopwatch.createStarted();
  private volatile Map<Long, String> peerFaults = Map.of();

  ReplicatorDriver(
      LocalSite site,
      SiteCluster cluster,
      FederationConfig config,
      Scheduler scheduler,
      Clock clock,
      SiteTransport transport,
      PeerLink link,
      DeliveryMeters meters,
      StreamProgress progress) {
    this.site = site;
    this.cluster = cluster;
    this.scheduler = scheduler;
    this.link = link;
    this.deliveries = new DeliverySender(cluster, scheduler, clock, transport, link, meters);
    this.window = link.flowControl().createWindow();
    this.effects =
        new EffectRunner(cluster, scheduler, deliveries, transport, link, meters, progress);
    this.replicator =
        new Replicator(
            new Replicator.Settings(
                link.peer(), RecordParts.PART_BYTES, config.acknowledgementInterval()),
            this,
            window,
            progress);
  }

  /** Runs {@code event} later, on the replicator's thread. */
  void post(Consumer<Replicator> event) {
    events.add(() -> event.accept(replicator));
  }

  /** Takes the projects with a non-empty outbox in the shards that this node leads. */
  void postScan(List<Long> projectIds) {
    events.add(() -> {
      projectIds.forEach(replicator::addOutbox);
      effects.discardSnapshots(projectId -> replicator.hasStream(projectId) && isLeader(projectId));
      peerFaults = link.isConnected() ? replicator.listPeerFaults() : Map.of();
    });
  }

  Map<Long, String> peerFaults() {
    return peerFaults;
  }

  /** Returns when {@code active} is false. Nothing is sent unless {@code sending} is true. */
  void run(BooleanSupplier active, BooleanSupplier sending) {
    try (effects;
        window) {
      boolean wasSending = false;
      while (active.getAsBoolean()) {
        long waitMillis = MAX_WAIT_MILLIS;
        if (link.isConnected() && sending.getAsBoolean()) {
          wasSending = true;
          replicator.setLinkQueueing(link.flowControl().isLinkQueueing());
          startRequests(replicator.poll());
          waitMillis =
              Math.min(waitMillis, replicator.getNextPollMillis() - uptime.elapsed().toMillis());
        } else if (link.isSuspended() && sending.getAsBoolean()) {
          window.recordOutage(uptime.elapsed().toMillis());
        } else if (wasSending) {
          wasSending = false;
          replicator.recordDisconnection();
        }
        runEvents(waitMillis);
      }
    } catch (InterruptedException e) {
      throw Blocking.propagateInterrupt(e);
    }
  }

  @Override
  public void readLog(long projectId, Consumer<LogView> reader) {
    try {
      if (isLeader(projectId)) {
        try (ProjectHandle project = cluster.readStale(projectId)) {
          // A rejoining site has its orphans rescued instead.
          if (project.view().log().isAdopted(site.identity().getFirstIncarnation())) {
            reader.accept(project.view().log());
          }
        }
      }
    } catch (RefusedException | UncheckedIOException e) {
      // The stream ends, and the next scan starts it again.
      logger.debug("The outbox of project {} is unreadable", projectId, e);
    }
  }

  @Override
  public boolean isReachedThroughPeer(String otherSite) {
    return !otherSite.equals(site.name())
        && site.topology().getNextHop(otherSite).equals(link.peer());
  }

  @Override
  public boolean isPeerPrimary() {
    return !site.topology().isPrimary();
  }

  @Override
  public void countBytes(long costBytes) {
    link.flowControl().countStreamBytes(costBytes);
  }

  private void runEvents(long waitMillis) throws InterruptedException {
    List<Runnable> batch = new ArrayList<>();
    Optional.ofNullable(events.poll(waitMillis, TimeUnit.MILLISECONDS)).ifPresent(batch::add);
    events.drainTo(batch);
    replicator.setTime(uptime.elapsed().toMillis());
    batch.forEach(Runnable::run);
  }

  private void startRequests(List<Request> requests) {
    Map<DeliverySender.BundleKey, Map<Long, Request>> bundles = new HashMap<>();
    for (Request request : requests) {
      boolean bundled =
          deliveries
              .findBundleKey(request.effect())
              .map(key -> bundles.computeIfAbsent(key, _ -> new HashMap<>()))
              .filter(
                  bundle -> bundle.putIfAbsent(getDelivery(request).projectId(), request) == null)
              .isPresent();
      if (!bundled) {
        startRequest(request);
      }
    }
    bundles
        .values()
        .forEach(bundle ->
            Iterables.partition(bundle.values(), DeliverySender.MAX_BUNDLE_SIZE)
                .forEach(this::startBundle));
  }

  /** A delivery that gets no result, for whatever reason, is repeated alone. */
  private void startBundle(List<Request> requests) {
    if (requests.size() == 1) {
      startRequest(requests.getFirst());
      return;
    }
    scheduler.start(
        "replicate to " + link.peer(),
        () -> {
          Map<Long, DeliveryResult> results = new HashMap<>();
          try {
            results.putAll(
                deliveries.sendBundle(Lists.transform(requests, ReplicatorDriver::getDelivery)));
          } finally {
            for (Request request : requests) {
              Optional.ofNullable(results.get(getDelivery(request).projectId()))
                  .ifPresentOrElse(
                      result ->
                          events.add(
                              () -> request.completion().accept(new Reply.Delivered(result))),
                      () -> startRequest(request));
            }
          }
        });
  }

  private static Effect.Deliver getDelivery(Request request) {
    return (Effect.Deliver) request.effect();
  }

  private void startRequest(Request request) {
    scheduler.start(
        "replicate to " + link.peer(),
        () -> {
          Reply reply =
              effects.run(
                  request.effect(),
                  byteCount -> events.add(() -> request.progress().accept(byteCount)));
          events.add(() -> request.completion().accept(reply));
        });
  }

  private boolean isLeader(long projectId) {
    return cluster.isLeader(cluster.locate(projectId).shardId());
  }
}
