package dev.legate.federation.failover;

import static dev.legate.core.RefusedException.requireAccepted;
import static java.util.stream.Collectors.toMap;

import com.google.common.collect.Collections2;
import com.google.common.collect.Lists;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.SiteLog;
import dev.legate.cluster.rpc.RpcMethod;
import dev.legate.core.ProjectView;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.EraseCopy;
import dev.legate.core.proto.LogState;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.SiteState;
import dev.legate.core.proto.Term;
import dev.legate.core.rescue.DeferredOrphans;
import dev.legate.core.site.SavedCopies;
import dev.legate.federation.FederationConfig;
import dev.legate.federation.admin.ShardQueries;
import dev.legate.federation.proto.CopyList;
import dev.legate.federation.proto.ProjectCopy;
import dev.legate.federation.rescue.DeferredRescues;
import dev.legate.federation.site.LocalSite;
import dev.legate.storage.LostPacks;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** Reads the state of this site's copies of many projects, with one request for each node. */
public final class Copies {
  private static final EraseCopy CONTINUED_ERASURE =
      EraseCopy.newBuilder().setContinuation(true).build();

  private final LocalSite site;
  private final SiteLog cluster;
  private final ReusedIdPruner pruner;
  private final DeferredRescues deferredRescues;
  private final ShardQueries<CopyList, CopyList> queries;
  private volatile Function<ProjectView, Optional<String>> erasureHold = _ -> Optional.empty();

  public Copies(
      LocalSite site,
      SiteCluster cluster,
      FederationConfig config,
      ReusedIdPruner pruner,
      DeferredRescues deferredRescues) {
    this.deferredRescues = deferredRescues;
    this.pruner = pruner;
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

  /** See {@link dev.legate.federation.Federation#setErasureHold}. */
  public void setErasureHold(Function<ProjectView, Optional<String>> hold) {
    erasureHold = hold;
  }

  /** {@code incarnation} is that of {@link LocalSite#getWritingIncarnation}. */
  public static ProjectCopy describeCopy(ProjectView view, int incarnation) {
    LogState log = view.log().state();
    ProjectCopy.Builder copy = ProjectCopy.newBuilder();
    // A copy that replays the history passes through the past terms of its site.
    if (view.isPrimary() && view.isAdmitted() && view.projectId() != ProjectView.CATALOG_ID) {
      copy.setNumberCursor(view.state().getNumberCursor());
    }
    return copy.setProjectId(view.projectId())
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
        .setMinMembershipId(log.getMinMembershipId())
        .setErasure(log.getErasure())
        .setLeaving(view.isLeaving())
        .setServed(view.isServed(incarnation))
        .setHasSavedCopy(SavedCopies.exists(view))
        .setHasDeferredOrphans(DeferredOrphans.exists(view))
        .setComplete(isComplete(view))
        .build();
  }

  private static boolean isComplete(ProjectView view) {
    // A snapshot hides the rows that it replaces, and another site can finish it.
    boolean isBeingReplaced =
        view.log().isInstallingSnapshot() && view.log().getApplied().getHeadsCount() > 0;
    return isBeingReplaced || SavedCopies.exists(view) || !view.isReplayingHistory();
  }

  /** Returns whether users may read the copy during the rejoin of {@code incarnation}. */
  public boolean isServable(ProjectView view, int incarnation) {
    return view.isServed(incarnation) && !pruner.mayHaveForeignObjects(view);
  }

  /** Returns the copies in any order, with every write acknowledged before the call. */
  List<ProjectCopy> readCopies(Collection<Long> projectIds) {
    return queryCopies(
        projectIds.stream().map(id -> ProjectCopy.newBuilder().setProjectId(id).build()).toList());
  }

  /** Takes the primary's answers with an erasure, and returns by project ID why any must wait. */
  Map<Long, String> readErasureWaitReasons(List<ProjectCopy> answers) {
    return queryCopies(answers).stream()
        .filter(copy -> !copy.getErasureWaitReason().isEmpty())
        .collect(toMap(ProjectCopy::getProjectId, ProjectCopy::getErasureWaitReason));
  }

  private List<ProjectCopy> queryCopies(List<ProjectCopy> requested) {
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

  /** Like {@link #readCopies}, after continuing each erasure, and settling each saved copy. */
  List<ProjectCopy> readSettledCopies(Collection<Long> projectIds, int incarnation) {
    List<ProjectCopy> copies = readCopies(projectIds);
    List<Long> dueIds = listIds(Collections2.filter(copies, ProjectCopy::getSettlementDue));
    List<Command> erasures =
        copies.stream()
            .filter(copy -> copy.getErasure() == LogState.Erasure.ERASING)
            .map(copy ->
                site.newCommand(copy.getProjectId()).setEraseCopy(CONTINUED_ERASURE).build())
            .toList();
    if (dueIds.isEmpty() && erasures.isEmpty()) {
      return copies;
    }
    if (!erasures.isEmpty()) {
      cluster.submitAll(erasures);
    }
    settleSavedCopies(pruner.selectPruned(dueIds), incarnation);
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
        Code code = results.get(index).getRefusal().getCode();
        if (code == Code.STREAM_GAP) {
          deferredRescues.deferOrphans(steps.get(index).getProjectId());
          unfinished.add(steps.get(index));
        } else if (code != Code.CONFLICT) {
          requireAccepted(results.get(index));
          unfinished.add(steps.get(index));
        }
      }
      steps = unfinished;
    }
  }

  /** This site must be the primary of {@code projectIds}. */
  void rescueDeferredOrphans(Collection<Long> projectIds) {
    readCopies(projectIds).stream()
        .filter(ProjectCopy::getHasDeferredOrphans)
        .forEach(copy -> deferredRescues.rescueOrphans(copy.getProjectId()));
  }

  static List<Long> listIds(Collection<ProjectCopy> copies) {
    return copies.stream().map(ProjectCopy::getProjectId).toList();
  }

  private CopyList readHeldCopies(CopyList request) {
    CopyList.Builder response = CopyList.newBuilder();
    queries.readProjects(
        request.getCopiesList(),
        ProjectCopy::getProjectId,
        (requested, view) -> {
          ProjectCopy.Builder copy =
              describeCopy(view, request.getRequester().getIncarnation()).toBuilder();
          if (!copy.getAdopted() && site.identity().hasRejoin() && view.exists()) {
            copy.setLacksPack(
                !LostPacks.listAbsentPacks(cluster.getObjects(view.projectId())).isEmpty());
          }
          if (requested.hasEraseCopy() && copy.getServed()) {
            erasureHold.apply(view).ifPresent(copy::setErasureWaitReason);
          }
          response.addCopies(copy);
        });
    return response.build();
  }
}
