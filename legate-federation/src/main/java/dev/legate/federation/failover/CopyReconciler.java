package dev.legate.federation.failover;

import static dev.legate.core.ProjectView.CATALOG_ID;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Collections2;
import com.google.common.collect.ListMultimap;
import dev.legate.cluster.concurrent.Parallel;
import dev.legate.core.catalog.CatalogNames;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.SubscriptionMode;
import dev.legate.core.proto.Term;
import dev.legate.federation.link.SiteTransport;
import dev.legate.federation.proto.CopyList;
import dev.legate.federation.proto.ProjectCopy;
import dev.legate.federation.proto.RejoinStep;
import dev.legate.federation.proto.SiteIdentity;
import dev.legate.federation.site.LocalSite;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Reports this site's copies to the primary, and takes the steps that its {@link RejoinService}
 * selects, for a rejoin or a subscription.
 */
public final class CopyReconciler {
  private final LocalSite site;
  private final SiteTransport transport;
  private final Copies copies;
  private final OrphanedCopies orphanedCopies;
  private final StepFailures failures = new StepFailures();

  public CopyReconciler(
      LocalSite site, SiteTransport transport, Copies copies, OrphanedCopies orphanedCopies) {
    this.site = site;
    this.transport = transport;
    this.copies = copies;
    this.orphanedCopies = orphanedCopies;
  }

  /**
   * Takes the next step in each project, and returns the IDs of those that need no further one.
   *
   * @param waitListener gets the reason for each postponed erasure and each failed rescue
   */
  Set<Long> advanceProjects(
      SiteIdentity identity,
      String primary,
      List<Long> projectIds,
      boolean urgent,
      Consumer<String> waitListener) {
    Set<Long> doneIds = new HashSet<>();
    Map<Long, ProjectCopy> waiting = new HashMap<>();
    for (ProjectCopy copy : copies.readSettledCopies(projectIds, identity.getIncarnation())) {
      if (copy.getSettlementDue()) {
        continue;
      }
      if (copy.getAdmitted()
          && (identity.hasRejoin() || (!copy.getLeaving() && isToBeWritten(copy)))) {
        doneIds.add(copy.getProjectId());
      } else {
        waiting.put(copy.getProjectId(), copy);
      }
    }
    ListMultimap<RejoinStep, ProjectCopy> answers =
        requestSteps(identity, primary, waiting.values(), urgent);
    doneIds.addAll(Copies.listIds(answers.get(RejoinStep.SKIP)));
    List<ProjectCopy> adopted = answers.get(RejoinStep.ADOPT);
    submitSteps(
        identity,
        adopted,
        (answer, command) ->
            command.setAdoptHistory(
                requireNonNull(waiting.get(answer.getProjectId())).getApplied()));
    if (!adopted.isEmpty()) {
      var _ = requestSteps(identity, primary, copies.readCopies(Copies.listIds(adopted)), urgent);
    }
    // An answer can be older than this site's catalog.
    submitSteps(
        identity,
        Collections2.filter(answers.get(RejoinStep.LEAVE_PROJECT), copy -> !isToBeWritten(copy)),
        (_, command) -> command.setLeaveProject(true));
    List<ProjectCopy> erasures = answers.get(RejoinStep.ERASE_COPY);
    // A site delivers no events until its rejoin has ended.
    Map<Long, String> waitReasons =
        erasures.isEmpty() || identity.hasRejoin()
            ? Map.of()
            : copies.readErasureWaitReasons(erasures);
    waitReasons.values().forEach(waitListener);
    submitSteps(
        identity,
        Collections2.filter(erasures, answer -> !waitReasons.containsKey(answer.getProjectId())),
        (answer, command) -> command.setEraseCopy(answer.getEraseCopy()));
    Parallel.runAll(
        Copies.listIds(answers.get(RejoinStep.RESCUE)),
        projectId -> advanceRescue(projectId, waitListener));
    return doneIds;
  }

  /** One project's failure must not discard the progress of the others. */
  private void advanceRescue(long projectId, Consumer<String> waitListener) {
    try {
      orphanedCopies.advanceReplacement(projectId);
    } catch (RuntimeException e) {
      String name =
          projectId == CATALOG_ID
              ? "the catalog"
              : site.catalog()
                  .findProject(projectId)
                  .map(CatalogNames::formatFullName)
                  .orElse("project " + projectId);
      waitListener.accept(failures.recordFailure("the rescue of " + name, e));
    }
  }

  private boolean isToBeWritten(ProjectCopy copy) {
    return site.getSubscriptionMode(site.name(), copy.getProjectId())
        == SubscriptionMode.READ_WRITE;
  }

  /** A refused step is selected again. */
  private void submitSteps(
      SiteIdentity identity,
      Collection<ProjectCopy> answers,
      BiConsumer<ProjectCopy, Command.Builder> setKind) {
    List<Command> commands =
        answers.stream()
            .map(answer -> {
              Command.Builder command =
                  site.newCommand(answer.getProjectId())
                      .setIncarnation(identity.getFirstIncarnation());
              setKind.accept(answer, command);
              return command.build();
            })
            .toList();
    site.submitSweep(commands);
  }

  private ListMultimap<RejoinStep, ProjectCopy> requestSteps(
      SiteIdentity identity, String primary, Collection<ProjectCopy> waiting, boolean urgent) {
    ListMultimap<RejoinStep, ProjectCopy> answers = ArrayListMultimap.create();
    if (!waiting.isEmpty()) {
      CopyList request =
          CopyList.newBuilder()
              .setRequester(Term.newBuilder().setIncarnation(identity.getIncarnation()))
              .addAllCopies(
                  Collections2.transform(waiting, copy -> RejoinSteps.filterCopy(identity, copy)))
              .setUrgent(urgent)
              .build();
      transport
          .openRoute(primary, CATALOG_ID)
          .send(RejoinService.ADVANCE, request)
          .getCopiesList()
          .forEach(answer -> answers.put(answer.getNextStep(), answer));
    }
    return answers;
  }
}
