package dev.legate.testing.compatibility;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.legate.core.FormatVersion;
import dev.legate.testing.cluster.ClusterClient;
import dev.legate.testing.cluster.ContinuousPushes;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The second build is this one with the next format version. The version is part of each record's
 * bytes and hash, so copies that disagreed about it would diverge.
 */
class RollingUpgradeTest {
  private static final int OLD_VERSION = FormatVersion.CURRENT;
  private static final int NEW_VERSION = OLD_VERSION + 1;
  private static final Map<String, String> OLD_BUILD = Map.of();

  @Test
  void newFormatIsWrittenOnlyOnceEveryNodeOfEverySiteHasIt(@TempDir Path directory)
      throws IOException {
    Map<String, String> newBuild = compileNewBuild(directory);
    try (TestCluster cluster = TestCluster.builder().start()) {
      TestSite primary = cluster.primary();
      TestSite replica = cluster.replica();
      TestProject project = cluster.createProjectWithMain(cluster.admin());
      try (var pushes = new ContinuousPushes(List.of(primary), cluster.admin(), List.of(project))) {
        pushes.awaitProgress();
        for (TestNode node : primary.nodes()) {
          restartNodes(cluster, List.of(node), newBuild);
          pushes.awaitProgress();
        }
        awaitLevel(cluster, primary.nodes(), "supported", NEW_VERSION);
        awaitLevel(cluster, cluster.nodes(), "accepted", OLD_VERSION);

        restartNodes(cluster, List.of(primary.node(0)), OLD_BUILD);
        awaitLevel(cluster, primary.nodes(), "supported", OLD_VERSION);
        restartNodes(cluster, replica.nodes(), newBuild);
        awaitLevel(cluster, replica.nodes(), "supported", NEW_VERSION);
        pushes.awaitProgress();
        awaitLevel(cluster, cluster.nodes(), "accepted", OLD_VERSION);

        restartNodes(cluster, List.of(primary.node(0)), newBuild);
        awaitLevel(cluster, cluster.nodes(), "active", NEW_VERSION);
        pushes.awaitProgress();
        pushes.close();
        cluster.awaitConvergence();
        pushes.stopAndVerify(cluster.nodes());
      }
      primary.runCli(cluster.admin(), "site", "verify").requireSuccess();

      TestNode downgraded = replica.node(0);
      cluster.process(downgraded).stop();
      cluster.local().setNodeEnvironment(downgraded.name(), OLD_BUILD);
      cluster.startNode(downgraded);
      await().atMost(ClusterClient.TIMEOUT).until(() -> !cluster.process(downgraded).isRunning());
      assertThat(cluster.process(downgraded).readLogTail())
          .contains("has format version " + NEW_VERSION);
    }
  }

  /** Returns the environment with which a node runs that build. */
  private static Map<String, String> compileNewBuild(Path directory) throws IOException {
    String source =
        Files.readString(Path.of("../legate-core/src/main/java/dev/legate/core/FormatVersion.java"))
            .replace("CURRENT = " + OLD_VERSION, "CURRENT = " + NEW_VERSION);
    Path file = Files.writeString(directory.resolve("FormatVersion.java"), source);
    int exitCode =
        ToolProvider.getSystemJavaCompiler()
            .run(null, null, null, "-proc:none", "-d", directory.toString(), file.toString());
    assertThat(exitCode).isZero();
    return Map.of("JAVA_TOOL_OPTIONS", "-Xbootclasspath/a:" + directory);
  }

  private static void restartNodes(
      TestCluster cluster, List<TestNode> nodes, Map<String, String> build) {
    for (TestNode node : nodes) {
      cluster.process(node).stop();
      cluster.local().setNodeEnvironment(node.name(), build);
    }
    nodes.forEach(cluster::startNode);
    nodes.forEach(cluster::awaitReady);
  }

  private static void awaitLevel(
      TestCluster cluster, List<TestNode> nodes, String level, int expectedVersion) {
    String pattern = "legate_format_version\\{.*level=\"" + level + "\".*";
    for (TestNode node : nodes) {
      await("the %s version at %s".formatted(level, node.name()))
          .atMost(ClusterClient.TIMEOUT)
          .until(
              () -> cluster.sumSamples(node, line -> line.matches(pattern)),
              version -> version == expectedVersion);
    }
  }
}
