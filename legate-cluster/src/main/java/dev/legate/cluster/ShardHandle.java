package dev.legate.cluster;

import dev.legate.core.ProjectView;
import dev.legate.core.ShardView;
import dev.legate.core.kv.KeyValueReader;
import dev.legate.core.kv.MemoryStore;
import dev.legate.core.placement.ProjectPlacements;
import dev.legate.storage.LogPosition;
import dev.legate.storage.ProjectObjects;
import dev.legate.storage.ShardSnapshot;
import dev.legate.storage.ShardStore;
import java.util.Set;

/** One shard at one commit. It pins a database snapshot until it is closed. */
public final class ShardHandle implements AutoCloseable {
  private final String site;
  private final ShardStore store;
  private final ShardSnapshot snapshot;

  public ShardHandle(String site, ShardStore store) {
    this.site = site;
    this.store = store;
    this.snapshot = store.openSnapshot();
  }

  public KeyValueReader reader() {
    return snapshot.reader();
  }

  /** Returns the last log entry that the snapshot includes. */
  public LogPosition position() {
    return snapshot.position();
  }

  public ShardView view() {
    return new ShardView(reader());
  }

  /** Returns an empty view for a project that is in another shard, or between two. */
  public ProjectView project(long projectId) {
    return new ProjectView(
        ProjectPlacements.isActive(reader(), projectId) ? reader() : new MemoryStore(),
        site,
        projectId);
  }

  ProjectView getActiveProject(long projectId) {
    return new ProjectView(reader(), site, projectId);
  }

  /** Returns all projects of the shard, at the cost of two seeks for each. */
  public Set<Long> listProjectIds() {
    return snapshot.listProjectIds();
  }

  public ProjectObjects objects(long projectId) {
    return store.objects(projectId);
  }

  @Override
  public void close() {
    snapshot.close();
  }
}
