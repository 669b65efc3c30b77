package dev.legate.testing.compatibility;

import static dev.legate.testing.federation.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.ShardStateMachine;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.LogState;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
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
