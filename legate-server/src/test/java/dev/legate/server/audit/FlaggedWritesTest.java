package dev.legate.server.audit;

import static dev.legate.core.ProjectView.CATALOG_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.LocalEntries;
import dev.legate.core.LocalView;
import dev.legate.core.ProjectView;
import dev.legate.core.ShardStateMachine;
import dev.legate.core.kv.MemoryStore;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.LocalMutation;
import dev.legate.server.audit.proto.FlaggedWrite;
import dev.legate.server.audit.proto.FlaggedWritePage;
import dev.legate.server.audit.proto.FlaggedWriteQuery;
import java.util.List;
import org.junit.jupiter.api.Test;

class FlaggedWritesTest {
  private final WriteBuffer store = new WriteBuffer(new MemoryStore());
  private final LocalView local = new ProjectView(store, "frankfurt", CATALOG_ID).local();

  @Test
  void trimsExpiredWritesInStepsAndListsTheRest() {
    for (int position = 1; position <= 1500; position++) {
      FlaggedWrite write =
          FlaggedWrite.newBuilder().setPosition(position).setDetectedAtMillis(position).build();
      applyMutations(
          List.of(
              LocalEntries.putValue("audit/flagged/" + position, write.toByteString()).build(),
              LocalEntries.replaceCounter("audit/flagged-count", position - 1, position)));
    }

    for (int expectedCount : new int[] {1001, 499, 0}) {
      List<LocalMutation> step = FlaggedWrites.planTrim(local, /* oldestMillis= */ 1499);
      assertThat(step).hasSize(expectedCount);
      applyMutations(step);
    }

    FlaggedWritePage page =
        FlaggedWrites.readPage(
            local, FlaggedWriteQuery.newBuilder().setBefore(Long.MAX_VALUE).setLimit(10).build());
    assertThat(page.getWritesList())
        .extracting(FlaggedWrite::getPosition)
        .containsExactly(1500L, 1499L);
    assertThat(page.getNextBefore()).isEqualTo(1);
  }

  private void applyMutations(List<LocalMutation> mutations) {
    Command.Builder command = Command.newBuilder();
    command.getLocalWriteBuilder().addAllMutations(mutations);
    assertThat(
            new ShardStateMachine("frankfurt", 0)
                .apply(store, command.build())
                .result()
                .hasRefusal())
        .isFalse();
  }
}
