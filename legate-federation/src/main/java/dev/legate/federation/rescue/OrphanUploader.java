package dev.legate.federation.rescue;

import static dev.legate.core.ProjectView.CATALOG_ID;

import com.google.common.collect.Lists;
import com.google.protobuf.BoolValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import com.google.protobuf.StringValue;
import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.SiteLog;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.Orphan;
import dev.legate.core.proto.OrphanBatch;
import dev.legate.core.proto.StoredFile;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.rescue.Fork;
import dev.legate.core.rescue.OrphanBatcher;
import dev.legate.core.rescue.OrphanParts;
import dev.legate.core.rescue.Orphans;
import dev.legate.core.rescue.ProjectRescue;
import dev.legate.core.stream.LogView;
import dev.legate.federation.SiteMethod;
import dev.legate.federation.link.Route;
import dev.legate.federation.link.SendWindow.Flow;
import dev.legate.federation.link.SiteTransport;
import dev.legate.federation.link.SiteTransport.Callers;
import dev.legate.federation.proto.OrphanIds;
import dev.legate.federation.proto.PrimaryHistory;
import dev.legate.federation.proto.RecordQuery;
import dev.legate.federation.site.Blocking;
import dev.legate.federation.stream.FileTransfer;
import dev.legate.federation.stream.LostFiles;
import dev.legate.federation.stream.Payloads;
import dev.legate.storage.Closures;
import dev.legate.storage.FileStore;
import dev.legate.storage.pack.RawIds;
import dev.legate.storage.scheduler.Scheduler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;

/** Sends the primary the orphans in this site's copy of a project, with their objects. */
public final class OrphanUploader {
  /** Takes the name of the primary. */
  private static final SiteMethod<StringValue, Empty> RESCUE_RENUMBERED =
      new SiteMethod<>("RescueRenumberedProject", StringValue.parser(), Empty.parser());

  private static final SiteMethod<Empty, BoolValue> IS_EMPTY =
      new SiteMethod<>("IsProjectEmpty", Empty.parser(), BoolValue.parser());

  private final SiteLog cluster;
  private final Scheduler scheduler;
  private final SiteTransport transport;

  public OrphanUploader(SiteLog cluster, Scheduler scheduler, SiteTransport transport) {
    this.cluster = cluster;
    this.scheduler = scheduler;
    this.transport = transport;
    transport.register(
        IS_EMPTY,
        Callers.LOCAL_NODES,
        (_, projectId, _) -> BoolValue.of(cluster.read(projectId, ProjectRescue::isEmpty)));
    transport.register(
        RESCUE_RENUMBERED,
        Callers.LOCAL_NODES,
        (_, projectId, primary) -> {
          var _ = rescueProject(projectId, primary.getValue());
          return Empty.getDefaultInstance();
        });
  }

  /**
   * Runs on a node that holds the copy, which must take no further records. A repeat sends only
   * what the primary still lacks.
   *
   * @return the copy's version vector, once {@code primary} has committed the rescue of all orphans
   */
  public VersionVector rescueProject(long projectId, String primary) {
    try (ProjectHandle project = cluster.read(projectId)) {
      LogView log = project.view().log();
      Route route = transport.openRoute(primary, projectId);
      PrimaryHistory history = route.send(OrphanReceiver.DESCRIBE, Empty.getDefaultInstance());
      if (history.getErased()) {
        return log.getApplied();
      }
      Fork fork = findFork(log, route, history.getApplied());
      if (fork.isAtStart() && history.getCopyId() != 0) {
        uploadOrphans(project, Fork.AT_START, transport.openRoute(primary, history.getCopyId()));
      } else {
        uploadOrphans(project, fork, route);
      }
      if (projectId == CATALOG_ID) {
        // The rejoin visits only the IDs that are projects in the primary's catalog.
        route
            .send(OrphanReceiver.DESCRIBE, Empty.getDefaultInstance())
            .getRenumberedIdsList()
            .forEach(
                id -> transport.sendToLocalHolder(id, RESCUE_RENUMBERED, StringValue.of(primary)));
      }
      return log.getApplied();
    }
  }

