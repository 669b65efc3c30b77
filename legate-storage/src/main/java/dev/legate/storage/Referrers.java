package dev.legate.storage;

import dev.legate.storage.pack.ObjectSet;
import dev.legate.storage.pack.Reachability;
import dev.legate.storage.pack.TieredObjectReader;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/**
 * Finds the objects whose history contains a target. All queries together read each object once.
 */
public final class Referrers {
  /** Results that outlast a reader, so that a later query reads only the new history. */
  static final class Memo {
    private static final int MAX_INNER_RESULT_COUNT = 100_000;

    private final Map<ObjectId, Boolean> tipResults = new HashMap<>();

    /** In access order. A walk ends with the newest objects, which the next one meets first. */
    private final SequencedMap<ObjectId, Boolean> innerResults =
        new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

    @Nullable Boolean findTipResult(ObjectId id) {
      return tipResults.get(id);
    }

    private void putInnerResult(ObjectId id, boolean result) {
      innerResults.put(id, result);
      if (innerResults.size() > MAX_INNER_RESULT_COUNT) {
        innerResults.pollFirstEntry();
      }
    }
  }

  private final PostOrderWalk walk;
  private final Set<ObjectId> targetIds;
  private final ObjectSet visited;
  private final ObjectSet found;
  private final @Nullable Memo memo;

  public Referrers(ProjectObjects project, TieredObjectReader reader, Set<ObjectId> targetIds)
      throws IOException {
    this(project, reader, targetIds, /* memo= */ null);
  }

  Referrers(
      ProjectObjects project,
      TieredObjectReader reader,
      Set<ObjectId> targetIds,
      @Nullable Memo memo)
      throws IOException {
    Reachability search = Reachability.withoutBitmaps(reader);
    this.walk = new PostOrderWalk(project, reader);
    this.targetIds = targetIds;
    this.visited = search.newSet();
    this.found = search.newSet();
    this.memo = memo;
  }

  /** Returns whether {@code startId} is a target or reaches one. */
  public boolean reachesTarget(ObjectId startId) throws IOException {
    walk.visitAll(
        List.of(startId),
        this::shouldEnter,
        (id, referents) -> {
          if (targetIds.contains(id) || referents.stream().anyMatch(found::contains)) {
            found.add(id);
          }
          if (memo != null && !referents.isEmpty()) {
            memo.putInnerResult(id, found.contains(id));
          }
        });
    if (memo != null) {
      memo.tipResults.put(startId.copy(), found.contains(startId));
    }
    return found.contains(startId);
  }

  /** Returns whether the start of an earlier query reaches {@code targetId}, which is a target. */
  public boolean hasReachedTarget(ObjectId targetId) {
    return found.contains(targetId);
  }

  private boolean shouldEnter(ObjectId id) {
    if (!visited.add(id)) {
      return false;
    }
    Boolean known = memo == null ? null : memo.innerResults.get(id);
    if (known != null && known) {
      found.add(id);
    }
    return known == null;
  }
}
