package dev.legate.server.merge;

import static dev.legate.core.RefusedException.requireAccepted;

import com.google.common.util.concurrent.Striped;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.core.lease.Scopes;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.CommitMerge;
import dev.legate.core.proto.LowerMerge;
import dev.legate.core.proto.LowerReview;
import dev.legate.core.proto.MergeOptions;
import dev.legate.core.proto.MergeRequest;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Refusal;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewCommand;
import dev.legate.core.proto.ScopeList;
import dev.legate.core.ref.RefNames;
import dev.legate.core.review.Reviews;
import dev.legate.core.review.merge.MergeBlocker;
import dev.legate.core.review.merge.MergeRules;
import dev.legate.core.review.merge.ReviewLoans;
import dev.legate.core.review.vote.DismissedVeto;
import dev.legate.federation.Federation;
import dev.legate.federation.SiteMethod;
import dev.legate.server.auth.Catalog;
import dev.legate.server.auth.Permission;
import dev.legate.server.review.ReviewSnapshot;
import dev.legate.server.review.ReviewStore;
import dev.legate.server.review.ReviewUsers;
import dev.legate.storage.WritableQuarantine;
import dev.legate.storage.admission.Admission;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.Lock;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs merges at the site that owns their target.
 *
 * <p>The state machine's compare-and-set on the target serializes merges. A merge that loses it is
 * rebuilt here, so no retry crosses the link. The lock only keeps one node from competing with
 * itself.
 */
public final class MergeExecutor {
  static final SiteMethod<MergeRequest, CommandResult> METHOD =
      new SiteMethod<>("merge", MergeRequest.parser(), CommandResult.parser());

