package dev.legate.core.rescue;

import static dev.legate.core.TestSite.formatId;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.legate.core.ShardView;
import dev.legate.core.TestFailovers;
import dev.legate.core.TestSite;
import dev.legate.core.TwoSiteFixture;
import dev.legate.core.alias.ClaimPlan;
import dev.legate.core.proto.ApplyEarly;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.Comment;
import dev.legate.core.proto.Forwarding;
import dev.legate.core.proto.ProtectionRule;
import dev.legate.core.proto.RefHistoryEntry;
import dev.legate.core.proto.RefState;
import dev.legate.core.proto.RescueNotice;
import dev.legate.core.review.ReviewView;
import dev.legate.core.site.Incarnations;
import java.util.List;
import org.junit.jupiter.api.Test;

class RefRescueTest extends TwoSiteFixture {
  @Test
  void replaysUpdatesOfAnUnchangedBranchInOrderUnderTheirAuthor() {
    bangalore.accept(bangalore.buildPush("bangalore/a", 2));
    bangalore.accept(bangalore.buildPush("bangalore/a", 3));
    sealBangalore();

    TestRescues.rescueSite(bangalore, frankfurt);

    assertThat(frankfurt.view().refs().listHistory("refs/heads/bangalore/a", 1, 10))
        .extracting(RefHistoryEntry::getNewId, RefHistoryEntry::getUser)
        .containsExactly(tuple(formatId(2), "admin"), tuple(formatId(3), "admin"));
    assertThat(listNotices()).isEmpty();
  }

  @Test
  void replayedBranchesOfASiteReturnToItWithItsAdmission() {
    bangalore.accept(bangalore.buildPush("bangalore/kept", 2));
    bangalore.accept(bangalore.buildPush("bangalore/deleted", 3));
    bangalore.accept(bangalore.buildPush("bangalore/deleted", 0));

    TestFailovers.rejoinSite(bangalore, frankfurt);

    assertThat(List.of("bangalore/kept", "bangalore/deleted"))
        .map(bangalore::getOwner)
        .containsOnly("bangalore");
  }

  @Test
  void replayedBranchOfAFormerPrimaryReturnsToIt() {
    frankfurt.accept(frankfurt.buildPush("frankfurt/orphan", 2));
    TestFailovers.promoteSite(bangalore, Incarnations.FIRST);

    TestFailovers.rejoinSite(frankfurt, bangalore);

    assertThat(getObjectId("refs/heads/frankfurt/orphan")).isEqualTo(formatId(2));
    assertThat(frankfurt.getOwner("frankfurt/orphan")).isEqualTo("frankfurt");
  }

  @Test
  void primaryContinuesTheClaimOfAProvisionalBranch() {
    Command.Builder push = bangalore.buildPush("topic", 2);
    push.getPushBuilder().setAllowsProvisional(true);
    bangalore.accept(push);
    sealBangalore();

    TestRescues.rescueSite(bangalore, frankfurt);
    ClaimPlan.create(frankfurt.view())
        .ready()
        .forEach(alias -> frankfurt.accept(ClaimPlan.toClaim(alias, /* abandon= */ false)));

    assertThat(getObjectId("refs/heads/topic")).isEqualTo(formatId(2));
    assertThat(getObjectId("refs/heads/bangalore/topic")).isEmpty();
  }

  @Test
  void savesUpdatesOfABranchThatChangedAndChangedBack() {
    bangalore.accept(bangalore.buildPush("bangalore/a", 2));
    bangalore.deliverTo(frankfurt);
    bangalore.accept(bangalore.buildPush("bangalore/a", 3));
    sealBangalore();
    frankfurt.accept(frankfurt.buildPush("bangalore/a", 4));
    frankfurt.accept(frankfurt.buildPush("bangalore/a", 2));

    TestRescues.rescueSite(bangalore, frankfurt);

    assertThat(getObjectId("refs/heads/bangalore/a")).isEqualTo(formatId(2));
    assertThat(getObjectId("refs/rescue/bangalore/heads/bangalore/a")).isEqualTo(formatId(3));
    assertThat(listNotices())
        .extracting(RescueNotice::getUserId, RescueNotice::getRescueRef)
        .containsExactly(
            tuple(TestSite.ADMIN.getUserId(), "refs/rescue/bangalore/heads/bangalore/a"));
  }

  @Test
  void savesAllRefsOfAnAtomicPushIfOneConflicts() {
    bangalore.accept(
        bangalore
            .buildPush("bangalore/a", 2)
            .mergeFrom(bangalore.buildPush("bangalore/b", 3).build()));
    sealBangalore();
    frankfurt.accept(frankfurt.buildPush("bangalore/b/c", 4));

    TestRescues.rescueSite(bangalore, frankfurt);

    assertThat(getObjectId("refs/heads/bangalore/a")).isEmpty();
    assertThat(frankfurt.view().refs().list("refs/rescue/"))
        .map(RefState::getObjectId)
        .containsExactly(formatId(2), formatId(3));
  }

  @Test
  void savesThePushOfAnAuthorWithoutAccess() {
    bangalore.accept(bangalore.buildPush("bangalore/a", 2));
    sealBangalore();
    Command.Builder rescue = TestRescues.buildRescue(bangalore.view(), frankfurt.view());
    rescue.getRescueOrphansBuilder().getOrphansBuilder(0).setWritePermitted(false);

    frankfurt.accept(rescue);

    assertThat(getObjectId("refs/heads/bangalore/a")).isEmpty();
    assertThat(getObjectId("refs/rescue/bangalore/heads/bangalore/a")).isEqualTo(formatId(2));
  }

