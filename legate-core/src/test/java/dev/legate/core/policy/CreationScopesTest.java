package dev.legate.core.policy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.TestFailovers;
import dev.legate.core.TestSite;
import dev.legate.core.TwoSiteFixture;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.Forwarding;
import dev.legate.core.proto.Lease;
import dev.legate.core.proto.LeasePin;
import dev.legate.core.proto.ScopeList;
import dev.legate.core.site.Incarnations;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CreationScopesTest extends TwoSiteFixture {
  @Test
  void newNamesMoveAfterThreeCreationsAndExistingBranchesStay() {
    createBranches(frankfurt, "old");
    createBranches(bangalore, "fix-1", "fix-2");
    assertThat(bangalore.getOwner("fix-3")).isEqualTo("frankfurt");

    createBranches(bangalore, "fix-3");

    assertThat(bangalore.getOwner("fix-4")).isEqualTo("bangalore");
    assertThat(bangalore.getOwner("old")).isEqualTo("frankfurt");
    assertThat(bangalore.getOwner("main")).isEqualTo("frankfurt");
  }

  @Test
  void eachSiteKeepsThePrefixThatItUses() {
    createBranches(frankfurt, "hotfix/1", "hotfix/2", "hotfix/3");
    createBranches(bangalore, "a", "b", "c", "d", "e", "f");

    assertThat(bangalore.getOwner("g")).isEqualTo("bangalore");
    assertThat(bangalore.getOwner("hotfix/4")).isEqualTo("frankfurt");
  }

  @Test
  void evenlySharedPrefixDoesNotMove() {
    for (int i = 0; i < 10; i++) {
      createBranches(bangalore, "remote-" + i);
      createBranches(frankfurt, "central-" + i);
    }

    assertThat(frankfurt.view().leases().findRow("refs/heads")).isEmpty();
  }

  @Test
  void pinnedPrefixDoesNotMove() {
    frankfurt.accept(
        Command.newBuilder()
            .setPinLease(LeasePin.newBuilder().setScope("refs/heads").setSite("frankfurt")));

    createBranches(bangalore, "feature/1", "feature/2", "feature/3");

    assertThat(bangalore.getOwner("feature/4")).isEqualTo("frankfurt");
  }

  @Test
  void onlySiteThatWritesGetsAllNewNames() {
    for (int i = 0; i < 10; i++) {
      assertThat(bangalore.getOwner("fix-login")).isEqualTo("frankfurt");
      createBranches(bangalore, "bangalore/topic-" + i);
    }

    assertThat(bangalore.getOwner("fix-login")).isEqualTo("bangalore");
  }

  @Test
  void eachSiteKeepsTheTicketKeyThatItUses() {
    for (int i = 0; i < 3; i++) {
      createBranches(bangalore, "PAY-%d-x".formatted(i), "feature/PAY-" + i, "ar_" + i);
      createBranches(frankfurt, "WEB-%d-x".formatted(i), "feature/WEB-" + i, "jm_" + i);
    }

    assertThat(Stream.of("PAY-9", "feature/PAY-9/x", "ar_x").map(bangalore::getOwner))
        .containsOnly("bangalore");
    assertThat(
            Stream.of("WEB-9", "feature/WEB-9", "jm_x", "PAY", "PAYMENT-1")
                .map(bangalore::getOwner))
        .containsOnly("frankfurt");
  }

  @Test
  void administratorsGrantOutweighsEarlierCreations() {
    createBranches(bangalore, "feature/1", "feature/2", "feature/3");
    grantScope(
        Command.newBuilder()
            .setActor(TestSite.ADMIN)
            .setGrantLease(Lease.newBuilder().setScope("refs/heads/feature").setSite("frankfurt")));

    createBranches(bangalore, "feature/4");

    assertThat(bangalore.getOwner("feature/5")).isEqualTo("frankfurt");
  }

  @Test
  void prefixBelowAPinStaysWithItsSiteWhenThePrimaryRoleMoves() {
    pinPersonalScopeToBangalore();
    TestFailovers.promoteSite(bangalore, Incarnations.FIRST);
    TestFailovers.rejoinSite(frankfurt, bangalore);

    createBranchesAtPrimary(bangalore, "asha/fix-1", "asha/fix-2", "asha/fix-3");
    bangalore.deliverTo(frankfurt);
    TestFailovers.promoteSite(frankfurt, frankfurt.incarnation + 1);
    TestFailovers.rejoinSite(bangalore, frankfurt);

    assertThat(bangalore.getOwner("asha/fix-4")).isEqualTo("bangalore");
  }

  @Test
  void prefixBelowThePinOfASealedSiteReturnsWithThatSite() {
    pinPersonalScopeToBangalore();
    TestFailovers.sealSite(bangalore, frankfurt);

    createBranchesAtPrimary(frankfurt, "asha/fix-1", "asha/fix-2", "asha/fix-3");
    TestFailovers.admitSite(bangalore, frankfurt);

    assertThat(bangalore.getOwner("asha/fix-4")).isEqualTo("bangalore");
  }

  private void pinPersonalScopeToBangalore() {
    frankfurt.accept(
        Command.newBuilder()
            .setPinLease(
                LeasePin.newBuilder()
                    .setScope("refs/heads/asha")
                    .setSite("bangalore")
                    .setAutomatic(true)));
    frankfurt.reconcileLeases(bangalore);
  }

  private static void createBranchesAtPrimary(TestSite primary, String... names) {
    for (String name : names) {
      primary.accept(primary.buildPush(name, 2));
      primary.accept(
          Command.newBuilder().setLocalWrite(new ActivityAnalysis(primary.view()).toLocalWrite()));
      ActivityAnalysis.planScopeMoves(primary.view())
          .forEach(move -> primary.accept(Command.newBuilder().setGrantLease(move)));
    }
  }

  private void grantScope(Command.Builder grant) {
    frankfurt.accept(
        Command.newBuilder()
            .setRecallScopes(ScopeList.newBuilder().addScopes(grant.getGrantLease().getScope())));
    frankfurt.deliverTo(bangalore);
    bangalore.deliverTo(frankfurt);
    frankfurt.accept(grant);
  }

  private void createBranches(TestSite writer, String... names) {
    for (String name : names) {
      TestSite owner = writer.getOwner(name).equals(frankfurt.name) ? frankfurt : bangalore;
      owner.accept(
          owner.buildPush(name, 2).setForwarding(Forwarding.newBuilder().setSite(writer.name)));
      bangalore.deliverTo(frankfurt);
      ActivityAnalysis analysis = new ActivityAnalysis(frankfurt.view());
      frankfurt.accept(Command.newBuilder().setLocalWrite(analysis.toLocalWrite()));
      for (Lease move : ActivityAnalysis.planScopeMoves(frankfurt.view())) {
        grantScope(Command.newBuilder().setGrantLease(move));
      }
      frankfurt.deliverTo(bangalore);
    }
  }
}
