package dev.legate.cluster;

import dev.legate.core.ProjectView;
import dev.legate.storage.ProjectObjects;

/** One project at one commit. It pins a database snapshot until it is closed. */
public final class ProjectHandle implements AutoCloseable {
  private final ShardHandle shard;
  private final ProjectView view;

  public ProjectHandle(ShardHandle shard, long projectId) {
    this.shard = shard;
    this.view = shard.getActiveProject(projectId);
  }

  public ProjectView view() {
    return view;
  }

  public ProjectObjects objects() {
    return shard.objects(view.projectId());
  }

  @Override
  public void close() {
    shard.close();
  }
}
