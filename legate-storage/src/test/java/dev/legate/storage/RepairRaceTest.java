package dev.legate.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.legate.core.proto.Command;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.PlacementStep;
import dev.legate.core.proto.StoredFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.util.Set;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.Test;

class RepairRaceTest extends StoreFixture {
  @Test
  void repairInstallsNoPackInProjectThatWasDroppedDuringTheCopy() throws IOException {
    try (TestNode peer = new TestNode(directory.resolve("peer"))) {
      ObjectId tip = history.commitEdit();
      peer.push(history, "topic", tip);
      node.updateBranch("topic", tip.name(), ObjectPayload.getDefaultInstance());
      node.store.setRepairSource(
          new RepairSource() {
            @Override
            public InputStream openFile(int shardId, long projectId, StoredFile file)
                throws IOException {
              throw new NoSuchFileException(file.getSha256());
            }

            @Override
            public InputStream openAllObjects(int shardId, long projectId, long minimumIndex)
                throws IOException {
              executeStep(PlacementStep.Kind.FREEZE);
              executeStep(PlacementStep.Kind.DROP);
              return new PeerSource(peer.objects).openAllObjects(shardId, projectId, minimumIndex);
            }

            @Override
            public boolean storesAnyObject(
                int shardId, long projectId, long minimumIndex, Set<ObjectId> ids)
                throws IOException {
              return peer.objects.storesAnyObject(ids);
            }
          });

      Throwable failure = catchThrowable(node.objects::copyMissingObjects);

      assertThat(node.getManifest().getPacksList()).isEmpty();
      assertThat(failure).hasMessageContaining("during the repair");
    }
  }

  private void executeStep(PlacementStep.Kind kind) {
    node.execute(
        Command.newBuilder()
            .setPlacementStep(PlacementStep.newBuilder().setEpoch(1).setKind(kind)));
  }
}
