package dev.legate.core.alias;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.TestFailovers;
import dev.legate.core.TestSite;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.rescue.TestRescues;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RescueAliasesTest extends AliasFixture {
  private static final Actor CHEN = Actor.newBuilder().setUserId(79).setLogin("chen").build();

  @Test
  void nameThatBothHistoriesCreatedIsHiddenFromEverybodyWhoPushedTheOrphan() {
    push(bangalore, ASHA, "bangalore/x", 2);
    push(bangalore, CHEN, "bangalore/x", 3);
    sealBangalore();
    push(frankfurt, BEN, "bangalore/x", 4);

    TestRescues.rescueSite(bangalore, frankfurt);

    assertThat(getVisibleId(frankfurt, BEN, "bangalore/x")).isEqualTo(TestSite.formatId(4));
    for (Actor author : new Actor[] {ASHA, CHEN}) {
      assertThat(getVisibleId(frankfurt, author, "bangalore/x")).isEmpty();
      frankfurt.expectRefusal(buildPush(frankfurt, author, "bangalore/x", 5), Code.CONFLICT);
    }
  }

  @Test
  void provisionalOrphanHidesTheNameThatItsAuthorTracks() {
    push(bangalore, ASHA, "x", 2);
    sealBangalore();
    push(frankfurt, BEN, "bangalore/x", 3);
    push(frankfurt, BEN, "x", 4);

    TestRescues.rescueSite(bangalore, frankfurt);

    assertThat(getVisibleId(frankfurt, ASHA, "x")).isEmpty();
  }

  @Test
  void branchFromBeforeTheForkStaysVisible() {
    push(bangalore, BEN, "bangalore/x", 2);
    bangalore.deliverTo(frankfurt);
    push(bangalore, ASHA, "bangalore/x", 3);
    sealBangalore();
    push(frankfurt, BEN, "bangalore/x", 4);

    TestRescues.rescueSite(bangalore, frankfurt);

    assertThat(getVisibleId(frankfurt, ASHA, "bangalore/x")).isEqualTo(TestSite.formatId(4));
  }

  @Test
  void authorWhoCreatedTheNameInBothHistoriesKeepsIt() {
    push(bangalore, ASHA, "bangalore/x", 2);
    sealBangalore();
    push(frankfurt, ASHA, "bangalore/x", 4);

    TestRescues.rescueSite(bangalore, frankfurt);

    assertThat(getVisibleId(frankfurt, ASHA, "bangalore/x")).isEqualTo(TestSite.formatId(4));
  }

  @Test
  void provisionalOrphanDoesNotHideTheBranchThatItsAuthorPushedAgain() {
    push(bangalore, ASHA, "x", 2);
    push(bangalore, ASHA, "x", 3);
    sealBangalore();
    push(frankfurt, ASHA, "x", 4);

    TestFailovers.rejoinSite(bangalore, frankfurt);

    for (TestSite site : new TestSite[] {frankfurt, bangalore}) {
      assertThat(getVisibleId(site, ASHA, "x")).as(site.name).isEqualTo(TestSite.formatId(4));
      assertThat(site.view().refs().getObjectId("refs/rescue/bangalore/heads/bangalore/x"))
          .isEqualTo(TestSite.formatId(3));
    }
  }

  @Test
  void provisionalOrphanKeepsItsAliasIfAnotherUserCreatedTheName() {
    push(bangalore, ASHA, "x", 2);
    sealBangalore();
    push(frankfurt, BEN, "x", 4);

    TestFailovers.rejoinSite(bangalore, frankfurt);

    assertThat(getVisibleId(bangalore, ASHA, "x")).isEqualTo(TestSite.formatId(2));
  }

  @Test
  void claimOfAReplayedBranchWaitsForTheAdmissionOfItsSite() {
    push(bangalore, ASHA, "x", 2);
    push(bangalore, ASHA, "x", 3);
    TestFailovers.sealSite(bangalore, frankfurt);
    Command.Builder firstBatch = TestRescues.buildRescue(bangalore.view(), frankfurt.view());
    firstBatch.getRescueOrphansBuilder().removeOrphans(1);

    frankfurt.accept(firstBatch);

    assertThat(PendingClaims.listOwn(frankfurt.view())).hasSize(1);
    assertThat(ClaimPlan.create(frankfurt.view()).ready()).isEmpty();
    TestFailovers.admitSite(bangalore, frankfurt);
    assertThat(getVisibleId(frankfurt, ASHA, "x")).isEqualTo(TestSite.formatId(3));
    assertThat(Stream.of(frankfurt, bangalore).map(site -> ClaimPlan.create(site.view())))
        .anyMatch(plan -> !plan.ready().isEmpty() || !plan.waitingByOwner().isEmpty());
  }

  private void sealBangalore() {
    frankfurt.accept(Command.newBuilder().setRetireSite("bangalore"));
  }
}
