package dev.legate.testing.simulation;

import dev.legate.core.ProjectView;
import dev.legate.core.lease.Placement;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.ApplyEarly;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommitMerge;
import dev.legate.core.proto.Forwarding;
import dev.legate.core.proto.HandoffPolicy;
import dev.legate.core.proto.Lease;
import dev.legate.core.proto.ProtectionRule;
import dev.legate.core.proto.RefUpdate;
import dev.legate.core.proto.ReserveNumbers;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewUser;
import dev.legate.core.proto.ScopeList;
import dev.legate.core.proto.UploadedCommit;
import dev.legate.core.proto.VoteTally;
import dev.legate.core.review.Reviews;
import dev.legate.core.review.vote.DismissedVeto;
import java.util.Arrays;
import java.util.HexFormat;

/** Builders of the commands that users and operators send. */
final class Commands {
  private Commands() {}

  static String formatObjectId(long number) {
    return "0".repeat(24) + HexFormat.of().toHexDigits(number);
  }

  static Actor createActor(int userId) {
    return Actor.newBuilder().setUserId(userId).setLogin("user" + userId).setAdmin(true).build();
  }

  /** Returns an update from the ID that the site advertises. */
  static RefUpdate.Builder createUpdate(ProjectView view, String name, String newId) {
    return RefUpdate.newBuilder()
        .setName(name)
        .setOldId(view.refs().getObjectId(name))
        .setNewId(newId)
        .setFastForward(true);
  }

  static RefUpdate.Builder requestReview(RefUpdate.Builder update, String changeId) {
    update
        .getReviewUploadBuilder()
        .setCreate(true)
        .setTargetBranch("main")
        .addCommits(
            UploadedCommit.newBuilder()
                .setId(update.getNewId())
                .setChangeId(changeId)
                .setSubject("Subject"));
    return update;
  }

  static Command.Builder createPush(RefUpdate.Builder... updates) {
    Command.Builder command = Command.newBuilder().setActor(createActor(1));
    Arrays.stream(updates).forEach(command.getPushBuilder()::addUpdates);
    return command;
  }

  static Command.Builder createAtomicPush(RefUpdate.Builder... updates) {
    Command.Builder command = createPush(updates);
    command.getPushBuilder().setAtomic(true);
    return command;
  }

  static Command.Builder createGrant(String scope, String site) {
    return Command.newBuilder().setGrantLease(Lease.newBuilder().setScope(scope).setSite(site));
  }

  static Command.Builder createLoan(String scope, String site) {
    return Command.newBuilder().setLendLease(Lease.newBuilder().setScope(scope).setSite(site));
  }

  static Command.Builder createRecall(String scope) {
    return Command.newBuilder().setRecallScopes(ScopeList.newBuilder().addScopes(scope));
  }

  /** Returns the next step of every move that the primary's reconciler would start. */
  static Command.Builder createPlacement(ProjectView view) {
    ScopeList.Builder scopes = ScopeList.newBuilder();
    Placement.planMoves(view).forEach(move -> scopes.addScopes(move.scope()));
    return Command.newBuilder().setPlaceScopes(scopes);
  }

  static CommitMerge.Builder createMerge(ProjectView view, Review review, String newTargetId) {
    return CommitMerge.newBuilder()
        .setExpectedVersion(review.getVersion())
        .addAllVoteIds(DismissedVeto.listTalliedVoteIds(view, review))
        .setOldTargetId(view.refs().getObjectId(Reviews.getTargetRef(review)))
        .setNewTargetId(newTargetId)
        .setTally(
            VoteTally.newBuilder()
                .addApprovers(ReviewUser.newBuilder().setId(3).setLogin("user3")));
  }

  static Command.Builder createProtect(String pattern) {
    return Command.newBuilder().setProtect(ProtectionRule.newBuilder().setPattern(pattern));
  }

  static Command.Builder createReserve(String site, int count) {
    return Command.newBuilder()
        .setReserveNumbers(ReserveNumbers.newBuilder().setSite(site).setCount(count));
  }

  static Command.Builder createEarlyDelivery(String sender, ApplyEarly early, long timeMillis) {
    return Command.newBuilder()
        .setApplyEarly(early)
        .setTimeMillis(timeMillis)
        .setForwarding(Forwarding.newBuilder().setSite(sender));
  }

  static Forwarding createForwarding(String site, HandoffPolicy.Mode mode) {
    return Forwarding.newBuilder()
        .setSite(site)
        .setHandoffPolicy(
            HandoffPolicy.newBuilder().setMode(mode).setIdleMillis(200).setMinimumTenureMillis(10))
        .build();
  }
}
