package dev.legate.server.webhook;

import dev.legate.core.ProjectView;
import dev.legate.core.catalog.CatalogNames;
import dev.legate.core.proto.Project;
import dev.legate.server.auth.Catalog;
import java.time.Clock;
import java.time.Duration;
import java.util.Optional;

/** Keeps a leaving site from erasing a project while its hooks have events to deliver. */
final class PendingEvents {
  /** An abandoned hook of an active project would otherwise keep the copy forever. */
  private static final Duration MAX_ERASURE_DELAY = Duration.ofHours(1);

  private final Catalog catalog;
  private final HookStore hooks;
  private final Clock clock;

  PendingEvents(Catalog catalog, HookStore hooks, Clock clock) {
    this.catalog = catalog;
    this.hooks = hooks;
    this.clock = clock;
  }

  /** See {@link dev.legate.federation.Federation#setErasureHold}. */
  Optional<String> findWaitReason(ProjectView view) {
    return catalog
        .view()
        .findProject(view.projectId())
        .flatMap(project -> findWaitReason(project, view));
  }

  private Optional<String> findWaitReason(Project project, ProjectView view) {
    long cutoffMillis = clock.millis() - MAX_ERASURE_DELAY.toMillis();
    return hooks.listObservers(project).stream()
        .filter(hook -> new DeliveryQueue(view, hook).hasWorkSince(cutoffMillis))
        .findFirst()
        .map(hook ->
            "webhook %d has yet to deliver events of %s; deactivate it to drop them"
                .formatted(hook.getId(), CatalogNames.formatFullName(project)));
  }
}
