package dev.legate.core.ref;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.legate.core.TestSite;
import dev.legate.core.TwoSiteFixture;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.PruneObjects;
import dev.legate.core.proto.RefHistoryEntry;
import dev.legate.core.proto.RefState;
import dev.legate.core.proto.Refusal;
import dev.legate.core.proto.Refusal.Code;
import org.junit.jupiter.api.Test;

class PushHandlerTest extends TwoSiteFixture {
  @Test
  void refusesWholePushWhenOneRefIsStale() {
    Command.Builder stale = frankfurt.buildPush("a", 2);
    frankfurt.accept(frankfurt.buildPush("a", 3));

    Refusal refusal =
        frankfurt.expectRefusal(
            stale.mergePush(frankfurt.buildPush("b", 4).getPush()), Code.CONFLICT);

    assertThat(refusal.getCausesList())
        .extracting(Refusal::getSubject)
        .containsExactly("refs/heads/a");
    assertThat(frankfurt.view().refs().find("refs/heads/b")).isEmpty();
  }

  @Test
  void namesEachOwnerOfMixedPush() {
    Command.Builder push =
        bangalore.buildPush("bangalore/a", 2).mergePush(bangalore.buildPush("b", 3).getPush());

    assertThat(bangalore.expectRefusal(push, Code.MIXED_OWNERS).getMessage())
        .contains(
            "refs/heads/bangalore/a is owned by bangalore", "refs/heads/b is owned by frankfurt");
  }

  @Test
  void replacesBranchWithDirectoryInOnePush() {
    frankfurt.accept(frankfurt.buildPush("a", 2));
    frankfurt.expectRefusal(frankfurt.buildPush("a/b", 3), Code.ALREADY_EXISTS);

    frankfurt.accept(
        frankfurt.buildPush("a/b", 3).mergePush(frankfurt.buildPush("a", 0).getPush()));

    assertThat(frankfurt.view().refs().list("refs/heads/a"))
        .extracting(RefState::getName)
        .containsExactly("refs/heads/a/b");
  }

  @Test
  void continuesVersionsAfterDeletion() {
    for (int commit : new int[] {2, 0, 3}) {
      frankfurt.accept(frankfurt.buildPush("a", commit));
    }

    assertThat(frankfurt.view().refs().listHistory("refs/heads/a", 2, 10))
        .extracting(RefHistoryEntry::getNewId)
        .containsExactly("", TestSite.formatId(3));
  }

  @Test
  void enforcesProtectionOfDefaultBranch() {
    Command.Builder forced = frankfurt.buildPush("main", 2);
    forced.getPushBuilder().getUpdatesBuilder(0).setFastForward(false);

    frankfurt.expectRefusal(forced, Code.FORBIDDEN);
    frankfurt.expectRefusal(frankfurt.buildPush("main", 0), Code.FORBIDDEN);
    frankfurt.expectRefusal(frankfurt.buildPush("main", 2).clearActor(), Code.FORBIDDEN);
    bangalore.expectRefusal(bangalore.buildPush("main", 2), Code.NOT_OWNER);
  }

  @Test
  void onlyAnAdministratorDeletesARescueRef() {
    String name = RefNames.RESCUE_PREFIX + "austin/heads/leak";
    Command.Builder push = frankfurt.buildPush("leak", 2);
    push.getPushBuilder().setImported(true).getUpdatesBuilder(0).setName(name);
    frankfurt.accept(push);
    Command.Builder deletion = frankfurt.buildPush("leak", 0);
    deletion.getPushBuilder().getUpdatesBuilder(0).setName(name).setOldId(TestSite.formatId(2));

    deletion.getActorBuilder().setAdmin(false);
    frankfurt.expectRefusal(deletion, Code.FORBIDDEN);
    deletion.getActorBuilder().setAdmin(true);
    frankfurt.accept(deletion);

    assertThat(frankfurt.view().refs().find(name)).isEmpty();
  }

  @Test
  void reservesBareSiteName() {
    bangalore.expectRefusal(bangalore.buildPush("bangalore", 2), Code.FORBIDDEN);
  }

  @Test
  void refusesPayloadCheckedBeforePrune() {
    Command.Builder push =
        frankfurt
            .buildPush("a", 2)
            .setObjects(
                ObjectPayload.newBuilder().addRequiredIds(ByteString.copyFrom(new byte[20])));
    frankfurt.accept(
        Command.newBuilder()
            .setPruneObjects(
                PruneObjects.newBuilder()
                    .setExpectedLogPosition(frankfurt.view().log().state().getPosition())));

    frankfurt.expectRefusal(push, Code.PRUNE_EPOCH_CHANGED);
  }
}
