package dev.legate.core.rescue;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.TestFailovers;
import dev.legate.core.TestSite;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.ProtectionRule;
import dev.legate.core.site.Incarnations;
import dev.legate.testsupport.ExpectedFailure;
import org.junit.jupiter.api.Test;

class RemovedRuleRescueTest {
  @Test
  @ExpectedFailure(
      journal = "bugs/rescue-from-rows-drops-ruleset.md",
      message = "protected patterns.*not to contain.*release")
  void rescueFromRowsKeepsARuleRemoved() {
    TestSite lost = new TestSite("frankfurt");
    TestSite kept = new TestSite("bangalore");
    TestSite.createProject(lost, kept);
    lost.accept(
        Command.newBuilder()
            .setActor(TestSite.ADMIN)
            .setProtect(ProtectionRule.newBuilder().setPattern("release")));
    lost.deliverTo(kept);
    lost.accept(lost.buildPush("topic", 2));
    TestFailovers.promoteSite(kept, Incarnations.FIRST);
    kept.accept(Command.newBuilder().setActor(TestSite.ADMIN).setUnprotectPattern("release"));
    TestRescues.dropLog(lost.store, TestSite.PROJECT_ID);

    TestRescues.rescueSite(lost, kept);

    assertThat(kept.view().state().getProtectionRulesList())
        .map(ProtectionRule::getPattern)
        .as("protected patterns")
        .doesNotContain("release");
  }
}
