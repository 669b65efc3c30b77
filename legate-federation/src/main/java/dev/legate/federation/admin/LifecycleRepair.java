package dev.legate.federation.admin;

import static dev.legate.core.ProjectView.CATALOG_ID;

import com.google.common.collect.Iterators;
import dev.legate.cluster.SiteLog;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.JoinSites;
import dev.legate.core.proto.Project;
import dev.legate.federation.site.LocalSite;
import java.util.stream.Stream;

/**
 * Closes the archived and deleted projects of a recovering primary, and reopens its active ones,
 * before it accepts writes. A backup copies the catalog last, so a project's shard can lack either
 * change.
 */
final class LifecycleRepair {
  private LifecycleRepair() {}

  static void repairProjects(LocalSite site, SiteLog log) {
    // A stopped catalog can be older than the projects.
    if (!log.syncCatalog().log().state().getStreamFault().isEmpty()
        || !site.loadTopology().isPrimary()) {
      return;
    }
    long version = site.catalog().getVersion();
    Stream<Command> commands =
        site.catalog()
            .streamProjectsById(CATALOG_ID)
            .flatMap(project -> createCommands(site, project, version));
    Iterators.partition(commands.iterator(), DigestExchange.PROJECTS_PER_PAGE)
        .forEachRemaining(site::evaluateAll);
  }

  private static Stream<Command> createCommands(LocalSite site, Project project, long version) {
    boolean closed = project.getLifecycle() != Project.Lifecycle.ACTIVE;
    if (project.getPurged()
        || (!closed && project.getUpdatedAtMillis() == project.getCreatedAtMillis())) {
      return Stream.empty();
    }
    // The shard can lack the whole project. ProjectInitializer adds the other sites.
    JoinSites.Builder creation =
        JoinSites.newBuilder().addSites(site.name()).setDefaultBranch(project.getDefaultBranch());
    return Stream.of(
        site.newCommand(project.getId()).setJoinSites(creation).build(),
        site.newCommand(project.getId()).setLifecycleVersion(version).setSetClosed(closed).build());
  }
}
