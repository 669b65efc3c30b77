package dev.legate.federation.stream;

import dev.legate.core.ProjectView;
import dev.legate.core.proto.Acknowledge;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.RecordPart;
import dev.legate.core.proto.Refusal;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.StoredFile;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.stream.LogView;
import dev.legate.core.stream.LoggedRecord;
import dev.legate.core.stream.RecordParts;
import dev.legate.core.stream.VersionVectors;
import dev.legate.federation.proto.Delivery;
import dev.legate.federation.proto.DeliveryResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link Replicator} knows of one project's outbox. Deliveries leave in order, each after
 * its transfers, and without waiting for earlier replies. Any failure starts a new attempt from the
 * acknowledged position.
 */
final class ProjectStream {
  private static final int MAX_UNANSWERED_BATCHES = 96;
  private static final long MIN_RETRY_DELAY_MILLIS = 50;
  private static final long MAX_RETRY_DELAY_MILLIS = 3000;

  /** A larger record, such as an import, is backlog from the start. */
  private static final long MAX_LIVE_BYTES = 64 << 20;

  /**
   * The records that share a closure, by the size with which they were first sent. It doubles with
   * each closure, because a new leader builds another pack and loses the transfer in progress.
   */
  private static final long FIRST_CLOSURE_BYTES = 2 << 20;

  private static final long MAX_CLOSURE_BYTES = 256 << 20;

  /** A record's cost can include files that the peer has, and that are therefore not sent. */
  private static final long MAX_DELIVERY_COST_BYTES = 8 << 20;

  /** What the next request of a stream must wait for. */
  enum Demand {
    /** There is no request until the next event. */
    NONE,
    IMMEDIATE,
    WINDOW,
    /** What live files leave of the window. */
    SPARE_WINDOW
  }

  /**
   * A batch whose delivery has not left.
   *
   * @param files what {@code transfers} send
   * @param enclosedPacks what the delivery sends
   * @param pipelined whether the delivery need not wait for the replies to the transfers
   * @param resumed whether an earlier attempt may have sent most of the transfers
   */
  private record PlannedBatch(
      Batch batch,
      VersionVector acknowledged,
      boolean live,
      List<StoredFile> files,
      Set<StoredFile> enclosedPacks,
      List<Transfer> transfers,
      boolean pipelined,
      boolean resumed) {
    boolean isDeliverable() {
      return transfers.stream().allMatch(pipelined ? Transfer::isSent : Transfer::isStored);
    }

    boolean isSent() {
      return transfers.stream().allMatch(Transfer::isSent);
    }

    Optional<Transfer> findSendable() {
      return transfers.stream()
          .filter(transfer -> !transfer.isSent() && !(resumed && transfer.isAwaitingOffset()))
          .findFirst();
    }
  }

  private final StreamContext context;
  private final long projectId;
  private final RecentAppends appends;
  private final Deque<PlannedBatch> planned = new ArrayDeque<>();
  private LiveOvertaker overtaker;
  private OutboxTrend trend = new OutboxTrend();
  private boolean fallingBehind;
  private VersionVector plannedEnd = VersionVector.getDefaultInstance();
  private Map<Long, ObjectPayload> repairs = Map.of();

  /** A snapshot, a closure or a rewind. Nothing else is sent until it has ended. */
  private @Nullable Request exclusiveRequest;

  /** Outlasts a restart: two snapshots at once would each discard the other's progress. */
  private boolean snapshotRunning;

  /** Whether this attempt has planned a file of several chunks. */
  private boolean largeFilePlanned;

  private boolean blocked;
  private int attempt;
  private int inFlightCount;
  private long retryDelayMillis = MIN_RETRY_DELAY_MILLIS;
  private long closureBytes = FIRST_CLOSURE_BYTES;
  private long retryMillis;

  private long urgentPosition;
  private String peerFault = "";

  ProjectStream(StreamContext context, long projectId) {
    this.context = context;
    this.projectId = projectId;
    this.appends = new RecentAppends(context);
    this.overtaker = new LiveOvertaker(context, projectId, appends, this::expedite);
  }

  void recordAppend(long position) {
    appends.addAppend(position);
  }

