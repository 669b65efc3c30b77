package dev.legate.core.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.ShardView;
import dev.legate.core.TestSite;
import dev.legate.core.TwoSiteFixture;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.ProjectSnapshotChunk;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.testsupport.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProjectSnapshotsTest extends TwoSiteFixture {
  private static final int CHUNK_BYTES = 200;

  @Test
  void restoredPeerIsOwedRecordsThatArrivedInASnapshot() {
    Command.Builder rewind = frankfurt.buildAcknowledgement();
    rewind.getAcknowledgeBuilder().setRewind(true);
    frankfurt.accept(frankfurt.buildPush("topic", 2));
    listChunks().forEach(this::installChunk);

    bangalore.accept(rewind);

    assertThat(new ShardView(bangalore.store).listPendingProjects("frankfurt"))
        .as("projects to send")
        .containsExactly(TestSite.PROJECT_ID);
  }

  @Test
  void bringsEachRetainedRecordOnceEvenIfItStartsAgain() {
    frankfurt.accept(frankfurt.buildPush("topic", 2));
    CommandResult result = frankfurt.accept(frankfurt.buildPush("topic", 3).setRequestId("second"));
    List<ProjectSnapshotChunk> chunks = listChunks();

    for (int count = 1; count <= chunks.size(); count++) {
      chunks.subList(0, count).forEach(this::installChunk);
    }

    assertThat(listRecords(bangalore)).as("logged records").isEqualTo(listRecords(frankfurt));
    assertThat(bangalore.view().log().findResult("second")).contains(result);
  }

  @Test
  @ExpectedFailure(journal = "bug-snapshot-restarts.md", message = "installed chunks")
  void keepsItsProgressWhenAnotherSenderTakesOver() {
    frankfurt.accept(frankfurt.buildPush("topic", 2));
    List<ProjectSnapshotChunk> chunks = listChunks();
    chunks.subList(0, 2).forEach(this::installChunk);

    installChunk(chunks.getFirst().toBuilder().setTransferId(2).build());

    assertThat(bangalore.view().log().state().getNextSnapshotChunk())
        .as("installed chunks")
        .isEqualTo(2);
  }

  @Test
  void primaryDoesNotCreateAProjectOverItsUnfinishedSnapshot() {
    bangalore.accept(bangalore.buildPush("bangalore/topic", 2));
    frankfurt.accept(
        Command.newBuilder()
            .setInstallSnapshot(
                ProjectSnapshots.readChunk(
                    bangalore.view(), bangalore.view().log().getApplied(), null, 1)));
    Command.Builder join = Command.newBuilder();
    join.getJoinSitesBuilder().addSites(frankfurt.name);

    assertThat(frankfurt.expectRefusal(join, Code.CONFLICT).getMessage())
        .contains("only a part of the project");
  }

  private static List<ProjectRecord> listRecords(TestSite site) {
    List<ProjectRecord> records = new ArrayList<>();
    site.view().log().scan(1, logged -> records.add(logged.record()));
    return records;
  }

  private List<ProjectSnapshotChunk> listChunks() {
    List<ProjectSnapshotChunk> chunks = new ArrayList<>();
    ProjectSnapshotChunk chunk = null;
    while (chunk == null || !chunk.getLast()) {
      chunk =
          ProjectSnapshots.readChunk(
              frankfurt.view(), bangalore.view().log().getApplied(), chunk, CHUNK_BYTES);
      chunks.add(chunk);
    }
    return chunks;
  }

  private void installChunk(ProjectSnapshotChunk chunk) {
    bangalore.accept(Command.newBuilder().setInstallSnapshot(chunk));
  }
}
