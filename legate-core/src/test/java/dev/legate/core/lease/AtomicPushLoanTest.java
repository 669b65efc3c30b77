package dev.legate.core.lease;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.TestSite;
import dev.legate.core.TwoSiteFixture;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.Refusal;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.ScopeList;
import dev.legate.core.routing.Routing;
import dev.legate.core.routing.RoutingStep;
import java.util.List;
import org.junit.jupiter.api.Test;

class AtomicPushLoanTest extends TwoSiteFixture implements Routing.Environment {
  private static final String PREFIX = "refs/heads/team";
  private static final String NAME = "refs/heads/team/x";

  private final Command.Builder push = frankfurt.buildPush("main", 2);

  AtomicPushLoanTest() {
    frankfurt.grant(PREFIX, bangalore);
    push.getPushBuilder().setAtomic(true).mergeFrom(frankfurt.buildPush("team/x", 2).getPush());
  }

  @Test
  void borrowsNothingForAnOutdatedOldId() {
    push.getPushBuilder().getUpdatesBuilder(1).setOldId(TestSite.formatId(9));

    frankfurt.expectRefusal(push, Code.CONFLICT);
  }

  @Test
  void borrowsNothingForAForbiddenUpdate() {
    push.getPushBuilder().getUpdatesBuilder(0).setFastForward(false);

    frankfurt.expectRefusal(push, Code.FORBIDDEN);
  }

  @Test
  void createdBranchGoesToTheLenderAndStaysThere() {
    borrowLeases();
    frankfurt.accept(push);
    movePrefixToPrimary();
    frankfurt.reconcileLeases(bangalore);

    assertThat(bangalore.getOwner("team/x")).isEqualTo("bangalore");
  }

  @Test
  void unusedNameLosesItsRowAtTheLender() {
    borrowLeases();
    frankfurt.reconcileLeases(bangalore);

    assertThat(frankfurt.view().leases().findRow(NAME)).isEmpty();
    assertThat(bangalore.getOwner("team/x")).isEqualTo("bangalore");
  }

  @Test
  void unusedNameFollowsAPrefixThatMovedDuringTheLoan() {
    borrowLeases();
    movePrefixToPrimary();
    frankfurt.reconcileLeases(bangalore);

    assertThat(bangalore.view().leases().findRow(NAME)).isEmpty();
    assertThat(bangalore.getOwner("team/x")).isEqualTo("frankfurt");
  }

  @Test
  void refusesACommandWhoseDelegationCheckSawADeletedRow() {
    borrowLeases();
    frankfurt.reconcileLeases(bangalore);
    Command.Builder creation = bangalore.buildPush("team/x", 3).setDelegationVersion(1);

    assertThat(bangalore.expectRefusal(creation, Code.LEASE_REQUIRED))
        .matches(Delegations::isOutdated);
    bangalore.accept(creation.setDeletedLeaseCount(1));
  }

  @Test
  void refusesAfterALostRaceOnlyOnceTheLoanHasReturned() {
    bangalore.accept(frankfurt.buildDeliveries(bangalore).getFirst());
    bangalore.accept(bangalore.buildPush("team/x", 3));
    RoutingStep step = new Routing(this, push.build()).executeCommand();
    step = completeStep(step, frankfurt.apply(push));
    borrowLeases();
    step = completeStep(step, CommandResult.getDefaultInstance());
    CommandResult conflict = frankfurt.apply(push);
    step = completeStep(step, conflict);
    CommandResult disconnected =
        CommandResult.newBuilder()
            .setRefusal(Refusal.newBuilder().setCode(Code.SITE_DISCONNECTED))
            .build();

    assertThat(((RoutingStep.Perform) step).action())
        .isEqualTo(new RoutingStep.ReturnLeases(List.of(NAME)));
    assertThat(completeStep(step, disconnected)).isInstanceOf(RoutingStep.Unknown.class);
    assertThat(completeStep(step, CommandResult.getDefaultInstance()))
        .isEqualTo(new RoutingStep.Answer(conflict));
  }

  @Test
  void neverBorrowsABranchUnderItsOwnersName() {
    frankfurt.deliverTo(bangalore);

    for (TestSite site : List.of(frankfurt, bangalore)) {
      for (String other : List.of("main", "frankfurt/x")) {
        assertThat(
                site.expectRefusal(buildAtomicPush("bangalore/x", other), Code.CONFLICT)
                    .getMessage())
            .contains("bangalore/x", "--atomic");
      }
    }
    frankfurt.expectRefusal(buildAtomicPush("bangalore/x", "topic"), Code.NOT_OWNER);
    bangalore.expectRefusal(buildAtomicPush("frankfurt/x", "team/x"), Code.NOT_OWNER);
    Command.Builder forwarded = buildAtomicPush("bangalore/x", "topic");
    forwarded.getForwardingBuilder().setSite(frankfurt.name);
    assertThat(bangalore.expectRefusal(forwarded, Code.LEASE_REQUIRED).getRequiredScopesList())
        .containsExactly("refs/heads/topic");
  }

  @Test
  void replacesABorrowedBranchWithItsParentName() {
    frankfurt.grant("refs/heads/topic/wip", bangalore);
    frankfurt.deliverTo(bangalore);
    bangalore.accept(bangalore.buildPush("topic/wip", 2));
    bangalore.deliverTo(frankfurt);
    Command.Builder rename = frankfurt.buildPush("topic/wip", 0);
    rename.getPushBuilder().setAtomic(true).mergeFrom(frankfurt.buildPush("topic", 2).getPush());
    recallScopes(frankfurt.expectRefusal(rename, Code.LEASE_REQUIRED).getRequiredScopesList());

    frankfurt.accept(rename);
    frankfurt.deliverTo(bangalore);

    assertThat(bangalore.getOwner("topic/wip")).isEqualTo("bangalore");
    bangalore.expectRefusal(bangalore.buildPush("topic/wip", 3), Code.ALREADY_EXISTS);
  }

  private Command.Builder buildAtomicPush(String first, String second) {
    Command.Builder command = frankfurt.buildPush(first, 2);
    command.getPushBuilder().setAtomic(true).mergeFrom(frankfurt.buildPush(second, 2).getPush());
    return command;
  }

  @Override
  public String getSite() {
    return frankfurt.name;
  }

  @Override
  public String createAttemptId() {
    return "attempt";
  }

  @Override
  public List<String> listUnreachablePeers() {
    return List.of();
  }

  private static RoutingStep completeStep(RoutingStep step, CommandResult result) {
    return ((RoutingStep.Perform) step).next().apply(result);
  }

  private void borrowLeases() {
    recallScopes(frankfurt.expectRefusal(push, Code.LEASE_REQUIRED).getRequiredScopesList());
  }

  private void movePrefixToPrimary() {
    recallScopes(List.of(PREFIX));
    frankfurt.grant(PREFIX, frankfurt);
  }

  private void recallScopes(List<String> scopes) {
    frankfurt.accept(
        Command.newBuilder().setRecallScopes(ScopeList.newBuilder().addAllScopes(scopes)));
    frankfurt.deliverTo(bangalore);
    bangalore.deliverTo(frankfurt);
  }
}
