package dev.legate.core.alias;

import static dev.legate.core.TestSite.formatId;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.TestSite;
import dev.legate.core.lease.SiteScopes;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.LeasePin;
import dev.legate.core.proto.ProtectionRule;
import dev.legate.core.proto.RefHistoryEntry;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.ScopeList;
import dev.legate.core.review.ReviewView;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProvisionalBranchesTest extends AliasFixture {
  @Test
  void branchGetsItsNameWithItsHistoryAndReview() {
    push(bangalore, ASHA, "feature/x", 2);
    Command.Builder update = buildPush(bangalore, ASHA, "feature/x", 3);
    update
        .getPushBuilder()
        .getUpdatesBuilder(0)
        .getReviewUploadBuilder()
        .setCreate(true)
        .setTargetBranch("main");
    int number = bangalore.accept(update).getReviews(0).getNumber();
    assertThat(listBranches(bangalore)).isEqualTo(Map.of("bangalore/feature/x", 3));
    assertThat(getVisibleId(bangalore, BEN, "feature/x")).isEmpty();

    finishClaims();

    assertThat(listBranches(frankfurt)).isEqualTo(Map.of("feature/x", 3));
    assertThat(frankfurt.getOwner("feature/x")).isEqualTo("bangalore");
    assertThat(new ReviewView(frankfurt.view()).getReview(number).getSourceBranch())
        .isEqualTo("feature/x");
    assertThat(
            new VisibleHistory(
                    new AliasView(frankfurt.view(), BEN.getUserId()), "refs/heads/feature/x")
                .listUpdates(0, 10))
        .extracting(RefHistoryEntry::getNewId)
        .containsExactly(formatId(2), formatId(3));
  }

  @Test
  void pushOfManyRefsCreatesAndFollowsAliases() {
    for (int commit = 2; commit <= 3; commit++) {
      Command.Builder command = buildPush(bangalore, ASHA, "x", commit);
      for (int index = 0; index < 200; index++) {
        command.mergePush(buildPush(bangalore, ASHA, "bulk/" + index, commit).getPush());
      }

      bangalore.accept(command);

      assertThat(listBranches(bangalore))
          .hasSize(201)
          .containsEntry("bangalore/x", commit)
          .containsEntry("bangalore/bulk/199", commit);
    }
  }

  @Test
  void primaryClaimsANameOfTheReplica() {
    frankfurt.grant("refs/heads/feature", bangalore);
    push(frankfurt, ASHA, "feature/x", 2);
    assertThat(listBranches(frankfurt)).containsOnlyKeys("frankfurt/feature/x");

    finishClaims();

    assertThat(listBranches(bangalore)).containsOnlyKeys("feature/x");
    assertThat(bangalore.getOwner("feature/x")).isEqualTo("frankfurt");
    assertThat(bangalore.getOwner("feature/y")).isEqualTo("bangalore");
  }

  @Test
  void pushThatWasAdvertisedBeforeTheClaimAppliesAfterIt() {
    push(bangalore, ASHA, "x", 2);
    Command.Builder update = buildPush(bangalore, ASHA, "x", 3);
    finishClaims();

    bangalore.accept(update);

    assertThat(listBranches(bangalore)).isEqualTo(Map.of("x", 3));
  }

  @ParameterizedTest
  @CsvSource({"x, x", "x, x/y", "x/y, x"})
  void collisionKeepsBothBranchesApart(String provisionalName, String otherName) {
    push(bangalore, ASHA, provisionalName, 2);
    push(frankfurt, BEN, otherName, 3);
    finishClaims();

    push(bangalore, ASHA, provisionalName, 4);
    exchangeRecords();

    String storedName = "bangalore/" + provisionalName;
    for (TestSite site : List.of(frankfurt, bangalore)) {
      assertThat(listBranches(new AliasView(site.view(), ASHA.getUserId()).refs()))
          .isEqualTo(Map.of(provisionalName, 4, storedName, 4));
      assertThat(listBranches(new AliasView(site.view(), BEN.getUserId()).refs()))
          .isEqualTo(Map.of(otherName, 3, storedName, 4));
    }
    assertThat(frankfurt.getOwner(otherName)).isEqualTo("frankfurt");
    assertThat(
            frankfurt
                .expectRefusal(buildPush(frankfurt, ASHA, provisionalName, 5), Code.NOT_OWNER)
                .getSubject())
        .isEqualTo("refs/heads/" + provisionalName);
  }

  @Test
  void aliasOfADeletedBranchHidesTheOtherUntilItIsDismissed() {
    push(bangalore, ASHA, "x", 2);
    push(frankfurt, BEN, "x", 3);
    finishClaims();
    push(bangalore, ASHA, "x", 0);

    assertThat(getVisibleId(bangalore, ASHA, "x")).isEmpty();
    bangalore.expectRefusal(buildPush(bangalore, ASHA, "x", 4), Code.CONFLICT);

    bangalore.accept(Command.newBuilder().setActor(ASHA).setDismissAlias("refs/heads/x"));
    assertThat(getVisibleId(bangalore, ASHA, "x")).isEqualTo(formatId(3));
  }

  @Test
  void colleaguesDeletionInACutDoesNotExposeTheCollidingBranch() {
    push(bangalore, ASHA, "x", 2);
    push(bangalore, BEN, "bangalore/x", 0);
    push(frankfurt, BEN, "x", 3);

    finishClaims();

    assertThat(getVisibleId(bangalore, ASHA, "x")).isEmpty();
    bangalore.expectRefusal(buildPush(bangalore, ASHA, "x", 4), Code.CONFLICT);
  }

  @Test
  void aliasDoesNotHideAProtectedBranch() {
    push(bangalore, ASHA, "stable", 2);
    frankfurt.accept(frankfurt.buildPush("stable", 3));
    frankfurt.accept(
        Command.newBuilder().setProtect(ProtectionRule.newBuilder().setPattern("stable")));

    finishClaims();

    assertThat(listBranches(new AliasView(bangalore.view(), ASHA.getUserId()).refs()))
        .isEqualTo(Map.of("stable", 3, "bangalore/stable", 2));
  }

  @Test
  void firstOfTwoUsersAtOneSiteGetsTheName() {
    push(bangalore, BEN, "x", 2);
    bangalore.timeMillis++;
    push(bangalore, ASHA, "x", 3);

    finishClaims();

    assertThat(listBranches(frankfurt)).isEqualTo(Map.of("x", 2, "bangalore/x-2", 3));
    assertThat(getVisibleId(bangalore, ASHA, "x")).isEqualTo(formatId(3));
  }

  @Test
  void sharedAccountKeepsTheBranchThatItPushedToEachSite() {
    push(bangalore, ASHA, "x", 2);
    push(frankfurt, ASHA, "x", 3);

    finishClaims();

    assertThat(getVisibleId(bangalore, ASHA, "x")).isEqualTo(formatId(2));
    assertThat(getVisibleId(frankfurt, ASHA, "x")).isEqualTo(formatId(3));
  }

  @Test
  void oneOfThreeSitesGetsANameThatAReplicaOwns() {
    TestSite austin = addSite("austin");
    frankfurt.grant("refs/heads/team", austin);
    exchangeRecords();
    push(bangalore, ASHA, "team/x", 2);
    push(frankfurt, BEN, "team/x", 3);
    push(bangalore, ASHA, "team/y", 4);

    finishClaims();

    assertThat(listBranches(austin))
        .hasSize(3)
        .containsValues(2, 3)
        .containsKey("team/x")
        .containsEntry("team/y", 4);
    assertThat(getVisibleId(austin, ASHA, "team/x")).isEqualTo(formatId(2));
    assertThat(getVisibleId(austin, BEN, "team/x")).isEqualTo(formatId(3));
  }

  @Test
  void deletionBeforeTheClaimMovesNoLeaseAndExposesNoOtherBranch() {
    push(bangalore, ASHA, "x", 2);
    push(bangalore, ASHA, "x", 0);
    push(frankfurt, BEN, "x", 3);

    finishClaims();

    assertThat(listBranches(bangalore)).isEqualTo(Map.of("x", 3));
    assertThat(getVisibleId(bangalore, ASHA, "x")).isEmpty();
    assertThat(bangalore.getOwner("x")).isEqualTo("frankfurt");
  }

  @Test
  void userCanCreateADeletedProvisionalBranchAgain() {
    push(bangalore, ASHA, "x", 2);
    push(bangalore, ASHA, "x", 0);
    push(bangalore, ASHA, "x", 3);

    finishClaims();

    assertThat(listBranches(frankfurt)).isEqualTo(Map.of("x", 3));
    assertThat(new AliasView(bangalore.view(), ASHA.getUserId()).listAliases()).isEmpty();
  }

  @Test
  void protectionRuleThatArrivesMeanwhileKeepsTheName() {
    push(bangalore, ASHA, "release/1", 2);
    frankfurt.accept(
        Command.newBuilder().setProtect(ProtectionRule.newBuilder().setPattern("release/*")));

    finishClaims();

    assertThat(listBranches(frankfurt)).isEqualTo(Map.of("bangalore/release/1", 2));
    assertThat(getVisibleId(bangalore, ASHA, "release/1")).isEqualTo(formatId(2));
    bangalore.expectRefusal(buildPush(bangalore, ASHA, "release/2", 3), Code.NOT_OWNER);
  }

  @Test
  void branchStaysAtItsSiteWhileAProtectionRuleBorrowsTheEnclosingScope() {
    frankfurt.grant("refs/heads", bangalore);
    Command.Builder protection =
        Command.newBuilder().setProtect(ProtectionRule.newBuilder().setPattern("release*"));
    frankfurt.accept(
        Command.newBuilder().setRecallScopes(ScopeList.newBuilder().addScopes("refs/heads")));
    frankfurt.deliverTo(bangalore);
    exchangeRecords();
    frankfurt.accept(protection);
    exchangeRecords();
    assertThat(frankfurt.view().leases().findLoan("refs/heads")).isPresent();
    push(bangalore, ASHA, "fix", 2);

    finishClaims();
    frankfurt.reconcileLeases(bangalore);

    assertThat(listBranches(frankfurt)).containsOnlyKeys("fix");
    assertThat(frankfurt.getOwner("fix")).isEqualTo("bangalore");
  }

  @Test
  void nameUnderAPinReturnsToThePinnedSite() {
    frankfurt.accept(
        Command.newBuilder()
            .setPinLease(LeasePin.newBuilder().setScope("refs/heads/core").setSite("frankfurt")));
    exchangeRecords();
    push(bangalore, ASHA, "core/x", 2);

    finishClaims();
    frankfurt.reconcileLeases(bangalore);

    assertThat(listBranches(frankfurt)).containsOnlyKeys("core/x");
    assertThat(frankfurt.getOwner("core/x")).isEqualTo("frankfurt");
  }

  @Test
  void existingBranchAndSiteNameStayWithTheirOwner() {
    push(frankfurt, BEN, "x", 2);
    exchangeRecords();

    for (String branch : List.of("x", "x/y", "frankfurt/z")) {
      bangalore.expectRefusal(buildPush(bangalore, ASHA, branch, 3), Code.NOT_OWNER);
    }
  }

  @Test
  void userCannotHaveAnAliasAndItsDirectory() {
    push(bangalore, ASHA, "x", 2);

    bangalore.expectRefusal(buildPush(bangalore, ASHA, "x/y", 3), Code.ALREADY_EXISTS);
  }

  @Test
  void colleagueCannotRecreateTheStoredNameAfterTheClaim() {
    push(bangalore, ASHA, "x", 2);
    push(bangalore, BEN, "bangalore/x", 3);
    finishClaims();

    assertThat(
            bangalore
                .expectRefusal(buildPush(bangalore, BEN, "bangalore/x", 4), Code.CONFLICT)
                .getMessage())
        .contains("is now named x");

    push(bangalore, ASHA, "x", 0);
    push(bangalore, BEN, "bangalore/x", 4);
  }

  @Test
  void siteWhoseNameIsABranchGetsAnotherPrefix() {
    push(frankfurt, BEN, "austin", 2);
    TestSite austin = addSite("austin");
    SiteScopes.planFallbackPins(frankfurt.view())
        .forEach(pin -> frankfurt.accept(Command.newBuilder().setPinLease(pin)));
    frankfurt.reconcileLeases(austin);

    push(austin, ASHA, "x", 3);
    assertThat(listBranches(austin)).containsEntry("austin-provisional/x", 3);

    finishClaims();
    assertThat(listBranches(bangalore)).isEqualTo(Map.of("austin", 2, "x", 3));
  }
}
