package dev.legate.federation.stream;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.protobuf.BytesValue;
import com.google.protobuf.Empty;
import com.google.protobuf.Int32Value;
import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.RecordListener;
import dev.legate.cluster.ShardLocation;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.RecordPart;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.RowRange;
import dev.legate.core.site.SavedCopies;
import dev.legate.core.stream.LoggedRecord;
import dev.legate.core.stream.ProjectSnapshots;
import dev.legate.core.stream.RecordParts;
import dev.legate.core.stream.SnapshotRows;
import dev.legate.federation.FederationConfig;
import dev.legate.federation.SiteMethod;
import dev.legate.federation.link.SiteTransport;
import dev.legate.federation.link.SiteTransport.Callers;
import dev.legate.federation.proto.BundleResult;
import dev.legate.federation.proto.Delivery;
import dev.legate.federation.proto.DeliveryBundle;
import dev.legate.federation.proto.DeliveryResult;
import dev.legate.federation.proto.MissingContent;
import dev.legate.federation.proto.RowRanges;
import dev.legate.federation.proto.SnapshotDelivery;
import dev.legate.federation.site.Blocking;
import dev.legate.federation.site.LocalSite;
import dev.legate.storage.scheduler.Scheduler;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;

/** Serves the requests of peers' streams, each with the {@link Receiver} of its project's shard. */
public final class StreamReceiver implements RecordListener {
  static final SiteMethod<Delivery, DeliveryResult> DELIVER =
      new SiteMethod<>("Deliver", Delivery.parser(), DeliveryResult.parser());

  static final SiteMethod<DeliveryBundle, BundleResult> DELIVER_BUNDLE =
      new SiteMethod<>("DeliverBundle", DeliveryBundle.parser(), BundleResult.parser());

  /** Answers with the index of the next part that the receiver lacks. */
  static final SiteMethod<RecordPart, Int32Value> STORE_PART =
      new SiteMethod<>("StoreRecordPart", RecordPart.parser(), Int32Value.parser());

  /** Takes a {@link SnapshotBatch}. */
  static final SiteMethod<BytesValue, Empty> INSTALL_SNAPSHOT =
      new SiteMethod<>("InstallSnapshot", BytesValue.parser(), Empty.parser());

  /** Answers with the ranges whose hashes match the receiver's rows. */
  static final SiteMethod<RowRanges, RowRanges> MATCH_ROWS =
      new SiteMethod<>("MatchSnapshotRows", RowRanges.parser(), RowRanges.parser());

  /** Answers with those of the request's {@code object_ids} that the receiver lacks. */
  static final SiteMethod<MissingContent, MissingContent> FIND_MISSING_OBJECTS =
      new SiteMethod<>("FindMissingObjects", MissingContent.parser(), MissingContent.parser());

  /** The longest that one delivery of a bundle withholds the answers to the others. */
  private static final Duration BUNDLE_TIMEOUT = Duration.ofMillis(250);

  private final LocalSite site;
  private final SiteCluster cluster;
  private final Scheduler scheduler;
  private final ChunkCopier copier;
  private final LoadingCache<Integer, ReceiverDriver> driversByShard;
  private final LoadingCache<Long, Lock> snapshotLocks =
      Caffeine.newBuilder().weakValues().build(_ -> new ReentrantLock());

  public StreamReceiver(
      LocalSite site, SiteCluster cluster, FederationConfig config, Scheduler scheduler) {
    this.site = site;
    this.cluster = cluster;
    this.scheduler = scheduler;
    FileReceiver files =
        new FileReceiver(
            projectId -> cluster.getObjects(projectId).files(),
            scheduler,
            cluster.getBackgroundWork(),
            config.progressTimeout().dividedBy(2));
    this.copier = new ChunkCopier(cluster, scheduler, files);
    ContentStore content = new ContentStore(cluster, copier);
    Duration waitTimeout = config.progressTimeout().dividedBy(3);
    this.driversByShard =
        Caffeine.newBuilder()
            .build(shardId ->
                new ReceiverDriver(shardId, site, cluster, scheduler, content, waitTimeout));
  }

  public void registerMethods(SiteTransport transport) {
    transport.register(
        FileReceiver.SEND_CHUNK,
        Callers.PEERS,
        (_, projectId, chunk) -> copier.receiveChunk(projectId, chunk));
    transport.register(
        STORE_PART, Callers.PEERS, (sender, projectId, part) -> storePart(sender, projectId, part));
    transport.register(
        DELIVER,
        Callers.PEERS,
        (sender, projectId, delivery) ->
            runRequest(
                projectId, receiver -> receiver.receiveDelivery(sender, projectId, delivery)));
    transport.register(
        DELIVER_BUNDLE, Callers.PEERS, (sender, _, bundle) -> receiveBundle(sender, bundle));
    transport.register(INSTALL_SNAPSHOT, Callers.PEERS, this::installSnapshotBatch);
    transport.register(
        MATCH_ROWS, Callers.PEERS, (_, projectId, digests) -> matchRows(projectId, digests));
    transport.register(
        FIND_MISSING_OBJECTS,
        Callers.PEERS,
        (_, projectId, request) -> findMissingObjects(projectId, request));
  }

