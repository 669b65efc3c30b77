package dev.legate.server.merge;

import static dev.legate.core.RefusedException.requireAccepted;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.core.lease.Scopes;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.AutoMerge;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.Lease;
import dev.legate.core.proto.MergeOptions;
import dev.legate.core.proto.MergeRequest;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Refusal;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewCommand;
import dev.legate.core.review.MergeRules;
import dev.legate.core.review.ReviewLimits;
import dev.legate.core.review.ReviewStack;
import dev.legate.core.review.Reviews;
import dev.legate.federation.Federation;
import dev.legate.server.auth.Permission;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.server.review.ReviewSnapshot;
import dev.legate.server.review.ReviewStore;
import dev.legate.server.review.ReviewUsers;
import dev.legate.server.review.VoteQueue;
import dev.legate.storage.admission.WorkingSet;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Merges reviews from any site. A merge from the review's own replica takes one round trip. */
public final class MergeService {
  private static final Logger logger = LoggerFactory.getLogger(MergeService.class);

  private final ReviewStore store;
  private final Federation federation;
  private final MergeChecker checker;
  private final MergeExecutor executor;
  private final VoteQueue voteQueue;
  private final HeadUpdater headUpdater;
  private final MeterRegistry meters;

  /**
   * The outcome of merging a stack.
   *
   * @param merged the reviews that were merged, in order, never empty
   * @param failure why the next review was not or may not have been, or empty if all were
   */
  public record StackResult(List<Review> merged, Optional<String> failure) {}

  private record StackPlan(List<Review> dependencies, WorkingSet workingSet) {}

  private record Plan(String targetOwner, MergeRequest request, boolean lendsReview) {}

  public MergeService(
      ReviewStore store,
      Federation federation,
      MergeChecker checker,
      MergeExecutor executor,
      VoteQueue voteQueue,
      ReviewUsers users,
      MeterRegistry meters) {
    this.store = store;
    this.federation = federation;
    this.checker = checker;
    this.executor = executor;
    this.voteQueue = voteQueue;
    this.headUpdater = new HeadUpdater(users);
    this.meters = meters;
  }

  /**
   * Merges the review, and returns it once this site has applied the merge.
   *
   * @throws RefusedException with a refusal that {@link MergeRules#isBlocked} recognizes if a rule
   *     is not met
   */
  @CanIgnoreReturnValue
  public Review mergeReview(
      ProjectAccess access, int number, MergeOptions options, String requestId) {
    access.require(Permission.WRITE);
    checkMessages(options);
    return submitMerge(
        access.project(),
        MergeRequest.newBuilder()
            .setNumber(number)
            .setOptions(options)
            .setActor(access.toActor())
            .setRequestId(requestId)
            .build());
  }

  /**
   * Merges the open reviews below this one and then the review. It merges none if one is blocked,
   * and stops partway only if something changes meanwhile.
   *
   * @param expectedStack the result of {@link #describeStack} that the user saw, or empty for any
   */
  @CanIgnoreReturnValue
  public StackResult mergeStack(
      ProjectAccess access,
      int number,
      MergeOptions options,
      String expectedStack,
      String requestId) {
    access.require(Permission.WRITE);
    checkMessages(options);
    List<Review> merged =
        store.read(access.projectId(), snapshot -> listMergedEarlier(snapshot, number, requestId));
    int nextNumber = number;
    try {
      StackPlan plan =
          store.read(
              access.projectId(),
              snapshot -> planStack(snapshot, access, number, options, expectedStack, merged));
      for (Review dependency : plan.dependencies()) {
        nextNumber = dependency.getNumber();
        MergeOptions dependencyOptions =
            MergeOptions.newBuilder()
                .setMethod(options.getMethod())
                .setExpectedRevision(dependency.getCurrentRevision().getNumber())
                .build();
        merged.add(
            plan.workingSet()
                .runTransientStep(() ->
                    mergeReview(
                        access,
                        dependency.getNumber(),
                        dependencyOptions,
                        formatDependencyRequestId(requestId, dependency))));
      }
      nextNumber = number;
      merged.add(mergeReview(access, number, options, requestId));
      return new StackResult(merged, Optional.empty());
    } catch (RuntimeException e) {
      if (merged.isEmpty()) {
        throw e;
      }
      if (e instanceof RefusedException refused) {
        return new StackResult(merged, Optional.of(refused.getRefusal().getMessage()));
      }
      logger.warn("A stack merge stopped: projectId={}, review={}", access.projectId(), number, e);
      return new StackResult(
          merged,
          Optional.of(
              "the outcome of merging review #%d is unknown; check its state"
                  .formatted(nextNumber)));
    }
  }