  void recordDisconnection() {
    restart();
    close();
    trend = new OutboxTrend();
    overtaker = new LiveOvertaker(context, projectId, appends, this::expedite);
  }

  void close() {
    overtaker.close();
  }

  void expedite(long position) {
    urgentPosition = Math.max(urgentPosition, position);
  }

  boolean isUrgent() {
    return !planned.isEmpty() && planned.element().batch().getFirstPosition() <= urgentPosition;
  }

  /** Returns the fault with which the peer refuses the stream, or the empty string. */
  String peerFault() {
    return peerFault;
  }

  /** Returns the time before which the stream reads no further records. */
  long getResumeMillis() {
    return retryMillis;
  }

  /** Returns whether the stream can be forgotten, given that it has no demand. */
  boolean isFinished() {
    return planned.isEmpty()
        && inFlightCount == 0
        && !blocked
        && !context.recordBudget().isWaiting(projectId)
        && !snapshotRunning
        && getResumeMillis() <= context.nowMillis();
  }

  /** Reads the log if necessary. Unless the result is NONE, {@link #takeRequest} may follow. */
  Demand planRequest(long maxBatchBytes) {
    if (snapshotRunning) {
      return Demand.NONE;
    }
    if (!blocked
        && !context.recordBudget().isWaiting(projectId)
        && findActiveBatch().isEmpty()
        && (planned.isEmpty() || planned.getLast().isSent())
        && planned.size() + inFlightCount < MAX_UNANSWERED_BATCHES
        && getResumeMillis() <= context.nowMillis()) {
      context.readOutbox(projectId, log -> planBatch(log, maxBatchBytes));
    }
    if (blocked) {
      return exclusiveRequest == null ? Demand.NONE : Demand.IMMEDIATE;
    }
    return findActiveBatch()
        .map(next ->
            !next.live()
                ? Demand.SPARE_WINDOW
                : next.isDeliverable() ? Demand.IMMEDIATE : Demand.WINDOW)
        .orElse(Demand.NONE);
  }

  Request takeRequest(int chunkBytes) {
    if (exclusiveRequest != null) {
      Request request = exclusiveRequest;
      exclusiveRequest = null;
      snapshotRunning = request.effect() instanceof Effect.SendSnapshot;
      return request;
    }
    PlannedBatch next = findActiveBatch().orElseThrow();
    return next.findSendable()
        .map(transfer -> takePiece(next, transfer, chunkBytes))
        .orElseGet(this::takeDelivery);
  }

  /** Returns a delivery of new records that need not wait while the stream does. */
  Optional<Request> takeEarlyRequest() {
    return context.isPeerPrimary()
            && (!planned.isEmpty() || context.recordBudget().isWaiting(projectId))
        ? overtaker.takeRequest(planned.isEmpty() ? plannedEnd : planned.element().batch().after())
        : Optional.empty();
  }

  private Optional<PlannedBatch> findActiveBatch() {
    return Optional.ofNullable(planned.peek())
        .filter(PlannedBatch::isDeliverable)
        .or(() ->
            Optional.ofNullable(planned.peekLast())
                .filter(last -> last.findSendable().isPresent()));
  }

  private void planBatch(LogView log, long maxBatchBytes) {
    // This also skips the records that the peer has sent here meanwhile.
    VersionVector after = VersionVectors.merge(plannedEnd, context.getAcknowledged(projectId, log));
    if (log.needsSnapshot(after)) {
      sendSnapshot();
      return;
    }
    fallingBehind =
        trend.isFallingBehind(
            log.getOutbox(context.settings().peer()).getPendingRecords(), context.nowMillis());
    Batch.readNext(log, after, maxBatchBytes)
        .filter(batch -> context.recordBudget().tryReserve(projectId, batch))
        .ifPresent(batch -> {
          planned.add(planTransfers(log, batch, maxBatchBytes));
          plannedEnd = batch.computeEnd();
        });
  }

  private void sendSnapshot() {
    runExclusively(
        new Effect.SendSnapshot(projectId),
        Reply.Delivered.class,
        reply -> context.acknowledge(projectId, reply.result().getApplied()));
  }

