package dev.legate.federation.project;

import static dev.legate.core.ProjectView.CATALOG_ID;

import com.google.common.util.concurrent.RateLimiter;
import com.google.protobuf.BoolValue;
import dev.legate.cluster.SiteLog;
import dev.legate.core.LocalEntries;
import dev.legate.core.Messages;
import dev.legate.core.catalog.ProjectSpecs;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.JoinSites;
import dev.legate.core.proto.LocalMutation;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.ProjectSpec;
import dev.legate.federation.proto.SpecCursor;
import dev.legate.federation.site.LocalSite;
import dev.legate.federation.site.Topology;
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
  private static final String AUTHORITATIVE_PREFIX = "federation/authoritative-catalog/";
  private static final int BATCH_SIZE = 250;
  private static final double RETRIES_PER_SECOND = 0.1;

  private final LocalSite site;
  private final SiteLog cluster;
  private final RateLimiter retryLimiter = RateLimiter.create(RETRIES_PER_SECOND);

  SpecScanner(LocalSite site, SiteLog cluster) {
    this.site = site;
    this.cluster = cluster;
  }

  /**
   * Returns the mutation that makes all projects follow the lifecycles in the primary's catalog
   * again, even while a replica with another history keeps that catalog stopped.
   */
  public static LocalMutation.Builder planReconciliation(int incarnation) {
    return LocalEntries.putMessage(AUTHORITATIVE_PREFIX + incarnation, BoolValue.of(true));
  }

  /** Returns the part of the specification that all projects have in common. */
  ProjectSpec readSharedSpec() {
    // LocalSite's topology can include peers that the catalog lacks during a recovery.
    Topology topology = new Topology(site.name(), cluster.catalog().state().getSitesList());
    JoinSites.Builder sites = topology.toJoinSites().toBuilder();
    for (String replica : topology.listPeers()) {
      int incarnation = site.getIncarnation(replica);
      if (incarnation > 0) {
        sites.putIncarnations(replica, incarnation);
      }
    }
    return ProjectSpec.newBuilder()
        .setSites(sites)
        .addAllRetiredSites(topology.listRetiredSites())
        .build();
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
    ProjectSpec.Builder spec = ProjectSpecs.createSpec(generation.getSharedSpec(), project);
    if (generation.getCatalogStopped()) {
      spec.clearClosed();
    }
    return site.newCommand(project.getId()).setApplySpec(spec).build();
  }

  /** Returns the stored cursor, or the start of a full scan if its generation is outdated. */
  private SpecCursor readCursor() {
    int incarnation = site.getIncarnation(site.name());
    boolean authoritative =
        cluster.catalog().local().find(AUTHORITATIVE_PREFIX + incarnation).isPresent();
    SpecCursor.Generation generation =
        SpecCursor.Generation.newBuilder()
            .setSharedSpec(readSharedSpec())
            .setIncarnation(incarnation)
            .setAuthoritative(authoritative)
            .setCatalogStopped(
                incarnation > 0
                    && !authoritative
                    && !cluster.catalog().log().state().getStreamFault().isEmpty())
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
