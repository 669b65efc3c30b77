package dev.legate.core.lease;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.ProjectView;
import dev.legate.core.ShardStateMachine;
import dev.legate.core.TestSite;
import dev.legate.core.TwoSiteFixture;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.MemoryStore;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.Delegation;
import dev.legate.core.proto.DelegationList;
import dev.legate.core.proto.LeasePin;
import dev.legate.core.proto.ProtectionRule;
import dev.legate.core.proto.Refusal.Code;
import java.util.List;
import org.junit.jupiter.api.Test;

class DelegationsTest extends TwoSiteFixture {
  @Test
  void fenceRefusesACommandThatWasCheckedBeforeTheTransfer() {
    frankfurt.accept(Command.newBuilder().setFenceDelegations(5));
    frankfurt.accept(Command.newBuilder().setFenceDelegations(3));

    assertThat(
            frankfurt.apply(frankfurt.buildPush("ravi/x", 2).setDelegationVersion(4)).getRefusal())
        .matches(Delegations::isOutdated);
    frankfurt.accept(frankfurt.buildPush("ravi/x", 2).setDelegationVersion(5));
  }

  @Test
  void administratorsPinOutweighsADelegation() {
    frankfurt.accept(
        Command.newBuilder()
            .setPinLease(LeasePin.newBuilder().setScope("refs/heads").setSite("frankfurt")));
    frankfurt.deliverTo(bangalore);

    bangalore.accept(
        Command.newBuilder()
            .setClaimScopes(
                DelegationList.newBuilder()
                    .addDelegations(
                        Delegation.newBuilder().setScope("refs/heads/ravi").setSite("bangalore"))));

    assertThat(bangalore.getOwner("ravi/x")).isEqualTo("frankfurt");
  }

  @Test
  void mergeQueueNeedsTheClaimOfItsBranches() {
    assertThat(listUnclaimedScopes("refs/heads/gh-*", buildQueueRule()))
        .containsExactly("refs/heads/gh-*");
  }

  @Test
  void queueBranchNeedsItsClaimEvenWithoutAQueue() {
    Command.Builder command = Command.newBuilder();
    command
        .getReviewBuilder()
        .getReplaceQueueEntryBuilder()
        .getNextBuilder()
        .setNumber(1)
        .setTargetBranch("main")
        .setBaseId(TestSite.formatId(1))
        .setCommitId(TestSite.formatId(2));

    assertThat(DelegationView.isRelevant(command)).isTrue();
    assertThat(listUnclaimedScopes("refs/heads/gh-*", command)).containsExactly("refs/heads/gh-*");
  }

  @Test
  void defaultBranchNeedsTheClaimOfItsName() {
    assertThat(
            listUnclaimedScopes(
                "refs/heads/release", Command.newBuilder().setProtectDefaultBranch("release/1.0")))
        .containsExactly("refs/heads/release");
  }

  @Test
  void acceptsReservationThatFormat4WroteConcurrentlyWithAClaim() {
    WriteBuffer buffer = new WriteBuffer(frankfurt.store);
    Command rule = buildQueueRule().setProjectId(TestSite.PROJECT_ID).setFormatVersion(4).build();
    assertThat(new ShardStateMachine("frankfurt", 1).apply(buffer, rule).records()).hasSize(1);
    buffer.writeTo(frankfurt.store);
    claimAtBangalore("refs/heads/gh-*");
    bangalore.accept(bangalore.buildPush("gh-notes", 2));

    frankfurt.reconcileLeases(bangalore);

    assertThat(bangalore.view().leases().listRowsBelow("refs/heads"))
        .isEqualTo(frankfurt.view().leases().listRowsBelow("refs/heads"));
    assertThat(bangalore.getOwner("gh-readonly-queue/main/pr-1")).isEqualTo("frankfurt");
    assertThat(frankfurt.getOwner("gh-notes")).isEqualTo("bangalore");
  }

  @Test
  void stopsAtReservationOfTheCurrentFormatThatLacksAClaim() {
    frankfurt.accept(buildQueueRule());
    claimAtBangalore("refs/heads/gh-*");

    bangalore.expectRefusal(frankfurt.buildDeliveries(bangalore).getFirst(), Code.STREAM_FAULT);
  }

  @Test
  void delegateWritesAPinnedScopeInACutAndReturnsItAfterwards() {
    frankfurt.accept(
        Command.newBuilder()
            .setPinLease(LeasePin.newBuilder().setScope("refs/heads").setSite("frankfurt")));
    frankfurt.reconcileLeases(bangalore);
    Command.Builder claim = Command.newBuilder().setDisconnected(true);
    claim
        .getClaimScopesBuilder()
        .addDelegationsBuilder()
        .setScope("refs/heads/PAY-*")
        .setSite("bangalore");

    bangalore.accept(claim);
    bangalore.accept(bangalore.buildPush("PAY-9", 2));
    bangalore.accept(bangalore.buildPush("PAY-9", 3));
    bangalore.accept(bangalore.buildPush("PAY-10", 3));
    frankfurt.reconcileLeases(bangalore);

    assertThat(List.of("PAY-9", "PAY-10", "PAY-11"))
        .map(bangalore::getOwner)
        .containsOnly("frankfurt");
  }

  private static Command.Builder buildQueueRule() {
    return Command.newBuilder()
        .setProtect(ProtectionRule.newBuilder().setPattern("main").setMergeQueue(true));
  }

  private static Delegation delegateToBangalore(String scope) {
    return Delegation.newBuilder().setScope(scope).setSite("bangalore").build();
  }

  private void claimAtBangalore(String scope) {
    bangalore.accept(
        Command.newBuilder()
            .setClaimScopes(
                DelegationList.newBuilder().addDelegations(delegateToBangalore(scope))));
  }

  private List<String> listUnclaimedScopes(String delegatedScope, Command.Builder command) {
    MutableTables catalog =
        new MutableTables(new WriteBuffer(new MemoryStore()), ProjectView.CATALOG_ID);
    catalog.put(
        DelegationView.ENTRIES, Key.of(delegatedScope), delegateToBangalore(delegatedScope));
    return new DelegationView(catalog)
        .listUnclaimed(frankfurt.view(), command).stream().map(Delegation::getScope).toList();
  }
}
