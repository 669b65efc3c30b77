package dev.legate.server.git;

import static java.util.stream.Collectors.toSet;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.legate.cluster.ProjectHandle;
import dev.legate.core.ProjectView;
import dev.legate.storage.Closures;
import dev.legate.storage.pack.RawIds;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import org.eclipse.jgit.lib.ObjectId;

/**
 * Remembers the revisions whose commit this node lacks, so that an advertisement need not look up
 * every review ref. Only a prune or a snapshot adds to them, and both raise the prune epoch.
 */
final class MissingRevisions {
  private static final int MAX_PROJECT_COUNT = 10_000;

  /** Bounds the time for which a lost pack, which changes no epoch, goes unnoticed. */
  private static final Duration MAX_AGE = Duration.ofMinutes(10);

  private record Version(long projectId, long pruneEpoch) {}

  private final Cache<Version, Set<ObjectId>> cache =
      Caffeine.newBuilder().maximumSize(MAX_PROJECT_COUNT).expireAfterWrite(MAX_AGE).build();

  /** Returns the hexadecimal IDs of the commits that review refs name and this node lacks. */
  Set<String> listCommitIds(ProjectHandle project) throws IOException {
    ProjectView view = project.view();
    Version version = new Version(view.projectId(), view.log().state().getPruneEpoch());
    Set<ObjectId> ids = cache.getIfPresent(version);
    if (ids == null) {
      ids = Closures.listMissingRevisions(project.objects(), view);
      cache.put(version, ids);
    }
    // A repair can have supplied some since.
    return project.objects().findMissing(ids.stream().map(RawIds::encode).toList()).stream()
        .map(ObjectId::name)
        .collect(toSet());
  }
}
