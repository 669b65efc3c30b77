package dev.legate.core.rescue;

import dev.legate.core.ProjectView;
import dev.legate.core.proto.OrphanBatch;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.site.SavedCopies;
import dev.legate.core.stream.VersionVectors;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Reads the records that become {@link DeferredOrphans}. */
public final class DeferralPlanner {
  private DeferralPlanner() {}

  /**
   * Passes on the batches that defer the records which only the visible copy has, if its saved copy
   * waits for that. {@code hasObject} takes the ID of a Git object.
   */
  public static void planDeferral(
      ProjectView view, Predicate<String> hasObject, Consumer<OrphanBatch> submit) {
    VersionVector applied = view.log().getApplied();
    SavedCopies.findIncompleteVector(view)
        .ifPresent(saved -> {
          Fork fork = new Fork(VersionVectors.intersect(applied, saved), saved);
          OrphanBatch.Builder batch = OrphanBatch.newBuilder().setDeferredFrom(applied);
          OrphanBatcher batcher =
              new OrphanBatcher(
                  orphans -> submit.accept(batch.clone().addAllOrphans(orphans).build()));
          // Whether the histories are unrelated is unknown until the rescue.
          new Orphans(view, fork, hasObject)
              .forEachAppliedOrphan(
                  orphan -> batcher.addOrphan(orphan.toBuilder().clearWholeHistory().build()));
          batcher.flushBatch();
          submit.accept(batch.setEndsDeferral(true).build());
        });
  }
}