  private PlannedBatch planTransfers(LogView log, Batch batch, long maxBatchBytes) {
    boolean live = isLive(batch);
    // An oversized record takes the window chunk by chunk, and resumes at an offset.
    boolean enclosesPacks = !live && batch.computeCost() <= maxBatchBytes;
    Set<StoredFile> named = new LinkedHashSet<>();
    Set<StoredFile> enclosed = new LinkedHashSet<>();
    List<Transfer> transfers = new ArrayList<>();
    for (LoggedRecord logged : batch.records()) {
      if (repairs.containsKey(logged.position())
          || !(logged.withoutFiles() || context.wasForwardedByPeer(logged.record()))) {
        ObjectPayload payload = getPayload(log, logged);
        // The batch's cost includes neither a closure nor all of a shared pack.
        boolean isCharged =
            payload.getSharedBytes() == 0 && !repairs.containsKey(logged.position());
        for (StoredFile file : payload.getFilesList()) {
          boolean isPack = file.getKind() == StoredFile.Kind.PACK;
          if (isPack && enclosesPacks && isCharged) {
            enclosed.add(file);
          } else if (!isPack
              || payload.getSharedBytes() == 0
              || context.sharedPacks().addPack(projectId, file)) {
            named.add(file);
          }
        }
      }
      List<RecordPart> parts = RecordParts.split(logged, context.settings().partBytes());
      if (!parts.isEmpty()) {
        transfers.add(Transfer.ofParts(projectId, parts));
      }
    }
    List<StoredFile> files = List.copyOf(named);
    // Following the files at once saves a round trip. If they fail, the delivery holds its share of
    // the window until it times out.
    boolean pipelined =
        transfers.isEmpty()
            && (live
                || batch.computeCost() - sumSizes(files) <= context.settings().partBytes() / 4);
    // Asking before every batch of files would add a round trip to each pack of a backlog.
    boolean isNew = attempt == 0 && (live || appends.isLive(batch.getFirstPosition()));
    boolean resumed = !isNew && (!largeFilePlanned || !transfers.isEmpty());
    largeFilePlanned |=
        files.stream().anyMatch(file -> file.getSize() > context.settings().partBytes());
    files.forEach(file -> transfers.add(Transfer.ofFile(projectId, file)));
    return new PlannedBatch(
        batch,
        context.getAcknowledged(projectId, log),
        live,
        files,
        enclosed,
        transfers,
        pipelined,
        resumed);
  }

  /** The catalog is never backlog, because deliveries that fill the window wait for it. */
  private boolean isLive(Batch batch) {
    return projectId == ProjectView.CATALOG_ID
        || (appends.isLive(batch.getFirstPosition()) && batch.computeCost() <= MAX_LIVE_BYTES);
  }

  private Request takePiece(PlannedBatch next, Transfer transfer, int chunkBytes) {
    Batch batch = next.batch();
    Transfer.Piece piece = transfer.takePiece(chunkBytes, /* backlog= */ !next.live());
    return createRequest(
        piece.effect(),
        piece.byteCount(),
        Reply.Stored.class,
        stored -> {
          transfer.recordStored(stored.offset());
          context
              .progress()
              .recordStored(
                  projectId, batch.getFirstPosition(), transfer.getContentId(), stored.offset());
          if (transfer.hasFailed()) {
            fail("the peer did not store all of a file or a record");
          }
        });
  }

  private Request takeDelivery() {
    PlannedBatch next = planned.remove();
    Batch batch = next.batch();
    inFlightCount++;
    Delivery header =
        Delivery.newBuilder()
            .setBacklog(!next.live())
            .setFallingBehind(fallingBehind)
            .setUrgent(batch.getFirstPosition() <= urgentPosition)
            .addAllFilesInFlight(next.pipelined() ? next.files() : List.of())
            .build();
    return createRequest(
        new Effect.Deliver(projectId, batch, header, repairs, next.enclosedPacks()),
        Math.clamp(batch.computeCost() - sumSizes(next.files()), 0, MAX_DELIVERY_COST_BYTES),
        Reply.Delivered.class,
        reply -> handleResult(batch, reply.result(), next.acknowledged()));
  }

