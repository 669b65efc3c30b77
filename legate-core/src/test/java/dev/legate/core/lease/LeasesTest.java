package dev.legate.core.lease;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.TwoSiteFixture;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.Forwarding;
import dev.legate.core.proto.HandoffPolicy;
import dev.legate.core.proto.ProtectionRule;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.ScopeList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LeasesTest extends TwoSiteFixture {
  private static final Forwarding FROM_BANGALORE =
      Forwarding.newBuilder()
          .setSite("bangalore")
          .setHandoffPolicy(
              HandoffPolicy.newBuilder()
                  .setMode(HandoffPolicy.Mode.ADAPTIVE)
                  .setIdleMillis(10_000)
                  .setMinimumTenureMillis(100))
          .build();

  @Test
  void leavesScopeWithoutWriterWhileGrantIsInFlight() {
    frankfurt.grant("refs/heads/a", bangalore);

    frankfurt.expectRefusal(frankfurt.buildPush("a", 2), Code.NOT_OWNER);
    bangalore.expectRefusal(bangalore.buildPush("a", 2), Code.NOT_OWNER);
  }

  @Test
  void keepsExistingAndProtectedBranchesWhenAllBranchesAreGranted() {
    frankfurt.accept(frankfurt.buildPush("a", 2));
    frankfurt.accept(buildProtect("release/*"));

    frankfurt.grant("refs/heads", bangalore);

    assertThat(Stream.of("a", "main", "release/1", "b").map(frankfurt::getOwner))
        .containsExactly("frankfurt", "frankfurt", "frankfurt", "bangalore");
  }

  @Test
  void ruleForAPrefixLeavesOtherNamesGrantable() {
    frankfurt.accept(buildProtect("release-*"));
    frankfurt.grant("refs/heads", bangalore);

    assertThat(Stream.of("release-1", "releases").map(frankfurt::getOwner))
        .containsExactly("frankfurt", "bangalore");
  }

  @Test
  void refusesCreationAboveAnotherSitesRow() {
    frankfurt.grant("refs/heads/a/b", bangalore);

    assertThat(
            frankfurt
                .expectRefusal(frankfurt.buildPush("a", 2), Code.LEASE_REQUIRED)
                .getRequiredScopesList())
        .containsExactly("refs/heads/a/b");
  }

  @Test
  void refusesProtectionOfBranchCreatedJustBeforeRelease() {
    frankfurt.grant("refs/heads/a", bangalore);
    frankfurt.deliverTo(bangalore);
    frankfurt.accept(
        Command.newBuilder().setRecallScopes(ScopeList.newBuilder().addScopes("refs/heads/a")));
    bangalore.accept(bangalore.buildPush("a/b", 2));
    frankfurt.deliverTo(bangalore);
    bangalore.deliverTo(frankfurt);

    assertThat(
            frankfurt
                .expectRefusal(buildProtect("a/*"), Code.LEASE_REQUIRED)
                .getRequiredScopesList())
        .containsExactly("refs/heads/a/b");
  }

  @Test
  void protectsTopLevelNamesWithoutRecallingSiteScope() {
    frankfurt.accept(buildProtect("*"));
    frankfurt.expectRefusal(buildProtect("**"), Code.CONFLICT);

    assertThat(frankfurt.getOwner("bangalore/a")).isEqualTo("bangalore");
  }

  @Test
  void answersRetryAtNewOwnerWithFirstResult() {
    Command.Builder push = bangalore.buildPush("a", 2).setRequestId("request");
    CommandResult first = frankfurt.accept(push.clone().setForwarding(FROM_BANGALORE));
    frankfurt.deliverTo(bangalore);

    assertThat(bangalore.getOwner("a")).isEqualTo("bangalore");
    assertThat(bangalore.accept(push)).isEqualTo(first);
  }

  @Test
  void movesLeaseOnlyAfterClearMajority() {
    int commit = 2;
    for (int round = 0; round < 10; round++) {
      frankfurt.timeMillis += 200;
      frankfurt.accept(frankfurt.buildPush("a", commit++));
      frankfurt.accept(frankfurt.buildPush("a", commit++).setForwarding(FROM_BANGALORE));
    }
    int forwardCount = 0;
    for (; frankfurt.getOwner("a").equals("frankfurt") && forwardCount < 10; forwardCount++) {
      frankfurt.accept(frankfurt.buildPush("a", commit++).setForwarding(FROM_BANGALORE));
    }

    assertThat(forwardCount).isEqualTo(3);
  }

  @Test
  void movesIdleBranchUnlessPinned() {
    frankfurt.accept(frankfurt.buildPush("a", 2));
    frankfurt.accept(frankfurt.buildPush("frankfurt/a", 2));
    frankfurt.timeMillis += 10_000;

    frankfurt.accept(frankfurt.buildPush("a", 3).setForwarding(FROM_BANGALORE));
    frankfurt.accept(frankfurt.buildPush("frankfurt/a", 3).setForwarding(FROM_BANGALORE));

    assertThat(Stream.of("a", "frankfurt/a").map(frankfurt::getOwner))
        .containsExactly("bangalore", "frankfurt");
  }

  @Test
  void replacesOnlyTheExpectedRule() {
    ProtectionRule strict =
        ProtectionRule.newBuilder().setPattern("qa").setRequiredApprovals(2).build();
    ProtectionRule none = ProtectionRule.getDefaultInstance();
    frankfurt.accept(Command.newBuilder().setProtect(strict).setExpectedRule(none));

    frankfurt.expectRefusal(buildProtect("qa").setExpectedRule(none), Code.CONFLICT);
    frankfurt.accept(buildProtect("qa").setExpectedRule(strict));
  }

  @Test
  void movesLeaseThatAFastClockStamped() {
    long correctMillis = frankfurt.timeMillis;
    frankfurt.timeMillis += 86_400_000;
    frankfurt.accept(frankfurt.buildPush("a", 2));
    frankfurt.timeMillis = correctMillis + 10_000;

    frankfurt.accept(frankfurt.buildPush("a", 3).setForwarding(FROM_BANGALORE));

    assertThat(frankfurt.getOwner("a")).isEqualTo("bangalore");
  }

  private static Command.Builder buildProtect(String pattern) {
    return Command.newBuilder().setProtect(ProtectionRule.newBuilder().setPattern(pattern));
  }
}
