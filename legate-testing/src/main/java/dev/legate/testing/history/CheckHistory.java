package dev.legate.testing.history;

import dev.legate.cli.local.ClusterDescriptor;
import dev.legate.testing.cluster.ClusterClient;
import dev.legate.testing.cluster.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The command line of the history checker. */
@Command(
    name = "scripts/run-tool history.CheckHistory",
    description = "Check Legate's promises under faults. Exits with 1 on any violation.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true)
public final class CheckHistory implements Callable<Integer> {
  /** Each change of membership uses up one of a site's spare nodes. */
  private static final int SPARE_NODE_COUNT = 6;

  @Option(names = "--minutes", description = "Minimum duration of the phase with faults.")
  private int minutes = 5;

  @Option(names = "--projects", description = "Projects that the clients share.")
  private int projectCount = 6;

  @Option(names = "--clients", description = "Concurrent clients, divided among the sites.")
  private int clientCount = 48;

  @Option(names = "--push-clients", description = "Further clients that only push small commits.")
  private int pushClientCount;

  @Option(names = "--think-millis", description = "Mean pause between the steps of a client.")
  private int thinkMillis = 500;

  @Option(names = "--seed", description = "Seed of the workload and the fault schedule.")
  private long seed = 1;

  @Option(names = "--output", description = "Directory for the history, the report and node logs.")
  private Path outputDirectory = Path.of("target", "history");

  @Option(
      names = "--cluster",
      paramLabel = "FILE",
      description = "The cluster.json of a running cluster, into which you inject the faults.")
  private @Nullable Path descriptorFile;

  @Option(
      names = "--cuts",
      paramLabel = "FILE",
      description = "With --cluster: a line with the ISO 8601 start and end of each link cut.")
  private Optional<Path> cutsFile = Optional.empty();

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "KIND",
      description = "Kinds of fault to inject.")
  private Set<Fault.Kind> faultKinds = EnumSet.allOf(Fault.Kind.class);

  @Option(names = "--sites", split = ",", description = "Site names, the primary first.")
  private String[] sites = {"frankfurt", "bangalore"};

  @Option(
      names = "--nodes",
      description = "Nodes per site. Below 3, the faults that need a majority are omitted.")
  private int nodeCount = 3;

  @Option(
      names = "--short-retention",
      description = "Retain records for seconds, and add shared commits, renames and purges.")
  private boolean hasShortRetention;

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "Node configuration override.")
  private Map<String, String> configOverrides = new LinkedHashMap<>();

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new CheckHistory()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    Files.createDirectories(outputDirectory);
    if (nodeCount > 3) {
      // The injector waits until every shard has excluded the first node, but only some hold it.
      faultKinds.remove(Fault.Kind.RESTART_SECOND_NODE);
    }
    if (nodeCount < 3) {
      faultKinds.removeIf(Fault.Kind::needsThreeNodes);
    }
    if (sites.length < 3) {
      faultKinds.remove(Fault.Kind.BREAK_ONE_LINK);
      // The first replica keeps every project, so that it can be promoted.
      faultKinds.remove(Fault.Kind.CHANGE_SUBSCRIPTION);
    }
    ClusterClient cluster =
        descriptorFile == null
            ? startCluster()
            : new ClusterClient(ClusterDescriptor.read(descriptorFile));
    HistoryRun.Settings settings =
        new HistoryRun.Settings(
            Duration.ofMinutes(minutes),
            projectCount,
            clientCount,
            pushClientCount,
            Duration.ofMillis(thinkMillis),
            faultKinds,
            seed,
            cutsFile,
            hasShortRetention);
    Report report = HistoryRun.execute(cluster, settings, outputDirectory);
    Files.writeString(outputDirectory.resolve("report.txt"), report.format());
    System.out.print(report.format());
    if (!report.violations().isEmpty()) {
      // The nodes end with this process, and their data stays for diagnosis.
      return 1;
    }
    if (cluster instanceof TestCluster ownCluster) {
      ownCluster.close();
    }
    return 0;
  }

  private TestCluster startCluster() {
    TestCluster.Builder builder =
        hasShortRetention ? ShortRetention.configureCluster() : HistoryRun.configureCluster();
    configOverrides.forEach(builder::config);
    return builder
        .sites(sites)
        .nodesPerSite(nodeCount)
        // A project can move only if its site has another shard.
        .shardsPerSite(Math.max(nodeCount, 2))
        .spareNodesPerSite(SPARE_NODE_COUNT)
        .parentDirectory(outputDirectory)
        .start();
  }
}
