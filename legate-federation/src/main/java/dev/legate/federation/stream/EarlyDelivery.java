package dev.legate.federation.stream;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.SiteLog;
import dev.legate.cluster.rpc.RpcException;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.ApplyEarly;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.Forwarding;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.OutboxState;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.stream.Dependencies;
import dev.legate.core.stream.LogView;
import dev.legate.core.stream.LoggedRecord;
import dev.legate.core.stream.Records;
import dev.legate.federation.SiteMethod;
import dev.legate.federation.link.Route;
import dev.legate.federation.link.SendWindow.Flow;
import dev.legate.federation.link.SiteTransport;
import dev.legate.federation.site.Blocking;
import dev.legate.federation.site.LocalSite;
import dev.legate.storage.scheduler.Scheduler;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.UncheckedIOException;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends the records that a waiting user needs ahead of their project's backlog. */
public final class EarlyDelivery {
  private static final SiteMethod<Command, CommandResult> APPLY_EARLY =
      new SiteMethod<>("ApplyEarly", Command.parser(), CommandResult.parser());

  private static final Logger logger = LoggerFactory.getLogger(EarlyDelivery.class);

  // A smaller outbox drains in less than the extra round trip.
  private static final int MIN_BACKLOG_RECORDS = 64;
  private static final long MIN_BACKLOG_BYTES = 8 << 20;

  /** A busy project always has many younger records whose acknowledgement is on its way. */
  private static final long MIN_BACKLOG_AGE_MILLIS = 1500;

  // Early records cross the link again in their stream, so a long chain just waits for that.
  private static final long MAX_TOTAL_BYTES = 32 << 20;
  private static final int MAX_RECORD_COUNT = 1000;
  private static final int MAX_PART_BYTES = 1 << 20;

  /** The last command repeats all records as its prerequisites. */
  private static final int MAX_RECORD_BYTES = SiteCluster.MAX_COMMAND_BYTES / 2;

  /** Once the peer has applied {@code after}, it is current on {@code readKeys}. */
  public record Result(VersionVector after, Set<Integer> readKeys, int recordCount) {}

  private record Delivered(StreamKey stream, long position) {}

  private final LocalSite site;
  private final SiteLog cluster;
  private final Scheduler scheduler;
  private final Clock clock;
  private final SiteTransport transport;
  private final StreamReceiver receiver;
  private final Counter recordCounter;

  /** Only saves bytes: the receiver verifies that it has each record that is not sent again. */
  private final Cache<Delivered, Boolean> delivered =
      Caffeine.newBuilder().maximumSize(20_000).expireAfterAccess(Duration.ofMinutes(10)).build();

  public EarlyDelivery(
      LocalSite site,
      SiteLog cluster,
      Scheduler scheduler,
      Clock clock,
      SiteTransport transport,
      StreamReceiver receiver,
      MeterRegistry meters) {
    this.site = site;
    this.cluster = cluster;
    this.scheduler = scheduler;
    this.clock = clock;
    this.transport = transport;
    this.receiver = receiver;
    this.recordCounter = meters.counter("legate.stream.early.records");
    transport.register(APPLY_EARLY, SiteTransport.Callers.PEERS, this::receive);
  }

  /**
   * Delivers the records that a call depends on. Returns empty if the call must wait for the
   * stream.
   *
   * @param readKeys and {@code requestId} as for {@link Dependencies#select}
   */
  public Optional<Result> deliverAhead(
      ProjectView view, String peer, Set<Integer> readKeys, String requestId) {
    try {
      return Dependencies.select(view, peer, readKeys, requestId)
          .filter(records -> trySend(view, new StreamKey(view.projectId(), peer), records))
          .map(records ->
              new Result(view.log().getOutbox(peer).getAcknowledged(), readKeys, records.size()));
    } catch (RefusedException | OutcomeUnknownException | RpcException | UncheckedIOException e) {
      logger.debug("Records of project {} wait for their stream to {}", view.projectId(), peer, e);
      return Optional.empty();
    }
  }