  static Fork findFork(LogView log, Route route, VersionVector primaryApplied) {
    return Fork.find(
        log,
        primaryApplied,
        (stream, head) ->
            route
                .send(
                    OrphanReceiver.HAS_RECORD,
                    RecordQuery.newBuilder().setStream(stream).setHead(head).build())
                .getValue());
  }

  private void uploadOrphans(ProjectHandle project, Fork fork, Route route) {
    try (ObjectReader reader = project.objects().newReader()) {
      Orphans orphans = new Orphans(project.view(), fork, id -> hasObject(reader, id));
      OrphanBatcher batcher =
          new OrphanBatcher(batch -> uploadBatch(project, orphans, route, batch));
      orphans.forEachOrphan(batcher::addOrphan);
      batcher.flushBatch();
    }
  }

  private void uploadBatch(
      ProjectHandle project, Orphans orphans, Route route, List<Orphan> batch) {
    OrphanIds missing =
        route.send(
            OrphanReceiver.SELECT_MISSING,
            OrphanIds.newBuilder().addAllIds(Lists.transform(batch, Orphan::getId)).build());
    Set<String> missingIds = Set.copyOf(missing.getIdsList());
    List<Orphan> selected =
        batch.stream()
            .filter(orphan -> missingIds.contains(orphan.getId()))
            .map(this::markIfProjectIsEmpty)
            .toList();
    if (selected.isEmpty()) {
      return;
    }
    ObjectPayload payload = buildPayload(project, orphans, selected, missing.getBranchTipsList());
    Flow flow = new Flow();
    Blocking.await(
        FileTransfer.sendAll(
            project.objects()::files,
            scheduler,
            route,
            payload.getFilesList(),
            chunkBytes -> route.link().flowControl().acquireLive(flow, chunkBytes),
            (_, _) -> {}));
    route.sendBulk(
        OrphanReceiver.RESCUE,
        Command.newBuilder()
            .setRescueOrphans(uploadIfLarge(project.view().site(), route, selected))
            .setObjects(payload)
            .build());
    Closures.discardPayload(project.objects(), payload);
  }

  /** Omits the parts that the primary has stored, so that a repeat continues after a cut. */
  private static OrphanBatch uploadIfLarge(String site, Route route, List<Orphan> orphans) {
    AtomicInteger nextIndex = new AtomicInteger();
    return OrphanParts.storeIfLarge(
        OrphanBatch.newBuilder().addAllOrphans(orphans).build(),
        site,
        OrphanParts.Stage.UPLOADED,
        part -> {
          if (part.getIndex() >= nextIndex.get()) {
            nextIndex.set(route.sendBulk(OrphanReceiver.STORE_PART, part).getValue());
          }
        });
  }

  /** A repeat of the request that created a project can replace it while it has no content. */
  private Orphan markIfProjectIsEmpty(Orphan orphan) {
    if (orphan.getRequestId().isEmpty() || orphan.getNewProjectsCount() != 1) {
      return orphan;
    }
    long projectId = orphan.getNewProjects(0).getProject().getId();
    BoolValue isEmpty =
        transport.sendToLocalHolder(projectId, IS_EMPTY, Empty.getDefaultInstance());
    return orphan.toBuilder().setReplaceable(isEmpty.getValue()).build();
  }

  private ObjectPayload buildPayload(
      ProjectHandle project, Orphans orphans, List<Orphan> batch, List<ByteString> primaryTips) {
    List<ObjectId> tips =
        batch.stream()
            .flatMap(orphan -> orphans.listTipIds(orphan).stream())
            .distinct()
            .map(ObjectId::fromString)
            .toList();
    ObjectPayload.Builder payload =
        Payloads.buildClosure(project.objects(), tips, Lists.transform(primaryTips, RawIds::decode))
            .toBuilder();
    payload.addAllFiles(listLfsFiles(batch));
    return new LostFiles(cluster, project.view().projectId()).omitLfsObjects(payload.build());
  }

  static List<StoredFile> listLfsFiles(List<Orphan> batch) {
    return batch.stream()
        .flatMap(orphan -> orphan.getLfsObjectsList().stream())
        .distinct()
        .map(object -> FileStore.describeLfsObject(object.getSha256(), object.getSize()))
        .toList();
  }

  static boolean hasObject(ObjectReader reader, String id) {
    try {
      return reader.has(ObjectId.fromString(id));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
