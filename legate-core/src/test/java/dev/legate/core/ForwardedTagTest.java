package dev.legate.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.proto.Command;
import dev.legate.core.proto.RefState;
import dev.legate.core.proto.Refusal.Code;
import org.junit.jupiter.api.Test;

class ForwardedTagTest extends TwoSiteFixture {
  private static final String TAG = "refs/tags/v1";

  @Test
  void ownerTagsABranchOnlyAtItsCurrentTip() {
    frankfurt.accept(frankfurt.buildPush("main", 2));

    assertThat(frankfurt.expectRefusal(buildTagOfMain(), Code.CONFLICT).getMessage())
        .contains("refs/heads/main is " + TestSite.formatId(2));

    frankfurt.deliverTo(bangalore);
    frankfurt.accept(buildTagOfMain());
    assertThat(frankfurt.view().refs().getObjectId(TAG)).isEqualTo(TestSite.formatId(2));
  }

  private Command.Builder buildTagOfMain() {
    RefState main = bangalore.view().refs().getState("refs/heads/main");
    Command.Builder command = Command.newBuilder().setActor(TestSite.ADMIN);
    command.getForwardingBuilder().setSite(bangalore.name);
    command
        .getPushBuilder()
        .addUpdatesBuilder()
        .setName(TAG)
        .setNewId(main.getObjectId())
        .setSourceBranch(main);
    return command;
  }
}
