package dev.legate.testing.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.hash.Hashing;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.ClusterClient;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RepairTest {
  @Test
  void nodeReplacesItsDamagedPacksFromItsPeers(@TempDir Path directory) throws IOException {
    try (TestCluster cluster =
        TestCluster.builder()
            .sites("frankfurt")
            .config("frankfurt-1:storage.repackObjectCount", 1)
            .start()) {
      TestUser user = cluster.createUser("repair");
      TestProject project = cluster.createProject(user);
      TestNode node = cluster.primary().node(0);
      StockGit git = StockGit.init(directory.resolve("work"), node.remoteUrl(user, project));
      byte[] content = new byte[1 << 20];
      new Random(1).nextBytes(content);
      git.commitFile("data", content, "Add data");
      git.run("push", "origin", "main");
      // The pushed pack, which the peers have too, and a repacked one, which they lack.
      for (Path pack :
          await()
              .atMost(ClusterClient.TIMEOUT)
              .until(() -> listPacks(node), packs -> packs.size() == 2)) {
        try (FileChannel channel = FileChannel.open(pack, StandardOpenOption.WRITE)) {
          channel.write(ByteBuffer.allocate(4096), content.length / 2);
        }
      }
      StockGit clone = StockGit.inDirectory(directory.resolve("clone"));

      assertThat(clone.tryRun("clone", node.remoteUrl(user, project), ".").isSuccessful())
          .isFalse();
      await()
          .atMost(ClusterClient.TIMEOUT)
          .until(() -> clone.tryRun("clone", node.remoteUrl(user, project), ".").isSuccessful());
      assertThat(clone.directory().resolve("data"))
          .hasDigest("SHA-256", Hashing.sha256().hashBytes(content).asBytes());
    }
  }

  private static List<Path> listPacks(TestNode node) throws IOException {
    try (Stream<Path> files = Files.walk(node.dataDirectory().resolve("store", "shards"))) {
      return files.filter(path -> path.toString().endsWith(".pack")).toList();
    }
  }
}
