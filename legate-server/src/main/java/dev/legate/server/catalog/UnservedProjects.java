package dev.legate.server.catalog;

import com.google.common.collect.ImmutableList;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.SubscriptionMode;
import dev.legate.federation.Federation;
import dev.legate.server.auth.Catalog;
import dev.legate.server.auth.Principal;
import dev.legate.server.auth.ProjectPermissions;
import dev.legate.server.catalog.proto.ProjectStatistics;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;

/** Finds the projects about which only the primary can answer. */
public final class UnservedProjects {
  /** A site stops serving a project only after one of these has changed. */
  private record Version(long rulesVersion, long updatedAtMillis, int incarnation) {}

  private final Catalog catalog;
  private final Federation federation;
  private final ProjectStatisticsReader statistics;

  /** Saves a read of each subscribed project in each search. */
  private final Map<Long, Version> versionsByServedProject = new ConcurrentHashMap<>();

  /** The same for the unsubscribed projects that the site has left. */
  private final Map<Long, Version> versionsByAbsentProject = new ConcurrentHashMap<>();

  UnservedProjects(Catalog catalog, Federation federation, ProjectStatisticsReader statistics) {
    this.catalog = catalog;
    this.federation = federation;
    this.statistics = statistics;
  }

  /**
   * Returns those that {@code caller} can read and {@code filter} accepts, by name. A project whose
   * shard is unavailable counts too.
   */
  public ImmutableList<Project> listProjects(Principal caller, Predicate<Project> filter) {
    if (!federation.mayLackProjects()) {
      return ImmutableList.of();
    }
    CatalogView view = catalog.syncView();
    long rulesVersion = view.subscriptions().getVersion(federation.site());
    int incarnation = federation.getRole().incarnation();
    Function<Project, Version> versions =
        project -> new Version(rulesVersion, project.getUpdatedAtMillis(), incarnation);
    Predicate<Project> isServed =
        project -> versions.apply(project).equals(versionsByServedProject.get(project.getId()));
    List<Project> candidates =
        new ProjectPermissions(view)
            .streamReadableProjects(caller)
            .filter(filter.and(isServed.negate()))
            .toList();
    List<Project> unknown =
        candidates.stream()
            .filter(project ->
                !versions.apply(project).equals(versionsByAbsentProject.get(project.getId())))
            .toList();
    Map<Long, ProjectStatistics> found =
        statistics.readInSite(unknown.stream().map(Project::getId).toList());
    // A site that is leaving a project can have writes that the primary lacks.
    Set<Long> leavingIds = new HashSet<>();
    for (Project project : unknown) {
      ProjectStatistics copy = found.get(project.getId());
      if (copy == null) {
        continue;
      }
      if (view.subscriptions().getMode(federation.site(), project)
          != SubscriptionMode.UNSUBSCRIBED) {
        if (!copy.getUnserved()) {
          versionsByServedProject.put(project.getId(), versions.apply(project));
        }
      } else if (copy.getUnserved()) {
        versionsByAbsentProject.put(project.getId(), versions.apply(project));
      } else if (copy.getMayBeAhead()) {
        leavingIds.add(project.getId());
      }
    }
    return candidates.stream()
        .filter(project -> !isServed.test(project) && !leavingIds.contains(project.getId()))
        .collect(ImmutableList.toImmutableList());
  }
}