  /** Returns the reviews below {@code number} that an earlier attempt of the request merged. */
  private static List<Review> listMergedEarlier(
      ReviewSnapshot snapshot, int number, String requestId) {
    return new ReviewStack(snapshot.reviews())
        .listAround(snapshot.reviews().getReview(number)).stream()
            .filter(review -> review.getState() == Review.State.MERGED)
            .filter(review ->
                snapshot
                    .project()
                    .log()
                    .findResult(formatDependencyRequestId(requestId, review))
                    .isPresent())
            .collect(Collectors.toCollection(ArrayList::new));
  }

  private StackPlan planStack(
      ReviewSnapshot snapshot,
      ProjectAccess access,
      int number,
      MergeOptions options,
      String expectedStack,
      List<Review> mergedEarlier) {
    Review review = snapshot.reviews().getReview(number);
    Reviews.requireExpectedRevision(review, options);
    List<Review> below = new ReviewStack(snapshot.reviews()).listOpenDependencies(review);
    if (!below.isEmpty()) {
      List<Review> requested = Stream.concat(mergedEarlier.stream(), below.stream()).toList();
      if (!expectedStack.isEmpty() && !expectedStack.equals(describeStack(requested))) {
        throw new RefusedException(
            Refusal.Code.CONFLICT, "the reviews below #%d have changed".formatted(number));
      }
      MergeRules.requireNoBlockers(
          review,
          snapshot.runTransientStep(_ ->
              checker
                  .checkStackMerge(snapshot, access.project(), review)
                  .listBlockersExceptDependency()));
    }
    return new StackPlan(below, snapshot.getWorkingSet());
  }

  private static String formatDependencyRequestId(String requestId, Review dependency) {
    return requestId + "/" + dependency.getNumber();
  }

  /** Identifies the current revisions of {@code reviews}. */
  public static String describeStack(List<Review> reviews) {
    return reviews.stream()
        .map(review -> review.getNumber() + "/" + review.getCurrentRevision().getNumber())
        .collect(Collectors.joining(" "));
  }

  /** Merges the target into the review, or rebases it. A review of one commit is always rebased. */
  public void updateHead(ProjectAccess access, int number, MergeOptions options, String requestId) {
    access.require(Permission.WRITE);
    store.read(
        access.projectId(),
        snapshot ->
            headUpdater.updateHead(
                snapshot,
                access
                    .newCommand(requestId)
                    .setReview(ReviewCommand.newBuilder().setNumber(number)),
                options,
                command -> store.execute(access, command)));
  }

  /** Appends the review to its target's merge queue, behind this site's queued votes. */
  void enqueueReview(Project project, int number, AutoMerge request, Actor actor) {
    voteQueue.sendVotes(project.getId(), number);
    Command.Builder command = Command.newBuilder().setProjectId(project.getId()).setActor(actor);
    command.getReviewBuilder().setNumber(number).setEnqueue(request.getStamp());
    requireAccepted(federation.execute(command.build()));
  }

  /** Merges the current revision as soon as the rules hold. Works at any site during a cut. */
  public void enableAutoMerge(
      ProjectAccess access, int number, MergeOptions options, String requestId) {
    access.require(Permission.WRITE);
    checkMessages(options);
    store.execute(
        access,
        ReviewCommand.newBuilder().setNumber(number).setEnableAutoMerge(options),
        requestId);
  }

  /** Cancels the requests of all sites, or refuses if one of them has merged or still may. */
  public void cancelAutoMerge(ProjectAccess access, int number, String requestId) {
    access.require(Permission.WRITE);
    store.execute(
        access,
        ReviewCommand.newBuilder().setNumber(number).setCancelAllAutoMerges(true),
        requestId);
  }

