package dev.legate.federation.stream;

import static dev.legate.core.ProjectView.CATALOG_ID;
import static dev.legate.core.RefusedException.requireAccepted;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import com.google.protobuf.Int32Value;
import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.SiteCluster;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Acknowledge;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.RecordPart;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.StoredFile;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.site.Retirement;
import dev.legate.core.stream.Divergence;
import dev.legate.core.stream.RecordParts;
import dev.legate.core.stream.VersionVectors;
import dev.legate.federation.FederationConfig;
import dev.legate.federation.SiteMethod;
import dev.legate.federation.link.BacklogGate;
import dev.legate.federation.link.SiteTransport;
import dev.legate.federation.link.SiteTransport.Callers;
import dev.legate.federation.proto.DeliveredRecord;
import dev.legate.federation.proto.Delivery;
import dev.legate.federation.proto.DeliveryResult;
import dev.legate.federation.proto.FileProgress;
import dev.legate.federation.proto.MissingContent;
import dev.legate.federation.proto.SnapshotDelivery;
import dev.legate.federation.site.LocalSite;
import dev.legate.federation.site.ProjectWatcher;
import dev.legate.storage.BlobPacker;
import dev.legate.storage.ProjectObjects;
import dev.legate.storage.scheduler.Scheduler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Applies what peers deliver, once its predecessors, catalog version and content are here. */
public final class StreamReceiver {
  static final SiteMethod<Delivery, DeliveryResult> DELIVER =
      new SiteMethod<>("Deliver", Delivery.parser(), DeliveryResult.parser());

  /** Answers with the index of the next part that the receiver lacks. */
  static final SiteMethod<RecordPart, Int32Value> STORE_PART =
      new SiteMethod<>("StoreRecordPart", RecordPart.parser(), Int32Value.parser());

  static final SiteMethod<SnapshotDelivery, Empty> INSTALL_SNAPSHOT =
      new SiteMethod<>("InstallSnapshot", SnapshotDelivery.parser(), Empty.parser());

  /** The records that can be applied now, and what the one after them lacks. */
  private record Plan(
      VersionVector received,
      long pruneEpoch,
      List<IncomingRecord> records,
      Optional<MissingContent> missing) {}

  private final LocalSite site;
  private final SiteCluster cluster;
  private final FederationConfig config;
  private final ProjectWatcher watcher;
  private final BacklogGate backlogGate;
  private final FileReceiver files;
  private final ChunkCopier copier;
  private final WaitingDeliveries waiting = new WaitingDeliveries();

  public StreamReceiver(
      LocalSite site,
      SiteCluster cluster,
      FederationConfig config,
      Scheduler scheduler,
      ProjectWatcher watcher,
      BacklogGate backlogGate) {
    this.site = site;
    this.cluster = cluster;
    this.config = config;
    this.watcher = watcher;
    this.backlogGate = backlogGate;
    this.files = new FileReceiver(cluster, config);
    this.copier = new ChunkCopier(cluster, scheduler, files);
  }

  public void registerMethods(SiteTransport transport) {
    transport.register(
        FileReceiver.SEND_CHUNK,
        Callers.PEERS_AND_RETIRED_SITES,
        (_, projectId, chunk) -> {
          FileProgress progress = files.receiveChunk(projectId, chunk);
          copier.copyChunk(projectId, chunk);
          return progress;
        });
    transport.register(
        STORE_PART,
        Callers.PEERS_AND_RETIRED_SITES,
        (_, projectId, part) -> storePart(projectId, part));
    transport.register(DELIVER, Callers.PEERS_AND_RETIRED_SITES, this::receiveDelivery);
    transport.register(INSTALL_SNAPSHOT, Callers.PEERS, this::installSnapshotChunk);
  }

  private DeliveryResult receiveDelivery(String sender, long projectId, Delivery delivery) {
    if (isPurged(projectId)) {
      // The project was purged here before the sender stored its last acknowledgement.
      return DeliveryResult.newBuilder().setApplied(delivery.getSenderApplied()).build();
    }
    try {
      requireSameHistory(sender, projectId, delivery.getSenderApplied());
      delivery.getFilesInFlightList().forEach(file -> files.awaitFile(projectId, file));
      List<IncomingRecord> records =
          awaitDependencies(
              new StreamKey(projectId, sender),
              delivery.getBacklog() ? storeBulkContent(projectId, delivery) : delivery);
      return records.isEmpty()
          ? readResult(projectId).build()
          : applyRecords(sender, projectId, records, delivery.getBacklog());
    } catch (RefusedException e) {
      return readResult(projectId).setRefusal(e.getRefusal()).build();
    }
  }

