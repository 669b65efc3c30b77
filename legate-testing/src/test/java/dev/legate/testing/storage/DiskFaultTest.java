package dev.legate.testing.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Streams;
import com.google.common.io.Files;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.ContinuousPushes;
import dev.legate.testing.cluster.DiskFault;
import dev.legate.testing.cluster.DiskFaultInjector;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@EnabledOnOs(OS.LINUX)
class DiskFaultTest {
  private final TestCluster cluster = TestCluster.shared();
  private final TestSite site = cluster.primary();
  private final TestUser user = cluster.createUser("disk");
  private final TestProject project = cluster.createProject(user);

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"FULL, *", "FAILED_SYNC, *", "FAILED_WRITE, */database/*"})
  void siteServesDuringFaultAndNodeRecoversAfterIt(DiskFault fault, String pathGlob)
      throws IOException {
    TestNode faultyNode = site.node(0);
    List<TestNode> healthyNodes = site.nodes().subList(1, 3);
    DiskFaultInjector disk = cluster.disk(faultyNode);
    StockGit git = createLargeCommit(faultyNode);
    try (var pushes = new ContinuousPushes(healthyNodes, user, List.of(project))) {
      pushes.awaitProgress();
      disk.injectFault(fault, pathGlob);
      waitUntil(() -> !disk.listAffectedPaths().isEmpty());
      git.run("push", site.node(1).remoteUrl(user, project), "main");
      pushes.awaitProgress();
      pushes.stopAndVerify(healthyNodes);
    }

    disk.clearFault();
    waitUntil(() -> isRecovered(faultyNode));

    // The majority now includes the node that had the fault.
    cluster.process(site.node(1)).pause();
    String commitId = git.commitFile("file", "content", "Add a file");
    git.run("push", "origin", "main");
    StockGit clone =
        StockGit.clone(directory.resolve("clone"), faultyNode.remoteUrl(user, project));
    assertThat(clone.resolveRevision("origin/main")).isEqualTo(commitId);
  }

  @Test
  void refusesPackThatOnlyOneNodeCanSync() {
    StockGit git = createLargeCommit(site.node(0));
    List<File> earlierPartialFiles = listPartialFiles(site.node(1));
    for (String pathGlob : List.of("*/store/tmp/*", "*/store/shards/*/")) {
      for (TestNode node : site.nodes().subList(1, 3)) {
        cluster.disk(node).injectFault(DiskFault.FAILED_SYNC, pathGlob);
      }
      assertThat(git.tryRun("push", "origin", "main").output())
          .contains("cannot store the upload on a majority of nodes");
      assertThat(git.listRemoteRefs("origin")).isEmpty();
      assertThat(listPartialFiles(site.node(1)))
          .as("A transfer must not resume from bytes whose sync has failed")
          .isSubsetOf(earlierPartialFiles);
    }

    cluster.recoverFromFaults();

    git.run("push", "origin", "main");
  }

  private StockGit createLargeCommit(TestNode origin) {
    StockGit git = StockGit.init(directory.resolve("work"), origin.remoteUrl(user, project));
    byte[] content = new byte[1 << 20];
    new Random(1).nextBytes(content);
    git.commitFile("large.bin", content, "Add a large file");
    return git;
  }

  private boolean isRecovered(TestNode node) {
    return node.api(cluster.admin())
            .send("GET", "/metrics", null)
            .body()
            .contains("legate_cluster_shards_recovering 0.0")
        && node.isReady();
  }

  private static List<File> listPartialFiles(TestNode node) {
    return Streams.stream(Files.fileTraverser().breadthFirst(node.dataDirectory().toFile()))
        .filter(file -> file.getName().endsWith(".partial"))
        .toList();
  }

  private static void waitUntil(Callable<Boolean> condition) {
    await().atMost(TestCluster.TIMEOUT).ignoreExceptions().until(condition);
  }
}
