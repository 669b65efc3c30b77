package dev.legate.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.kv.MemoryStore;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.JoinSites;
import dev.legate.core.proto.LeasePin;
import dev.legate.core.proto.Refusal.Code;
import org.junit.jupiter.api.Test;

class ShardStateMachineTest {
  private final ShardStateMachine stateMachine = new ShardStateMachine("frankfurt", 1);
  private final WriteBuffer buffer = new WriteBuffer(new MemoryStore());

  @Test
  void reportsUnexpectedExceptionAsDefect() {
    Command withoutSites =
        Command.newBuilder().setJoinSites(JoinSites.getDefaultInstance()).build();

    Outcome outcome = stateMachine.apply(buffer, withoutSites);

    assertThat(outcome.result().getRefusal().getCode()).isEqualTo(Code.INTERNAL_ERROR);
    assertThat(outcome.defect()).containsInstanceOf(IndexOutOfBoundsException.class);
  }

  @Test
  void ordinaryRefusalIsNoDefect() {
    Outcome outcome =
        stateMachine.apply(
            buffer, Command.newBuilder().setPinLease(LeasePin.getDefaultInstance()).build());

    assertThat(outcome.result().getRefusal().getCode()).isEqualTo(Code.PROJECT_UNKNOWN);
    assertThat(outcome.defect()).isEmpty();
  }
}