  /** Returns whether the outbox is long enough for overtaking to save time. */
  public boolean hasBacklog(long projectId, OutboxState outbox) {
    return outbox.getPendingBytes() >= MIN_BACKLOG_BYTES
        || (outbox.getPendingRecords() >= MIN_BACKLOG_RECORDS
            && cluster
                .readStale(
                    projectId, view -> view.log().findOldestMissing(outbox.getAcknowledged()))
                .filter(oldest ->
                    clock.millis() - oldest.record().getTimeMillis() > MIN_BACKLOG_AGE_MILLIS)
                .isPresent());
  }

  private boolean trySend(ProjectView view, StreamKey key, List<LoggedRecord> records) {
    ApplyEarly.Builder applied =
        ApplyEarly.newBuilder().setAfter(view.log().getOutbox(key.peer()).getAcknowledged());
    Queue<LoggedRecord> unsent = new ArrayDeque<>();
    for (LoggedRecord logged : records) {
      if (delivered.getIfPresent(new Delivered(key, logged.position())) == null) {
        unsent.add(logged);
      } else {
        applied.addEncodedPrerequisites(logged.encoded());
      }
    }
    if (records.size() > MAX_RECORD_COUNT
        || records.stream().mapToLong(logged -> logged.encoded().size()).sum() > MAX_RECORD_BYTES
        || unsent.stream().mapToLong(LoggedRecord::transferBytes).sum() > MAX_TOTAL_BYTES) {
      return false;
    }
    while (!unsent.isEmpty()) {
      for (LoggedRecord logged : sendPart(view.log(), key, applied.build(), unsent)) {
        applied.addEncodedPrerequisites(logged.encoded());
        delivered.put(new Delivered(key, logged.position()), true);
        recordCounter.increment();
      }
    }
    return true;
  }

  /** Removes the first records from {@code unsent}, and returns them once the peer has them. */
  private List<LoggedRecord> sendPart(
      LogView log, StreamKey key, ApplyEarly applied, Queue<LoggedRecord> unsent) {
    Command.Builder command = Command.newBuilder().setApplyEarly(applied);
    List<LoggedRecord> part = new ArrayList<>();
    List<ObjectPayload> payloads = new ArrayList<>();
    long byteCount = 0;
    // A part ends with a file, because the receiver cannot see the objects inside until it is
    // stored.
    do {
      LoggedRecord logged = unsent.remove();
      part.add(logged);
      payloads.add(log.getPayload(logged));
      byteCount += logged.transferBytes();
      command.getApplyEarlyBuilder().addEncodedRecords(logged.encoded());
      command.setCatalogVersion(
          Math.max(command.getCatalogVersion(), logged.record().getCatalogVersion()));
    } while (!unsent.isEmpty()
        && byteCount < MAX_PART_BYTES
        && !Records.endsCommand(part.getLast().record())
        && payloads.getLast().getFilesCount() == 0);
    command.setObjects(Payloads.merge(payloads));

    Route route = transport.openRoute(key.peer(), key.projectId());
    Flow flow = new Flow();
    Blocking.await(
        FileTransfer.sendAll(
            cluster,
            scheduler,
            route,
            command.getObjects().getFilesList(),
            chunkBytes -> route.link().flowControl().acquireLive(flow, chunkBytes)));
    RefusedException.requireAccepted(route.send(APPLY_EARLY, command.build()));
    return part;
  }

  private CommandResult receive(String sender, long projectId, Command received) {
    site.requireWritable();
    receiver.commitCommand(
        sender,
        Command.newBuilder()
            .setProjectId(projectId)
            .setCatalogVersion(received.getCatalogVersion())
            .setApplyEarly(received.getApplyEarly())
            .setObjects(received.getObjects())
            .setForwarding(Forwarding.newBuilder().setSite(sender)),
        /* backlog= */ false);
    return CommandResult.getDefaultInstance();
  }
}
