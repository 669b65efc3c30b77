package dev.legate.testing.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.hash.Hashing;
import dev.legate.cli.client.RestClient;
import dev.legate.testing.client.PackBuilder;
import dev.legate.testing.client.RefCommand;
import dev.legate.testing.client.SyntheticCommit;
import dev.legate.testing.cluster.DiskFault;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestProject;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * No write is acknowledged while only a minority of its shard can sync it. Power loss cannot show
 * that, because it rarely falls between an early acknowledgement and its sync.
 */
class SyncBeforeAcknowledgementTest {
  private static final String RAFT_LOG = "*/log_inprogress_*";
  private static final String FILE_CONTENT = "*/store/*.@(pack|lfs|tmp)";
  private static final String PROJECT_DIRECTORY = "*/shards/+([0-9])/+([0-9])/";
  private static final String SHARD_DIRECTORY = "*/shards/+([0-9])/";

  enum Write {
    SMALL_PUSH,
    LARGE_PUSH,
    LFS_UPLOAD
  }

  private final TestCluster cluster = TestCluster.shared();
  private final List<TestNode> nodes = cluster.primary().nodes();

  /**
   * Each node leads one shard. So a shard's healthy node is its leader in one case, which tests the
   * followers' answers, and a follower in the others, which tests the leader's count of itself.
   */
  @Test
  void waitsForRaftLogOfMajority() {
    List<TestProject> projects = Stream.generate(this::createProject).limit(nodes.size()).toList();
    awaitBalancedLeaders();

    verifyNoAcknowledgement(
        Write.SMALL_PUSH, projects, nodes.subList(1, 3), DiskFault.HUNG_SYNC, RAFT_LOG);
  }

  @ParameterizedTest
  @EnumSource(names = {"LARGE_PUSH", "LFS_UPLOAD"})
  void waitsForFileAndItsDirectoryEntriesOnMajority(Write write) {
    for (String pathGlob : List.of(FILE_CONTENT, PROJECT_DIRECTORY, SHARD_DIRECTORY)) {
      // With and without the node that receives the write.
      for (List<TestNode> majority : List.of(nodes.subList(0, 2), nodes.subList(1, 3))) {
        verifyNoAcknowledgement(
            write, List.of(createProject()), majority, DiskFault.FAILED_SYNC, pathGlob);
      }
    }
  }

  private void verifyNoAcknowledgement(
      Write write,
      List<TestProject> projects,
      List<TestNode> majority,
      DiskFault fault,
      String pathGlob) {
    majority.forEach(node -> cluster.disk(node).injectFault(fault, pathGlob));
    try {
      assertThat(
              projects.stream()
                  .gather(
                      Gatherers.mapConcurrent(
                          projects.size(), project -> sendWrite(write, project))))
          .as("acknowledgement of %s with %s of %s on %s", write, fault, pathGlob, majority)
          .containsOnly(false);
      assertThat(majority).flatMap(node -> cluster.disk(node).listAffectedPaths()).isNotEmpty();
    } finally {
      majority.forEach(node -> cluster.disk(node).clearFault());
    }
    projects.forEach(
        project -> await().atMost(TestCluster.TIMEOUT).until(() -> sendWrite(write, project)));
  }

  /** Returns whether the first node acknowledged the write. */
  private boolean sendWrite(Write write, TestProject project) {
    byte[] content = new byte[write == Write.SMALL_PUSH ? 100 : 1 << 20];
    ThreadLocalRandom.current().nextBytes(content);
    return write == Write.LFS_UPLOAD
        ? uploadLfsObject(project, content)
        : pushFile(project, content);
  }

  private boolean pushFile(TestProject project, byte[] content) {
    PackBuilder pack = new PackBuilder();
    ObjectId id = SyntheticCommit.createRoot(pack, "data", content, "Add data").id();
    try {
      return nodes
          .getFirst()
          .smartHttp(cluster.admin(), project)
          .push(RefCommand.create("refs/heads/" + id.name(), id), pack.build())
          .isAcknowledged();
    } catch (IOException e) {
      return false;
    }
  }

  private boolean uploadLfsObject(TestProject project, byte[] content) {
    RestClient api = nodes.getFirst().api(cluster.admin());
    Map<String, Object> object =
        Map.of("oid", Hashing.sha256().hashBytes(content).toString(), "size", content.length);
    String url =
        api.post(
                "/" + project.fullName() + ".git/info/lfs/objects/batch",
                Map.of("operation", "upload", "objects", List.of(object)))
            .at("/objects/0/actions/upload/href")
            .asText();
    return api.send(api.newRequest(url).PUT(BodyPublishers.ofByteArray(content)).build())
        .isSuccessful();
  }

  private TestProject createProject() {
    return cluster.createProject(cluster.admin());
  }

  private void awaitBalancedLeaders() {
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(() ->
            cluster
                .primary()
                .api(cluster.admin())
                .get("/api/legate/v1/nodes")
                .findValues("led_shards")
                .stream()
                .allMatch(shards -> shards.valueStream().anyMatch(shard -> shard.asInt() > 0)));
  }
}
