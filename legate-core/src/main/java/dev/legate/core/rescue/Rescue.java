package dev.legate.core.rescue;

import dev.legate.core.CommandContext;
import dev.legate.core.LfsObjects;
import dev.legate.core.ProjectView;
import dev.legate.core.SiteSettings;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.imports.ReviewImports;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.Grant;
import dev.legate.core.proto.LfsObject;
import dev.legate.core.proto.Orphan;
import dev.legate.core.proto.OrphanBatch;
import dev.legate.core.proto.OrphanSetting;
import dev.legate.core.proto.RefChange;
import dev.legate.core.proto.SiteSetting;
import dev.legate.core.ref.RefNames;
import dev.legate.core.review.rescue.ReviewRescue;
import dev.legate.core.stream.EarlyRecords;
import java.util.List;

/** Rewrites an orphan as a record of the primary that conflicts with nothing in its history. */
public final class Rescue {
  private Rescue() {}

  /** Returns whether {@code primary} has neither rescued {@code orphanId} nor applied it early. */
  public static boolean isMissing(ProjectView primary, String orphanId) {
    return !RescueMarkers.contains(primary, orphanId)
        && !EarlyRecords.wasAppliedEarly(primary, Orphans.getRecordHash(orphanId));
  }

  /**
   * An orphan that a repeat has replaced gets no marker, because another site's copy can have a
   * reply to it. A project needs its catalog entry in any case, so that its copies are erased.
   */
  public static boolean needsRecord(ProjectView primary, Orphan orphan) {
    return isMissing(primary, orphan.getId())
        && (orphan.getNewProjectsCount() > 0 || !OrphanRequests.isReplaced(primary, orphan));
  }

  /** Returns the command under which the primary writes the record for {@code orphan}. */
  public static Command.Builder createCommand(Command batch, Orphan orphan) {
    // The orphan's stamps are kept, so later writes need a greater logical time.
    long timeMillis = Math.max(batch.getTimeMillis(), orphan.getLogicalTime() / 1000 + 1);
    return batch.toBuilder()
        .clearKind()
        .clearRequestId()
        .setActor(orphan.getActor())
        .setTimeMillis(timeMillis);
  }

  public static void rescueOrphan(MutableTables tables, CommandContext context, Orphan orphan) {
    context.requirePrimary("a rescue");
    RescueContext rescue = new RescueContext(tables, context, orphan);
    RescueMarkers.emitFirst(context, orphan);
    CatalogForks.storeFork(context, orphan.getCatalogFork());
    orphan.getSettingsList().forEach(setting -> rescueSetting(rescue, setting));
    orphan.getAddedRulesList().forEach(rule -> ProtectionRescue.replayRule(rescue, rule));
    new RevocationReplay(rescue).replayRevocations(orphan.getRevocationsList());
    orphan.getNewProjectsList().forEach(project -> ProjectRescue.recreateProject(rescue, project));
    orphan.getUnappliedEditsList().forEach(rescue::listUnappliedEdit);
    for (LfsObject object : orphan.getLfsObjectsList()) {
      if (LfsObjects.isNew(context.view(), object)) {
        context.emit(Change.newBuilder().setLfsObject(object));
      }
    }
    if (orphan.getNameHolderId() != 0 && orphan.getRefChangesCount() > 0) {
      rescue.notifyAuthorOfLostName();
    }
    RefRescue refs = new RefRescue(rescue);
    boolean refsReplayed = refs.rescueRefs();
    orphan.getImportedReviewsList().forEach(review -> ReviewImports.rescueReview(rescue, review));
    ReviewRescue reviews = new ReviewRescue(rescue, refsReplayed);
    orphan.getReviewChangesList().forEach(reviews::rescueChange);
    orphan.getDraftsList().forEach(reviews::rescueDraft);
    if (refsReplayed) {
      refs.updateOtherReviews();
    }
    OrphanRequests.adoptResult(rescue);
  }

  /** A setting must not pass to another entity that has since got the same ID. */
  private static void rescueSetting(RescueContext rescue, OrphanSetting late) {
    ProjectView view = rescue.context().view();
    long entityId = SiteSettings.getEntityId(late.getSetting());
    long creationMillis = CatalogEntities.getCreationMillis(new CatalogView(view), entityId);
    // A purge cannot be undone. Its author has often revoked the leaked credential as well.
    boolean isPermitted =
        !late.getSetting().getKey().startsWith("purge/")
            || new OrphanAuthority(view, rescue.orphan()).getAccountRole(entityId)
                == Grant.Role.ADMIN;
    if (creationMillis == 0 || (creationMillis == late.getEntityCreatedAtMillis() && isPermitted)) {
      rescueSetting(rescue.context(), late.getSetting());
    } else {
      rescue.listUnappliedEdit("setting " + late.getSetting().getKey());
    }
  }

  /** Returns the branches that {@code batch} may create. */
  public static List<String> listNewBranches(OrphanBatch batch) {
    return batch.getOrphansList().stream()
        .flatMap(orphan -> orphan.getRefChangesList().stream())
        .filter(change -> change.getOldId().isEmpty() && RefNames.isBranch(change.getName()))
        .map(RefChange::getName)
        .toList();
  }

  /** Writes an orphan's setting for its site, unless this history has a later value. */
  private static void rescueSetting(CommandContext context, SiteSetting late) {
    if (new SiteSettings(context.view())
        .findRow(late.getSite(), late.getKey()).stream()
            .allMatch(current -> current.getLogicalTime() < late.getLogicalTime())) {
      context.emit(Change.newBuilder().setSetting(late));
    }
  }
}
