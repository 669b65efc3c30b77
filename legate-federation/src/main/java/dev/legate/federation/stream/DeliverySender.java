package dev.legate.federation.stream;

import static java.util.stream.Collectors.toMap;

import com.google.common.collect.Streams;
import com.google.protobuf.Message;
import dev.legate.cluster.SiteCluster;
import dev.legate.core.stream.LoggedRecord;
import dev.legate.core.stream.RecordParts;
import dev.legate.core.stream.VersionVectors;
import dev.legate.federation.SiteMethod;
import dev.legate.federation.link.PeerLink;
import dev.legate.federation.link.Route;
import dev.legate.federation.link.SiteTransport;
import dev.legate.federation.proto.BundleResult;
import dev.legate.federation.proto.Delivery;
import dev.legate.federation.proto.DeliveryBundle;
import dev.legate.federation.proto.DeliveryResult;
import dev.legate.federation.site.Blocking;
import dev.legate.storage.Closures;
import dev.legate.storage.scheduler.Scheduler;
import java.time.Clock;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.function.LongConsumer;

/** Sends deliveries to one peer, the small ones for each of its nodes in one message. */
final class DeliverySender {
  /** The deliveries that can share a message. */
  record BundleKey(String node, boolean backlog) {}

  static final int MAX_BUNDLE_SIZE = 64;
  private static final long MAX_BUNDLED_BYTES = 32 << 10;

  private final SiteCluster log;
  private final Scheduler scheduler;
  private final Clock clock;
  private final SiteTransport transport;
  private final PeerLink link;
  private final DeliveryMeters meters;

  DeliverySender(
      SiteCluster log,
      Scheduler scheduler,
      Clock clock,
      SiteTransport transport,
      PeerLink link,
      DeliveryMeters meters) {
    this.log = log;
    this.scheduler = scheduler;
    this.clock = clock;
    this.transport = transport;
    this.link = link;
    this.meters = meters;
  }

  /** A project's first delivery travels alone, because any node relays such a message. */
  Optional<BundleKey> findBundleKey(Effect effect) {
    return effect instanceof Effect.Deliver deliver
            && deliver.enclosedPacks().isEmpty()
            && deliver.batch().records().stream().mapToLong(LoggedRecord::transferBytes).sum()
                <= MAX_BUNDLED_BYTES
        ? link.findPreferredNode(deliver.projectId())
            .map(node -> new BundleKey(node, deliver.header().getBacklog()))
        : Optional.empty();
  }

  DeliveryResult sendDelivery(Effect.Deliver deliver, LongConsumer chunkListener) {
    DeliveryResult result =
        deliver.header().getBacklog()
            ? sendBacklog(deliver, chunkListener)
            : sendMessage(deliver, StreamReceiver.DELIVER, readDelivery(deliver));
    recordResult(deliver, result);
    return result;
  }

  private DeliveryResult sendBacklog(Effect.Deliver deliver, LongConsumer chunkListener) {
    PackedDelivery packed;
    try (var _ = log.getBackgroundWork().startPacking()) {
      packed =
          PackedDelivery.pack(
              log.getObjects(deliver.projectId()), readDelivery(deliver), deliver.enclosedPacks());
    }
    Route route = transport.openRoute(link.peer(), deliver.projectId()).inBackground();
    Delivery message = packed.message();
    CompletableFuture<Void> chunks = packed.startChunks(scheduler, route, chunkListener);
    meters.countBytes(packed.countPackBytes());
    meters.countMessage(message.getSerializedSize());
    // After a failed chunk the delivery would hold its share of the window until it timed out.
    var result = new FutureTask<>(() -> route.sendBulk(StreamReceiver.DELIVER, message));
    scheduler.start("deliver backlog", result);
    Blocking.await(chunks);
    return Blocking.await(result);
  }

  /**
   * Takes deliveries of different projects. Returns by project ID the results that came in time.
   */
  Map<Long, DeliveryResult> sendBundle(List<Effect.Deliver> deliveries) {
    DeliveryBundle bundle =
        DeliveryBundle.newBuilder().putAllDeliveries(readDeliveries(deliveries)).build();
    BundleResult answer = sendMessage(deliveries.getFirst(), StreamReceiver.DELIVER_BUNDLE, bundle);
    answer.getPreferredNodesMap().forEach(link::setPreferredNode);
    deliveries.stream()
        .filter(deliver -> answer.containsResults(deliver.projectId()))
        .forEach(deliver -> recordResult(deliver, answer.getResultsOrThrow(deliver.projectId())));
    return answer.getResultsMap();
  }

  /** Returns the messages by project ID. Either all are backlog, or none. */
  private Map<Long, Delivery> readDeliveries(List<Effect.Deliver> deliveries) {
    try (var _ =
        deliveries.getFirst().header().getBacklog()
            ? log.getBackgroundWork().startPacking()
            : null) {
      return deliveries.stream().collect(toMap(Effect.Deliver::projectId, this::readDelivery));
    }
  }

  private Delivery readDelivery(Effect.Deliver deliver) {
    Delivery delivery =
        log.readStale(
            deliver.projectId(), view -> deliver.readMessage(view.log(), RecordParts.PART_BYTES));
    LostFiles lostFiles = new LostFiles(log, deliver.projectId());
    return delivery.toBuilder()
        .clearRecords()
        .addAllRecords(
            Streams.zip(
                    delivery.getRecordsList().stream(),
                    deliver.batch().records().stream(),
                    (delivered, logged) ->
                        delivered.toBuilder()
                            .setObjects(
                                lostFiles.repairPayload(logged.record(), delivered.getObjects()))
                            .build())
                .toList())
        .build();
  }

  private <Q extends Message, R extends Message> R sendMessage(
      Effect.Deliver first, SiteMethod<Q, R> method, Q message) {
    Route route = transport.openRoute(link.peer(), first.projectId());
    meters.countMessage(message.getSerializedSize());
    return first.header().getBacklog()
        ? route.inBackground().sendBulk(method, message)
        : route.send(method, message);
  }

  private void recordResult(Effect.Deliver deliver, DeliveryResult result) {
    if (deliver.header().getEarly()) {
      meters.countEarlyRecords(result.getCommittedCount());
    }
    for (LoggedRecord logged : deliver.batch().records()) {
      if (VersionVectors.covers(result.getApplied(), logged.record())) {
        meters.countRecord(clock.millis() - logged.record().getTimeMillis());
        Optional.ofNullable(deliver.repairs().get(logged.position()))
            .ifPresent(
                closure -> Closures.discardPayload(log.getObjects(deliver.projectId()), closure));
      }
    }
  }
}
