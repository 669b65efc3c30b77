package dev.legate.federation.stream;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.legate.core.proto.OutboxState;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.stream.BacklogIndex;
import dev.legate.core.stream.LogView;
import dev.legate.core.stream.LoggedRecord;
import dev.legate.core.stream.VersionVectors;
import dev.legate.federation.proto.Delivery;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;

/**
 * Selects the new records of one project that the primary can apply ahead of the project's backlog.
 *
 * <p>One selection is in flight at a time, and names the last record of the previous one as its
 * prerequisite. So a primary that has that record has all that overtook before it. A record that
 * fails is left to the stream.
 */
final class LiveOvertaker {
  /** Each record of a selection names those before it as prerequisites. */
  private static final int MAX_RECORD_COUNT = 16;

  /** An early record crosses the link three times. */
  private static final long MAX_TRANSFER_BYTES = 1 << 20;

  // A smaller backlog drains in about the time of the extra round trip.
  private static final int MIN_BACKLOG_RECORDS = 64;
  private static final int MIN_BACKLOG_PARTS = 4;

  private final StreamContext context;
  private final long projectId;
  private final RecentAppends appends;

  /** Takes the end of a backlog that is too small to overtake. */
  private final LongConsumer expediter;

  private final BacklogIndex backlog = new BacklogIndex();
  private long nextPosition;
  private List<ByteString> prerequisites = List.of();
  private boolean inFlight;

  private boolean closed;

  LiveOvertaker(
      StreamContext context, long projectId, RecentAppends appends, LongConsumer expediter) {
    this.expediter = expediter;
    this.context = context;
    this.projectId = projectId;
    this.appends = appends;
  }

  /**
   * Reads the records that it has not seen, and selects among those that the stream has not sent.
   */
  Optional<Request> takeRequest(VersionVector sentEnd) {
    List<Effect.Deliver> deliveries = new ArrayList<>();
    if (!inFlight && nextPosition <= appends.getLastPosition()) {
      context.readOutbox(
          projectId,
          log -> {
            OutboxState outbox = log.getOutbox(context.settings().peer());
            if (isSmall(outbox)) {
              expediter.accept(log.state().getPosition());
            } else if (context.hasIndexRoom(outbox.getPendingRecords() - backlog.size())) {
              selectRecords(log, sentEnd).ifPresent(deliveries::add);
              context.setIndexSize(projectId, backlog.size());
            }
          });
    }
    return deliveries.stream()
        .findAny()
        .map(deliver ->
            new Request(
                deliver,
                /* costBytes= */ 0,
                reply -> handleReply(deliver.batch().records(), reply)));
  }

  /** Ignores the reply that is still due. */
  void close() {
    closed = true;
    context.setIndexSize(projectId, 0);
  }

  private boolean isSmall(OutboxState outbox) {
    return outbox.getPendingRecords() < MIN_BACKLOG_RECORDS
        && outbox.getPendingBytes() < (long) MIN_BACKLOG_PARTS * context.settings().partBytes();
  }

  private Optional<Effect.Deliver> selectRecords(LogView log, VersionVector sentEnd) {
    VersionVector acknowledged = context.getAcknowledged(projectId, log);
    long firstPosition = log.findOldestMissingPosition(acknowledged).orElse(nextPosition);
    backlog.removeBefore(firstPosition);
    List<LoggedRecord> selected = new ArrayList<>();
    log.scan(
        Math.max(firstPosition, nextPosition),
        logged -> {
          if (!VersionVectors.covers(acknowledged, logged.record())) {
            if (appends.isLive(logged.position())
                && !VersionVectors.covers(sentEnd, logged.record())
                && fitsDelivery(selected, logged)
                && backlog.mayOvertake(logged.record())) {
              selected.add(logged);
            } else if (selected.isEmpty()) {
              backlog.addRecord(logged, context.settings().peer());
            } else {
              return false;
            }
          }
          nextPosition = logged.position() + 1;
          return selected.size() < MAX_RECORD_COUNT;
        });
    inFlight = !selected.isEmpty();
    Delivery header =
        Delivery.newBuilder().setEarly(true).addAllEncodedPrerequisites(prerequisites).build();
    return Optional.of(
            new Effect.Deliver(
                projectId, new Batch(acknowledged, selected), header, Map.of(), Set.of()))
        .filter(_ -> inFlight);
  }

  private void handleReply(List<LoggedRecord> selected, Reply reply) {
    inFlight = false;
    int appliedCount =
        !closed && reply instanceof Reply.Delivered delivered
            ? delivered.result().getCommittedCount()
            : 0;
    if (appliedCount > 0) {
      context.acknowledgeEarly(
          projectId,
          Lists.transform(
              selected.subList(0, appliedCount), logged -> logged.record().getSequence()));
      prerequisites = List.of(selected.get(appliedCount - 1).encoded());
    }
    if (appliedCount < selected.size()) {
      LoggedRecord failed = selected.get(appliedCount);
      backlog.addRecord(failed, context.settings().peer());
      nextPosition = failed.position() + 1;
    }
  }

  private boolean fitsDelivery(List<LoggedRecord> selected, LoggedRecord next) {
    long transferBytes =
        next.transferBytes() + selected.stream().mapToLong(LoggedRecord::transferBytes).sum();
    long recordBytes =
        next.encoded().size()
            + selected.stream().mapToLong(logged -> logged.encoded().size()).sum();
    return next.withoutFiles()
        && transferBytes <= MAX_TRANSFER_BYTES
        && recordBytes <= context.settings().partBytes();
  }
}
