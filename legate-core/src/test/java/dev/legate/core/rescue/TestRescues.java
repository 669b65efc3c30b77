package dev.legate.core.rescue;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.ProjectView;
import dev.legate.core.ShardView;
import dev.legate.core.TestSite;
import dev.legate.core.kv.KeyValueReader;
import dev.legate.core.kv.MemoryStore;
import dev.legate.core.kv.Table;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.Grant;
import dev.legate.core.proto.OrphanBatch;
import dev.legate.core.proto.RescueNotice;
import java.util.List;

/** Runs a rescue between two stores, as the uploader and the primary do over the link. */
public final class TestRescues {
  private TestRescues() {}

  /** Returns the command that rescues all orphans of {@code copy}, whose authors may write. */
  public static Command.Builder buildRescue(ProjectView copy, ProjectView primary) {
    Fork fork =
        Fork.find(
            copy.log(),
            Fork.getReceived(primary),
            (stream, head) -> Fork.hasRecord(primary, stream, head));
    OrphanBatch.Builder batch = OrphanBatch.newBuilder();
    new Orphans(copy, fork, _ -> true)
        .forEachOrphan(orphan ->
            batch.addOrphans(
                orphan.toBuilder().setWritePermitted(true).setAuthorRole(Grant.Role.ADMIN)));
    return Command.newBuilder().setRescueOrphans(batch);
  }

  public static void rescueSite(TestSite site, TestSite primary) {
    primary.accept(buildRescue(site.view(), primary.view()));
  }

  /** Deletes the entries of a project's log, as its retention would. */
  public static void dropLog(MemoryStore store, long projectId) {
    WriteBuffer buffer = new WriteBuffer(store);
    dropLog(buffer, projectId);
    buffer.writeTo(store);
  }

  static void dropLog(WriteBuffer buffer, long projectId) {
    // The entries, their payloads and the stream index.
    assertThat(
            buffer.deleteRangeStart(
                Table.encodeBound(projectId, 0x81), Table.encodeBound(projectId, 0x84)))
        .isTrue();
  }

  /** Returns the descriptions of the unapplied edits in a shard's queue. */
  public static List<String> listUnappliedEdits(KeyValueReader shard) {
    return new ShardView(shard)
        .listQueuedRescueNotices(Integer.MAX_VALUE).stream()
            .filter(notice -> notice.getUserId() == RescueContext.ADMINISTRATORS_ID)
            .map(RescueNotice::getDescription)
            .toList();
  }
}
