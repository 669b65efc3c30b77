package dev.legate.server.purge;

import com.google.common.collect.Iterables;
import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.SiteLog;
import dev.legate.core.ProjectView;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.Purge;
import dev.legate.core.proto.RefState;
import dev.legate.core.proto.Revision;
import dev.legate.core.review.ReviewView;
import dev.legate.federation.Federation;
import dev.legate.storage.Referrers;
import dev.legate.storage.pack.TieredObjectReader;
import java.io.IOException;
import java.time.Clock;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.revwalk.RevCommit;
import org.eclipse.jgit.revwalk.RevSort;
import org.eclipse.jgit.revwalk.RevWalk;
import org.eclipse.jgit.treewalk.TreeWalk;
import org.eclipse.jgit.treewalk.filter.TreeFilter;

/**
 * Purges the history that only some former tips have. {@link PurgeWorker} deletes such a purge once
 * no site has its objects, so they can be pushed again.
 */
public record ExpiringPurges(
    SiteLog cluster, Federation federation, PurgeList purges, Clock clock) {
  /** Bounds the entry in the catalog. Further files stay until an ordinary prune. */
  private static final int MAX_OBJECT_COUNT = 1000;

  /** Purges the commits and files of {@code tipIds} that no ref and no revision reaches. */
  public void purgeHistory(long projectId, Actor actor, Set<ObjectId> tipIds) throws IOException {
    List<String> ids = listUnreachableIds(projectId, tipIds).stream().map(ObjectId::name).toList();
    if (ids.isEmpty()) {
      return;
    }
    Purge purge =
        Purge.newBuilder()
            .setProjectId(projectId)
            .setObjectId(ids.getFirst())
            .addAllFurtherObjectIds(Iterables.skip(ids, 1))
            .setExpires(true)
            .setActor(actor)
            .setSite(federation.site())
            .setTimeMillis(clock.millis())
            .build();
    purges.addPurge(purge, /* requestId= */ "");
  }

  private List<ObjectId> listUnreachableIds(long projectId, Set<ObjectId> tipIds)
      throws IOException {
    Set<ObjectId> purgedIds = purges.listIds(projectId);
    try (ProjectHandle project = cluster.read(projectId);
        TieredObjectReader reader = project.objects().newUnrestrictedReader();
        RevWalk walk = new RevWalk(reader)) {
      walk.setRetainBody(false);
      walk.sort(RevSort.TOPO);
      walk.sort(RevSort.REVERSE, /* use= */ true);
      boolean hasTip = false;
      for (ObjectId id : tipIds) {
        if (!purgedIds.contains(id) && reader.findType(id) == Constants.OBJ_COMMIT) {
          walk.markStart(walk.parseCommit(id));
          hasTip = true;
        }
      }
      if (!hasTip) {
        return List.of();
      }
      List<ObjectId> rootIds = listRootIds(project.view());
      for (ObjectId id : rootIds) {
        if (reader.findType(id) == Constants.OBJ_COMMIT) {
          walk.markUninteresting(walk.parseCommit(id));
        }
      }
      Set<ObjectId> candidateIds = listCommitsAndFiles(walk);
      candidateIds.removeAll(purgedIds);
      if (candidateIds.isEmpty()) {
        return List.of();
      }
      // Only a walk of all history shows that no other commit has one of these files.
      Referrers referrers = new Referrers(project.objects(), reader, candidateIds);
      for (ObjectId id : rootIds) {
        var _ = referrers.reachesTarget(id);
      }
      return candidateIds.stream()
          .filter(id -> !referrers.hasReachedTarget(id))
          .limit(MAX_OBJECT_COUNT)
          .toList();
    }
  }

  private static List<ObjectId> listRootIds(ProjectView view) {
    ReviewView reviews = new ReviewView(view);
    return Stream.concat(
            view.refs().stream("").map(RefState::getObjectId),
            reviews.listNumbers().stream()
                .flatMap(number -> reviews.listRevisions(number).stream())
                .map(Revision::getHeadId))
        .distinct()
        .map(ObjectId::fromString)
        .toList();
  }

  /** Returns the commits of {@code walk}, and then the files that they add or change. */
  private static Set<ObjectId> listCommitsAndFiles(RevWalk walk) throws IOException {
    List<RevCommit> commits = new ArrayList<>();
    walk.forEach(commits::add);
    Set<ObjectId> ids = new LinkedHashSet<>(commits);
    for (RevCommit commit : commits) {
      try (TreeWalk files = new TreeWalk(walk.getObjectReader())) {
        files.setRecursive(true);
        files.setFilter(TreeFilter.ANY_DIFF);
        files.addTree(commit.getTree());
        if (commit.getParentCount() > 0) {
          files.addTree(walk.parseCommit(commit.getParent(0)).getTree());
        }
        while (files.next()) {
          if (FileMode.fromBits(files.getRawMode(0)).getObjectType() == Constants.OBJ_BLOB) {
            ids.add(files.getObjectId(0));
          }
        }
      }
    }
    return ids;
  }
}