  private Int32Value storePart(long projectId, RecordPart part) {
    if (!isPurged(projectId)) {
      commit(
          projectId,
          List.of(site.newCommand(projectId).setStoreRecordPart(part).build()),
          /* backlog= */ true);
    }
    return Int32Value.of(
        cluster.readStale(projectId, view -> RecordParts.findNextMissingIndex(view, part)));
  }

  private boolean isPurged(long projectId) {
    return !cluster.readStale(projectId, ProjectView::exists) && site.isDeleted(projectId);
  }

  /** Linearizable, because a sender takes a position that is too low for a rollback. */
  private DeliveryResult.Builder readResult(long projectId) {
    return cluster.read(
        projectId,
        view ->
            DeliveryResult.newBuilder()
                .setApplied(Retirement.getReceived(view))
                .setSnapshotIncomplete(view.log().state().getNextSnapshotChunk() > 0));
  }

  private void requireSameHistory(String sender, long projectId, VersionVector senderApplied) {
    Acknowledge acknowledge =
        Acknowledge.newBuilder()
            .setPeer(sender)
            .setApplied(senderApplied)
            .setRecovering(site.isRecovering())
            .build();
    // This node may merely lag, so the state machine decides, and stops the project if it agrees.
    if (cluster.readStale(projectId, view -> Divergence.find(view, acknowledge)).isPresent()) {
      requireAccepted(
          cluster.submit(site.newCommand(projectId).setAcknowledge(acknowledge).build()));
    }
  }

