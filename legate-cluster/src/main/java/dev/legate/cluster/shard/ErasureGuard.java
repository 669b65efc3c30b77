package dev.legate.cluster.shard;

import dev.legate.cluster.ProjectHandle;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.LogState;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.storage.admission.Task;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Keeps a request from showing a project as empty, if this site erases its copy after the request
 * has chosen to read that.
 */
public final class ErasureGuard {
  private record Reader(Task task, long projectId) {}

  private final Supplier<Task> currentTask;
  private final Set<Reader> guardedReaders = ConcurrentHashMap.newKeySet();

  public ErasureGuard(Supplier<Task> currentTask) {
    this.currentTask = currentTask;
  }

  /** See {@link dev.legate.cluster.SiteCluster#setErasureGuard}. */
  public void setEnabled(long projectId, boolean enabled) {
    Reader reader = new Reader(currentTask.get(), projectId);
    if (!enabled) {
      guardedReaders.remove(reader);
    } else if (guardedReaders.add(reader)) {
      reader.task().runOnClose(() -> guardedReaders.remove(reader));
    }
  }

  /** Returns {@code project}, or closes it and refuses. */
  public ProjectHandle check(ProjectHandle project) {
    ProjectView view = project.view();
    if (guardedReaders.contains(new Reader(currentTask.get(), view.projectId()))
        && !view.exists()
        && view.log().state().getErasure() != LogState.Erasure.NOT_ERASED) {
      project.close();
      throw new RefusedException(
          Code.UNAVAILABLE,
          "%s has erased its copy of the project during the request; try again"
              .formatted(view.site()));
    }
    return project;
  }
}
