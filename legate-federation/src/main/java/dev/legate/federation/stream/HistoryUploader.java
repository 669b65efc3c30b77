package dev.legate.federation.stream;

import com.google.protobuf.Empty;
import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.SiteLog;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.RescueBatch;
import dev.legate.core.proto.RescueItem;
import dev.legate.core.review.Reviews;
import dev.legate.core.site.HistoryRescue;
import dev.legate.federation.SiteMethod;
import dev.legate.federation.link.Route;
import dev.legate.federation.link.SendWindow.Flow;
import dev.legate.federation.link.SiteTransport;
import dev.legate.federation.link.SiteTransport.Callers;
import dev.legate.federation.proto.MissingItems;
import dev.legate.federation.site.Blocking;
import dev.legate.federation.site.LocalSite;
import dev.legate.storage.Closures;
import dev.legate.storage.FileStore;
import dev.legate.storage.pack.RawIds;
import dev.legate.storage.scheduler.Scheduler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;

/** Sends the primary what only a replica's history of a project has. See {@link HistoryRescue}. */
public final class HistoryUploader {
  private static final SiteMethod<RescueBatch, MissingItems> SELECT_MISSING =
      new SiteMethod<>("SelectMissingItems", RescueBatch.parser(), MissingItems.parser());
  private static final SiteMethod<Command, Empty> RESCUE =
      new SiteMethod<>("RescueHistory", Command.parser(), Empty.parser());
  private static final int MAX_BATCH_ITEM_COUNT = 200;
  private static final int MAX_BATCH_BYTES = 256 << 10;
  private static final int MAX_BRANCH_TIP_COUNT = 1000;

  private final LocalSite site;
  private final SiteLog cluster;
  private final Scheduler scheduler;
  private final SiteTransport transport;
  private final StreamReceiver receiver;

  public HistoryUploader(
      LocalSite site,
      SiteLog cluster,
      Scheduler scheduler,
      SiteTransport transport,
      StreamReceiver receiver) {
    this.site = site;
    this.cluster = cluster;
    this.scheduler = scheduler;
    this.transport = transport;
    this.receiver = receiver;
    transport.register(SELECT_MISSING, Callers.PEERS, this::selectMissing);
    transport.register(RESCUE, Callers.PEERS, this::commitRescue);
  }

  /**
   * Returns once the primary's project {@code targetId} has all items of {@code project}. A repeat
   * duplicates none.
   */
  public void uploadHistory(ProjectHandle project, long targetId) {
    RescueBatch.Builder batch = RescueBatch.newBuilder();
    AtomicLong byteCount = new AtomicLong();
    HistoryRescue.forEachItem(
        project.view(),
        item -> {
          batch.addItems(item);
          if (byteCount.addAndGet(item.getSerializedSize()) >= MAX_BATCH_BYTES
              || batch.getItemsCount() == MAX_BATCH_ITEM_COUNT) {
            uploadBatch(project, targetId, batch.build());
            batch.clear();
            byteCount.set(0);
          }
        });
    uploadBatch(project, targetId, batch.build());
  }

  private void uploadBatch(ProjectHandle project, long targetId, RescueBatch batch) {
    Route route = transport.openRoute(site.topology().getPrimary(), targetId);
    MissingItems missing = route.sendBulk(SELECT_MISSING, batch);
    if (missing.getItemsCount() == 0) {
      return;
    }
    ObjectPayload payload =
        new LostFiles(cluster, project.view().projectId())
            .omitLfsObjects(buildPayload(project, missing));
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
        RESCUE,
        Command.newBuilder()
            .setRescueHistory(RescueBatch.newBuilder().addAllItems(missing.getItemsList()))
            .setObjects(payload)
            .build());
    Closures.discardPayload(project.objects(), payload);
  }

  private static ObjectPayload buildPayload(ProjectHandle project, MissingItems missing) {
    List<ObjectId> tips = new ArrayList<>();
    ObjectPayload.Builder files = ObjectPayload.newBuilder();
    for (RescueItem item : missing.getItemsList()) {
      switch (item.getKindCase()) {
        case REF -> tips.add(ObjectId.fromString(item.getRef().getNewId()));
        case WHOLE_REVIEW -> {
          tips.add(ObjectId.fromString(Reviews.getHeadId(item.getReview())));
          String targetTipId = item.getReview().getCurrentRevision().getTargetTipId();
          // A purge can remove a former tip of the target.
          if (!targetTipId.isEmpty() && hasObject(project, ObjectId.fromString(targetTipId))) {
            tips.add(ObjectId.fromString(targetTipId));
          }
        }
        case LFS_OBJECT ->
            files.addFiles(
                FileStore.describeLfsObject(
                    item.getLfsObject().getSha256(), item.getLfsObject().getSize()));
        case COMMENT, KIND_NOT_SET -> {}
      }
    }
    List<ObjectId> primaryTips = missing.getBranchTipsList().stream().map(RawIds::decode).toList();
    return files.mergeFrom(Payloads.buildClosure(project.objects(), tips, primaryTips)).build();
  }

  private static boolean hasObject(ProjectHandle project, ObjectId id) {
    try (ObjectReader reader = project.objects().newReader()) {
      return reader.has(id);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private MissingItems selectMissing(String sender, long projectId, RescueBatch batch) {
    site.requireWritable();
    try (ProjectHandle project = cluster.read(projectId)) {
      return MissingItems.newBuilder()
          .addAllItems(
              batch.getItemsList().stream()
                  .filter(item -> HistoryRescue.isMissing(project.view(), sender, item))
                  .toList())
          .addAllBranchTips(Closures.listBranchTips(project.objects(), MAX_BRANCH_TIP_COUNT))
          .build();
    }
  }

  private Empty commitRescue(String sender, long projectId, Command received) {
    site.requireWritable();
    receiver.commitCommand(
        sender,
        Command.newBuilder()
            .setProjectId(projectId)
            .setRescueHistory(received.getRescueHistory().toBuilder().setSite(sender))
            .setObjects(received.getObjects()),
        /* backlog= */ true);
    return Empty.getDefaultInstance();
  }
}
