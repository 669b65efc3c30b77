package dev.legate.federation.failover;

import static dev.legate.core.RefusedException.requireAccepted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.FormatVersion;
import dev.legate.core.ProjectView;
import dev.legate.core.ShardStateMachine;
import dev.legate.core.kv.MemoryStore;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.proto.ApplyRecord;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.JoinSites;
import dev.legate.core.site.Incarnations;
import org.junit.jupiter.api.Test;

class CopiesTest {
  private static final long PROJECT_ID = 7;

  @Test
  void formerPrimaryReportsNoNumberCursorWhileItReplaysItsTerm() {
    ProjectView original =
        createCopy(
            Command.newBuilder()
                .setJoinSites(JoinSites.newBuilder().addSites("frankfurt").addSites("bangalore")));
    ApplyRecord.Builder first =
        ApplyRecord.newBuilder()
            .setSender("bangalore")
            .setEncodedRecord(original.log().find(1).orElseThrow().encoded());
    ProjectView replaying =
        createCopy(Command.newBuilder().setIncarnation(Incarnations.FIRST).setApplyRecord(first));

    assertThat(replaying.isPrimary()).isTrue();
    assertThat(Copies.describeCopy(replaying, Incarnations.FIRST + 1).hasNumberCursor()).isFalse();
    assertThat(Copies.describeCopy(original, Incarnations.FIRST + 1).hasNumberCursor()).isTrue();
  }

  private static ProjectView createCopy(Command.Builder command) {
    WriteBuffer store = new WriteBuffer(new MemoryStore());
    command.setProjectId(PROJECT_ID).setTimeMillis(1).setFormatVersion(FormatVersion.CURRENT);
    requireAccepted(new ShardStateMachine("frankfurt", 1).apply(store, command.build()).result());
    return new ProjectView(store, "frankfurt", PROJECT_ID);
  }
}
