package dev.legate.cluster;

import static dev.legate.core.ProjectView.CATALOG_ID;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Multimaps;
import dev.legate.cluster.concurrent.FailureIsolator;
import dev.legate.core.ProjectView;
import dev.legate.core.catalog.CatalogView;
import dev.legate.storage.admission.Admission;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Tells a consumer which of the projects that this node leads may have records that it has not
 * read. After a change of leader, that is all projects of the shard.
 */
public final class LogFollower {
  private final SiteCluster cluster;
  private final FailureIsolator isolator;
  private final Admission.Job job;
  private final Set<Integer> acquiredShardIds = ConcurrentHashMap.newKeySet();
  private final Map<Long, Integer> shardIdsByChangedProject = new ConcurrentHashMap<>();

  /** Consumes a bounded number of a project's records. */
  public interface BatchReader {
    /**
     * Returns whether the batch reached the end of the log. {@code catalog} has every change that
     * the site had applied before the records.
     */
    boolean readBatch(CatalogView catalog, ProjectView project);
  }

  /** Must be created before {@code cluster} starts. */
  public LogFollower(SiteCluster cluster, FailureIsolator isolator, Admission.Job job) {
    this.cluster = cluster;
    this.isolator = isolator;
    this.job = job;
    cluster.addRecordListener((shardId, projectId, _) -> {
      if (projectId != CATALOG_ID) {
        shardIdsByChangedProject.put(projectId, shardId);
      }
    });
    cluster.addLeadershipListener((shardId, leader) -> {
      if (leader) {
        acquiredShardIds.add(shardId);
      }
    });
  }

  /** Passes each project once to {@code reader}. One that it does not finish recurs next time. */
  public void readChangedProjects(BatchReader reader) {
    List.copyOf(acquiredShardIds).forEach(this::markAllProjectsChanged);
    Multimaps.asMap(ImmutableMap.copyOf(shardIdsByChangedProject).asMultimap().inverse())
        .forEach((shardId, projectIds) -> {
          if (cluster.isLeader(shardId)) {
            isolator.runTask("shard " + shardId, () -> readProjects(shardId, projectIds, reader));
          } else {
            // A new leader reads all of its projects anyway.
            projectIds.forEach(id -> shardIdsByChangedProject.remove(id, shardId));
          }
        });
  }

  private void markAllProjectsChanged(int shardId) {
    new CatalogView(cluster.syncCatalog())
        .streamProjectsById(0)
        .filter(project -> cluster.locate(project.getId()).shardId() == shardId)
        .forEach(project -> shardIdsByChangedProject.put(project.getId(), shardId));
    acquiredShardIds.remove(shardId);
  }

  private void readProjects(int shardId, Set<Long> projectIds, BatchReader reader) {
    Set<Long> unfinishedIds = new HashSet<>(projectIds);
    shardIdsByChangedProject.keySet().removeAll(projectIds);
    try (ShardHandle shard = cluster.readShard(shardId)) {
      CatalogView catalog = new CatalogView(cluster.syncCatalog());
      for (long projectId : projectIds) {
        isolator.runTask(
            "project " + projectId,
            () -> {
              try (var _ = job.startTask()) {
                // The records of a snapshot arrive before the state that they refer to.
                if (cluster.isLeader(shardId)
                    && shard.project(projectId).log().state().getNextSnapshotChunk() == 0
                    && reader.readBatch(catalog, shard.project(projectId))) {
                  unfinishedIds.remove(projectId);
                }
              }
            });
      }
    } finally {
      unfinishedIds.forEach(projectId -> shardIdsByChangedProject.putIfAbsent(projectId, shardId));
    }
  }
}
