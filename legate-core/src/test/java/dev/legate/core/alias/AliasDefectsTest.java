package dev.legate.core.alias;

import static dev.legate.core.TestSite.formatId;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.legate.core.TestSite;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.HandoffPolicy;
import dev.legate.core.proto.Lease;
import dev.legate.core.proto.LeasePin;
import dev.legate.core.proto.ProtectionRule;
import dev.legate.core.proto.Push;
import dev.legate.core.proto.RefUpdate;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Review;
import dev.legate.core.rescue.TestRescues;
import dev.legate.core.review.ReviewView;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A name keeps meaning one branch through collisions, renames and restorations. */
class AliasDefectsTest extends AliasFixture {
  @ParameterizedTest
  @CsvSource({"stable/fix, stable", "release, release/1.0"})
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
  void reviewReopensAfterItsProvisionalBranchIsPushedAgain() {
    int number = openReviewAndRecreateBranch();
    finishClaims();

    assertThat(reopenReview(number).getRefusal().getMessage())
        .as("refusal of the reopening")
        .isEmpty();
  }

  @Test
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
  void branchThatIsRenamedAtThePrimaryReturnsToItsReplica() {
    push(bangalore, ASHA, "fxi", 2);
    finishClaims();
    bangalore.accept(Command.newBuilder().setReleaseScope("refs/heads/fxi"));
    exchangeRecords();

    frankfurt.accept(buildRename(frankfurt, BEN, "fxi", "fix"));
    frankfurt.reconcileLeases(bangalore);

    assertThat(frankfurt.getOwner("fix")).isEqualTo("bangalore");
  }

  @Test
  void forwardedRenameLeavesTheBranchWithItsOwner() {
    frankfurt.grant("refs/heads", bangalore);
    exchangeRecords();
    push(bangalore, ASHA, "fxi", 2);
    Command.Builder rename = buildRename(bangalore, BEN, "fxi", "fix");
    rename
        .getForwardingBuilder()
        .setSite("frankfurt")
        .getHandoffPolicyBuilder()
        .setMode(HandoffPolicy.Mode.ADAPTIVE);

    bangalore.accept(rename);
    frankfurt.reconcileLeases(bangalore);

    assertThat(frankfurt.getOwner("fix")).isEqualTo("bangalore");
  }

  @Test
  void branchThatIsRenamedIntoAPinnedScopeMovesToThePinnedSite() {
    frankfurt.accept(
        Command.newBuilder()
            .setPinLease(LeasePin.newBuilder().setScope("refs/heads/core").setSite("frankfurt")));
    push(bangalore, ASHA, "bangalore/fix", 2);
    frankfurt.accept(
        Command.newBuilder()
            .setLendLease(Lease.newBuilder().setScope("refs/heads/core/fix").setSite("bangalore")));
    exchangeRecords();

    bangalore.accept(buildRename(bangalore, ASHA, "bangalore/fix", "core/fix"));
    frankfurt.reconcileLeases(bangalore);

    assertThat(frankfurt.getOwner("core/fix")).isEqualTo("frankfurt");
  }

