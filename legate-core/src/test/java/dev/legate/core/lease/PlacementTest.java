package dev.legate.core.lease;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.TestSite;
import dev.legate.core.TwoSiteFixture;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.Lease;
import dev.legate.core.proto.LeasePin;
import dev.legate.core.proto.ProtectionRule;
import dev.legate.core.proto.ScopeList;
import org.junit.jupiter.api.Test;

class PlacementTest extends TwoSiteFixture {
  private static final String SCOPE = "refs/heads/asha";

  @Test
  void recalledScopeReturnsUnlessAGrantFollows() {
    frankfurt.grant(SCOPE, bangalore);
    recallScope();
    assertThat(reconcileAndGetOwner()).isEqualTo("bangalore");

    recallScope();
    frankfurt.grant(SCOPE, frankfurt);
    assertThat(reconcileAndGetOwner()).isEqualTo("frankfurt");
  }

  @Test
  void scopeReturnsWhenItsProtectionRuleIsDeleted() {
    frankfurt.grant(SCOPE, bangalore);
    recallScope();
    frankfurt.accept(Command.newBuilder().setProtect(ProtectionRule.newBuilder().setPattern("*")));
    assertThat(reconcileAndGetOwner()).isEqualTo("frankfurt");

    frankfurt.accept(Command.newBuilder().setUnprotectPattern("*"));
    assertThat(reconcileAndGetOwner()).isEqualTo("bangalore");
  }

  @Test
  void pinMovesItsScopeAndFollowsOnlyAnAdministratorsGrant() {
    frankfurt.accept(
        Command.newBuilder()
            .setPinLease(LeasePin.newBuilder().setScope(SCOPE).setSite("bangalore")));
    assertThat(reconcileAndGetOwner()).isEqualTo("bangalore");

    recallScope();
    frankfurt.grant(SCOPE, frankfurt);
    assertThat(reconcileAndGetOwner()).isEqualTo("bangalore");

    recallScope();
    frankfurt.accept(
        Command.newBuilder()
            .setActor(TestSite.ADMIN)
            .setGrantLease(Lease.newBuilder().setScope(SCOPE).setSite("frankfurt")));
    assertThat(reconcileAndGetOwner()).isEqualTo("frankfurt");
  }

  private void recallScope() {
    frankfurt.accept(Command.newBuilder().setRecallScopes(ScopeList.newBuilder().addScopes(SCOPE)));
    frankfurt.deliverTo(bangalore);
    bangalore.deliverTo(frankfurt);
  }

  private String reconcileAndGetOwner() {
    frankfurt.reconcileLeases(bangalore);
    return bangalore.getOwner("asha/topic");
  }
}
