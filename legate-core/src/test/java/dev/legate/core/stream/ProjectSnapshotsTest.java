package dev.legate.core.stream;

import java.util.List;
import dev.legate.core.proto.ProjectSnapshotChunk;
import static org.assertj.core.api.Assertions.assertThat;
import dev.legate.core.TwoSiteFixture;
import org.junit.jupiter.api.Test;
import dev.legate.core.ShardView;
import java.util.ArrayList;
import dev.legate.core.TestSite;
import dev.legate.core.proto.Command;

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

  private List<ProjectSnapshotChunk> listChunks() {
    List<ProjectSnapshotChunk> chunks = new ArrayList<>();
    ProjectSnapshotChunk chunk = null;
    while (chunk == null || !chunk.getLast()) {
      chunk = ProjectSnapshots.readChunk(frankfurt.view(), chunk, CHUNK_BYTES);
      chunks.add(chunk);
    }
    return chunks;
  }

  private void installChunk(ProjectSnapshotChunk chunk) {
    bangalore.accept(Command.newBuilder().setInstallSnapshot(chunk));
  }
}
