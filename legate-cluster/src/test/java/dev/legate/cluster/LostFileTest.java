package dev.legate.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.StoredFile;
import dev.legate.storage.FileStore;
import java.io.ByteArrayInputStream;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LostFileTest {
  private static final long PROJECT_ID = 1;

  @Test
  void shardAppliesAnEntryWhoseLfsObjectNoNodeHas(@TempDir Path directory) throws IOException {
    try (TestSite site = TestSite.create(directory, "a", "b", "c")) {
      ClusterNode node = site.getNode("a");
      Command.Builder command = Command.newBuilder().setProjectId(PROJECT_ID);
      command.getJoinSitesBuilder().addSites(node.site());
      RefusedException.requireAccepted(node.submit(command.build()));
      byte[] content = new byte[1000];
      String sha256 = Hashing.sha256().hashBytes(content).toString();
      StoredFile file = FileStore.describeLfsObject(sha256, content.length);
      ObjectPayload payload = ObjectPayload.newBuilder().addFiles(file).build();
      node.getObjects(PROJECT_ID).files().receive(file, 0, new ByteArrayInputStream(content));
      // The submission does not check a file that was just replicated.
      node.replicateFiles(PROJECT_ID, payload);
      for (File copy :
          com.google.common.io.Files.fileTraverser().breadthFirst(directory.toFile())) {
        if (copy.getName().equals(sha256 + ".lfs")) {
          Files.delete(copy.toPath());
        }
      }

      RefusedException.requireAccepted(
          node.submit(command.setAddLfsObjects(true).setObjects(payload).build()));

      assertThat(node.getObjects(PROJECT_ID).files().has(file)).isFalse();
      site.write("b", PROJECT_ID, "key", "value");
      assertThat(site.read("c", PROJECT_ID, "key")).isEqualTo("value");
      assertThat(site.getNode("c").getObjects(PROJECT_ID).describeMissingContent())
          .singleElement()
          .asString()
          .contains(sha256);
    }
  }
}
