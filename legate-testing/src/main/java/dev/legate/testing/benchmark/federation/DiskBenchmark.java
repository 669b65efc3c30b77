package dev.legate.testing.benchmark.federation;

import com.google.common.collect.Streams;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Compares what nodes store with packed bare repositories of the same projects. */
@Command(name = "disk", description = "Disk space of each node after a backlog is delivered.")
public final class DiskBenchmark extends FederationBenchmark {
  @Mixin private final PeakLoad load = new PeakLoad();

  @Option(names = "--small-updates", description = "Pushes of 120 KB on average during the cut.")
  private int smallUpdateCount = 25_000;

  @Option(names = "--large-updates", description = "Pushes of 12 MB on average during the cut.")
  private int largeUpdateCount = 100;

  @Option(names = "--duration", description = "Time at peak load between the drain and the result.")
  private Duration duration = Duration.ofMinutes(4);

  @Override
  void runScenario(TestCluster cluster) {
    TestUser user = cluster.createUser("developer");
    List<TestProject> projects = load.createProjectsWithoutDelay(cluster, user);
    Backlog backlog = new Backlog(cluster, user, projects);
    cluster.cutLinkAndAwaitDetection();
    backlog.pushUpdates(cluster.replica(), smallUpdateCount, Backlog.Shape.ofSmallUpdates(120e3));
    backlog.pushUpdates(cluster.replica(), largeUpdateCount, Backlog.Shape.ofLargeUpdates(12e6));
    cluster.healLink();
    waitUntil("reconnection", backlog::isConnected);
    backlog.awaitDrain();
    Phase phase = load.createPhase();
    phase.runFor(duration);
    report("after the drain", phase);

    List<Long> nodeBytes =
        cluster.nodes().stream().map(node -> measureBytes(node.dataDirectory())).toList();
    double packedBytes =
        projects.stream()
            .mapToLong(project -> measurePackedBytes(cluster.primary().remoteUrl(user, project)))
            .sum();
    report("packed bare repositories MB", packedBytes / 1e6);
    Streams.forEachPair(
        cluster.nodes().stream().map(TestNode::name),
        nodeBytes.stream(),
        (node, bytes) -> report("ratio at " + node, bytes / packedBytes));
    backlog.verifyBranches();
    load.verifyRefs();
  }

  private static long measurePackedBytes(String remoteUrl) {
    try {
      Path directory = Files.createTempDirectory("bare");
      try {
        StockGit git = StockGit.inDirectory(directory);
        git.run("clone", "--mirror", remoteUrl, ".");
        git.run("gc");
        return measureBytes(directory.resolve("objects"));
      } finally {
        MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A file that a node deletes meanwhile counts as empty. */
  private static long measureBytes(Path directory) {
    return Streams.stream(MoreFiles.fileTraverser().breadthFirst(directory))
        .filter(Files::isRegularFile)
        .mapToLong(file -> file.toFile().length())
        .sum();
  }
}
