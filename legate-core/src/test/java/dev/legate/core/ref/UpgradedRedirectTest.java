package dev.legate.core.ref;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.legate.core.LocalEntries;
import dev.legate.core.TwoSiteFixture;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.RefState;
import org.junit.jupiter.api.Test;

/** Redirects that format 4 stored, without the version of their ref. */
class UpgradedRedirectTest extends TwoSiteFixture {
  private static final Actor PUSHER = Actor.newBuilder().setUserId(77).setLogin("pusher").build();

  @Test
  void redirectToAReusedNameKeepsGuardingTheRequestedName() {
    bangalore.accept(bangalore.buildPush("bangalore/fix", 2));
    bangalore.accept(bangalore.buildPush("bangalore/fix", 0));
    bangalore.accept(
        Command.newBuilder()
            .setWriteSetting(
                LocalEntries.putValue(
                    "redirect/77/refs/heads/fix",
                    ByteString.copyFromUtf8("refs/heads/bangalore/fix"))));
    assertThat(Redirects.find(bangalore.view(), PUSHER.getUserId(), "refs/heads/fix"))
        .as("before its push")
        .isEmpty();

    bangalore.accept(bangalore.buildPush("bangalore/fix", 3).setActor(PUSHER));

    assertThat(Redirects.find(bangalore.view(), PUSHER.getUserId(), "refs/heads/fix"))
        .map(RefState::getName)
        .contains("refs/heads/bangalore/fix");
  }
}
