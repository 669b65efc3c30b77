package dev.legate.cluster;

import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.PruneObjects;
import dev.legate.storage.ProjectObjects;
import java.io.IOException;
import java.util.Set;
import java.util.function.Function;
import org.eclipse.jgit.lib.ObjectId;

/** Plans and commits the prune of a project that this node holds. */
public final class Prunes {
  public enum Outcome {
    NOTHING_FOUND,
    PRUNED,
    /** The plan was as large as one command allows, or a concurrent write may need an object. */
    UNFINISHED
  }

  private Prunes() {}

  /** Drops unreachable objects, or only those that reach {@code purgedIds} if there are any. */
  public static Outcome pruneObjects(SiteLog cluster, long projectId, Set<ObjectId> purgedIds)
      throws IOException {
    Function<PruneObjects, CommandResult> submit =
        prune ->
            cluster.submit(
                Command.newBuilder().setProjectId(projectId).setPruneObjects(prune).build());
    cluster.read(projectId).close();
    return cluster
        .getObjects(projectId)
        .planWithWatch(
            purgedIds,
            () -> {
              var _ = submit.apply(PruneObjects.newBuilder().setStartsWatch(true).build());
              cluster.read(projectId).close();
            })
        .map(plan ->
            submit.apply(plan).hasRefusal()
                    || plan.getObjectIdsCount() == ProjectObjects.MAX_PRUNED_OBJECT_COUNT
                ? Outcome.UNFINISHED
                : Outcome.PRUNED)
        .orElse(Outcome.NOTHING_FOUND);
  }
}
