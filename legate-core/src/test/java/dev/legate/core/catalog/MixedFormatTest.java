package dev.legate.core.catalog;

import static dev.legate.core.ProjectView.CATALOG_ID;
import static dev.legate.core.RefusedException.requireAccepted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.legate.core.FormatVersion;
import dev.legate.core.Outcome;
import dev.legate.core.ProjectView;
import dev.legate.core.ShardStateMachine;
import dev.legate.core.kv.MemoryStore;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.proto.Account;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.JoinSites;
import org.junit.jupiter.api.Test;

class MixedFormatTest {
  private final WriteBuffer primary = new WriteBuffer(new MemoryStore());
  private final WriteBuffer replica = new WriteBuffer(new MemoryStore());

  @Test
  void replicaRefusesARecordOfALaterFormatAndAsksForItsUpgrade() {
    replicateCommand(
        Command.newBuilder()
            .setJoinSites(JoinSites.newBuilder().addSites("frankfurt").addSites("bangalore")),
        FormatVersion.CURRENT);
    Command.Builder creation = Command.newBuilder();
    creation.getCatalogBuilder().getCreateUserBuilder().setLogin("asha");
    replicateCommand(creation, FormatVersion.CURRENT);

    Command.Builder suspension = Command.newBuilder();
    suspension
        .getCatalogBuilder()
        .getUpdateAccountBuilder()
        .setId(getReplicaUser().getId())
        .setSuspended(true);

    assertThatThrownBy(() -> replicateCommand(suspension, FormatVersion.CURRENT + 1))
        .hasMessageContaining("upgrade bangalore");
    assertThat(getReplicaUser().getSuspended()).isFalse();
  }

  private Account getReplicaUser() {
    return new CatalogView(new ProjectView(replica, "bangalore", CATALOG_ID)).requireUser("asha");
  }

  private void replicateCommand(Command.Builder command, int formatVersion) {
    Outcome outcome =
        new ShardStateMachine("frankfurt", 0)
            .apply(primary, command.setFormatVersion(formatVersion).build());
    requireAccepted(outcome.result());
    Command.Builder delivery = Command.newBuilder().setFormatVersion(FormatVersion.CURRENT);
    delivery
        .getApplyRecordBuilder()
        .setSender("frankfurt")
        .setEncodedRecord(outcome.records().getFirst().encoded());
    requireAccepted(
        new ShardStateMachine("bangalore", 0).apply(replica, delivery.build()).result());
  }
}
