package dev.legate.core.site;

import dev.legate.core.CommandContext;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.RefChange;
import dev.legate.core.proto.RefHistoryEntry;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.RescueBatch;
import dev.legate.core.proto.RescueItem;
import dev.legate.core.ref.RefNames;
import dev.legate.core.ref.RefView;
import dev.legate.core.review.DivergedReviews;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * Keeps the work of a replica whose history of a project differs from the primary's. It compares
 * rows and not records, because the logs may no longer reach back to the fork.
 */
public final class HistoryRescue {
  private HistoryRescue() {}

  /** Visits the rows of a replica that can be rescued, each review before its comments. */
  public static void forEachItem(ProjectView replica, Consumer<RescueItem> visitor) {
    replica.scanLfsObjects(object -> {
      visitor.accept(RescueItem.newBuilder().setLfsObject(object).build());
      return true;
    });
    replica.refs().stream("")
        .forEach(ref ->
            visitor.accept(
                RescueItem.newBuilder()
                    .setRef(
                        RefChange.newBuilder().setName(ref.getName()).setNewId(ref.getObjectId()))
                    .setRefUpdate(
                        replica.refs().listHistory(ref.getName(), ref.getVersion(), 1).getFirst())
                    .build()));
    DivergedReviews.forEachItem(replica, visitor);
  }

  /** Returns whether the primary's history neither has {@code item} nor has rescued it. */
  public static boolean isMissing(ProjectView primary, String site, RescueItem item) {
    return switch (item.getKindCase()) {
      case REF ->
          !hasEverPointedTo(primary.refs(), item.getRef())
              && !primary
                  .refs()
                  .getObjectId(formatRescueRef(site, item))
                  .equals(item.getRef().getNewId());
      case LFS_OBJECT -> primary.findLfsObject(item.getLfsObject().getSha256()).isEmpty();
      case WHOLE_REVIEW, COMMENT -> DivergedReviews.isMissing(primary, item);
      case KIND_NOT_SET -> false;
    };
  }

  public static void handle(MutableTables tables, CommandContext context, RescueBatch batch) {
    context.requirePrimary("the rescue of a history");
    
    for (RescueItem item : batch.getItemsList()) {
      switch (item.getKindCase()) {
        case REF -> rescueRef(tables, context, batch.getSite(), item);
        case LFS_OBJECT -> {
          if (isMissing(context.view(), batch.getSite(), item)) {
            context.emit(Change.newBuilder().setLfsObject(item.getLfsObject()));
          }
        }
        case WHOLE_REVIEW, COMMENT ->
            DivergedReviews.rescue(tables, context, batch.getSite(), item);
        case KIND_NOT_SET ->
            throw new RefusedException(Code.INVALID, "a rescued item is of an unknown kind");
      }
    }
  }

  private static void rescueRef(
      MutableTables tables, CommandContext context, String site, RescueItem item) {
    RefHistoryEntry update = item.getRefUpdate();
    ProjectRecord source =
        ProjectRecord.newBuilder()
            .setProjectId(context.view().projectId())
            .setOrigin(site)
            .setSequence(update.getSequence())
            .setActor(Actor.newBuilder().setUserId(update.getUserId()))
            .build();
    Retirement.saveRef(tables, context, source, item.getRef(), formatRescueRef(site, item));
  }

  /** The name has the commit ID, so a later rescue neither replaces it nor conflicts with it. */
  private static String formatRescueRef(String site, RescueItem item) {
    return "%s%s/%s/%s"
        .formatted(
            RefNames.RESCUE_PREFIX,
            site,
            item.getRef().getNewId().substring(0, 12),
            item.getRef().getName().substring("refs/".length()));
  }

  private static boolean hasEverPointedTo(RefView refs, RefChange ref) {
    AtomicBoolean found = new AtomicBoolean();
    refs.scanHistoryBackward(
        ref.getName(),
        entry -> {
          found.set(entry.getNewId().equals(ref.getNewId()));
          return !found.get();
        });
    return found.get();
  }
}
