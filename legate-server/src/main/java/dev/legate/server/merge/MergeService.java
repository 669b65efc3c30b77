package dev.legate.server.merge;

import static dev.legate.core.RefusedException.requireAccepted;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.core.lease.Scopes;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.AutoMerge;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.Lease;
import dev.legate.core.proto.LowerReview;
import dev.legate.core.proto.MergeOptions;
import dev.legate.core.proto.MergeRequest;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.Refusal;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewCommand;
import dev.legate.core.proto.ReviewResult;
import dev.legate.core.review.ReviewLimits;
import dev.legate.core.review.Reviews;
import dev.legate.core.review.merge.MergeRules;
import dev.legate.core.review.merge.ReviewStack;
import dev.legate.core.stream.LogView;
import dev.legate.federation.CutRefusals;
import dev.legate.federation.Federation;
import dev.legate.server.auth.Permission;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.server.review.QueuedVoteMigration;
import dev.legate.server.review.ReviewSnapshot;
import dev.legate.server.review.ReviewStore;
import dev.legate.server.review.ReviewUsers;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Merges reviews from any site. A merge from the review's own replica takes one round trip. */
public final class MergeService {
  private static final int MAX_OWNER_COUNT = 4;
  private static final Logger logger = LoggerFactory.getLogger(MergeService.class);

  private final ReviewStore store;
  private final Federation federation;
  private final MergeChecker checker;
  private final MergeExecutor executor;
  private final QueuedVoteMigration voteMigration;
  private final HeadUpdater headUpdater;
  private final MeterRegistry meters;

  private sealed interface Decision {}

  /** An earlier attempt of the request has merged. */
  private record Repeat(CommandResult result) implements Decision {}

  private record Plan(String targetOwner, MergeRequest request, boolean lendsReview)
      implements Decision {}

  public MergeService(
      ReviewStore store,
      Federation federation,
      MergeChecker checker,
      MergeExecutor executor,
      QueuedVoteMigration voteMigration,
      ReviewUsers users,
      MeterRegistry meters) {
    this.store = store;
    this.federation = federation;
    this.checker = checker;
    this.executor = executor;
    this.voteMigration = voteMigration;
    this.headUpdater = new HeadUpdater(users, checker);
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
    return submitMerge(access.project(), createRequest(access, number, options, requestId).build());
  }

  /**
   * Merges the open reviews below this one and the review atomically, and returns them in order.
   *
   * @param expectedStack the result of {@link #describeStack} that the user saw, or empty for any
   */
  @CanIgnoreReturnValue
  public List<Review> mergeStack(
      ProjectAccess access,
      int number,
      MergeOptions options,
      String expectedStack,
      String requestId) {
    access.require(Permission.WRITE);
    checkMessages(options);
    MergeRequest.Builder request = createRequest(access, number, options, requestId);
    CommandResult result =
        executeRequest(
            access.project(),
            store.read(
                access.projectId(), snapshot -> planStack(snapshot, request, expectedStack)));
    return store.readResult(
        access.projectId(),
        snapshot ->
            result.getReviewsList().stream()
                .filter(review -> review.getOutcome() == ReviewResult.Outcome.MERGED)
                .map(review -> completeMerge(snapshot, review.getNumber()))
                .toList());
  }

  private static MergeRequest.Builder createRequest(
      ProjectAccess access, int number, MergeOptions options, String requestId) {
    return MergeRequest.newBuilder()
        .setNumber(number)
        .setOptions(options)
        .setActor(access.toActor())
        .setRequestId(requestId);
  }

  /** Binds {@code request} to the revisions that form the stack at this site. */
  private static MergeRequest planStack(
      ReviewSnapshot snapshot, MergeRequest.Builder request, String expectedStack) {
    Review review = snapshot.reviews().getReview(request.getNumber());
    Reviews.requireExpectedRevision(review, request.getOptions());
    List<Review> below = new ReviewStack(snapshot.reviews()).listOpenDependencies(review);
    if (!below.isEmpty()
        && !expectedStack.isEmpty()
        && !expectedStack.equals(describeStack(below))) {
      throw new RefusedException(
          Refusal.Code.CONFLICT,
          "the reviews below #%d have changed".formatted(review.getNumber()));
    }
    MergeRules.requireNoBlockers(review, StackChecker.listTargetBlockers(below, review));
    request.getOptionsBuilder().setExpectedRevision(review.getCurrentRevision().getNumber());
    for (Review lower : below) {
      request.addLowerReviews(
          LowerReview.newBuilder()
              .setNumber(lower.getNumber())
              .setExpectedRevision(lower.getCurrentRevision().getNumber()));
    }
    return request.build();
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
    voteMigration.convertVotes(project.getId(), number);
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
    if (store.read(access.projectId(), snapshot -> hasLaterRequest(snapshot, number, requestId))) {
      throw new OutcomeUnknownException(
          "an earlier attempt canceled the request of %s, but a later request can merge review #%d; to cancel it too, use a new Idempotency-Key"
              .formatted(federation.site(), number));
    }
    try {
      store.execute(
          access,
          ReviewCommand.newBuilder().setNumber(number).setCancelAllAutoMerges(true),
          requestId);
    } catch (RefusedException | OutcomeUnknownException e) {
      if (withdrawLocalRequest(access, number, requestId)) {
        throw new OutcomeUnknownException(
            "the request of %s is canceled, but another site's request can still merge review #%d: %s"
                .formatted(federation.site(), number, e.getMessage()),
            e);
      }
      throw e;
    }
  }

