package dev.legate.testing.benchmark.storage;

import dev.legate.testing.benchmark.Latencies;
import dev.legate.testing.benchmark.Parallel;
import dev.legate.testing.benchmark.ProcessUsage;
import dev.legate.testing.benchmark.server.LegateServer;
import dev.legate.testing.benchmark.server.ServerOptions;
import dev.legate.testing.benchmark.workload.Dataset;
import dev.legate.testing.benchmark.workload.SyntheticProject;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Measures the server's CPU time for reads, with clients that cost little. */
@Command(
    name = "fetch",
    description =
        "CPU time of a fetch of one commit, with its ref listing, and of a clone of the monorepo's main branch.")
public final class FetchBenchmark implements Callable<Integer> {
  private static final int PROJECT_COUNT = 300;
  private static final int PUSH_COUNT = 1000;
  private static final int FETCH_COUNT = 5 * PUSH_COUNT;
  private static final int CLONE_COUNT = 16;

  @Mixin private final ServerOptions options = new ServerOptions();

  @Option(names = "--monorepo-files", description = "Files of the largest project.")
  private int monorepoFileCount = 50_000;

  @Option(names = "--rounds", description = "The first rounds warm the servers up.")
  private int roundCount = 8;

  @Override
  public Integer call() {
    options.confineClients();
    try (LegateServer server = new LegateServer(options)) {
      Dataset dataset = server.createDataset("project", PROJECT_COUNT, monorepoFileCount);
      SyntheticProject monorepo = dataset.getProject(0);
      for (int round = 0; round < roundCount; round++) {
        repeatOperation(PUSH_COUNT, () -> dataset.drawProject().pushCommit(0));
        server.finishMaintenance();
        System.out.printf(
            "CPU ms: fetch %.2f, clone %.0f%n",
            measureCpuMillis(server, FETCH_COUNT, () -> dataset.drawProject().fetchCommit()),
            measureCpuMillis(
                server, CLONE_COUNT, () -> monorepo.cloneHistory(dataset.getMainTip(0))));
      }
    }
    return 0;
  }

  private static double measureCpuMillis(
      LegateServer server, int count, Latencies.Operation operation) {
    ProcessUsage before = ProcessUsage.read(server.listProcesses());
    repeatOperation(count, operation);
    return ProcessUsage.read(server.listProcesses()).computeCpuMillisPerOperation(before, count);
  }

  private static void repeatOperation(int count, Latencies.Operation operation) {
    Parallel.map(
        count,
        index -> {
          operation.run();
          return index;
        });
  }
}
