package dev.legate.federation.stream;

import com.google.common.collect.Streams;
import com.google.protobuf.Message;
import dev.legate.cluster.SiteLog;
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
import dev.legate.storage.Closures;
import java.time.Clock;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Sends deliveries to one peer, the small ones for each of its nodes in one message. */
final class DeliverySender {
  /** The deliveries that can share a message. */
  record BundleKey(String node, boolean backlog) {}

  static final int MAX_BUNDLE_SIZE = 64;
  private static final long MAX_BUNDLED_BYTES = 32 << 10;

  private final SiteLog log;
  private final Clock clock;
  private final SiteTransport transport;
  private final PeerLink link;
  private final DeliveryMeters meters;

  DeliverySender(
      SiteLog log, Clock clock, SiteTransport transport, PeerLink link, DeliveryMeters meters) {
    this.log = log;
    this.clock = clock;
    this.transport = transport;
    this.link = link;
    this.meters = meters;
  }

  /** A project's first delivery travels alone, because any node relays such a message. */
  Optional<BundleKey> findBundleKey(Effect effect) {
    return effect instanceof Effect.Deliver deliver
            && deliver.batch().records().stream().mapToLong(LoggedRecord::transferBytes).sum()
                <= MAX_BUNDLED_BYTES
        ? link.findPreferredNode(deliver.projectId())
            .map(node -> new BundleKey(node, deliver.header().getBacklog()))
        : Optional.empty();
  }

  DeliveryResult sendDelivery(Effect.Deliver deliver) {
    Delivery delivery = readDelivery(deliver);
    DeliveryResult result = sendMessage(deliver, StreamReceiver.DELIVER, delivery);
    recordResult(deliver, result);
    return result;
  }

  /**
   * Takes deliveries of different projects. Returns by project ID the results that came in time.
   */
  Map<Long, DeliveryResult> sendBundle(List<Effect.Deliver> deliveries) {
    DeliveryBundle.Builder bundle = DeliveryBundle.newBuilder();
    deliveries.forEach(deliver -> bundle.putDeliveries(deliver.projectId(), readDelivery(deliver)));
    BundleResult answer =
        sendMessage(deliveries.getFirst(), StreamReceiver.DELIVER_BUNDLE, bundle.build());
    answer.getPreferredNodesMap().forEach(link::setPreferredNode);
    deliveries.stream()
        .filter(deliver -> answer.containsResults(deliver.projectId()))
        .forEach(deliver -> recordResult(deliver, answer.getResultsOrThrow(deliver.projectId())));
    return answer.getResultsMap();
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
        ? route.sendBulk(method, message)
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
