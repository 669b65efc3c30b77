package dev.legate.server.git;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.legate.cluster.ProjectHandle;
import dev.legate.core.ProjectView;
import dev.legate.core.proto.RefHistoryEntry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;

/**
 * Samples the earlier values of a branch. Git omits from a push only what an advertised commit that
 * it has reaches, so a client that has not fetched the current tip would send the whole history.
 */
final class FormerTips {
  private static final int MAX_CACHED_IDS = 100_000;

  private record Key(long projectId, String refName, long version, long pruneEpoch) {}

  private final Cache<Key, List<ObjectId>> samples =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_CACHED_IDS)
          .<Key, List<ObjectId>>weigher((_, ids) -> 1 + ids.size())
          .build();

  /** Returns stored commits at growing distances from the tip, down to the branch's first value. */
  List<ObjectId> list(ProjectHandle project, String refName) throws IOException {
    ProjectView view = project.view();
    long version = view.refs().getState(refName).getVersion();
    if (version <= 1) {
      return List.of();
    }
    Key key = new Key(view.projectId(), refName, version, view.log().state().getPruneEpoch());
    List<ObjectId> ids = samples.getIfPresent(key);
    if (ids == null) {
      ids = readSample(project, refName, version);
      samples.put(key, ids);
    }
    return ids;
  }

  private static List<ObjectId> readSample(ProjectHandle project, String refName, long tipVersion)
      throws IOException {
    List<ObjectId> ids = new ArrayList<>();
    try (ObjectReader reader = project.objects().newReader()) {
      for (long version = tipVersion; version > 1; ) {
        // A client that is n updates behind sends fewer than n / 2 of them again.
        version = Math.max(1, version - 1 - (tipVersion - version) / 2);
        for (RefHistoryEntry entry : project.view().refs().listHistory(refName, version, 1)) {
          if (!entry.getNewId().isEmpty() && reader.has(ObjectId.fromString(entry.getNewId()))) {
            ids.add(ObjectId.fromString(entry.getNewId()));
          }
        }
      }
    }
    return ids;
  }
}
