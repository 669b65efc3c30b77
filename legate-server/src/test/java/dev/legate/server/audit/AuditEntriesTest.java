package dev.legate.server.audit;

import static dev.legate.core.ProjectView.CATALOG_ID;
import static dev.legate.core.RefusedException.requireAccepted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.FormatVersion;
import dev.legate.core.ProjectView;
import dev.legate.core.ShardStateMachine;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.kv.MemoryStore;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.JoinSites;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.Revocation;
import java.util.List;
import org.junit.jupiter.api.Test;

class AuditEntriesTest {
  @Test
  void listsFlaggedResolutionThatIsTheFirstWriteAfterARestore() {
    WriteBuffer store = new WriteBuffer(new MemoryStore());
    Command join =
        Command.newBuilder()
            .setFormatVersion(FormatVersion.CURRENT)
            .setJoinSites(JoinSites.newBuilder().addSites("frankfurt").addSites("bangalore"))
            .build();
    requireAccepted(new ShardStateMachine("frankfurt", 0).apply(store, join).result());
    ProjectView view = new ProjectView(store, "frankfurt", CATALOG_ID);
    ProjectRecord.Builder builder = ProjectRecord.newBuilder().setOrigin("bangalore");
    builder.addChangesBuilder().getSiteBuilder().setSite("bangalore").setIncarnation(1);
    builder.addChangesBuilder().getReviewBuilder().getResolutionBuilder().setResolved(true);
    ProjectRecord record = builder.build();
    List<Revocation> missed = List.of(Revocation.newBuilder().setReason("user_suspended").build());

    assertThat(
            new AuditEntries(new CatalogView(view), view)
                .renderEntry(record, record.getChangesList(), missed)
                .findValuesAsText("action"))
        .as("actions of the flagged entry")
        .containsExactly("site.restore", "review.resolution");
  }
}