  /** {@code acknowledged} is what the peer had confirmed before the delivery left. */
  private void handleResult(Batch batch, DeliveryResult result, VersionVector acknowledged) {
    inFlightCount--;
    context.recordBudget().releaseBatch(projectId, batch);
    VersionVector applied = result.getApplied();
    Refusal refusal = result.getRefusal();
    peerFault = refusal.getCode() == Code.STREAM_FAULT ? refusal.getMessage() : "";
    if (!peerFault.isEmpty()) {
      // The position of a stopped copy may belong to another history.
      fail(peerFault);
      return;
    }
    if (refusal.getCode() == Code.STREAM_GAP && !VersionVectors.covers(applied, acknowledged)) {
      fail("the peer lost records that it had acknowledged");
      context.discardAcknowledgement(projectId);
      runExclusively(
          new Effect.StoreAcknowledgements(
              Map.of(
                  projectId, Acknowledge.newBuilder().setApplied(applied).setRewind(true).build())),
          Reply.Done.class,
          _ -> {});
      return;
    }
    if (result.getSnapshotIncomplete()) {
      fail("the peer has an incomplete snapshot");
      sendSnapshot();
      return;
    }
    context.acknowledge(projectId, applied);
    Optional<LoggedRecord> unapplied =
        batch.records().stream()
            .filter(logged -> !VersionVectors.covers(applied, logged.record()))
            .findFirst();
    if (unapplied.isEmpty()) {
      retryDelayMillis = MIN_RETRY_DELAY_MILLIS;
    } else if (result.hasMissing()) {
      fail("the peer lacks content of a record");
      context.readOutbox(
          projectId,
          log ->
              runExclusively(
                  new Effect.BuildClosure(
                      projectId,
                      unapplied.get().position(),
                      getPayload(log, unapplied.get()),
                      result.getMissing(),
                      closureBytes),
                  Reply.Built.class,
                  built -> {
                    repairs = Map.of(unapplied.get().position(), built.payload());
                    closureBytes = Math.min(2 * closureBytes, MAX_CLOSURE_BYTES);
                  }));
    } else {
      fail(refusal.getMessage());
    }
  }

  private <R extends Reply> void runExclusively(
      Effect effect, Class<R> replyType, Consumer<R> handler) {
    blocked = true;
    exclusiveRequest =
        createRequest(effect, /* costBytes= */ 0, replyType, handler.andThen(_ -> blocked = false));
  }

  /** A reply to an earlier attempt is ignored, so that one cause counts as one failure. */
  private <R extends Reply> Request createRequest(
      Effect effect, long costBytes, Class<R> replyType, Consumer<R> handler) {
    int requestAttempt = attempt;
    return new Request(
        effect,
        costBytes,
        reply -> {
          if (effect instanceof Effect.SendSnapshot) {
            snapshotRunning = false;
          }
          if (requestAttempt != attempt) {
            return;
          }
          if (reply instanceof Reply.Failed failed) {
            // A pack that was built for the peer is deleted as an orphan during a long cut.
            repairs = failed.unreadable() ? Map.of() : repairs;
            fail(failed.reason());
          } else {
            handler.accept(replyType.cast(reply));
          }
        });
  }

  /** Starts again from the acknowledged position, and ignores the replies that are still due. */
  private void restart() {
    attempt++;
    planned.clear();
    context.recordBudget().releaseProject(projectId);
    plannedEnd = VersionVector.getDefaultInstance();
    inFlightCount = 0;
    largeFilePlanned = false;
    context.sharedPacks().removeProject(projectId);
    blocked = false;
    exclusiveRequest = null;
  }

  private void fail(String reason) {
    context.progress().recordFailure(projectId, reason);
    restart();
    retryMillis = context.nowMillis() + retryDelayMillis;
    retryDelayMillis = Math.min(2 * retryDelayMillis, MAX_RETRY_DELAY_MILLIS);
  }

  private ObjectPayload getPayload(LogView log, LoggedRecord logged) {
    return Optional.ofNullable(repairs.get(logged.position()))
        .orElseGet(() -> log.getPayload(logged));
  }

  private static long sumSizes(List<StoredFile> files) {
    return files.stream().mapToLong(StoredFile::getSize).sum();
  }
}