  @CanIgnoreReturnValue
  Review submitMerge(Project project, MergeRequest request) {
    long projectId = project.getId();
    Timer.Sample sample = Timer.start(meters);
    String outcome = "failed";
    try {
      voteQueue.sendVotes(projectId, request.getNumber());
      store
          .read(projectId, snapshot -> planMerge(snapshot, project, request))
          .ifPresent(plan -> sendRequest(projectId, plan));
      outcome = "merged";
    } catch (RefusedException e) {
      federation.requireAnswered(projectId, request.getRequestId(), e.getRefusal());
      outcome = "refused";
      throw e;
    } finally {
      sample.stop(meters.timer("legate.merge.duration", "outcome", outcome));
    }
    awaitSourceDeletion(projectId, request.getNumber());
    return store.readResult(
        projectId,
        snapshot -> {
          Review merged = snapshot.reviews().getReview(request.getNumber());
          retargetStackedReviews(snapshot, merged);
          return merged;
        });
  }

  /** Returns empty for a repeat of a request that has already merged. */
  private Optional<Plan> planMerge(ReviewSnapshot snapshot, Project project, MergeRequest request)
      throws IOException {
    if (snapshot.project().log().findResult(request.getRequestId()).isPresent()) {
      return Optional.empty();
    }
    Review review = snapshot.reviews().getReview(request.getNumber());
    Optional<Refusal> disconnection = checker.findDisconnection(snapshot.reviews(), review);
    if (disconnection.isPresent()) {
      throw new RefusedException(disconnection.get());
    }
    MergeRequest.Builder planned = request.toBuilder().setTargetBranch(review.getTargetBranch());
    // A revision that this site has not seen yet is not the one that the user means.
    if (request.getOptions().getExpectedHeadId().isEmpty()) {
      planned.getOptionsBuilder().setExpectedHeadId(Reviews.getHeadId(review));
    }
    String targetOwner = snapshot.project().leases().getOwner(Reviews.getTargetRef(review));
    boolean lendsReview = false;
    if (!targetOwner.equals(federation.site())
        && snapshot.reviews().getOwner(review).equals(federation.site())) {
      Reviews.requireExpectedRevision(review, request.getOptions());
      // A merge that looks blocked here still goes to the target's owner, which may know more
      // statuses, but it keeps the lease out of the way of a cut.
      lendsReview = checker.checkMerge(snapshot, project, review).isMergeable();
    }
    return Optional.of(new Plan(targetOwner, planned.build(), lendsReview));
  }

  private void sendRequest(long projectId, Plan plan) {
    if (plan.targetOwner().equals(federation.site())) {
      executor.executeMerge(federation.site(), projectId, plan.request());
      return;
    }
    if (plan.lendsReview()) {
      startLoan(projectId, Scopes.ofReview(plan.request().getNumber()), plan.targetOwner());
    }
    requireAccepted(
        federation.callToWrite(
            plan.targetOwner(),
            projectId,
            plan.request().getRequestId(),
            MergeExecutor.METHOD,
            plan.request(),
            Scopes.ofReview(plan.request().getNumber())));
  }

  /** Takes only this site's step, which travels with the request. */
  private void startLoan(long projectId, String scope, String newOwner) {
    Command.Builder step = Command.newBuilder().setProjectId(projectId);
    if (federation.isPrimary()) {
      step.setLendLease(Lease.newBuilder().setScope(scope).setSite(newOwner));
    } else {
      step.setReleaseScope(scope);
    }
    requireAccepted(federation.execute(step.build()));
  }

  /** Lets the user read the deletion of a source branch that another site owns. */
  private void awaitSourceDeletion(long projectId, int number) {
    try {
      store
          .read(
              projectId,
              snapshot ->
                  Optional.of(snapshot.reviews().getReview(number))
                      .filter(review -> review.getLoan().getDeleteSourceBranch())
                      .map(snapshot.reviews()::getOwner))
          .ifPresent(owner -> federation.synchronize(owner, projectId, Scopes.ofReview(number)));
    } catch (RefusedException | OutcomeUnknownException e) {
      logger.debug("A source branch will be deleted later: review={}", number, e);
    }
  }

  /** Lets the user merge the next review of a stack at once, without {@link TargetWorker}. */
  private void retargetStackedReviews(ReviewSnapshot snapshot, Review merged) {
    TargetWorker.listRetargetCommands(snapshot.reviews(), merged.getSourceBranch())
        .forEach((stacked, command) -> {
          try {
            requireAccepted(
                federation.execute(command.setProjectId(snapshot.project().projectId()).build()));
          } catch (RefusedException | OutcomeUnknownException e) {
            logger.debug("A review will be retargeted later: review={}", stacked.getNumber(), e);
          }
        });
  }

  private static void checkMessages(MergeOptions options) {
    ReviewLimits.checkCommitMessage(options.getCommitTitle() + options.getCommitMessage());
  }
}
