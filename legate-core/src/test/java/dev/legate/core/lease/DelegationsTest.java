package dev.legate.core.lease;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.TwoSiteFixture;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.Delegation;
import dev.legate.core.proto.DelegationList;
import dev.legate.core.proto.LeasePin;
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
}
