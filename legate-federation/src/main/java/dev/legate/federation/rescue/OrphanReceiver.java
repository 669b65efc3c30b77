package dev.legate.federation.rescue;

import static dev.legate.core.ProjectView.CATALOG_ID;
import static dev.legate.core.RefusedException.requireAccepted;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Iterables;
import com.google.protobuf.BoolValue;
import com.google.protobuf.Empty;
import com.google.protobuf.Int32Value;
import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.SiteLog;
import dev.legate.core.Messages;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.SiteSettings;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.Grant;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.Orphan;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Purge;
import dev.legate.core.proto.RecordPart;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.StoredFile;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.rescue.Fork;
import dev.legate.core.rescue.OrphanAuthority;
import dev.legate.core.rescue.OrphanParts;
import dev.legate.core.rescue.ProjectRescue;
import dev.legate.core.rescue.Rescue;
import dev.legate.core.stream.RecordParts;
import dev.legate.federation.SiteMethod;
import dev.legate.federation.link.SiteTransport;
import dev.legate.federation.link.SiteTransport.Callers;
import dev.legate.federation.proto.OrphanIds;
import dev.legate.federation.proto.PrimaryHistory;
import dev.legate.federation.proto.RecordQuery;
import dev.legate.federation.stream.Payloads;
import dev.legate.federation.write.CommandRouter;
import dev.legate.storage.Closures;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.eclipse.jgit.lib.ObjectId;

/** Serves an {@link OrphanUploader} at the primary. */
public final class OrphanReceiver {
  static final SiteMethod<Empty, PrimaryHistory> DESCRIBE =
      new SiteMethod<>("DescribeHistory", Empty.parser(), PrimaryHistory.parser());
  static final SiteMethod<RecordQuery, BoolValue> HAS_RECORD =
      new SiteMethod<>("HasRecord", RecordQuery.parser(), BoolValue.parser());
  static final SiteMethod<OrphanIds, OrphanIds> SELECT_MISSING =
      new SiteMethod<>("SelectMissingOrphans", OrphanIds.parser(), OrphanIds.parser());
  static final SiteMethod<Command, Empty> RESCUE =
      new SiteMethod<>("RescueOrphans", Command.parser(), Empty.parser());

  /** Answers with the index of the next part that the primary lacks. */
  static final SiteMethod<RecordPart, Int32Value> STORE_PART =
      new SiteMethod<>("StoreOrphanPart", RecordPart.parser(), Int32Value.parser());

  private static final int MAX_BRANCH_TIP_COUNT = 1000;

  private final SiteLog cluster;
  private final CommandRouter router;

  public OrphanReceiver(SiteLog cluster, CommandRouter router) {
    this.cluster = cluster;
    this.router = router;
  }

  public void registerMethods(SiteTransport transport) {
    transport.register(
        DESCRIBE, Callers.PEERS, (sender, projectId, _) -> describeHistory(sender, projectId));
    transport.register(
        HAS_RECORD,
        Callers.PEERS,
        (_, projectId, query) ->
            BoolValue.of(
                cluster.read(
                    projectId, view -> Fork.hasRecord(view, query.getStream(), query.getHead()))));
    transport.register(
        SELECT_MISSING, Callers.PEERS, (_, projectId, ids) -> selectMissing(projectId, ids));
    transport.register(
        STORE_PART,
        Callers.PEERS,
        (_, projectId, part) -> {
          storePart(projectId, part);
          return Int32Value.of(
              cluster.readStale(projectId, view -> RecordParts.findNextMissingIndex(view, part)));
        });
    transport.register(RESCUE, Callers.PEERS, this::commitRescue);
  }

