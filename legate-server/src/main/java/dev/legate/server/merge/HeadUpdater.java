package dev.legate.server.merge;

import dev.legate.core.RefusedException;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.MergeMethod;
import dev.legate.core.proto.MergeOptions;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Review;
import dev.legate.core.review.Reviews;
import dev.legate.core.review.merge.MergeBlocker;
import dev.legate.core.review.merge.ReviewStack;
import dev.legate.server.review.CommitGraph;
import dev.legate.server.review.FactsPredictor;
import dev.legate.server.review.ReviewSnapshot;
import dev.legate.server.review.ReviewUsers;
import dev.legate.storage.WritableQuarantine;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.lib.PersonIdent;

/** Adds a revision that includes the current tip of a review's target. */
final class HeadUpdater {
  private final ReviewUsers users;
  private final MergeChecker checker;

  HeadUpdater(ReviewUsers users, MergeChecker checker) {
    this.checker = checker;
    this.users = users;
  }

  /** Completes {@code command}, which has an actor and a review number, for {@code executor}. */
  CommandResult updateHead(
      ReviewSnapshot snapshot,
      Command.Builder command,
      MergeOptions options,
      Function<Command.Builder, CommandResult> executor)
      throws IOException {
    Optional<CommandResult> earlier = snapshot.project().log().findResult(command.getRequestId());
    if (earlier.isPresent()) {
      return earlier.get();
    }
    Review review = snapshot.reviews().getReview(command.getReview().getNumber());
    Reviews.requireExpectedRevision(review, options);
    ObjectId targetId = requireNewTargetTip(snapshot, review);
    // A rebase would rewrite the dropped commits, after which nothing identifies them.
    Optional<MergeBlocker> lostBase = checker.findLostBaseBlocker(snapshot, review);
    if (lostBase.isPresent()) {
      throw new RefusedException(Code.INVALID, lostBase.get().message());
    }
    PersonIdent committer = users.createIdentity(command.getActor().getUserId());
    try (WritableQuarantine quarantine = snapshot.objects().newQuarantine();
        MergeBuilder builder =
            new MergeBuilder(snapshot, quarantine.inserter(), review, targetId)) {
      ObjectId headId =
          options.getMethod() == MergeMethod.REBASE || Reviews.isSingleCommit(review)
              ? builder.buildCommits(
                  options.toBuilder().setMethod(MergeMethod.REBASE).build(), committer)
              : builder.mergeTargetIntoHead(committer);
      command
          .getReviewBuilder()
          .getAdvanceHeadBuilder()
          .setOldHeadId(Reviews.getHeadId(review))
          .setNewHeadId(headId.name())
          .setNewParentId(Reviews.isSingleCommit(review) ? targetId.name() : "");
      try (ObjectReader reader = quarantine.newReader()) {
        users
            .createRuleCheck(snapshot.project().projectId(), command.getActor())
            .requireRevisionAllowed(snapshot.project(), reader, review, headId);
        FactsPredictor.addFacts(snapshot.project(), reader, command);
      }
      return executor.apply(command.setObjects(quarantine.payload(List.of(headId))));
    } catch (MergeConflictException e) {
      throw new RefusedException(Code.INVALID, e.toBlocker().message());
    }
  }

  private static ObjectId requireNewTargetTip(ReviewSnapshot snapshot, Review review)
      throws IOException {
    if (Reviews.isSingleCommit(review)
        && !new ReviewStack(snapshot.reviews()).listOpenDependencies(review).isEmpty()) {
      throw new RefusedException(
          Code.INVALID, "the reviews below #%d must merge first".formatted(review.getNumber()));
    }
    Optional<ObjectId> tip = snapshot.findBranchTip(review.getTargetBranch());
    if (tip.isEmpty()
        || CommitGraph.isAncestor(
            snapshot.reader(), tip.get(), ObjectId.fromString(Reviews.getHeadId(review)))) {
      throw new RefusedException(
          Code.INVALID,
          "%s has no commits that review #%d lacks"
              .formatted(review.getTargetBranch(), review.getNumber()));
    }
    return tip.get();
  }
}