  private static final Logger logger = LoggerFactory.getLogger(MergeExecutor.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(15);
  private static final int LOCK_STRIPE_COUNT = 1024;

  private record Target(long projectId, String branch) {}

  private final ReviewStore store;
  private final Federation federation;
  private final Catalog catalog;
  private final ReviewUsers users;
  private final MergeChecker checker;
  private final StatusCollector collector;
  private final Admission admission;
  private final Striped<Lock> targetLocks = Striped.lock(LOCK_STRIPE_COUNT);

  public MergeExecutor(
      ReviewStore store,
      Federation federation,
      Catalog catalog,
      ReviewUsers users,
      MergeChecker checker,
      StatusCollector collector,
      Admission admission) {
    this.store = store;
    this.federation = federation;
    this.catalog = catalog;
    this.users = users;
    this.checker = checker;
    this.collector = collector;
    this.admission = admission;
  }

  /** Lets other sites, and other nodes of this site, ask this node for merges. */
  public void registerHandler() {
    federation.register(
        METHOD,
        (callerSite, projectId, request) -> {
          try (var _ =
              admission.startRequest(request.getActor().getLogin(), request.getSerializedSize())) {
            return executeMerge(callerSite, projectId, request);
          }
        });
  }

  @CanIgnoreReturnValue
  CommandResult executeMerge(String callerSite, long projectId, MergeRequest request) {
    return new Execution(callerSite, projectId, request).run();
  }

  /** Lets a lack of memory after a loan or a lost compare-and-set remain a refusal. */
  Runnable saveWriteState() {
    return admission.getCurrentTask().saveWriteState();
  }

  /** The state of one request across its attempts. */
  private final class Execution {
    private final String callerSite;
    private final long projectId;
    private final MergeRequest request;
    private final Deadline deadline = Deadline.after(TIMEOUT);
    private final Runnable restoreInitialWriteState = saveWriteState();
    private final String scope;

    Execution(String callerSite, long projectId, MergeRequest request) {
      this.callerSite = callerSite;
      this.projectId = projectId;
      this.request = request;
      this.scope = Scopes.ofReview(request.getNumber());
    }

    CommandResult run() {
      try {
        Set<String> answeredSites = collector.receiveStatuses(projectId, request, callerSite);
        return store
            .read(projectId, snapshot -> checkAndAcquireLease(snapshot, answeredSites))
            .orElseGet(this::mergeUnderLock);
      } catch (RuntimeException e) {
        Runnable restoreWriteState = saveWriteState();
        returnLease();
        restoreWriteState.run();
        throw e;
      }
    }

    /** Returns the earlier result of a repeated request. A blocked merge recalls no lease. */
    private Optional<CommandResult> checkAndAcquireLease(
        ReviewSnapshot snapshot, Set<String> answeredSites) throws IOException {
      Optional<CommandResult> earlier = snapshot.project().log().findResult(request.getRequestId());
      Review review = snapshot.reviews().getReview(request.getNumber());
      // The command of a stack borrows all its leases together.
      if (earlier.isEmpty()
          && request.getLowerReviewsCount() == 0
          && !snapshot.reviews().getOwner(review).equals(federation.site())) {
        Project project = requireValidRequest(snapshot, review, request.getOptions());
        requireMergeable(snapshot, review, checker.checkMerge(snapshot, project, review));

        // The recall crosses the link, so it must not hold the target's lock.
        federation.borrowLease(projectId, scope, answeredSites);
      }
      return earlier;
    }

    private CommandResult mergeUnderLock() {
      Lock lock = targetLocks.get(new Target(projectId, request.getTargetBranch()));
      if (Uninterruptibles.tryLockUninterruptibly(lock, deadline.getRemaining())) {
        try {
          do {
            Optional<CommandResult> result = store.read(projectId, this::attemptMerge);
            if (result.isPresent()) {
              return result.get();
            }
          } while (!deadline.isExpired());
        } finally {
          lock.unlock();
        }
      }
      throw new RefusedException(
          Code.OVERLOADED,
          "other merges kept %s busy for %d seconds; try again"
              .formatted(request.getTargetBranch(), TIMEOUT.toSeconds()));
    }

    /** Returns empty if the state changed after {@code snapshot}. */
    private Optional<CommandResult> attemptMerge(ReviewSnapshot snapshot) throws IOException {
      Optional<CommandResult> earlier = snapshot.project().log().findResult(request.getRequestId());
      if (earlier.isPresent()) {
        return earlier;
      }
      restoreInitialWriteState.run();
      // A forwarded compare-and-set would keep losing against the new owner's own merges.
      String targetRef = RefNames.BRANCH_PREFIX + request.getTargetBranch();
      String owner = snapshot.project().leases().getOwner(targetRef);
      if (!owner.equals(federation.site())) {
        throw RefusedException.forOtherOwner(targetRef, owner);
      }
      Review review = snapshot.reviews().getReview(request.getNumber());
      try (WritableQuarantine quarantine = snapshot.objects().newQuarantine()) {
        List<LowerMerge> lowerMerges = buildLowerMerges(snapshot, quarantine);
        CommitMerge.Builder merge =
            buildMerge(snapshot, quarantine, lowerMerges, review, request.getOptions())
                .addAllLowerMerges(lowerMerges)
                .setDeleteSourceBranch(shouldDeleteSource(snapshot, review));
        ObjectPayload objects =
            quarantine.payload(List.of(ObjectId.fromString(merge.getNewTargetId())));
        admission.getCurrentTask().beginWrite();
        CommandResult result =
            federation.execute(
                Command.newBuilder()
                    .setProjectId(projectId)
                    .setRequestId(request.getRequestId())
                    .setActor(request.getActor())
                    .setObjects(objects)
                    .setReview(
                        ReviewCommand.newBuilder().setNumber(review.getNumber()).setMerge(merge))
                    .build());
        return result.hasRefusal() && result.getRefusal().getCode() == Code.CONFLICT
            ? Optional.empty()
            : Optional.of(requireAccepted(result));
      }
    }

    /** Omits the reviews that another request has merged meanwhile. */
    private List<LowerMerge> buildLowerMerges(
        ReviewSnapshot snapshot, WritableQuarantine quarantine) {
      List<LowerMerge> merges = new ArrayList<>();
      for (LowerReview lower : request.getLowerReviewsList()) {
        Review review = snapshot.reviews().getReview(lower.getNumber());
        if (review.getState() != Review.State.MERGED) {
          MergeOptions options =
              MergeOptions.newBuilder()
                  .setMethod(request.getOptions().getMethod())
                  .setExpectedRevision(lower.getExpectedRevision())
                  .build();
          CommitMerge.Builder merge =
              snapshot.runTransientStep(
                  _ -> buildMerge(snapshot, quarantine, merges, review, options));
          merges.add(LowerMerge.newBuilder().setNumber(review.getNumber()).setMerge(merge).build());
        }
      }
      return merges;
    }

    /** Checks and builds the merge of {@code review} that follows {@code lowerMerges}. */
    private CommitMerge.Builder buildMerge(
        ReviewSnapshot snapshot,
        WritableQuarantine quarantine,
        List<LowerMerge> lowerMerges,
        Review review,
        MergeOptions options)
        throws IOException {
      Project project = requireValidRequest(snapshot, review, options);
      Optional<ObjectId> oldTip =
          lowerMerges.isEmpty()
              ? snapshot.findBranchTip(review.getTargetBranch())
              : Optional.of(ObjectId.fromString(lowerMerges.getLast().getMerge().getNewTargetId()));
      MergeCheck check =
          lowerMerges.isEmpty()
              ? checker.checkMerge(snapshot, project, review)
              : checker.checkMergeOnto(snapshot, project, review, quarantine, oldTip.orElseThrow());
      requireMergeable(snapshot, review, check);
      try (var builder =
          new MergeBuilder(snapshot, quarantine.inserter(), review, oldTip.orElseThrow())) {
        String autoMergeSite = request.getAutoMerge() ? callerSite : "";
        Optional<String> queuedId =
            MergeRules.findQueuedCommit(snapshot.reviews(), review, autoMergeSite);
        ObjectId newTip =
            queuedId.isPresent()
                ? ObjectId.fromString(queuedId.get())
                : builder.buildCommits(
                    options, users.createIdentity(request.getActor().getUserId()));
        try (ObjectReader reader = quarantine.newReader()) {
          // The queue built its commit earlier, and a parent's merge can change the review since.
          if (!check.isMergedTree(reader, newTip)) {
            throw MergeRules.createRefusal(
                review,
                List.of(
                    new MergeBlocker(
                        queuedId.isPresent() ? MergeBlocker.Kind.QUEUE : MergeBlocker.Kind.CONFLICT,
                        "commit %.7s does not have the reviewed content"
                            .formatted(newTip.name()))));
          }
          users
              .createRuleCheck(projectId, request.getActor())
              .requireMergeAllowed(snapshot.project(), reader, review, newTip);
        }
        return CommitMerge.newBuilder()
            .setExpectedVersion(review.getVersion())
            .addAllVoteIds(DismissedVeto.listTalliedVoteIds(snapshot.project(), review))
            .setOldTargetId(oldTip.orElseThrow().name())
            .setNewTargetId(newTip.name())
            .setBaseId(checker.getBaseId(snapshot, review))
            .setTally(check.tally())
            .setAutoMergeSite(autoMergeSite)
            .setAutoMergeSequence(request.getAutoMergeSequence());
      } catch (MergeConflictException e) {
        throw MergeRules.createRefusal(review, List.of(e.toBlocker()));
      }
    }

    /** Returns the project if the actor may merge {@code review} with {@code options}. */
    private Project requireValidRequest(
        ReviewSnapshot snapshot, Review review, MergeOptions options) throws IOException {
      Project project = catalog.view().requireProject(projectId);
      // The caller's copy of the catalog may predate a revocation.
      if (!users.hasPermission(project, request.getActor().getUserId(), Permission.WRITE)) {
        throw new RefusedException(
            Code.FORBIDDEN,
            "%s needs write permission to merge".formatted(request.getActor().getLogin()));
      }
      if (!snapshot.project().listProtectionRules(Reviews.getTargetRef(review)).stream()
          .allMatch(rule -> users.mayMerge(project, rule, request.getActor()))) {
        throw new RefusedException(
            Code.FORBIDDEN,
            "%s is not among those who may merge to %s"
                .formatted(request.getActor().getLogin(), review.getTargetBranch()));
      }
      MergeMethods.requireAllowed(project, snapshot, review, options.getMethod());
      Reviews.requireExpectedRevision(review, options);
      ReviewLoans.requireSourceUnchanged(snapshot.project(), review);
      if (!review.getTargetBranch().equals(request.getTargetBranch())) {
        throw new RefusedException(
            Code.CONFLICT,
            "review #%d now targets %s".formatted(review.getNumber(), review.getTargetBranch()));
      }
      return project;
    }

    private void requireMergeable(ReviewSnapshot snapshot, Review review, MergeCheck check) {
      Optional<Refusal> disconnection = checker.findDisconnection(snapshot.reviews(), review);
      if (disconnection.isPresent()) {
        throw new RefusedException(disconnection.get());
      }
      MergeRules.requireNoBlockers(review, check.blockers());
    }

    private boolean shouldDeleteSource(ReviewSnapshot snapshot, Review review) {
      MergeOptions options = request.getOptions();
      return (options.hasDeleteSourceBranch()
              ? options.getDeleteSourceBranch()
              : review.getDeleteSourceBranch())
          && !review
              .getSourceBranch()
              .equals(catalog.view().requireProject(projectId).getDefaultBranch())
          && users
              .createRuleCheck(projectId, request.getActor())
              .allowsDeletion(
                  snapshot.project(), Reviews.getSourceRef(review), Reviews.getHeadId(review));
    }

    /** Returns the review with the refusal, instead of seconds later in the background. */
    private void returnLease() {
      try {
        federation.execute(
            Command.newBuilder()
                .setProjectId(projectId)
                .setPlaceScopes(ScopeList.newBuilder().addScopes(scope))
                .build());
      } catch (RefusedException | OutcomeUnknownException e) {
        logger.debug("A lease will return later: projectId={}, scope={}", projectId, scope, e);
      }
    }
  }
}
