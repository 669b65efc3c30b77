package dev.legate.federation.project;

import static dev.legate.core.ProjectView.CATALOG_ID;

import com.google.common.util.concurrent.RateLimiter;
import dev.legate.cluster.SiteLog;
import dev.legate.core.LocalEntries;
import dev.legate.core.Messages;
import dev.legate.core.catalog.ProjectSpecs;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.ProjectSpec;
import dev.legate.federation.proto.SpecCursor;
import dev.legate.federation.site.LocalSite;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Applies the specifications in batches, behind a durable cursor. A change that concerns all
 * projects restarts the cursor.
 */
public final class SpecScanner {
  private static final String CURSOR_KEY = "federation/spec-cursor";

  private static final int BATCH_SIZE = 250;
  private static final double RETRIES_PER_SECOND = 0.1;

  private final LocalSite site;
  private final SiteLog cluster;
  private final RateLimiter retryLimiter = RateLimiter.create(RETRIES_PER_SECOND);

  SpecScanner(LocalSite site, SiteLog cluster) {
    this.site = site;
    this.cluster = cluster;
  }

  /** Returns the part of the specification that all projects have in common. */
  ProjectSpec readSharedSpec() {
    return ProjectSpec.newBuilder().setSites(site.getJoinSites()).build();
  }

  long countOutdatedProjects() {
    SpecCursor cursor = readCursor();
    return cursor.getFailedProjectIdsCount()
        + ProjectBatch.countRemainingProjects(site.catalog(), cursor.getPosition());
  }

  /** Returns false if the cursor has passed every project. */
  boolean applyNextBatch() {
    if (!cluster.syncCatalog().exists()) {
      return false;
    }
    SpecCursor cursor = readCursor();
    Optional<ProjectBatch> batch =
        ProjectBatch.findNext(site.catalog(), cursor.getPosition(), BATCH_SIZE);
    batch.ifPresent(
        found -> applyBatch(found.projects(), cursor.toBuilder().setPosition(found.next())));
    return batch.isPresent();
  }

  /** Returns whether any project had refused its specification. */
  boolean retryFailedProjects() {
    SpecCursor cursor = readCursor();
    List<Long> failedIds = cursor.getFailedProjectIdsList();
    if (!failedIds.isEmpty() && retryLimiter.tryAcquire()) {
      applyBatch(
          failedIds.stream().limit(BATCH_SIZE).map(site.catalog()::requireProject).toList(),
          cursor.toBuilder());
    }
    return !failedIds.isEmpty();
  }

  private void applyBatch(List<Project> projects, SpecCursor.Builder next) {
    List<Command> commands =
        projects.stream()
            .filter(project -> !project.getPurged())
            .map(project -> createCommand(project, next.getGeneration()))
            .toList();
    Set<Long> failedIds = new LinkedHashSet<>(next.getFailedProjectIdsList());
    projects.forEach(project -> failedIds.remove(project.getId()));
    failedIds.addAll(site.evaluateAll(commands));
    next.clearFailedProjectIds().addAllFailedProjectIds(failedIds);
    site.writeLocal(CATALOG_ID, LocalEntries.putMessage(CURSOR_KEY, next.build()));
  }

  private Command createCommand(Project project, SpecCursor.Generation generation) {
    return site.newCommand(project.getId())
        .setApplySpec(ProjectSpecs.createSpec(generation.getSharedSpec(), project, site.catalog()))
        .build();
  }

  /** Returns the stored cursor, or the start of a full scan if its generation is outdated. */
  private SpecCursor readCursor() {
    int incarnation = site.getIncarnation(site.name());

    SpecCursor.Generation generation =
        SpecCursor.Generation.newBuilder()
            .setSharedSpec(readSharedSpec())
            .setIncarnation(incarnation)
            .setRulesetVersion(site.catalog().getLatestProtectionVersion())
            .build();
    SpecCursor cursor = Messages.readLocal(cluster.catalog(), CURSOR_KEY, SpecCursor.parser());
    return cursor.getGeneration().equals(generation)
        ? cursor
        : SpecCursor.newBuilder()
            .setGeneration(generation)
            .setPosition(ProjectBatch.createCursor(site.catalog()))
            .build();
  }
}
