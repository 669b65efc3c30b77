package dev.legate.testing.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import dev.legate.cli.cluster.RestBackupSource;
import dev.legate.cluster.backup.BackupSource;
import dev.legate.cluster.backup.KnownChunks;
import dev.legate.cluster.proto.BackupChunk;
import dev.legate.testing.cluster.TestCluster;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class IncrementalBackupTest {
  @Test
  void routeOmitsTheChunksThatTheClientHas() throws IOException {
    try (TestCluster cluster = TestCluster.builder().sites("frankfurt").nodesPerSite(1).start()) {
      BackupSource source = new RestBackupSource(cluster.primary().api(cluster.admin()));
      BackupSource.ShardNodes shard = source.planBackup().shards().getFirst();

      // A write between the two downloads changes a chunk.
      await("chunks without content")
          .atMost(TestCluster.TIMEOUT)
          .until(() ->
              listChunks(source, shard, listChunks(source, shard, List.of())).stream()
                  .noneMatch(BackupChunk::hasContent));
    }
  }

  private static List<BackupChunk> listChunks(
      BackupSource source, BackupSource.ShardNodes shard, List<BackupChunk> knownChunks)
      throws IOException {
    ByteString hashes =
        ByteString.copyFrom(
            knownChunks.stream()
                .map(chunk -> ByteString.fromHex(chunk.getBlob().getSha256()))
                .sorted(ByteString.unsignedLexicographicalComparator())
                .toList());
    List<BackupChunk> chunks = new ArrayList<>();
    try (InputStream state =
        source.openState(shard.id(), shard.nodes().getFirst(), new KnownChunks(hashes))) {
      for (BackupChunk chunk; (chunk = BackupChunk.parseDelimitedFrom(state)) != null; ) {
        chunks.add(chunk);
      }
    }
    assertThat(chunks).isNotEmpty();
    return chunks;
  }
}