  /** Returns whether completing a partial cancellation would end a request that was made since. */
  private static boolean hasLaterRequest(ReviewSnapshot snapshot, int number, String requestId) {
    LogView log = snapshot.project().log();
    Optional<ProjectRecord> withdrawal = log.findRecord(deriveWithdrawalId(requestId));
    return withdrawal.isPresent()
        && log.findRecord(requestId).isEmpty()
        && snapshot.reviews().listAutoMerges(snapshot.reviews().getReview(number)).stream()
            .anyMatch(
                request -> request.getStamp().getLogicalTime() > withdrawal.get().getLogicalTime());
  }

  private static String deriveWithdrawalId(String requestId) {
    return requestId.isEmpty() ? "" : requestId + "/withdrawal";
  }

  /** Returns whether this site has canceled its own request in place of a disconnected owner. */
  private boolean withdrawLocalRequest(ProjectAccess access, int number, String requestId) {
    try {
      Optional<AutoMerge> request =
          store.read(
              access.projectId(),
              snapshot -> {
                Review review = snapshot.reviews().getReview(number);
                return snapshot
                    .reviews()
                    .findAutoMerge(review, federation.site())
                    .filter(_ -> !federation.isConnected(snapshot.reviews().getOwner(review)));
              });
      if (request.isEmpty() || request.get().getSubmitted()) {
        return false;
      }
      ReviewCommand.Builder command = ReviewCommand.newBuilder().setNumber(number);
      command.getCancelAutoMergeBuilder().setStamp(request.get().getStamp());
      store.execute(access, command, deriveWithdrawalId(requestId));
      return true;
    } catch (RefusedException e) {
      // This refusal must not replace an unknown outcome of the cancellation at the owner.
      logger.debug("A request to merge when ready stays active: review={}", number, e);
      return false;
    }
  }

  @CanIgnoreReturnValue
  Review submitMerge(Project project, MergeRequest request) {
    executeRequest(project, request);
    return store.readResult(
        project.getId(), snapshot -> completeMerge(snapshot, request.getNumber()));
  }

  @CanIgnoreReturnValue
  private CommandResult executeRequest(Project project, MergeRequest request) {
    long projectId = project.getId();
    Timer.Sample sample = Timer.start(meters);
    String outcome = "failed";
    CommandResult result;
    try {
      MergeRequests.listNumbers(request)
          .forEach(number -> voteMigration.convertVotes(projectId, number));
      result = mergeAtTargetOwner(project, request);
      outcome = "merged";
    } catch (RefusedException e) {
      federation.requireAnswered(projectId, request.getRequestId(), e.getRefusal());
      outcome = "refused";
      new CutRefusals(meters).countRefusal("merge", e.getRefusal());
      throw e;
    } finally {
      sample.stop(meters.timer("legate.merge.duration", "outcome", outcome));
    }
    awaitSourceDeletion(projectId, request.getNumber());
    return result;
  }

  /** Plans the merge again if its target moves to another site, as in a switchover. */
  private CommandResult mergeAtTargetOwner(Project project, MergeRequest request) {
    Runnable restoreWriteState = executor.saveWriteState();
    for (int attempt = 1; ; attempt++) {
      try {
        return switch (store.read(
            project.getId(), snapshot -> planMerge(snapshot, project, request))) {
          case Repeat repeat -> repeat.result();
          case Plan plan -> sendRequest(project.getId(), plan);
        };
      } catch (RefusedException e) {
        if (e.getCode() != Refusal.Code.NOT_OWNER || attempt == MAX_OWNER_COUNT) {
          throw e;
        }
        restoreWriteState.run();
      }
    }
  }

  private Review completeMerge(ReviewSnapshot snapshot, int number) {
    Review merged = snapshot.reviews().getReview(number);
    retargetStackedReviews(snapshot, merged);
    return merged;
  }

  private Decision planMerge(ReviewSnapshot snapshot, Project project, MergeRequest request)
      throws IOException {
    Optional<CommandResult> earlier = snapshot.project().log().findResult(request.getRequestId());
    if (earlier.isPresent()) {
      return new Repeat(earlier.get());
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
    return new Plan(targetOwner, planned.build(), lendsReview);
  }

  private CommandResult sendRequest(long projectId, Plan plan) {
    if (plan.targetOwner().equals(federation.site())) {
      return executor.executeMerge(federation.site(), projectId, plan.request());
    }
    if (plan.lendsReview()) {
      Runnable restoreWriteState = executor.saveWriteState();
      startLoan(projectId, Scopes.ofReview(plan.request().getNumber()), plan.targetOwner());
      restoreWriteState.run();
    }
    return requireAccepted(
        federation.callToWrite(
            plan.targetOwner(),
            projectId,
            plan.request().getRequestId(),
            MergeExecutor.METHOD,
            plan.request(),
            MergeRequests.listScopes(plan.request())));
  }

  /** Takes only this site's step, which travels with the request. */
  private void startLoan(long projectId, String scope, String newOwner) {
    Command.Builder step = Command.newBuilder().setProjectId(projectId);
    if (store.read(projectId, snapshot -> snapshot.project().isPrimary())) {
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
    snapshot
        .runTransientStep(
            _ -> TargetWorker.listRetargetCommands(snapshot, merged.getSourceBranch()))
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
