package dev.legate.federation.stream;

import static dev.legate.core.ProjectView.CATALOG_ID;

import com.google.common.collect.Streams;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.legate.cluster.ProjectHandle;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.policy.BacklogCredit;
import dev.legate.core.proto.ApplyRecord;
import dev.legate.core.proto.LogState;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.RecordPart;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.StoredFile;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.stream.LoggedRecord;
import dev.legate.core.stream.RecordParts;
import dev.legate.core.stream.VersionVectors;
import dev.legate.federation.link.FlowControl;
import dev.legate.federation.link.Route;
import dev.legate.federation.link.SendWindow.Flow;
import dev.legate.federation.link.SendWindow.Permit;
import dev.legate.federation.proto.DeliveredRecord;
import dev.legate.federation.proto.Delivery;
import dev.legate.federation.proto.DeliveryResult;
import dev.legate.federation.proto.MissingContent;
import dev.legate.federation.site.LocalSite;
import dev.legate.federation.site.Tasks;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends one project's outbox to one peer. One thread reads the log and starts deliveries without
 * waiting for earlier ones, so the round trip time does not limit the rate.
 */
final class ProjectStream implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(ProjectStream.class);
  private static final int MAX_DELIVERIES_IN_FLIGHT = 96;
  private static final Duration LINGER_TIME = Duration.ofMillis(25);

  /** An older record is backlog, and needs the receiver's credit. */
  private static final long MAX_LIVE_AGE_MILLIS = 5_000;

  /** A larger record, such as an import, is backlog from the start. */
  private static final long MAX_LIVE_BYTES = 64 << 20;

  /** A live delivery follows files up to this size at once, which saves it a round trip. */
  private static final long MAX_PIPELINED_FILE_BYTES = 1 << 20;

  /** Replaces the payload of a record for which the peer lacked objects or files. */
  private record Repair(long position, ObjectPayload payload) {}

  /**
   * What a batch sends. Backlog drops its payloads while it waits for credit, and reads them again.
   */
  private record Content(
      List<StoredFile> files, int deliveryBytes, Optional<Delivery> liveDelivery) {
    boolean isAwaitedByReceiver() {
      return liveDelivery.filter(delivery -> delivery.getFilesInFlightCount() > 0).isPresent();
    }
  }

  private final StreamContext context;
  private final LocalSite site;
  private final FlowControl flowControl;
  private final StreamKey key;
  private final Flow flow = new Flow();
  private final Semaphore events = new Semaphore(0);
  private final Semaphore urgentEvents = new Semaphore(0);
  private final AtomicLong urgentPosition = new AtomicLong();
  private final SnapshotSender snapshots;
  private volatile @Nullable Repair repair;

  ProjectStream(StreamContext context, StreamKey key) {
    this.context = context;
    this.site = context.site();
    this.flowControl = context.link().flowControl();
    this.key = key;
    this.snapshots = new SnapshotSender(context, key);
  }

  /** Reports that the log has grown. */
  void wake() {
    events.release();
  }

  /** Sends the records up to {@code position} ahead of other projects' backlog. */
  void expedite(long position) {
    urgentPosition.accumulateAndGet(position, Math::max);
    flowControl.setUrgent(flow, true);
    urgentEvents.release();
  }

  /** Returns whether the log may have grown since {@link #deliverOutbox} last read it. */
  boolean hasUnreadEvents() {
    return events.availablePermits() > 0;
  }

  boolean hasPartialSnapshot() {
    return snapshots.hasOpenSnapshot();
  }

  /** Returns when the peer has every record or {@code active} is false. A failure is thrown. */
  void deliverOutbox(BooleanSupplier active) {
    Route route = context.transport().openRoute(key.peer(), key.projectId());
    VersionVector acknowledged = context.acknowledgements().getAcknowledged(key);
    if (snapshots.needsSnapshot(acknowledged)) {
      acknowledged =
          snapshots.sendSnapshot(
              route,
              byteCount -> acquireChunkPermit(byteCount, key.projectId() == CATALOG_ID),
              trackProgress(/* position= */ 0));
    }
    snapshots.discardSnapshot();
    VersionVector sent = acknowledged;
    Queue<CompletableFuture<Void>> deliveries = new ArrayDeque<>();
    CompletableFuture<Void> filesSent = CompletableFuture.completedFuture(null);
    while (true) {
      events.drainPermits();
      while (!deliveries.isEmpty() && deliveries.element().isDone()) {
        Tasks.await(deliveries.remove());
      }
      Optional<Batch> next =
          active.getAsBoolean() && deliveries.size() < MAX_DELIVERIES_IN_FLIGHT
              ? readBatch(sent)
              : Optional.empty();
      if (next.isPresent()) {
        Batch batch = next.get();
        boolean live = isLive(batch);
        flowControl.setUrgent(flow, batch.records().getFirst().position() <= urgentPosition.get());
        Content content = readContent(batch, live);
        LongFunction<Permit> window =
            byteCount -> requireNoFailure(deliveries, acquireChunkPermit(byteCount, live));
        ProgressListener progress = trackProgress(batch.records().getFirst().position());
        CompletableFuture<Void> transfer =
            FileTransfer.sendAll(site, route, content.files(), window, progress);
        if (content.isAwaitedByReceiver()) {
          // The receiver would report the transfer's failure only after a timeout.
          deliveries.add(transfer);
          var _ = transfer.whenComplete((_, _) -> wake());
        } else {
          filesSent = CompletableFuture.allOf(filesSent, transfer);
        }
        for (LoggedRecord logged : batch.records()) {
          List<RecordPart> parts = RecordParts.split(logged, RecordParts.PART_BYTES);
          if (!parts.isEmpty()) {
            filesSent =
                CompletableFuture.allOf(
                    filesSent, PartTransfer.sendAll(site.tasks(), route, parts, window, progress));
          }
        }
        Permit permit = requireNoFailure(deliveries, acquireDeliveryPermit(batch, content));
        deliveries.add(startDelivery(route, batch, content, permit, filesSent, acknowledged));
        sent = batch.computeEnd();
        if (live && batch.isSmall()) {
          linger();
        }
      } else if (deliveries.isEmpty()) {
        return;
      } else {
        Tasks.acquirePermit(events);
      }
    }
  }

  /** Makes the next attempt build its snapshot or closure again. */
  void discardPreparedPacks() {
    repair = null;
    snapshots.discardSnapshot();
  }

  @Override
  public void close() {
    discardPreparedPacks();
  }

  /** Skips the records that the peer has sent here meanwhile, which count as acknowledged. */
  private Optional<Batch> readBatch(VersionVector sent) {
    return site.readStale(
        key.projectId(),
        view ->
            view.log().state().getStreamFault().isEmpty()
                    && view.log().state().containsOutboxes(key.peer())
                ? Batch.readNext(
                    view.log(),
                    VersionVectors.merge(sent, view.log().getOutbox(key.peer()).getAcknowledged()))
                : Optional.empty());
  }

  /** The catalog never waits for credit, because deliveries that hold credit wait for it. */
  private boolean isLive(Batch batch) {
    return key.projectId() == CATALOG_ID
        || (getAgeMillis(batch.records().getFirst()) < MAX_LIVE_AGE_MILLIS
            && batch.countBytes() <= MAX_LIVE_BYTES);
  }

  private Content readContent(Batch batch, boolean live) {
    Delivery delivery = readDelivery(batch);
    List<StoredFile> files = new ArrayList<>();
    Streams.forEachPair(
        batch.records().stream(),
        delivery.getRecordsList().stream(),
        (logged, delivered) -> {
          if (findRepair(logged).isPresent() || !wasForwardedByPeer(logged.record())) {
            files.addAll(delivered.getObjects().getFilesList());
          }
        });
    if (live && files.stream().mapToLong(StoredFile::getSize).sum() <= MAX_PIPELINED_FILE_BYTES) {
      delivery = delivery.toBuilder().addAllFilesInFlight(files).build();
    }
    return new Content(
        files, delivery.getSerializedSize(), live ? Optional.of(delivery) : Optional.empty());
  }

  /** Returns whether the peer sent the record's files here, and so need not get them back. */
  private boolean wasForwardedByPeer(ProjectRecord record) {
    String writer = record.getWriterSite();
    return !writer.equals(record.getOrigin())
        && !writer.equals(site.name())
        && site.topology().getNextHop(writer).equals(key.peer());
  }

  private ProgressListener trackProgress(long position) {
    return (contentId, offset) ->
        context.progress().recordStored(key.projectId(), position, contentId, offset);
  }

  private Permit acquireChunkPermit(long byteCount, boolean live) {
    Permit permit =
        live
            ? flowControl.acquireLive(flow, byteCount)
            : flowControl.acquireBacklog(flow, byteCount);
    context.meters().countBytes(byteCount);
    return permit;
  }

  private Permit acquireDeliveryPermit(Batch batch, Content content) {
    long costBytes =
        content.deliveryBytes() + (long) batch.records().size() * BacklogCredit.RECORD_COST_BYTES;
    return content.liveDelivery().isPresent()
        ? Permit.UNLIMITED
        : flowControl.acquireBacklog(flow, costBytes);
  }

  /**
   * Returns {@code permit}, or closes it and throws if a delivery failed during the wait for it. A
   * successor would keep other projects out of the window until it timed out at the receiver.
   */
  private static Permit requireNoFailure(Queue<CompletableFuture<Void>> deliveries, Permit permit) {
    if (deliveries.stream().anyMatch(CompletableFuture::isCompletedExceptionally)) {
      permit.close();
      deliveries.forEach(Tasks::await);
    }
    return permit;
  }

  private CompletableFuture<Void> startDelivery(
      Route route,
      Batch batch,
      Content content,
      Permit permit,
      Future<Void> filesSent,
      VersionVector acknowledged) {
    boolean live = content.liveDelivery().isPresent();
    CompletableFuture<Void> completion =
        site.tasks()
            .runAsync(() -> {
              DeliveryResult result;
              try (permit) {
                Tasks.await(filesSent);
                Delivery delivery = content.liveDelivery().orElseGet(() -> readDelivery(batch));
                context.meters().countBytes(delivery.getSerializedSize());
                result =
                    live
                        ? route.send(StreamReceiver.DELIVER, delivery)
                        : route.sendBulk(
                            StreamReceiver.DELIVER, delivery.toBuilder().setBacklog(true).build());
              }
              handleResult(batch, result, acknowledged);
            });
    var _ = completion.whenComplete((_, _) -> wake());
    return completion;
  }

  private Delivery readDelivery(Batch batch) {
    try (ProjectHandle project = site.cluster().readStale(key.projectId())) {
      LogState log = project.view().log().state();
      if (batch.records().getFirst().position() <= log.getPayloadTrimmedPosition()) {
        // A trimmed payload reads as empty, and its record would arrive without its objects.
        throw new RefusedException(Code.STREAM_GAP, "the log was trimmed during a delivery");
      }
      Delivery.Builder delivery =
          Delivery.newBuilder().setAfter(batch.after()).setSenderApplied(log.getApplied());
      for (LoggedRecord logged : batch.records()) {
        DeliveredRecord.Builder delivered =
            delivery.addRecordsBuilder().setObjects(getPayload(project.view(), logged));
        ApplyRecord.Builder content = RecordParts.describeDelivery(logged, RecordParts.PART_BYTES);
        if (content.hasStoredRecord()) {
          delivered.setStoredRecord(content.getStoredRecord());
        } else {
          delivered.setEncodedRecord(content.getEncodedRecord());
        }
      }
      return delivery.build();
    }
  }

  /** Throws unless the peer applied the whole batch. */
  private void handleResult(Batch batch, DeliveryResult result, VersionVector acknowledged) {
    VersionVector applied = result.getApplied();
    if (result.getRefusal().getCode() == Code.STREAM_GAP
        && !VersionVectors.covers(applied, acknowledged)) {
      logger.warn(
          "Site {} lost acknowledged records of project {}; sending them again",
          key.peer(),
          key.projectId());
      context.meters().countRewind();
      context.acknowledgements().rewind(key, applied);
    } else {
      context.acknowledgements().add(key, applied);
    }
    for (LoggedRecord logged : batch.records()) {
      if (VersionVectors.covers(applied, logged.record())) {
        context.meters().countRecord(getAgeMillis(logged));
      } else if (result.hasMissing()) {
        prepareRepair(logged, result.getMissing());
        throw new RefusedException(Code.STREAM_GAP, key.peer() + " lacks content of a record");
      } else {
        throw new RefusedException(result.getRefusal());
      }
    }
  }

  private void prepareRepair(LoggedRecord logged, MissingContent missing) {
    ObjectPayload payload = site.readStale(key.projectId(), view -> getPayload(view, logged));
    repair =
        new Repair(
            logged.position(),
            Payloads.addClosure(site.getObjects(key.projectId()), payload, missing));
  }

  private ObjectPayload getPayload(ProjectView view, LoggedRecord logged) {
    return findRepair(logged)
        .map(Repair::payload)
        .orElseGet(() -> view.log().getPayload(logged.position()));
  }

  private Optional<Repair> findRepair(LoggedRecord logged) {
    return Optional.ofNullable(repair).filter(last -> last.position() == logged.position());
  }

  private long getAgeMillis(LoggedRecord logged) {
    return site.clock().millis() - logged.record().getTimeMillis();
  }

  /** Lets the next records of a busy project share one delivery, unless a user waits for them. */
  private void linger() {
    if (Uninterruptibles.tryAcquireUninterruptibly(urgentEvents, LINGER_TIME)) {
      urgentEvents.drainPermits();
    }
  }
}
