package dev.legate.core.site;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.TestFailovers;
import dev.legate.core.TestSite;
import dev.legate.core.TwoSiteFixture;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.EraseCopy;
import dev.legate.core.proto.LogState;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.SubscriptionMode;
import dev.legate.core.proto.Term;
import dev.legate.core.proto.UpdateSubscriber;
import dev.legate.core.proto.VersionVector;
import org.junit.jupiter.api.Test;

class SubscribersTest extends TwoSiteFixture {
  private static final String BRANCH = "bangalore/topic";

  @Test
  void leavingSiteIsAWriterUntilThePrimaryHasItsClosingRecord() {
    bangalore.accept(bangalore.buildPush(BRANCH, 1));
    bangalore.expectRefusal(buildErasure(), Code.CONFLICT);

    bangalore.accept(Command.newBuilder().setLeaveProject(true));

    assertThat(bangalore.expectRefusal(bangalore.buildPush(BRANCH, 2), Code.NOT_OWNER).getOwner())
        .isEqualTo("frankfurt");
    bangalore.expectRefusal(buildErasure(), Code.CONFLICT);
    assertThat(frankfurt.view().listWriters()).contains("bangalore");

    bangalore.deliverTo(frankfurt);

    assertThat(frankfurt.view().listWriters()).containsExactly("frankfurt");
    assertThat(frankfurt.view().listStoringSites()).contains("bangalore");
    frankfurt.accept(frankfurt.buildPush(BRANCH, 2));
  }

  @Test
  void erasedCopyRefusesRecordsAndIgnoresItsFormerMembership() {
    bangalore.accept(bangalore.buildPush(BRANCH, 1));
    unsubscribe();
    assertThat(frankfurt.view().log().state().getOutboxesMap()).isEmpty();
    bangalore.expectRefusal(frankfurt.buildDeliveries(bangalore).getFirst(), Code.UNAVAILABLE);

    bangalore.accept(Command.newBuilder().setAdoptHistory(VersionVector.getDefaultInstance()));
    frankfurt.accept(buildUpdate(SubscriptionMode.READ_WRITE));
    for (Command.Builder delivery : frankfurt.buildDeliveries(bangalore)) {
      bangalore.accept(delivery);
      assertThat(bangalore.view().isServed()).isFalse();
    }
    frankfurt.accept(buildUpdate(SubscriptionMode.READ_WRITE));
    frankfurt.deliverTo(bangalore);

    bangalore.accept(bangalore.buildPush(BRANCH, 2));
    bangalore.deliverTo(frankfurt);
    assertThat(frankfurt.view().refs().getState("refs/heads/" + BRANCH).getVersion()).isEqualTo(2);
  }

  @Test
  void delayedReportOfAnErasureDoesNotEndALaterMembership() {
    unsubscribe();
    Command.Builder delayedReport = buildUpdate(SubscriptionMode.UNSUBSCRIBED);
    bangalore.accept(Command.newBuilder().setAdoptHistory(VersionVector.getDefaultInstance()));
    frankfurt.accept(buildUpdate(SubscriptionMode.READ_WRITE));
    frankfurt.accept(buildUpdate(SubscriptionMode.READ_WRITE));

    frankfurt.accept(delayedReport);

    assertThat(frankfurt.view().listWriters()).contains("bangalore");
  }

  @Test
  void fencedCopyStaysUntilTheCandidateHasPromotedTheProject() {
    bangalore.accept(Command.newBuilder().setLeaveProject(true));
    bangalore.deliverTo(frankfurt);
    frankfurt.deliverTo(bangalore);
    Term term = TestFailovers.createTerm(new TestSite("austin"), Incarnations.FIRST);

    bangalore.accept(TestFailovers.buildFence(term));

    bangalore.expectRefusal(buildErasure(), Code.CONFLICT);
    bangalore.accept(Command.newBuilder().setEraseCopy(EraseCopy.newBuilder().setTerm(term)));
  }

  private void unsubscribe() {
    bangalore.accept(Command.newBuilder().setLeaveProject(true));
    bangalore.deliverTo(frankfurt);
    frankfurt.deliverTo(bangalore);
    bangalore.accept(buildErasure());
    frankfurt.accept(buildUpdate(SubscriptionMode.UNSUBSCRIBED));
  }

  private Command.Builder buildErasure() {
    return Command.newBuilder()
        .setEraseCopy(EraseCopy.newBuilder().setTerm(frankfurt.view().getTerm()));
  }

  /** Returns the primary's command for a report that Bangalore makes now. */
  private Command.Builder buildUpdate(SubscriptionMode mode) {
    LogState log = bangalore.view().log().state();
    UpdateSubscriber.Builder update =
        UpdateSubscriber.newBuilder()
            .setMinMembershipId(log.getMinMembershipId())
            .setApplied(log.getApplied())
            .setAdopted(bangalore.view().log().isAdopted(bangalore.incarnation));
    update.getSiteBuilder().setName("bangalore").setIndex(1).setSubscriptionMode(mode);
    return Command.newBuilder().setUpdateSubscriber(update);
  }
}