  @Test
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
          .setMinimumTenureMillis(1000);
      austin.accept(command);
      exchangeRecords();
    }
    frankfurt.reconcileLeases(austin);
    frankfurt.reconcileLeases(bangalore);

    assertThat(frankfurt.getOwner("fix"))
        .as("owner after ten forwarded pushes")
        .isEqualTo("bangalore");
    assertThat(frankfurt.view().leases().findLongestMatch("refs/heads/fix").getHandoffCount())
        .as("count of quick handoffs")
        .isEqualTo(1);
  }

  @Test
  void aliasStillHidesUnprotectedBranchesBelowItsName() {
    push(bangalore, ASHA, "release", 2);
    push(frankfurt, BEN, "release/notes", 3);
    frankfurt.accept(
        Command.newBuilder().setProtect(ProtectionRule.newBuilder().setPattern("release/v*")));

    finishClaims();

    assertThat(getVisibleId(bangalore, ASHA, "release")).isEqualTo(formatId(2));
    assertThat(getVisibleId(bangalore, ASHA, "release/notes")).isEmpty();
  }

  @Test
  void hiddenBranchIsProtectedOnlyAfterTheAliasIsDismissed() {
    push(bangalore, ASHA, "develop", 2);
    push(frankfurt, BEN, "develop", 3);
    finishClaims();
    Command.Builder rule = Command.newBuilder().setActor(ASHA);
    rule.getProtectBuilder().setPattern("develop");
    Command.Builder selection =
        Command.newBuilder().setActor(ASHA).setProtectDefaultBranch("develop");

    for (Command.Builder command : List.of(rule, selection)) {
      assertThat(frankfurt.expectRefusal(command, Code.CONFLICT).getMessage())
          .contains("bangalore/develop");
    }

    bangalore.accept(Command.newBuilder().setActor(ASHA).setDismissAlias("refs/heads/develop"));
    exchangeRecords();
    frankfurt.accept(selection);
    assertThat(frankfurt.view().isProtected("refs/heads/develop")).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false"})
  void reviewFollowsItsAuthorsNewBranchAtAnotherCommit(boolean atPrimary, boolean collides) {
    int number = openReviewAndDeleteBranch();
    if (collides) {
      push(bangalore, BEN, "fix", 3);
      bangalore.timeMillis++;
    }
    push(atPrimary ? frankfurt : bangalore, ASHA, "fix", 4);
    finishClaims();
    frankfurt.grant("refs/heads/fix", bangalore);
    exchangeRecords();

    assertThat(reopenReview(number).getRefusal().getMessage()).isEmpty();

    Review review = new ReviewView(bangalore.view()).getReview(number);
    assertThat(review.getSourceBranch()).isEqualTo(collides ? "bangalore/fix" : "fix");
    assertThat(review.getCurrentRevision().getHeadId()).isEqualTo(formatId(4));
  }

  @Test
  void reviewDoesNotReopenWithAnotherUsersProvisionalBranch() {
    int number = openReviewAndDeleteBranch();
    frankfurt.grant("refs/heads/fix", bangalore);
    exchangeRecords();
    push(bangalore, ASHA, "fix", 4);
    push(bangalore, ASHA, "fix", 0);
    bangalore.accept(Command.newBuilder().setReleaseScope("refs/heads/fix"));
    push(bangalore, BEN, "fix", 3);
    assertThat(listBranches(bangalore)).containsOnlyKeys("bangalore/fix");

    assertThat(reopenReview(number).getRefusal().getMessage()).contains("was deleted", "ben");
  }

  @Test
  void restoredProvisionalBranchKeepsItsAliasInARescue() {
    push(bangalore, ASHA, "fix", 2);
    push(bangalore, ASHA, "fix", 0);
    bangalore.deliverTo(frankfurt);
    push(bangalore, ASHA, "fix", 3);
    frankfurt.accept(Command.newBuilder().setRetireSite("bangalore"));

    TestRescues.rescueSite(bangalore, frankfurt);

    assertThat(getVisibleId(frankfurt, ASHA, "fix")).isEqualTo(formatId(3));
  }

  @Test
  void pushOfAnOldNameIsRefusedWhileTheRenamedBranchExists() {
    push(frankfurt, ASHA, "fix", 2);
    frankfurt.accept(buildRename(frankfurt, BEN, "fix", "login"));
    frankfurt.accept(buildRename(frankfurt, BEN, "login", "login-form"));

    assertThatThrownBy(() -> checkFormerName(frankfurt))
        .hasMessageContainingAll("ben renamed fix", "login-form");

    push(frankfurt, BEN, "login-form", 0);
    assertThatCode(() -> checkFormerName(frankfurt)).doesNotThrowAnyException();
  }

  @Test
  void pushOfAProvisionalNameIsRefusedAfterAColleaguesRename() {
    push(bangalore, ASHA, "fix", 2);
    bangalore.accept(buildRename(bangalore, BEN, "bangalore/fix", "bangalore/login"));

    assertThatThrownBy(() -> checkFormerName(bangalore)).hasMessageContainingAll("bangalore/login");
  }

  @Test
  void userWhoRenamedABranchCanReuseItsName() {
    push(frankfurt, ASHA, "fix", 2);
    frankfurt.accept(buildRename(frankfurt, ASHA, "fix", "abandoned"));

    assertThatCode(() -> checkFormerName(frankfurt)).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "refs/heads/refs/heads/main",
        "refs/heads/HEAD",
        "refs/heads/-x",
        "refs/tags/refs/heads/main",
        "refs/tags/HEAD",
        "refs/tags/-x",
        "refs/refs/heads/main"
      })
  void ambiguousNameIsCreatedOnlyByAnImportAndStaysWritable(String name) {
    Command.Builder command = Command.newBuilder().setActor(ASHA);
    Push.Builder push = command.getPushBuilder();
    RefUpdate.Builder update = push.addUpdatesBuilder().setName(name).setNewId(formatId(2));
    frankfurt.expectRefusal(command, Code.INVALID);

    push.setImported(true);
    frankfurt.accept(command);

    push.setImported(false);
    update.setOldId(formatId(2)).setNewId(formatId(3));
    frankfurt.accept(command);
    update.setOldId(formatId(3)).clearNewId();
    frankfurt.accept(command);
    assertThat(frankfurt.view().refs().find(name)).isEmpty();
  }

  private static void checkFormerName(TestSite site) {
    new FormerNames(site.view(), ASHA.getUserId()).requireNotRenamed("refs/heads/fix", Set.of());
  }

  private static Command.Builder buildRename(
      TestSite site, Actor actor, String oldName, String newName) {
    Command.Builder command = buildPush(site, actor, oldName, 0);
    Push.Builder push = command.getPushBuilder().setAtomic(true).setAllowsProvisional(false);
    push.getUpdatesBuilder(0).setRenamedTo("refs/heads/" + newName);
    push.addUpdatesBuilder()
        .setName("refs/heads/" + newName)
        .setNewId(getVisibleId(site, actor, oldName));
    return command;
  }

  private int openReviewAndRecreateBranch() {
    int number = openReviewAndDeleteBranch();
    push(bangalore, ASHA, "fix", 2);
    return number;
  }

  /** Returns the number of the review that the deletion of Asha's branch "fix" has closed. */
  private int openReviewAndDeleteBranch() {
    Command.Builder creation = buildPush(bangalore, ASHA, "fix", 2);
    creation
        .getPushBuilder()
        .getUpdatesBuilder(0)
        .getReviewUploadBuilder()
        .setCreate(true)
        .setTargetBranch("main");
    int number = bangalore.accept(creation).getReviews(0).getNumber();
    push(bangalore, ASHA, "fix", 0);
    return number;
  }

  private CommandResult reopenReview(int number) {
    Command.Builder command = Command.newBuilder().setActor(ASHA);
    command.getReviewBuilder().setNumber(number).getEditBuilder().setClosed(false);
    return bangalore.apply(command);
  }
}
