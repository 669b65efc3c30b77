package dev.legate.federation.stream;

import dev.legate.cluster.SiteLog;
import dev.legate.core.proto.Acknowledge;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.RecordPart;
import dev.legate.core.proto.VersionVector;
import dev.legate.federation.link.PeerLink;
import dev.legate.federation.link.Route;
import dev.legate.federation.link.SendWindow.Flow;
import dev.legate.federation.link.SiteTransport;
import dev.legate.federation.proto.DeliveryResult;
import dev.legate.federation.proto.FileChunk;
import dev.legate.federation.proto.FileProgress;
import dev.legate.federation.site.Blocking;
import dev.legate.storage.scheduler.Scheduler;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.Semaphore;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Does the I/O that a {@link Replicator} asks for. Its methods block, and run concurrently. */
final class EffectRunner implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(EffectRunner.class);

  /** A restored peer lacks objects of all projects at once. */
  private static final int MAX_CONCURRENT_CLOSURES = 2;

  private final SiteLog cluster;
  private final Scheduler scheduler;
  private final DeliverySender deliveries;
  private final SiteTransport transport;
  private final PeerLink link;
  private final DeliveryMeters meters;
  private final StreamProgress progress;
  private final Semaphore closureSlots = new Semaphore(MAX_CONCURRENT_CLOSURES, /* fair= */ true);
  private final SnapshotSlots snapshotSlots = new SnapshotSlots();

  /** By project ID. A snapshot outlasts a failure, so that it resumes with the same pack. */
  private final ConcurrentMap<Long, SnapshotSender> interruptedSnapshots =
      new ConcurrentHashMap<>();

  private volatile boolean closed;

  EffectRunner(
      SiteLog cluster,
      Scheduler scheduler,
      DeliverySender deliveries,
      SiteTransport transport,
      PeerLink link,
      DeliveryMeters meters,
      StreamProgress progress) {

    this.cluster = cluster;
    this.scheduler = scheduler;
    this.deliveries = deliveries;
    this.transport = transport;
    this.link = link;
    this.meters = meters;
    this.progress = progress;
  }

  /** See {@link Request#progress} for {@code chunkListener}. */
  Reply run(Effect effect, LongConsumer chunkListener) {
    try {
      return switch (effect) {
        case Effect.Deliver deliver ->
            new Reply.Delivered(deliveries.sendDelivery(deliver, chunkListener));
        case Effect.SendChunk chunk -> new Reply.Stored(sendChunk(chunk));
        case Effect.SendPart(long projectId, RecordPart part) -> {
          meters.countBytes(part.getData().size());
          yield new Reply.Stored(
              openRoute(projectId).sendBulk(StreamReceiver.STORE_PART, part).getValue());
        }
        case Effect.SendSnapshot(long projectId) ->
            new Reply.Delivered(
                DeliveryResult.newBuilder().setApplied(sendSnapshot(projectId)).build());
        case Effect.BuildClosure build -> new Reply.Built(buildClosure(build));
        case Effect.StoreAcknowledgements store -> storeAcknowledgements(store);
      };
    } catch (RuntimeException e) {
      logger.debug("{} for site {} failed", effect.getClass().getSimpleName(), link.peer(), e);
      return new Reply.Failed(
          Objects.requireNonNullElseGet(e.getMessage(), e::toString),
          /* unreadable= */ e instanceof UncheckedIOException);
    }
  }

  /** Discards the interrupted snapshots of the projects that {@code isNeeded} rejects. */
  void discardSnapshots(LongPredicate isNeeded) {
    for (long projectId : interruptedSnapshots.keySet()) {
      if (!isNeeded.test(projectId)) {
        Optional.ofNullable(interruptedSnapshots.remove(projectId))
            .ifPresent(SnapshotSender::discardSnapshot);
      }
    }
  }

  @Override
  public void close() {
    closed = true;
    discardSnapshots(_ -> false);
  }

  private ObjectPayload buildClosure(Effect.BuildClosure build) {
    Blocking.acquirePermit(closureSlots);
    try {
      LostFiles lostFiles = new LostFiles(cluster, build.projectId());
      return Payloads.addClosure(
          cluster.getObjects(build.projectId()),
          cluster
              .readStale(build.projectId(), view -> view.log().find(build.position()))
              .map(logged -> lostFiles.repairPayload(logged.record(), build.payload()))
              .orElse(build.payload()),
          build.missing(),
          cluster.readStale(
              build.projectId(),
              view -> Payloads.listLaterTips(view.log(), build.position(), build.maxLaterBytes())));
    } finally {
      closureSlots.release();
    }
  }

  private long sendChunk(Effect.SendChunk send) {
    if (new LostFiles(cluster, send.projectId()).isLost(send.file())) {
      cluster.getObjects(send.projectId()).files().startRepair();
      // Ends the transfer, because the delivery will not name the file.
      return send.file().getSize();
    }
    Route route =
        send.backlog()
            ? openRoute(send.projectId())
            : openRoute(send.projectId()).withPriority(send.file().getSize());
    meters.countBytes(send.length());
    FileProgress stored =
        FileTransfer.transferChunk(
            route,
            cluster.getObjects(send.projectId()).files(),
            FileChunk.newBuilder()
                .setFile(send.file())
                .setOffset(send.offset())
                .setBacklog(send.backlog()),
            send.length());
    // A partial file can have every byte without being verified. The last byte then completes it.
    return stored.getComplete()
        ? send.file().getSize()
        : Math.min(stored.getReceivedBytes(), send.file().getSize() - 1);
  }

  private VersionVector sendSnapshot(long projectId) {
    SnapshotSender sender =
        Objects.requireNonNullElseGet(
            interruptedSnapshots.remove(projectId),
            () ->
                new SnapshotSender(
                    cluster, scheduler, snapshotSlots, new StreamKey(projectId, link.peer())));
    Flow flow = new Flow();
    try {
      VersionVector applied =
          sender.sendSnapshot(
              openRoute(projectId),
              byteCount -> {
                meters.countBytes(byteCount);
                return link.flowControl().acquireLive(flow, byteCount);
              },
              (contentId, offset) ->
                  progress.recordStored(projectId, /* position= */ 0, contentId, offset));
      sender.discardSnapshot();
      return applied;
    } catch (UncheckedIOException e) {
      // The pack is deleted as an orphan during a long cut.
      sender.discardSnapshot();
      throw e;
    } catch (RuntimeException e) {
      interruptedSnapshots.put(projectId, sender);
      discardSnapshots(_ -> !closed);
      throw e;
    }
  }

  private Reply storeAcknowledgements(Effect.StoreAcknowledgements store) {
    if (store.positions().values().stream().anyMatch(Acknowledge::getRewind)) {
      logger.warn(
          "Site {} lost acknowledged records of projects {}; sending them again",
          link.peer(),
          store.positions().keySet());
      meters.countRewind();
    }

    List<Command> commands = new ArrayList<>();
    store
        .positions()
        .forEach((projectId, acknowledge) ->
            commands.add(
                Command.newBuilder()
                    .setProjectId(projectId)
                    .setAcknowledge(acknowledge.toBuilder().setPeer(link.peer()))
                    .build()));
    cluster.submitAll(commands);
    return new Reply.Done();
  }

  private Route openRoute(long projectId) {
    return transport.openRoute(link.peer(), projectId).inBackground();
  }
}