  @Override
  public void onRecordsApplied(int shardId, long projectId, List<LoggedRecord> records) {
    driversByShard.asMap().values().forEach(driver -> driver.signalCommit(projectId));
  }

  /** Commits a peer's command once its objects are durable here, or throws the refusal. */
  void commitCommand(String sender, Command.Builder command, boolean backlog) {
    DeliveryResult result =
        runRequest(
            command.getProjectId(),
            receiver -> receiver.receiveCommand(sender, command.build(), backlog));
    if (result.hasRefusal()) {
      throw new RefusedException(result.getRefusal());
    }
    if (result.hasMissing()) {
      throw new RefusedException(
          Code.UNAVAILABLE,
          "%s lacks objects or files that the command %s needs"
              .formatted(site.name(), command.getKindCase()));
    }
  }

  private DeliveryResult runRequest(
      long projectId, Function<Receiver, Future<DeliveryResult>> request) {
    ReceiverDriver driver = driversByShard.get(cluster.locate(projectId).shardId());
    return driver.awaitResult(projectId, driver.callReceiver(request));
  }

  private BundleResult receiveBundle(String sender, DeliveryBundle bundle) {
    BundleResult.Builder answer = BundleResult.newBuilder();
    ListMultimap<Integer, Long> projectIdsByShard = ArrayListMultimap.create();
    for (long projectId : bundle.getDeliveriesMap().keySet()) {
      if (cluster.isLocal(projectId)) {
        ShardLocation shard = cluster.locate(projectId);
        projectIdsByShard.put(shard.shardId(), projectId);
        answer.putPreferredNodes(projectId, shard.nodes().getFirst());
      }
    }
    Map<Long, Future<DeliveryResult>> results = new HashMap<>();
    projectIdsByShard
        .asMap()
        .forEach((shardId, projectIds) ->
            results.putAll(
                driversByShard
                    .get(shardId)
                    .callReceiver(receiver ->
                        Maps.toMap(
                            projectIds,
                            id ->
                                receiver.receiveDelivery(
                                    sender, id, bundle.getDeliveriesOrThrow(id))))));
    Deadline deadline = Deadline.after(BUNDLE_TIMEOUT);
    projectIdsByShard.forEach((shardId, projectId) -> {
      Future<DeliveryResult> result = requireNonNull(results.get(projectId));
      if (!Blocking.awaitDone(result, deadline.getRemaining())) {
        // A delivery times out only while a thread waits for it.
        scheduler.start(
            "finish a delivery", () -> driversByShard.get(shardId).awaitResult(projectId, result));
      } else if (result.state() == Future.State.SUCCESS) {
        answer.putResults(projectId, result.resultNow());
      }
    });
    return answer.build();
  }

  private Int32Value storePart(String sender, long projectId, RecordPart part) {
    if (cluster.readStale(projectId, ProjectView::exists) || !site.isPurged(projectId)) {
      commitCommand(
          sender,
          Command.newBuilder().setProjectId(projectId).setStoreRecordPart(part),
          /* backlog= */ true);
    }
    return Int32Value.of(
        cluster.readStale(projectId, view -> RecordParts.findNextMissingIndex(view, part)));
  }

  private RowRanges matchRows(long projectId, RowRanges digests) {
    List<RowRange> matches =
        cluster.read(
            projectId,
            view ->
                digests.getRangesList().stream()
                    .filter(digest -> SnapshotRows.matchesDigest(view.tables().reader(), digest))
                    .toList());
    return RowRanges.newBuilder().addAllRanges(matches).build();
  }

  private MissingContent findMissingObjects(long projectId, MissingContent request) {
    ObjectPayload payload =
        ObjectPayload.newBuilder().addAllRequiredIds(request.getObjectIdsList()).build();
    try (ProjectHandle project = cluster.read(projectId)) {
      return Payloads.findMissing(project.objects(), payload, Set.of())
          .orElse(MissingContent.getDefaultInstance());
    }
  }

  private Empty installSnapshotBatch(String sender, long projectId, BytesValue batch) {

    SnapshotBatch.decode(batch, delivery -> installSnapshotChunk(sender, projectId, delivery));
    return Empty.getDefaultInstance();
  }

  private void installSnapshotChunk(String sender, long projectId, SnapshotDelivery delivery) {
    Command.Builder command =
        Command.newBuilder().setProjectId(projectId).setInstallSnapshot(delivery.getChunk());
    if (delivery.getObjects().getSerializedSize() > 0) {
      command.setObjects(delivery.getObjects());
    }
    // A batch continues here after a cut has ended its call. If its repeat committed each chunk
    // again, that would outlast the link's next uptime too.
    Lock lock = snapshotLocks.get(projectId);
    lock.lock();
    try {
      if (!cluster.readStale(
          projectId,
          view -> ProjectSnapshots.isInstalled(view.log().state(), delivery.getChunk()))) {
        // The first chunk saves the copy that it replaces, which can take several commands.
        do {
          commitCommand(sender, command, /* backlog= */ true);
        } while (delivery.getChunk().getIndex() == 0
            && cluster.read(projectId, SavedCopies::isPreparingSnapshot));
      }
    } finally {
      lock.unlock();
    }
  }
}
