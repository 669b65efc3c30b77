package dev.legate.storage;

import dev.legate.storage.pack.ObjectSet;
import dev.legate.storage.pack.Reachability;
import dev.legate.storage.pack.TieredObjectReader;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.eclipse.jgit.lib.ObjectId;

/**
 * Finds the objects whose history contains a target. All queries together read each object once.
 */
public final class Referrers {
  private final PostOrderWalk walk;
  private final Set<ObjectId> targetIds;
  private final ObjectSet visited;
  private final ObjectSet found;

  public Referrers(ProjectObjects project, TieredObjectReader reader, Set<ObjectId> targetIds)
      throws IOException {
    Reachability search = Reachability.withoutBitmaps(reader);
    this.walk = new PostOrderWalk(project, reader);
    this.targetIds = targetIds;
    this.visited = search.newSet();
    this.found = search.newSet();
  }

  /** Returns whether {@code startId} is a target or reaches one. */
  public boolean reachesTarget(ObjectId startId) throws IOException {
    walk.visitAll(
        List.of(startId),
        visited::add,
        (id, referents) -> {
          if (targetIds.contains(id) || referents.stream().anyMatch(found::contains)) {
            found.add(id);
          }
        });
    return found.contains(startId);
  }
}
