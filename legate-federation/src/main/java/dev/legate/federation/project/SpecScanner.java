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
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds the projects that may lack their specification, and applies it in batches. A durable cursor
 * follows the catalog's index by {@code spec_version}. A change that concerns all projects also
 * starts one full scan by ID. The index covers the projects that are created during that scan, so
 * IDs need not grow.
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
        + streamChangedProjects(cursor).count()
        + streamUnscannedProjects(cursor).count();
  }

  /** Returns false if the cursor has passed every project. */
  boolean applyNextBatch() {
    if (!cluster.syncCatalog().exists()) {
      return false;
    }
    SpecCursor cursor = readCursor();
    SpecCursor.Builder next = cursor.toBuilder();
    List<Project> projects = streamChangedProjects(cursor).limit(BATCH_SIZE).toList();
    if (!projects.isEmpty()) {
      next.setSpecVersion(projects.getLast().getSpecVersion())
          .setChangedProjectId(projects.getLast().getId());
    } else if (cursor.hasScannedProjectId()) {
      projects = streamUnscannedProjects(cursor).limit(BATCH_SIZE).toList();
      if (projects.size() < BATCH_SIZE) {
        next.clearScannedProjectId();
      } else {
        next.setScannedProjectId(projects.getLast().getId());
      }
    } else {
      return false;
    }
    applyBatch(projects, next);
    return true;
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
        .setApplySpec(ProjectSpecs.createSpec(generation.getSharedSpec(), project))
        .build();
  }

  private Stream<Project> streamChangedProjects(SpecCursor cursor) {
    return site.catalog()
        .streamProjectsBySpecVersion(cursor.getSpecVersion(), cursor.getChangedProjectId());
  }

  private Stream<Project> streamUnscannedProjects(SpecCursor cursor) {
    return cursor.hasScannedProjectId()
        ? site.catalog().streamProjectsById(cursor.getScannedProjectId())
        : Stream.empty();
  }

  /** Returns the stored cursor, or the start of a full scan if its generation is outdated. */
  private SpecCursor readCursor() {
    int incarnation = site.getIncarnation(site.name());

    SpecCursor.Generation generation =
        SpecCursor.Generation.newBuilder()
            .setSharedSpec(readSharedSpec())
            .setIncarnation(incarnation)
            .build();
    SpecCursor cursor = Messages.readLocal(cluster.catalog(), CURSOR_KEY, SpecCursor.parser());
    return cursor.getGeneration().equals(generation)
        ? cursor
        : SpecCursor.newBuilder()
            .setGeneration(generation)
            .setSpecVersion(site.catalog().getVersion() + 1)
            .setScannedProjectId(CATALOG_ID)
            .build();
  }
}
