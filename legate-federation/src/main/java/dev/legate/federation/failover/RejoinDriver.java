package dev.legate.federation.failover;

import static dev.legate.core.ProjectView.CATALOG_ID;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.concurrent.Parallel;
import dev.legate.core.ProjectView;
import dev.legate.core.proto.Term;
import dev.legate.federation.link.SiteTransport;
import dev.legate.federation.proto.CopyList;
import dev.legate.federation.proto.ProjectCopy;
import dev.legate.federation.proto.RejoinStep;
import dev.legate.federation.proto.SiteIdentity;
import dev.legate.federation.site.LocalSite;
import dev.legate.federation.write.SiteCalls;
import dev.legate.storage.scheduler.Scheduler;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** Takes the steps of a rejoining site, which the primary's {@link RejoinService} selects. */
public final class RejoinDriver implements ProjectSweep.Operation {
  private final LocalSite site;
  private final SiteCluster cluster;
  private final SiteTransport transport;
  private final SiteCalls calls;
  private final Copies copies;
  private final OrphanedCopies orphanedCopies;
  private final ProjectSweep sweep;

  public RejoinDriver(
      LocalSite site,
      SiteCluster cluster,
      Scheduler scheduler,
      SiteTransport transport,
      SiteCalls calls,
      Copies copies,
      OrphanedCopies orphanedCopies) {
    this.site = site;
    this.cluster = cluster;
    this.transport = transport;
    this.calls = calls;
    this.copies = copies;
    this.orphanedCopies = orphanedCopies;
    this.sweep = new ProjectSweep("rejoin", site, cluster, scheduler, this);
  }

  public void start() {
    sweep.start();
  }

  /** See {@link dev.legate.federation.Federation#servesProject}. */
  public boolean servesProject(long projectId) {
    SiteIdentity identity = site.identity();
    Function<ProjectView, Boolean> isAdmitted = view -> view.isAdmitted(identity.getIncarnation());
    if (!identity.hasRejoin()
        || cluster.readStale(projectId, isAdmitted)
        || cluster.read(projectId, isAdmitted)) {
      return true;
    }
    if (projectId != CATALOG_ID && isAdmitted.apply(cluster.catalog())) {
      var _ = sweep.expedite(projectId);
    }
    return false;
  }

  @Override
  public boolean isInProgress(SiteIdentity identity) {
    return identity.hasRejoin();
  }

  @Override
  public void prepareProjects(SiteIdentity identity) {
    cluster.witness().sealEarlierIncarnations();
    // A project that the primary creates after this names the new incarnation from its start.
    calls.receiveRecords(identity.getRejoin().getSite(), CATALOG_ID);
  }

  @Override
  public Set<Long> advanceProjects(SiteIdentity identity, List<Long> projectIds, boolean urgent) {
    Set<Long> doneIds = new HashSet<>();
    Map<Long, ProjectCopy> waiting = new HashMap<>();
    for (ProjectCopy copy : copies.readSettledCopies(projectIds, identity.getIncarnation())) {
      if (copy.getSettlementDue()) {
        continue;
      }
      if (copy.getAdmitted()) {
        doneIds.add(copy.getProjectId());
      } else {
        waiting.put(copy.getProjectId(), copy);
      }
    }
    ListMultimap<RejoinStep, Long> idsByStep = requestSteps(identity, waiting.values(), urgent);
    doneIds.addAll(idsByStep.get(RejoinStep.SKIP));
    List<Long> adoptedIds = idsByStep.get(RejoinStep.ADOPT);
    if (!adoptedIds.isEmpty()) {
      cluster.submitAll(
          adoptedIds.stream()
              .map(id ->
                  site.newCommand(id)
                      .setIncarnation(identity.getIncarnation())
                      .setAdoptHistory(requireNonNull(waiting.get(id)).getApplied())
                      .build())
              .toList());
      var _ = requestSteps(identity, copies.readCopies(adoptedIds), urgent);
    }
    Parallel.runAll(idsByStep.get(RejoinStep.RESCUE), orphanedCopies::advanceReplacement);
    return doneIds;
  }

  private ListMultimap<RejoinStep, Long> requestSteps(
      SiteIdentity identity, Collection<ProjectCopy> waiting, boolean urgent) {
    ListMultimap<RejoinStep, Long> idsByStep = ArrayListMultimap.create();
    if (!waiting.isEmpty()) {
      CopyList request =
          CopyList.newBuilder()
              .setRequester(Term.newBuilder().setIncarnation(identity.getIncarnation()))
              .addAllCopies(waiting)
              .setUrgent(urgent)
              .build();
      transport
          .openRoute(identity.getRejoin().getSite(), CATALOG_ID)
          .send(RejoinService.ADVANCE, request)
          .getCopiesList()
          .forEach(copy -> idsByStep.put(copy.getNextStep(), copy.getProjectId()));
    }
    return idsByStep;
  }
}
