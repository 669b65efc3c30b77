package dev.legate.federation.failover;

import static dev.legate.core.RefusedException.requireAccepted;

import com.google.common.collect.Collections2;
import com.google.common.collect.Lists;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.SiteLog;
import dev.legate.cluster.rpc.RpcMethod;
import dev.legate.core.ProjectView;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.LogState;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.SiteState;
import dev.legate.core.proto.Term;
import dev.legate.core.site.SavedCopies;
import dev.legate.federation.FederationConfig;
import dev.legate.federation.admin.ShardQueries;
import dev.legate.federation.proto.CopyList;
import dev.legate.federation.proto.ProjectCopy;
import dev.legate.federation.site.LocalSite;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** Reads the state of this site's copies of many projects, with one request for each node. */
public final class Copies {
  private final LocalSite site;
  private final SiteLog cluster;
  private final ShardQueries<CopyList, CopyList> queries;

  public Copies(LocalSite site, SiteCluster cluster, FederationConfig config) {
    this.site = site;
    this.cluster = cluster;
    this.queries =
        new ShardQueries<>(
            site,
            cluster,
            RpcMethod.unary(
                "Failover/ReadCopies",
                CopyList.getDefaultInstance(),
                CopyList.getDefaultInstance()),
            config.progressTimeout(),
            this::readHeldCopies);
  }

  /** {@code incarnation} is that of {@link LocalSite#getWritingIncarnation}. */
  public static ProjectCopy describeCopy(ProjectView view, int incarnation) {
    LogState log = view.log().state();
    return ProjectCopy.newBuilder()
        .setProjectId(view.projectId())
        .setApplied(log.getApplied())
        .setRefChecksum(view.state().getRefChecksum())
        .setAdopted(view.log().isAdopted(incarnation))
        .setAdmitted(view.isAdmitted(incarnation))
        .setStopped(!log.getStreamFault().isEmpty())
        .setRolledBack(log.getRolledBack())
        .setSnapshotIncomplete(view.log().isInstallingSnapshot())
        .setTerm(view.getTerm())
        .setEffectiveTerm(view.getEffectiveTerm())
        .setFencedVector(log.getFencedVector())
        .addAllMembers(
            Lists.transform(
                view.state().getSitesList(),
                member ->
                    SiteState.newBuilder()
                        .setName(member.getName())
                        .setIncarnation(member.getIncarnation())
                        .setRetired(member.getRetired())
                        .build()))
        .setSettlementDue(SavedCopies.isSettlementDue(view, incarnation))
        .build();
  }

  /** Returns the copies in any order, with every write acknowledged before the call. */
  List<ProjectCopy> readCopies(Collection<Long> projectIds) {
    List<ProjectCopy> requested =
        projectIds.stream().map(id -> ProjectCopy.newBuilder().setProjectId(id).build()).toList();
    Term self = Term.newBuilder().setIncarnation(site.getWritingIncarnation()).build();
    return queries
        .queryProjects(
            requested,
            ProjectCopy::getProjectId,
            part -> CopyList.newBuilder().setRequester(self).addAllCopies(part).build())
        .stream()
        .flatMap(response -> response.getCopiesList().stream())
        .toList();
  }

  /** Like {@link #readCopies}, after deleting or reinstating what earlier steps have saved. */
  List<ProjectCopy> readSettledCopies(Collection<Long> projectIds, int incarnation) {
    List<ProjectCopy> copies = readCopies(projectIds);
    List<Long> dueIds = listIds(Collections2.filter(copies, ProjectCopy::getSettlementDue));
    if (dueIds.isEmpty()) {
      return copies;
    }
    settleSavedCopies(dueIds, incarnation);
    return readCopies(projectIds);
  }

  void settleSavedCopies(List<Long> projectIds, int incarnation) {
    List<Command> steps =
        projectIds.stream()
            .map(id ->
                site.newCommand(id).setIncarnation(incarnation).setSettleSavedCopy(true).build())
            .toList();
    while (!steps.isEmpty()) {
      List<CommandResult> results = cluster.submitAll(steps);
      List<Command> unfinished = new ArrayList<>();
      for (int index = 0; index < steps.size(); index++) {
        if (results.get(index).getRefusal().getCode() != Code.CONFLICT) {
          requireAccepted(results.get(index));
          unfinished.add(steps.get(index));
        }
      }
      steps = unfinished;
    }
  }

  static List<Long> listIds(Collection<ProjectCopy> copies) {
    return copies.stream().map(ProjectCopy::getProjectId).toList();
  }

  private CopyList readHeldCopies(CopyList request) {
    CopyList.Builder response = CopyList.newBuilder();
    queries.readProjects(
        request.getCopiesList(),
        ProjectCopy::getProjectId,
        (_, view) ->
            response.addCopies(describeCopy(view, request.getRequester().getIncarnation())));
    return response.build();
  }
}
