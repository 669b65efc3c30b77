package dev.legate.testing.compatibility;

import static dev.legate.testing.federation.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import dev.legate.cli.client.RestClient;
import dev.legate.core.kv.MemoryStore;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.PlacementStep;
import dev.legate.storage.pack.ObjectTables;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Format 4 could prune the objects of a review's revision at one site only. */
class LostRevisionPurgeTest {
  private static final int SHARD_ID = 1;

  @Test
  void replicaPurgesRevisionThatTheReviewOwnerLost(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(1).start()) {
      TestSite primary = cluster.primary();
      TestUser admin = cluster.admin();
      TestProject project = cluster.createProject(admin);
      RestClient primaryApi = primary.api(admin);
      RestClient replicaApi = cluster.replica().api(admin);
      primary
          .runCli(admin, "project", "move", project.fullName(), "--shard=" + SHARD_ID)
          .requireSuccess();
      StockGit git = StockGit.init(directory, primary.remoteUrl(admin, project));
      git.commitFile("file", "base", "Start");
      git.run("push", "origin", "main");
      git.commitFile("secret", "secret", "Add a secret");
      git.run("push", "-o", "review.create", "origin", "HEAD:refs/heads/frankfurt/topic");
      git.run("push", "origin", ":frankfurt/topic");
      cluster.awaitConvergence();
      long projectId = primaryApi.get(project.apiPath("")).path("id").asLong();
      // A tombstone would not do, because a node removes it from an object that a ref needs.
      Command.Builder deletion = Command.newBuilder().setProjectId(projectId);
      ObjectTables tables = new ObjectTables(new MemoryStore(), projectId);
      for (String revision : List.of("HEAD", "HEAD^{tree}", "HEAD:secret")) {
        byte[] key = tables.encodeHotKey(ObjectId.fromString(git.resolveRevision(revision)));
        deletion
            .getPlacementStepBuilder()
            .setKind(PlacementStep.Kind.IMPORT_ROWS)
            .addObjectRowsBuilder()
            .setKey(ByteString.copyFrom(key));
      }
      // The primary would otherwise fetch the lost objects from the replica as soon as it starts.
      cluster.cutLink();
      cluster.killSite(primary);
      StoppedNodeStore.editShard(
          cluster,
          primary.node(0),
          SHARD_ID,
          shard ->
              shard.commit(
                  new WriteBuffer(shard.reader()),
                  List.of(deletion.build()),
                  shard.getAppliedPosition()));
      cluster.startSite(primary);
      String blobId = git.resolveRevision("HEAD:secret");
      String blobPath = project.apiPath("/git/blobs/" + blobId);
      assertThat(primaryApi.send("GET", blobPath, null).status()).isEqualTo(404);
      String purgesPath = project.legateApiPath("/purges");

      replicaApi.put(purgesPath + "/" + blobId, Map.of());
      cluster.healLink();

      waitUntil("the purge request at the primary", () -> !primaryApi.get(purgesPath).isEmpty());
      await("blob status at the replica")
          .atMost(Duration.ofSeconds(10))
          .until(() -> replicaApi.send("GET", blobPath, null).status() == 404);
      await("purge states")
          .atMost(TestCluster.TIMEOUT)
          .untilAsserted(() ->
              assertThat(replicaApi.get(purgesPath).at("/0/sites"))
                  .map(JsonNode::asText)
                  .containsExactly("removed", "removed"));
    }
  }
}
