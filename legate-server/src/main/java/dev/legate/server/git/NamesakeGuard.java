package dev.legate.server.git;

import dev.legate.cluster.ProjectHandle;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.catalog.CatalogNames;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.ref.RefNames;
import dev.legate.core.rescue.ProjectRescue;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.revwalk.RevCommit;
import org.eclipse.jgit.revwalk.RevWalk;

/**
 * Keeps the history of a rescued project out of the project that has its name. Nobody knows who has
 * cloned the former, but a push from such a clone brings a new root commit.
 */
final class NamesakeGuard {
  private static final String OVERRIDE_OPTION = "unrelated-history";

  private NamesakeGuard() {}

  /** {@code pushed} reads the objects of {@code request} and those of {@code project}. */
  static void requireRelatedHistory(
      ProjectView catalog, ProjectHandle project, PushRequest request, ObjectReader pushed)
      throws IOException {
    Project namesake =
        ProjectRescue.findNamesakeId(catalog, project.view().projectId())
            .flatMap(id -> new CatalogView(catalog).findProject(id))
            .filter(found -> found.getLifecycle() != Project.Lifecycle.DELETED)
            .orElse(null);
    if (namesake == null
        || request.options().contains(OVERRIDE_OPTION)
        || project.view().refs().stream(RefNames.BRANCH_PREFIX).findAny().isEmpty()) {
      return;
    }
    try (ObjectReader stored = project.objects().newReader()) {
      if (hasNewRoot(pushed, stored, request.listTips())) {
        throw new RefusedException(
            Code.CONFLICT,
            "this history is unrelated to the project's, and another project that had this name is now %s; change the remote of its clones, or push with -o %s"
                .formatted(CatalogNames.formatFullName(namesake), OVERRIDE_OPTION));
      }
    }
  }

  private static boolean hasNewRoot(ObjectReader pushed, ObjectReader stored, List<ObjectId> tips)
      throws IOException {
    Deque<ObjectId> pending = new ArrayDeque<>(tips);
    Set<ObjectId> visited = new HashSet<>();
    try (RevWalk walk = new RevWalk(pushed)) {
      walk.setRetainBody(false);
      while (!pending.isEmpty()) {
        if (walk.peel(walk.parseAny(pending.pop())) instanceof RevCommit commit
            && visited.add(commit)
            && !stored.has(commit)) {
          if (commit.getParentCount() == 0) {
            return true;
          }
          pending.addAll(List.of(commit.getParents()));
        }
      }
    }
    return false;
  }
}
