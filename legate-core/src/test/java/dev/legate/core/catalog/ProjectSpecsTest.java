package dev.legate.core.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.TestFailovers;
import dev.legate.core.TestSite;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.JoinSites;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Project.Lifecycle;
import dev.legate.core.proto.ProjectSpec;
import dev.legate.core.proto.ProtectionRule;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.site.Incarnations;
import org.junit.jupiter.api.Test;

class ProjectSpecsTest {
  private final TestSite frankfurt = new TestSite("frankfurt");
  private final TestSite bangalore = new TestSite("bangalore");
  private final ProjectSpec.Builder sharedSpec =
      ProjectSpec.newBuilder()
          .setSites(JoinSites.newBuilder().addSites("frankfurt").addSites("bangalore"));

  @Test
  void firstRecordProtectsTheDefaultBranchAndARepeatWritesNothing() {
    assertThat(frankfurt.accept(buildCommand(1, Lifecycle.ACTIVE)).getSequence()).isEqualTo(1);

    assertThat(frankfurt.view().isProtected("refs/heads/trunk")).isTrue();
    assertThat(frankfurt.getOwner("bangalore/topic")).isEqualTo("bangalore");
    assertThat(frankfurt.accept(buildCommand(1, Lifecycle.ACTIVE)).getSequence()).isZero();
  }

  @Test
  void repeatKeepsTheRemovalOfTheDefaultBranchRule() {
    frankfurt.accept(buildCommand(1, Lifecycle.ACTIVE));
    frankfurt.accept(Command.newBuilder().setUnprotectPattern("trunk"));

    frankfurt.accept(buildCommand(2, Lifecycle.ACTIVE));

    assertThat(frankfurt.view().isProtected("refs/heads/trunk")).isFalse();
  }

  @Test
  void missingArchivedProjectIsCreatedClosedAndADeletedOneIsNotCreated() {
    frankfurt.expectRefusal(buildCommand(1, Lifecycle.DELETED), Code.PROJECT_UNKNOWN);

    frankfurt.accept(buildCommand(2, Lifecycle.ARCHIVED));

    assertThat(frankfurt.view().isClosedEverywhere()).isTrue();
  }

  @Test
  void outdatedVersionAddsItsSitesButKeepsTheLaterLifecycle() {
    frankfurt.accept(buildCommand(1, Lifecycle.ACTIVE));
    frankfurt.accept(buildCommand(3, Lifecycle.ARCHIVING));
    exchangeRecords();
    sharedSpec.getSitesBuilder().addSites("austin");

    frankfurt.accept(buildCommand(2, Lifecycle.ACTIVE));

    assertThat(frankfurt.view().findSite("austin")).isPresent();
    assertThat(frankfurt.view().isClosedEverywhere()).isTrue();
  }

  @Test
  void restoredPrimaryAppliesALowerVersion() {
    frankfurt.accept(buildCommand(3, Lifecycle.ARCHIVED));
    frankfurt.incarnation = Incarnations.FIRST;
    TestFailovers.promoteSite(frankfurt, Incarnations.FIRST);

    frankfurt.accept(buildCommand(2, Lifecycle.ACTIVE));

    assertThat(frankfurt.view().isClosed()).isFalse();
  }

  @Test
  void reopeningWaitsForAReplicaUntilItIsRetired() {
    frankfurt.accept(buildCommand(1, Lifecycle.ACTIVE));
    frankfurt.accept(buildCommand(2, Lifecycle.ARCHIVING));
    frankfurt.expectRefusal(buildCommand(3, Lifecycle.ACTIVE), Code.CONFLICT);
    JoinSites.Builder sites = sharedSpec.getSitesBuilder().setPrimary("frankfurt");
    sites.addMembersBuilder().setName("frankfurt");
    sites.addMembersBuilder().setName("bangalore").setIndex(1).setRetired(true);

    frankfurt.accept(buildCommand(3, Lifecycle.ACTIVE));

    assertThat(frankfurt.view().isClosed()).isFalse();
  }

  @Test
  void outdatedRulesetsDoNotReplaceLaterOnesExceptForALaterOwner() {
    frankfurt.accept(buildRulesetCommand(1, 7, "release/*"));

    frankfurt.accept(buildRulesetCommand(1, 6, "old/*"));
    assertThat(frankfurt.view().isProtected("refs/heads/release/1")).isTrue();
    assertThat(frankfurt.view().isProtected("refs/heads/old/1")).isFalse();

    frankfurt.accept(buildRulesetCommand(8, 2, "other/*"));
    frankfurt.accept(buildRulesetCommand(1, 9, "old/*"));
    assertThat(frankfurt.view().state().getProtectionRulesList())
        .map(ProtectionRule::getPattern)
        .containsExactly("other/*", "main", "trunk");
  }

  @Test
  void rulesetBorrowsItsNamesFromAReplicaAndReturnsThemWhenItEnds() {
    frankfurt.accept(buildCommand(1, Lifecycle.ACTIVE));
    exchangeRecords();
    frankfurt.grant("refs/heads", bangalore);
    exchangeRecords();

    frankfurt.accept(buildRulesetCommand(1, 2, "release/*"));
    assertThat(frankfurt.getOwner("release/1")).isEqualTo("bangalore");
    frankfurt.reconcileLeases(bangalore);
    assertThat(frankfurt.getOwner("release/1")).isEqualTo("frankfurt");
    assertThat(frankfurt.getOwner("topic")).isEqualTo("bangalore");

    frankfurt.accept(buildRulesetCommand(1, 3, "trunk"));
    frankfurt.reconcileLeases(bangalore);
    assertThat(frankfurt.getOwner("release/1")).isEqualTo("bangalore");
  }

  private Command.Builder buildRulesetCommand(
      long specVersion, long rulesetVersion, String pattern) {
    Command.Builder command = buildCommand(specVersion, Lifecycle.ACTIVE);
    command
        .getApplySpecBuilder()
        .getRulesetRulesBuilder()
        .setVersion(rulesetVersion)
        .addRulesBuilder()
        .setRulesetId(1)
        .setPattern(pattern);
    return command;
  }

  private void exchangeRecords() {
    frankfurt.deliverTo(bangalore);
    bangalore.deliverTo(frankfurt);
  }

  private Command.Builder buildCommand(long version, Lifecycle lifecycle) {
    Project project =
        Project.newBuilder()
            .setSpecVersion(version)
            .setLifecycle(lifecycle)
            .setDefaultBranch("trunk")
            .build();
    return Command.newBuilder()
        .setApplySpec(
            ProjectSpecs.createSpec(
                sharedSpec.build(), project, new CatalogView(frankfurt.view())));
  }
}
