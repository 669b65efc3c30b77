package dev.legate.core.alias;

import static dev.legate.core.TestSite.formatId;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.TestSite;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.HandoffPolicy;
import dev.legate.core.proto.Lease;
import dev.legate.core.proto.ProtectionRule;
import dev.legate.core.proto.Push;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Review;
import dev.legate.core.review.ReviewView;
import dev.legate.testsupport.ExpectedFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Open bugs of provisional branches and their aliases. */
class AliasDefectsTest extends AliasFixture {
  @ParameterizedTest
  @CsvSource({"stable/fix, stable", "release, release/1.0"})
  @ExpectedFailure(
      journal = "bugs/alias-hides-protected-branch.md",
      message = "commit of the protected branch.*but was: \"\"")
  void aliasDoesNotHideAProtectedBranchThatItOverlaps(String aliasName, String protectedName) {
    push(bangalore, ASHA, aliasName, 2);
    push(frankfurt, BEN, protectedName, 3);
    frankfurt.accept(
        Command.newBuilder().setProtect(ProtectionRule.newBuilder().setPattern(protectedName)));

    finishClaims();

    assertThat(getVisibleId(bangalore, ASHA, protectedName))
        .as("commit of the protected branch")
        .isEqualTo(formatId(3));
  }

  @Test
  @ExpectedFailure(
      journal = "bugs/restored-branch-loses-review.md",
      message = "refusal of the reopening.*the source branch bangalore/fix was deleted")
  void reviewReopensAfterItsProvisionalBranchIsPushedAgain() {
    int number = openReviewAndRecreateBranch();
    finishClaims();

    assertThat(reopenReview(number).getRefusal().getMessage())
        .as("refusal of the reopening")
        .isEmpty();
  }

  @Test
  @ExpectedFailure(
      journal = "bugs/restored-branch-loses-review.md",
      message = "commit of the review's branch.*but was: \"0+3\"")
  void reopenedReviewDoesNotTakeAnotherUsersBranch() {
    int number = openReviewAndRecreateBranch();
    bangalore.timeMillis++;
    push(bangalore, BEN, "fix", 3);
    finishClaims();

    assertThat(reopenReview(number).hasRefusal()).isFalse();

    Review review = new ReviewView(bangalore.view()).getReview(number);
    assertThat(bangalore.view().refs().getObjectId("refs/heads/" + review.getSourceBranch()))
        .as("commit of the review's branch")
        .isEqualTo(formatId(2));
  }

  @Test
  @ExpectedFailure(
      journal = "bugs/rename-gives-branch-to-primary.md",
      message = "owner of the renamed branch.*but was: \"frankfurt\"")
  void branchThatIsRenamedAtItsReplicaStaysThere() {
    push(bangalore, ASHA, "fxi", 2);
    finishClaims();
    assertThat(bangalore.getOwner("fxi")).isEqualTo("bangalore");
    Command.Builder rename = buildPush(bangalore, ASHA, "fxi", 0);
    Push.Builder push = rename.getPushBuilder().setAtomic(true).setAllowsProvisional(false);
    push.getUpdatesBuilder(0).setRenamedTo("refs/heads/fix");
    push.addUpdatesBuilder().setName("refs/heads/fix").setNewId(formatId(2));
    bangalore.expectRefusal(rename, Code.LEASE_REQUIRED);
    frankfurt.accept(
        Command.newBuilder()
            .setLendLease(Lease.newBuilder().setScope("refs/heads/fix").setSite("bangalore")));
    exchangeRecords();

    bangalore.accept(rename);
    frankfurt.reconcileLeases(bangalore);

    assertThat(listBranches(frankfurt)).containsOnlyKeys("fix");
    assertThat(frankfurt.getOwner("fix")).as("owner of the renamed branch").isEqualTo("bangalore");
  }

  @Test
  @ExpectedFailure(
      journal = "bugs/branch-stays-at-other-replica.md",
      message = "owner after ten forwarded pushes.*but was: \"austin\"")
  void branchMovesToTheReplicaThatPushesIt() {
    TestSite austin = addSite("austin");
    push(austin, BEN, "fix", 2);
    finishClaims();

    for (int commit = 3; commit < 13 && austin.getOwner("fix").equals("austin"); commit++) {
      austin.timeMillis += 1000;
      Command.Builder command = buildPush(austin, ASHA, "fix", commit);
      command
          .getForwardingBuilder()
          .setSite("bangalore")
          .getHandoffPolicyBuilder()
          .setMode(HandoffPolicy.Mode.ADAPTIVE)
          .setIdleMillis(10_000)
          .setMinimumTenureMillis(100);
      austin.accept(command);
      exchangeRecords();
    }
    frankfurt.reconcileLeases(austin);
    frankfurt.reconcileLeases(bangalore);

    assertThat(frankfurt.getOwner("fix"))
        .as("owner after ten forwarded pushes")
        .isEqualTo("bangalore");
  }

  /** Returns the number of the review that the deletion of Asha's branch "fix" has closed. */
  private int openReviewAndRecreateBranch() {
    Command.Builder creation = buildPush(bangalore, ASHA, "fix", 2);
    creation
        .getPushBuilder()
        .getUpdatesBuilder(0)
        .getReviewUploadBuilder()
        .setCreate(true)
        .setTargetBranch("main");
    int number = bangalore.accept(creation).getReviews(0).getNumber();
    push(bangalore, ASHA, "fix", 0);
    push(bangalore, ASHA, "fix", 2);
    return number;
  }

  private CommandResult reopenReview(int number) {
    Command.Builder command = Command.newBuilder().setActor(ASHA);
    command.getReviewBuilder().setNumber(number).getEditBuilder().setClosed(false);
    return bangalore.apply(command);
  }
}
