package dev.legate.testing.benchmark.server;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Stopwatch;
import dev.legate.testing.benchmark.ClosedLoop;
import dev.legate.testing.benchmark.CoreSet;
import dev.legate.testing.benchmark.link.PacketLinkOptions;
import dev.legate.testing.benchmark.workload.Dataset;
import dev.legate.testing.client.ProcessResult;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Where and on which processors the servers of a benchmark run. */
public final class ServerOptions {
  @Option(names = "--dir", description = "Directory for the servers' data.")
  private Path directory = Path.of(".legate", "benchmark");

  @Option(
      names = "--peer-dir",
      description =
          "Conda environment with git, gitea and postgresql; created with micromamba if absent.")
  private Path peerDirectory = Path.of(".legate", "peers");

  @Option(
      names = "--cores",
      description =
          "Processors for a peer, and for all nodes of a Legate site together. The other site gets as many, and clients the rest.")
  private int coreCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 3, 1, 6);

  @Option(
      names = "--primary-cores",
      description = "Processors of the other site, or 0 for --cores.")
  private int primaryCoreCount;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "Sets a configuration key of Legate.")
  private Map<String, String> configOverrides = new HashMap<>();

  @Option(
      names = "--unconfined",
      description = "Lets sites and clients share all processors, for CPU time on a small machine.")
  private boolean unconfined;

  @Option(names = "--nodes", description = "Nodes in each Legate site.")
  private int nodeCount = 3;

  @Option(names = "--jvm-option", description = "Adds a JVM option to Legate's nodes.")
  private List<String> jvmOptions = new ArrayList<>();

  @Option(
      names = "--warm-up",
      description =
          "Untimed pushes for each JVM, so that it compiles. Other servers get 1/200 of them.")
  private int warmUpPushCount = 25_000;

  @Mixin private final PacketLinkOptions link = new PacketLinkOptions();

  private final int firstCore = CoreSet.readFirstAllowedCore();
  private final int machineCoreCount = Runtime.getRuntime().availableProcessors();

  /** Moves this process, and so the clients and the emulated link, off the servers' processors. */
  public void confineClients() {
    if (unconfined) {
      return;
    }
    checkArgument(
        machineCoreCount > coreCount + getPrimaryCores().count(),
        "The sites need %s processors and the clients one, but there are %s",
        coreCount + getPrimaryCores().count(),
        machineCoreCount);
    getClientCores().confine(ProcessHandle.current());
  }

  /** Moves the running nodes of each site to that site's processors. */
  public void confineSites(TestCluster cluster) {
    if (unconfined) {
      return;
    }
    for (TestNode node : cluster.nodes()) {
      boolean isPrimary = node.site().equals(cluster.primary().name());
      (isPrimary ? getPrimaryCores() : getServerCores())
          .confine(cluster.process(node).findHandle().orElseThrow());
    }
  }

  /** Fills the caches of {@code server} and lets it compile, on projects of their own. */
  public void warmUp(ServerKind kind, GitServer server) {
    Dataset dataset =
        server.createDataset("warm-up", /* projectCount= */ 50, /* monorepoFileCount= */ 500);
    AtomicInteger remainingCount =
        new AtomicInteger(
            switch (kind) {
              case LEGATE -> nodeCount * warmUpPushCount;
              case FLOOR, JGIT -> warmUpPushCount;
              case HTTP_BACKEND, GITEA -> warmUpPushCount / 200;
            });
    Stopwatch stopwatch = Stopwatch.createStarted();
    ClosedLoop.start(
            4 * coreCount,
            () -> remainingCount.getAndDecrement() > 0,
            () -> dataset.drawProject().pushCommit(0))
        .join();
    System.err.printf("Warmed up %s in %s%n", kind, stopwatch);
  }

  public Path createDirectory(String prefix) throws IOException {
    return Files.createTempDirectory(
        Files.createDirectories(directory).toAbsolutePath(), prefix + "-");
  }

  /**
   * Returns the busy time of the servers' processors, which is their CPU time on an otherwise idle
   * machine. Unlike process accounting, it includes CGI processes that nobody waits for.
   */
  public Duration readServerBusyTime() throws IOException {
    return getServerCores().readBusyTime();
  }

  public CoreSet getClientCores() {
    int siteCoreCount = coreCount + getPrimaryCores().count();
    return new CoreSet(firstCore + siteCoreCount, machineCoreCount - siteCoreCount);
  }

  CoreSet getServerCores() {
    return new CoreSet(firstCore, coreCount);
  }

  CoreSet getPrimaryCores() {
    return new CoreSet(firstCore + coreCount, primaryCoreCount > 0 ? primaryCoreCount : coreCount);
  }

  TestCluster.Builder configureCluster() {
    TestCluster.Builder builder =
        TestCluster.builder()
            .productionJvm()
            .nodesPerSite(nodeCount)
            .parentDirectory(directory)
            .beforeStart(link::connectSites)
            .jvmOptions("-XX:ActiveProcessorCount=" + Math.max(2, coreCount / nodeCount))
            .jvmOptions(jvmOptions.toArray(String[]::new));
    configOverrides.forEach(builder::config);
    return builder;
  }

  PeerProcesses createPeer(ServerKind kind) throws IOException {
    return new PeerProcesses(createDirectory(kind.toString()), getServerCores());
  }

  /** Returns the directory with the peers' programs, which are installed on first use. */
  Path requirePeerPrograms() {
    Path prefix = peerDirectory.toAbsolutePath();
    if (!Files.exists(prefix.resolve("bin/gitea"))) {
      ProcessResult.run(
              new ProcessBuilder(
                  "micromamba",
                  "create",
                  "--yes",
                  "--prefix",
                  prefix.toString(),
                  "--channel",
                  "conda-forge",
                  "git",
                  "gitea",
                  "postgresql"),
              Duration.ofMinutes(15))
          .requireSuccess();
    }
    return prefix.resolve("bin");
  }
}