  /** Runs before the wait for predecessors, so that a project's deliveries do this concurrently. */
  private Delivery storeBulkContent(long projectId, Delivery delivery) {
    ProjectObjects objects = cluster.getObjects(projectId);
    Delivery.Builder packed = delivery.toBuilder();
    try {
      List<ObjectPayload> payloads =
          BlobPacker.packBlobs(
              objects, Lists.transform(delivery.getRecordsList(), DeliveredRecord::getObjects));
      Set<StoredFile> named = new LinkedHashSet<>();
      for (int index = 0; index < payloads.size(); index++) {
        packed.getRecordsBuilder(index).setObjects(payloads.get(index));
        named.addAll(payloads.get(index).getFilesList());
      }
      for (StoredFile file : named) {
        if (objects.files().has(file)) {
          cluster.replicateFiles(projectId, ObjectPayload.newBuilder().addFiles(file).build());
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return packed.build();
  }

  /** Returns the records to apply, which may include those of later deliveries. */
  private List<IncomingRecord> awaitDependencies(StreamKey key, Delivery delivery) {
    WaitingDeliveries.Entry entry = new WaitingDeliveries.Entry(delivery);
    awaitCatalog(key.projectId(), entry.getCatalogVersion());
    waiting.add(key, entry);
    try {
      awaitPredecessors(key.projectId(), delivery.getAfter());
    } finally {
      waiting.remove(key, entry);
    }
    return waiting.takeGroup(
        key, entry, cluster.readStale(key.projectId(), Retirement::getReceived));
  }

  private void awaitPredecessors(long projectId, VersionVector after) {
    Predicate<ProjectView> readyOrStopped =
        view ->
            VersionVectors.covers(Retirement.getReceived(view), after)
                || !view.log().state().getStreamFault().isEmpty();
    if (!watcher.awaitCondition(projectId, getWaitTimeout(), readyOrStopped)) {
      throw new RefusedException(Code.STREAM_GAP, "an earlier delivery did not arrive");
    }
  }

  private void awaitCatalog(long projectId, long version) {
    if (projectId != CATALOG_ID
        && site.catalog().getVersion() < version
        && !watcher.awaitCondition(
            CATALOG_ID, getWaitTimeout(), view -> new CatalogView(view).getVersion() >= version)) {
      throw new RefusedException(
          Code.STREAM_GAP, "catalog version %d did not arrive".formatted(version));
    }
  }

  private DeliveryResult applyRecords(
      String sender, long projectId, List<IncomingRecord> records, boolean backlog) {
    Plan plan = createPlan(cluster.readStale(projectId), records);
    while (true) {
      VersionVector applied = commitPlan(sender, projectId, plan, backlog);
      DeliveryResult.Builder result = DeliveryResult.newBuilder().setApplied(applied);
      if (plan.missing().isEmpty()) {
        return result.build();
      }
      if (plan.records().isEmpty()) {
        return result.setMissing(plan.missing().get()).build();
      }
      // The missing objects may have been inside a pack of the records just applied.
      plan = createPlan(cluster.read(projectId), records);
    }
  }

  private static Plan createPlan(ProjectHandle project, List<IncomingRecord> records) {
    try (project) {
      VersionVector received = Retirement.getReceived(project.view());
      long pruneEpoch = project.view().log().state().getPruneEpoch();
      List<IncomingRecord> applicable = new ArrayList<>();
      // Only within one origin's stream does a record apply strictly after its predecessors.
      SetMultimap<String, ByteString> pendingIdsByOrigin = HashMultimap.create();
      for (IncomingRecord incoming : records) {
        if (VersionVectors.covers(received, incoming.header())) {
          continue;
        }
        Set<ByteString> pendingIds = pendingIdsByOrigin.get(incoming.header().getOrigin());
        Optional<MissingContent> missing =
            Payloads.findMissing(project.objects(), incoming.objects(), pendingIds);
        if (missing.isPresent()) {
          return new Plan(received, pruneEpoch, applicable, missing);
        }
        applicable.add(incoming);
        incoming.objects().getObjectsList().forEach(object -> pendingIds.add(object.getId()));
      }
      return new Plan(received, pruneEpoch, applicable, Optional.empty());
    }
  }

  private VersionVector commitPlan(String sender, long projectId, Plan plan, boolean backlog) {
    if (plan.records().isEmpty()) {
      return plan.received();
    }
    boolean recovering = site.isRecovering();
    Command template = site.newCommand(projectId).build();
    VersionVector applied = plan.received();
    List<Command> commands = new ArrayList<>();
    for (IncomingRecord incoming : plan.records()) {
      Command.Builder command =
          template.toBuilder()
              .setApplyRecord(incoming.toApplyRecord().setSender(sender).setRecovering(recovering));
      if (incoming.objects().getSerializedSize() > 0) {
        command.setObjects(incoming.objects().toBuilder().setPruneEpoch(plan.pruneEpoch()));
        cluster.replicateFiles(projectId, incoming.objects());
      }
      commands.add(command.build());
      applied = incoming.addTo(applied);
    }
    commit(projectId, commands, backlog);
    return applied;
  }

  private void commit(long projectId, List<Command> commands, boolean backlog) {
    Supplier<List<CommandResult>> commit = () -> cluster.submitAll(commands);
    List<CommandResult> results =
        backlog
            ? backlogGate.runCommit(cluster.locate(projectId).shardId(), getWaitTimeout(), commit)
            : commit.get();
    results.forEach(RefusedException::requireAccepted);
  }

  private Empty installSnapshotChunk(String sender, long projectId, SnapshotDelivery delivery) {
    if (!sender.equals(site.topology().getPrimary()) && !site.isRecovering()) {
      throw new RefusedException(
          Code.FORBIDDEN, "the primary accepts a snapshot only after it was restored");
    }
    Command.Builder command = site.newCommand(projectId).setInstallSnapshot(delivery.getChunk());
    ObjectPayload objects = delivery.getObjects();
    if (objects.getSerializedSize() > 0) {
      if (Payloads.findMissing(cluster.getObjects(projectId), objects, Set.of()).isPresent()) {
        throw new RefusedException(Code.UNAVAILABLE, "a file of the snapshot did not arrive");
      }
      cluster.replicateFiles(projectId, objects);
      command.setObjects(objects);
    }
    requireAccepted(cluster.submit(command.build()));
    return Empty.getDefaultInstance();
  }

  private Duration getWaitTimeout() {
    return config.progressTimeout().dividedBy(3);
  }
}
