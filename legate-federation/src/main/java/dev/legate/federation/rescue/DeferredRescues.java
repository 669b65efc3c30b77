package dev.legate.federation.rescue;

import static dev.legate.core.RefusedException.requireAccepted;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.SiteLog;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.Orphan;
import dev.legate.core.proto.OrphanBatch;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.rescue.DeferralPlanner;
import dev.legate.core.rescue.DeferredOrphans;
import dev.legate.core.rescue.Fork;
import dev.legate.core.rescue.OrphanBatcher;
import dev.legate.core.rescue.OrphanParts;
import dev.legate.core.rescue.Orphans;
import dev.legate.federation.SiteMethod;
import dev.legate.federation.link.SiteTransport;
import dev.legate.federation.link.SiteTransport.Callers;
import dev.legate.federation.stream.LostFiles;
import java.util.List;
import org.eclipse.jgit.lib.ObjectReader;

/**
 * Stores {@link DeferredOrphans}, and rescues them at a site that was promoted. Each step runs on a
 * node that holds the project, and a repeat is harmless.
 */
public final class DeferredRescues {
  private static final SiteMethod<Empty, Empty> DEFER =
      new SiteMethod<>("DeferOrphans", Empty.parser(), Empty.parser());
  private static final SiteMethod<Empty, Empty> RESCUE =
      new SiteMethod<>("RescueDeferredOrphans", Empty.parser(), Empty.parser());

  private final SiteLog cluster;
  private final SiteTransport transport;

  public DeferredRescues(SiteLog cluster, SiteTransport transport) {
    this.cluster = cluster;
    this.transport = transport;
    transport.register(DEFER, Callers.LOCAL_NODES, (_, projectId, _) -> deferHeld(projectId));
    transport.register(RESCUE, Callers.LOCAL_NODES, (_, projectId, _) -> rescueHeld(projectId));
  }

  /** Lets the project's saved copy return without a loss of what the site has received since. */
  public void deferOrphans(long projectId) {
    var _ = transport.sendToLocalHolder(projectId, DEFER, Empty.getDefaultInstance());
  }

  /** This site must be the project's primary. */
  public void rescueOrphans(long projectId) {
    var _ = transport.sendToLocalHolder(projectId, RESCUE, Empty.getDefaultInstance());
  }

  private Empty deferHeld(long projectId) {
    try (ProjectHandle project = cluster.read(projectId);
        ObjectReader reader = project.objects().newReader()) {
      DeferralPlanner.planDeferral(
          project.view(),
          id -> OrphanUploader.hasObject(reader, id),
          batch -> {
            OrphanBatch stored =
                OrphanParts.storeIfLarge(
                    batch,
                    project.view().site(),
                    OrphanParts.Stage.UPLOADED,
                    part ->
                        submitCommand(projectId, Command.newBuilder().setStoreRecordPart(part)));
            submitCommand(projectId, Command.newBuilder().setRescueOrphans(stored));
          });
    }
    return Empty.getDefaultInstance();
  }

  private Empty rescueHeld(long projectId) {
    try (ProjectHandle project = cluster.read(projectId);
        ObjectReader reader = project.objects().newReader()) {
      VersionVector applied = project.view().log().getApplied();
      Orphans orphans =
          new Orphans(
              project.view(),
              new Fork(applied, applied),
              id -> OrphanUploader.hasObject(reader, id));
      OrphanBatcher batcher = new OrphanBatcher(batch -> rescueBatch(projectId, orphans, batch));
      orphans.forEachOrphan(batcher::addOrphan);
      batcher.flushBatch();
    }
    while (cluster.read(projectId, DeferredOrphans::exists)) {
      submitCommand(
          projectId,
          Command.newBuilder().setRescueOrphans(OrphanBatch.newBuilder().setDeletesDeferred(true)));
    }
    return Empty.getDefaultInstance();
  }

  /** The project's store has kept the objects, so the payload only names them. */
  private void rescueBatch(long projectId, Orphans orphans, List<Orphan> batch) {
    ObjectPayload.Builder payload = ObjectPayload.newBuilder();
    batch.stream()
        .flatMap(orphan -> orphans.listTipIds(orphan).stream())
        .distinct()
        .forEach(id -> payload.addRequiredIds(ByteString.fromHex(id)));
    payload.addAllFiles(OrphanUploader.listLfsFiles(batch));
    Command command =
        Command.newBuilder()
            .setRescueOrphans(OrphanBatch.newBuilder().addAllOrphans(batch))
            .setObjects(new LostFiles(cluster, projectId).omitLfsObjects(payload.build()))
            .build();
    var _ = transport.sendToLocalHolder(projectId, OrphanReceiver.RESCUE, command);
  }

  private void submitCommand(long projectId, Command.Builder command) {
    requireAccepted(cluster.submit(command.setProjectId(projectId).build()));
  }
}
