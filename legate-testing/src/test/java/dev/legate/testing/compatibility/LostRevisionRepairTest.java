package dev.legate.testing.compatibility;

import static dev.legate.testing.federation.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.ShardStateMachine;
import dev.legate.core.kv.MemoryStore;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.LogState;
import dev.legate.core.proto.PlacementStep;
import dev.legate.storage.pack.ObjectTables;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An earlier release could prune the commit of a review's revision. */
class LostRevisionRepairTest {
  private static final int SHARD_ID = 1;

  @TempDir Path directory;

  @Test
  void mirrorOmitsALostRevisionUntilAPeerHasSuppliedIt() throws IOException {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(1).start()) {
      TestSite replica = cluster.replica();
      TestUser admin = cluster.admin();
      TestProject project = cluster.createProjectWithMain(admin);
      cluster.awaitConvergence();
      replica
          .runCli(admin, "project", "move", project.fullName(), "--shard=" + SHARD_ID)
          .requireSuccess();
      long projectId = cluster.primary().api(admin).get(project.apiPath("")).path("id").asLong();
      StockGit git =
          StockGit.clone(directory.resolve("work"), cluster.primary().remoteUrl(admin, project));
      String commitId = git.commitFile("a.txt", "text", "Add a file");
      git.run("push", "origin", "HEAD:refs/for/main");
      cluster.awaitConvergence();
      cluster.cutLink();
      cluster.killSite(replica);
      pruneCommit(cluster, replica.node(0), projectId, commitId);
      cluster.startSite(replica);

      git.run("clone", "--mirror", replica.remoteUrl(admin, project), "../mirror");

      StockGit mirror = StockGit.inDirectory(directory.resolve("mirror"));
      assertThat(mirror.run("show-ref").stdout())
          .contains("refs/heads/main")
          .doesNotContain(commitId);
      cluster.healLink();
      waitUntil("the repair", () -> mirror.listRemoteRefs("origin").containsValue(commitId));
      mirror.run("fetch");
      assertThat(mirror.run("show", commitId + ":a.txt").stdout()).isEqualTo("text");
    }
  }

  @Test
  void clonesOmitBranchesWhoseObjectsEverySiteHasLost() throws IOException {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(1).start()) {
      TestUser admin = cluster.admin();
      TestProject project = cluster.createProjectWithMain(admin);
      cluster.awaitConvergence();
      long projectId = cluster.primary().api(admin).get(project.apiPath("")).path("id").asLong();
      String url = cluster.primary().remoteUrl(admin, project);
      StockGit git = StockGit.clone(directory.resolve("work"), url);
      String commitId = git.commitFile("a.txt", "first", "Lose the commit");
      git.run("push", "origin", "HEAD:refs/heads/frankfurt/commit");
      git.run("reset", "--hard", "HEAD~1");
      git.commitFile("b.txt", "second", "Lose the blob");
      git.run("push", "origin", "HEAD:refs/heads/frankfurt/blob");
      String blobId = git.resolveRevision("HEAD:b.txt");
      cluster.awaitConvergence();
      for (TestSite site : cluster.sites()) {
        site.runCli(admin, "project", "move", project.fullName(), "--shard=" + SHARD_ID)
            .requireSuccess();
        cluster.killSite(site);
        deleteHotObjects(cluster, site.node(0), projectId, commitId, blobId);
        cluster.startSite(site);
      }

      assertThat(git.listRemoteRefs("origin")).doesNotContainKey("refs/heads/frankfurt/commit");
      // Only a walk finds a missing object below a tip, and the first failed fetch starts one.
      waitUntil("a clone", () -> git.tryRun("clone", "--mirror", url, "../mirror").isSuccessful());
      StockGit mirror = StockGit.inDirectory(directory.resolve("mirror"));
      assertThat(mirror.run("show-ref").stdout())
          .contains("refs/heads/main")
          .doesNotContain("frankfurt/");
      assertThat(mirror.tryRun("fetch", "origin", "frankfurt/blob").stderr())
          .contains("is withheld", "lost the object " + blobId);

      assertThat(git.run("push", "origin", ":frankfurt/commit").stderr())
          .contains("refs/heads/frankfurt/blob is withheld");
      git.run("push", "origin", commitId + ":refs/heads/frankfurt/commit");
      mirror.run("fetch");
      assertThat(mirror.run("show", "frankfurt/commit:a.txt").stdout()).isEqualTo("first");
    }
  }

  private static void deleteHotObjects(
      TestCluster cluster, TestNode node, long projectId, String... objectIds) throws IOException {
    Command.Builder deletion = Command.newBuilder().setProjectId(projectId);
    ObjectTables tables = new ObjectTables(new MemoryStore(), projectId);
    for (String id : objectIds) {
      deletion
          .getPlacementStepBuilder()
          .setKind(PlacementStep.Kind.IMPORT_ROWS)
          .addObjectRowsBuilder()
          .setKey(ByteString.copyFrom(tables.encodeHotKey(ObjectId.fromString(id))));
    }
    StoppedNodeStore.editShard(
        cluster,
        node,
        SHARD_ID,
        shard ->
            shard.commit(
                new WriteBuffer(shard.reader()),
                List.of(deletion.build()),
                shard.getAppliedPosition()));
  }

  private static void pruneCommit(
      TestCluster cluster, TestNode node, long projectId, String commitId) throws IOException {
    StoppedNodeStore.editShard(
        cluster,
        node,
        SHARD_ID,
        shard -> {
          LogState log = new ProjectView(shard.reader(), node.site(), projectId).log().state();
          Command.Builder prune = Command.newBuilder().setProjectId(projectId);
          prune
              .getPruneObjectsBuilder()
              .setExpectedLogPosition(log.getPosition())
              .setExpectedPruneEpoch(log.getPruneEpoch())
              .addObjectIds(ByteString.fromHex(commitId));
          WriteBuffer buffer = new WriteBuffer(shard.reader());
          RefusedException.requireAccepted(
              new ShardStateMachine(node.site(), SHARD_ID).apply(buffer, prune.build()).result());
          shard.commit(buffer, List.of(prune.build()), shard.getAppliedPosition());
        });
  }
}
