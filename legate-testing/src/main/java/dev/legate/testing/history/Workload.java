package dev.legate.testing.history;

import dev.legate.testing.cluster.TestUser;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The mix of requests that one simulated user sends. */
final class Workload {
  private static final Duration HEALED_THINK_TIME = Duration.ofMillis(50);

  private final List<Runnable> weightedSteps = new ArrayList<>();
  private final ClientContext context;
  private final Duration meanThinkTime;

  Workload(
      ClientContext context,
      ReviewPool pool,
      TestUser deletingUser,
      Path cloneDirectory,
      Duration meanThinkTime) {
    this.context = context;
    this.meanThinkTime = meanThinkTime;
    BranchClient branches = new BranchClient(context);
    ReviewClient reviews = new ReviewClient(context, pool);
    LeaseClient leases = new LeaseClient(context, branches);
    StockGitClient git = new StockGitClient(context, branches, cloneDirectory);
    addStep(26, branches::pushOneRef);
    addStep(5, branches::pushAtomically);
    addStep(10, git::cloneAndPush);
    addStep(6, new NewBranchClient(context, branches)::createAndUpdate);
    addStep(15, branches::fetchRef);
    addStep(6, branches::readRefHistory);
    addStep(4, leases::moveContendedScope);
    addStep(4, leases::changeUnusedScope);
    addStep(12, reviews::openReview);
    addStep(2, reviews::reviseAndRepeatUpload);
    addStep(2, new VoteClient(context, reviews)::openAndVote);
    addStep(14, reviews::addComment);
    addStep(5, reviews::mergeReview);
    addStep(4, new AutoMergeClient(context, reviews)::requestAndCancel);
    addStep(1, new ProjectClient(context, branches)::createAndPush);
    addStep(1, new DeletionClient(context, deletingUser)::deleteAndPush);
    addStep(3, new TokenClient(context)::createAndRevoke);
    if (context.workspace().hasShortRetention()) {
      RetentionClient retention = new RetentionClient(context);
      addStep(12, retention::shareCommit);
      addStep(5, retention::createAndRename);
      addStep(3, retention::abandonAndPurge);
    }
  }

  void runStep(boolean isHealed) {
    if (isHealed) {
      // The run ends once every step has succeeded, so rare ones are now drawn as often as any.
      context.drawElement(weightedSteps.stream().distinct().toList()).run();
      context.sleepAround(HEALED_THINK_TIME);
    } else {
      context.drawElement(weightedSteps).run();
      context.sleepAround(meanThinkTime);
    }
  }

  private void addStep(int weight, Runnable step) {
    weightedSteps.addAll(Collections.nCopies(weight, step));
  }
}