  private PrimaryHistory describeHistory(String sender, long projectId) {
    ProjectView catalog = cluster.syncCatalog();
    long copyId = ProjectRescue.findCopyId(catalog, sender, projectId).orElse(0L);
    boolean erased =
        projectId != CATALOG_ID
            && copyId == 0
            && new CatalogView(catalog).findProject(projectId).map(Project::getPurged).orElse(true);
    // A rolled-back primary can have delivered records under an ID that names an account here.
    // No project shows those, so the copy needs all of them.
    boolean namesNoProject =
        copyId != 0 && new CatalogView(catalog).findProject(projectId).isEmpty();
    return PrimaryHistory.newBuilder()
        .setApplied(
            namesNoProject
                ? VersionVector.getDefaultInstance()
                : cluster.read(projectId, Fork::getReceived))
        .setCopyId(copyId)
        .addAllRenumberedIds(
            projectId == CATALOG_ID ? ProjectRescue.listRenumberedIds(catalog, sender) : List.of())
        .setErased(erased)
        .build();
  }

  private OrphanIds selectMissing(long projectId, OrphanIds request) {
    try (ProjectHandle project = cluster.read(projectId)) {
      return OrphanIds.newBuilder()
          .addAllIds(
              Iterables.filter(request.getIdsList(), id -> Rescue.isMissing(project.view(), id)))
          .addAllBranchTips(Closures.listBranchTips(project.objects(), MAX_BRANCH_TIP_COUNT))
          .build();
    }
  }

  private void storePart(long projectId, RecordPart part) {
    requireAccepted(
        cluster.submit(
            Command.newBuilder().setProjectId(projectId).setStoreRecordPart(part).build()));
  }

  private Empty commitRescue(String sender, long projectId, Command received) {
    ProjectView catalog = cluster.syncCatalog();
    Command.Builder command =
        Command.newBuilder().setProjectId(projectId).setObjects(received.getObjects());
    boolean hasPurgedObject;
    try (ProjectHandle project = cluster.read(projectId)) {
      command
          .getRescueOrphansBuilder()
          .addAllOrphans(OrphanParts.readOrphans(project.view(), received.getRescueOrphans()));
      command.getObjectsBuilder().setPruneEpoch(project.view().log().state().getPruneEpoch());
      if (Payloads.findMissing(project.objects(), received.getObjects(), Set.of()).isPresent()) {
        throw new RefusedException(
            Code.UNAVAILABLE, "the primary lacks objects or files that the orphans need");
      }
      hasPurgedObject = hasPurgedObject(catalog, project, received.getObjects());
    }
    for (Orphan.Builder orphan : command.getRescueOrphansBuilder().getOrphansBuilderList()) {
      if (orphan.getWholeHistory()) {
        orphan.setNameHolderId(ProjectRescue.getNameHolderId(catalog, projectId));
      }
      OrphanAuthority authority = new OrphanAuthority(catalog, orphan.build());
      orphan.setAuthorRole(authority.getRole(projectId));
      orphan.setMissedRevocationVersion(authority.getMissedRevocationVersion(projectId));
      orphan.setWritePermitted(
          orphan.getAuthorRoleValue() >= Grant.Role.WRITE_VALUE
              && !(hasPurgedObject && orphan.getRefChangesCount() > 0));
    }
    command.setRescueOrphans(
        OrphanParts.storeIfLarge(
            command.getRescueOrphans(),
            sender,
            OrphanParts.Stage.AUTHORIZED,
            part -> storePart(projectId, part)));
    requireAccepted(router.execute(command.build()));
    return Empty.getDefaultInstance();
  }

  /** A replay must not put a purged object back on a branch, where every clone would get it. */
  private static boolean hasPurgedObject(
      ProjectView catalog, ProjectHandle project, ObjectPayload payload) {
    Set<ObjectId> purgedIds =
        new SiteSettings(catalog)
            .listAtAllSites("purge/%d/".formatted(project.view().projectId())).stream()
                .map(value ->
                    ObjectId.fromString(Messages.parse(Purge.parser(), value).getObjectId()))
                .collect(toSet());
    try {
      for (StoredFile file : payload.getFilesList()) {
        if (!purgedIds.isEmpty()
            && file.getKind() == StoredFile.Kind.PACK
            && !Collections.disjoint(purgedIds, Closures.listIds(project.objects(), file))) {
          return true;
        }
      }
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
