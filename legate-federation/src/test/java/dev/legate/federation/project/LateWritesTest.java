package dev.legate.federation.project;

import static dev.legate.core.RefusedException.requireAccepted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.ProjectView;
import dev.legate.core.ShardStateMachine;
import dev.legate.core.kv.MemoryStore;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.JoinSites;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.ProjectSpec;
import dev.legate.core.proto.RescueNotice;
import org.junit.jupiter.api.Test;

class LateWritesTest {
  private static final long PROJECT_ID = 7;
  private static final String PRIMARY = "frankfurt";

  private final WriteBuffer store = new WriteBuffer(new MemoryStore());
  private final ShardStateMachine machine = new ShardStateMachine(PRIMARY, 0);

  @Test
  void listsAPushBetweenTheDeletionAndTheClosing() {
    executeCommand(
        1000, Command.newBuilder().setJoinSites(JoinSites.newBuilder().addSites(PRIMARY)));
    executeCommand(2000, createPush("refs/heads/before"));
    executeCommand(2500, createPush("refs/heads/slow-clock").setCatalogVersion(9));
    executeCommand(4000, createPush("refs/heads/after"));
    executeCommand(
        5000, Command.newBuilder().setApplySpec(ProjectSpec.newBuilder().setClosed(true)));

    assertThat(
            LateWrites.listNotices(
                new ProjectView(store, PRIMARY, PROJECT_ID).log(),
                PRIMARY,
                Project.newBuilder().setUpdatedAtMillis(3000).setSpecVersion(9).build()))
        .map(RescueNotice::getRef)
        .containsExactlyInAnyOrder("refs/heads/slow-clock", "refs/heads/after");
  }

  private static Command.Builder createPush(String ref) {
    Command.Builder command = Command.newBuilder();
    command.getPushBuilder().addUpdatesBuilder().setName(ref).setNewId("a".repeat(40));
    return command;
  }

  private void executeCommand(long timeMillis, Command.Builder command) {
    command
        .setProjectId(PROJECT_ID)
        .setTimeMillis(timeMillis)
        .setActor(Actor.newBuilder().setUserId(1).setLogin("asha"));
    requireAccepted(machine.apply(store, command.build()).result());
  }
}
