package dev.legate.core.site;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.TestSite;
import dev.legate.core.TwoSiteFixture;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.HandOver;
import dev.legate.core.proto.JoinSites;
import dev.legate.core.proto.Lease;
import dev.legate.core.proto.LeasePin;
import dev.legate.core.proto.ProtectionRule;
import dev.legate.core.proto.SubscriptionMode;
import dev.legate.core.proto.Term;
import dev.legate.core.proto.UpdateSubscriber;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What happens to the leases of Austin between its closing record and its next admission. */
class AbsentSiteLeasesTest extends TwoSiteFixture {
  private static final String SCOPE = "refs/heads/team";

  private final TestSite austin = new TestSite("austin");

  @BeforeEach
  void addAustinWithAScope() {
    frankfurt.accept(
        Command.newBuilder()
            .setJoinSites(
                JoinSites.newBuilder().addAllSites(List.of("frankfurt", "bangalore", "austin"))));
    frankfurt.grant(SCOPE, austin);
    frankfurt.deliverTo(bangalore);
    frankfurt.deliverTo(austin);
  }

  @Test
  void switchoverLeavesItsBranchesWithTheRole() {
    austin.accept(austin.buildPush("austin/before", 2));
    austin.accept(austin.buildPush("team/before", 3));
    leaveProject();
    frankfurt.accept(frankfurt.buildPush("austin/meanwhile", 4));
    frankfurt.accept(frankfurt.buildPush("topic", 5));

    Term term =
        Terms.createNext(
            frankfurt.view().getTerm(), frankfurt.view().findSite("bangalore").orElseThrow());
    frankfurt.accept(Command.newBuilder().setHandOver(HandOver.newBuilder().setTerm(term)));
    frankfurt.deliverTo(bangalore);
    bangalore.accept(buildAdmission());

    assertThat(List.of("austin/before", "team/before", "austin/meanwhile", "topic"))
        .map(bangalore::getOwner)
        .containsExactly("austin", "austin", "austin", "frankfurt");
  }

  @Test
  void recallOutlastsTheAdmissionAndMovesThePin() {
    frankfurt.accept(buildPin("austin"));
    leaveProject();

    frankfurt.accept(
        Command.newBuilder()
            .setActor(TestSite.ADMIN)
            .setGrantLease(Lease.newBuilder().setScope(SCOPE).setSite("frankfurt")));
    admitAustin();

    assertThat(frankfurt.getOwner("team/topic")).isEqualTo("frankfurt");
  }

  @Test
  void removedPinStaysRemoved() {
    frankfurt.accept(buildPin("austin"));
    leaveProject();

    frankfurt.accept(buildPin(""));
    admitAustin();

    assertThat(frankfurt.view().leases().findPin(SCOPE)).isEmpty();
  }

  @Test
  void scopeReturnsIfItsProtectionEndsBeforeTheAdmission() {
    frankfurt.deliverTo(austin);
    austin.accept(Command.newBuilder().setReleaseScope(SCOPE));
    austin.deliverTo(frankfurt);
    protectScope();
    leaveProject();

    unprotectScope();
    frankfurt.reconcileLeases(bangalore);
    assertThat(frankfurt.view().leases().findLoan(SCOPE)).isEmpty();
    assertThat(frankfurt.getOwner("team/topic")).isEqualTo("frankfurt");
    admitAustin();

    assertThat(frankfurt.getOwner("team/topic")).isEqualTo("austin");
  }

  @Test
  void scopeReturnsIfItsProtectionEndsAfterTheAdmission() {
    leaveProject();
    protectScope();
    admitAustin();
    assertThat(frankfurt.getOwner("team/topic")).isEqualTo("frankfurt");

    unprotectScope();
    frankfurt.reconcileLeases(austin);

    assertThat(frankfurt.getOwner("team/topic")).isEqualTo("austin");
  }

  @Test
  void branchThatIsOnLoanAtTheAdmissionReturnsToAustin() {
    austin.accept(austin.buildPush("austin/topic", 2));
    leaveProject();
    frankfurt.accept(
        Command.newBuilder()
            .setLendLease(
                Lease.newBuilder().setScope("refs/heads/austin/topic").setSite("bangalore")));

    frankfurt.accept(buildAdmission());
    frankfurt.reconcileLeases(bangalore);

    assertThat(frankfurt.getOwner("austin/topic")).isEqualTo("austin");
  }

  @Test
  void firstAdmissionFetchesTheBranchesUnderTheSitesName() {
    frankfurt.grant("refs/heads/lima/topic", bangalore);
    frankfurt.deliverTo(bangalore);
    bangalore.accept(bangalore.buildPush("lima/topic", 2));
    bangalore.deliverTo(frankfurt);
    Command.Builder subscription = buildAdmission();
    subscription
        .getUpdateSubscriberBuilder()
        .clearApplied()
        .getSiteBuilder()
        .setName("lima")
        .setIndex(3);

    frankfurt.accept(subscription);
    frankfurt.accept(subscription);
    frankfurt.reconcileLeases(bangalore);

    assertThat(frankfurt.getOwner("lima/topic")).isEqualTo("lima");
  }

  private void leaveProject() {
    frankfurt.deliverTo(austin);
    austin.accept(Command.newBuilder().setLeaveProject(true));
    austin.deliverTo(frankfurt);
    frankfurt.deliverTo(austin);
  }

  private void admitAustin() {
    frankfurt.accept(buildAdmission());
    frankfurt.reconcileLeases(austin);
  }

  private void protectScope() {
    frankfurt.accept(
        Command.newBuilder().setProtect(ProtectionRule.newBuilder().setPattern("team/*")));
  }

  private void unprotectScope() {
    frankfurt.accept(Command.newBuilder().setUnprotectPattern("team/*"));
  }

  private static Command.Builder buildPin(String site) {
    return Command.newBuilder().setPinLease(LeasePin.newBuilder().setScope(SCOPE).setSite(site));
  }

  private Command.Builder buildAdmission() {
    UpdateSubscriber.Builder update =
        UpdateSubscriber.newBuilder().setApplied(austin.view().log().getApplied()).setAdopted(true);
    update
        .getSiteBuilder()
        .setName("austin")
        .setIndex(2)
        .setSubscriptionMode(SubscriptionMode.READ_WRITE);
    return Command.newBuilder().setUpdateSubscriber(update);
  }
}