  @Test
  void secondRescueKeepsTheRescueRefOfTheFirst() {
    for (int commit : List.of(2, 3)) {
      TestSite lost = copyFrankfurt();
      lost.accept(lost.buildPush("main", commit));
      TestRescues.rescueSite(lost, frankfurt);
    }

    assertThat(getObjectId("refs/heads/main")).isEqualTo(formatId(1));
    assertThat(getObjectId("refs/rescue/frankfurt/heads/main")).isEqualTo(formatId(2));
    assertThat(getObjectId("refs/rescue/frankfurt/2/heads/main")).isEqualTo(formatId(3));
  }

  @Test
  void addedProtectionPrecedesEarlierPushesAndRemovedProtectionIsOnlyListed() {
    TestSite lost = copyFrankfurt();
    lost.accept(lost.buildPush("release", 2));
    lost.accept(
        Command.newBuilder()
            .setProtect(ProtectionRule.newBuilder().setPattern("release").setRequiredApprovals(2)));
    lost.accept(Command.newBuilder().setUnprotectPattern("main"));

    TestRescues.rescueSite(lost, frankfurt);

    assertThat(frankfurt.view().state().getProtectionRulesList())
        .extracting(ProtectionRule::getPattern, ProtectionRule::getRequiredApprovals)
        .containsExactly(tuple("main", 1), tuple("release", 2));
    assertThat(getObjectId("refs/heads/release")).isEmpty();
    assertThat(TestRescues.listUnappliedEdits(frankfurt.store))
        .containsExactly("removal of the rule for main");
  }

  @Test
  void ruleThatBothHistoriesChangedTakesTheStricterValues() {
    TestSite lost = copyFrankfurt();
    ProtectionRule.Builder rule = ProtectionRule.newBuilder().setPattern("main");
    lost.accept(
        Command.newBuilder()
            .setProtect(rule.clone().addRequiredStatuses("a").setAllowContributorApprovals(true)));
    frankfurt.accept(
        Command.newBuilder()
            .setProtect(rule.clone().addRequiredStatuses("b").setRequiredApprovals(2)));

    TestRescues.rescueSite(lost, frankfurt);

    assertThat(frankfurt.view().state().getProtectionRulesList())
        .containsExactly(
            rule.addRequiredStatuses("b").addRequiredStatuses("a").setRequiredApprovals(2).build());
  }

  @Test
  void numberAndIdThatAnUnnoticedRollbackIssuedTwiceAreReplaced() {
    TestSite lost = copyFrankfurt();
    int number = lost.openReview();
    lost.accept(buildComment(number, "Lost"));
    frankfurt.timeMillis += 1000;
    frankfurt.buildUpload();
    assertThat(frankfurt.openReview()).isEqualTo(number);
    frankfurt.accept(buildComment(number, "Kept"));

    TestRescues.rescueSite(lost, frankfurt);

    ReviewView view = new ReviewView(frankfurt.view());
    assertThat(view.listNumbers())
        .map(each -> view.loadBody(view.listCommentHeaders(each).getFirst()))
        .extracting(Comment::getReviewNumber, Comment::getBody)
        .containsExactly(tuple(number + 1, "Lost"), tuple(number, "Kept"));
  }

  @Test
  void recordThatOvertookItsBacklogIsNoOrphan() {
    bangalore.accept(bangalore.buildPush("bangalore/a", 2));
    bangalore.accept(bangalore.buildPush("bangalore/b", 3));
    frankfurt.accept(
        Command.newBuilder()
            .setForwarding(Forwarding.newBuilder().setSite("bangalore"))
            .setApplyEarly(
                ApplyEarly.newBuilder()
                    .addEncodedRecords(
                        bangalore
                            .buildDeliveries(frankfurt)
                            .getLast()
                            .getApplyRecord()
                            .getEncodedRecord())));
    sealBangalore();
    frankfurt.accept(frankfurt.buildPush("bangalore/b", 0));
    long position = frankfurt.view().log().state().getPosition();

    TestRescues.rescueSite(bangalore, frankfurt);

    assertThat(frankfurt.view().log().state().getPosition()).isEqualTo(position + 1);
    assertThat(frankfurt.view().refs().list("refs/"))
        .map(RefState::getName)
        .containsExactly("refs/heads/bangalore/a", "refs/heads/main");
  }

  private static Command.Builder buildComment(int number, String body) {
    Command.Builder comment = Command.newBuilder().setActor(TestSite.ADMIN);
    comment.getReviewBuilder().setNumber(number).getPublishBuilder().setBody(body);
    return comment;
  }

  private void sealBangalore() {
    frankfurt.accept(Command.newBuilder().setRetireSite("bangalore"));
  }

  /** Returns the disks of a primary that goes on writing beside {@code frankfurt}. */
  private TestSite copyFrankfurt() {
    TestSite lost = new TestSite(frankfurt.name);
    lost.store = frankfurt.store.copy();
    return lost;
  }

  private String getObjectId(String name) {
    return frankfurt.view().refs().getObjectId(name);
  }

  private List<RescueNotice> listNotices() {
    return new ShardView(frankfurt.store).listQueuedRescueNotices(100);
  }
}
