package dev.legate.testing.benchmark.push;

import dev.legate.testing.benchmark.Latencies;
import dev.legate.testing.benchmark.OpenLoop;
import dev.legate.testing.benchmark.ProcessUsage;
import dev.legate.testing.benchmark.server.GitServer;
import dev.legate.testing.benchmark.server.LegateServer;
import dev.legate.testing.benchmark.server.ServerKind;
import dev.legate.testing.benchmark.server.ServerOptions;
import dev.legate.testing.benchmark.workload.Dataset;
import dev.legate.testing.benchmark.workload.Remote;
import dev.legate.testing.benchmark.workload.WorkingCopy;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Shows what a push costs before and after the JVMs have compiled, to compare JVM options. */
@Command(
    name = "warm-up",
    description =
        "Times stock Git pushes beside a steady load on new nodes, and again after the warm-up; then a node's restart.")
public final class WarmUpBenchmark implements Callable<Integer> {
  private static final String BRANCH = "refs/heads/" + GitServer.SITE + "/work";

  @Mixin private final ServerOptions options = new ServerOptions();

  @Option(names = "--rate", description = "Background pushes a second.")
  private int pushRate = 70;

  @Option(names = "--duration", defaultValue = "25s", description = "Time of each phase.")
  private Duration duration = Duration.ZERO;

  @Override
  public Integer call() throws IOException {
    options.confineClients();
    try (LegateServer server = new LegateServer(options);
        WorkingCopy workingCopy = WorkingCopy.generate(options.createDirectory("client"), 500)) {
      Remote remote = server.createProjects("timed", 1).getFirst();
      workingCopy.push(remote, "refs/heads/main");
      Dataset dataset = server.createDataset("project", 20, 500);
      for (String phase : new String[] {"first", "second", "warm"}) {
        if (phase.equals("warm")) {
          options.warmUp(ServerKind.LEGATE, server);
          server.cluster().awaitConvergence();
        }
        ProcessUsage before = ProcessUsage.read(server.listProcesses());
        CompletableFuture<Latencies> load =
            OpenLoop.start(pushRate, duration, () -> dataset.drawProject().pushCommit(0));
        Latencies stockPushes = new Latencies();
        while (!load.isDone()) {
          workingCopy.commit(0);
          stockPushes.measure(() -> workingCopy.push(remote, BRANCH));
        }
        ProcessUsage after = ProcessUsage.read(server.listProcesses());
        System.out.printf(
            "%-6s stock %s; load %s; cpu=%.2f ms/push rss=%d MiB%n",
            phase,
            stockPushes,
            load.join(),
            after.computeCpuMillisPerOperation(
                before, stockPushes.getCount() + load.join().getCount()),
            after.residentBytes() >> 20);
      }
      server.verify(dataset);
      server.measureRestarts();
    }
    return 0;
  }
}
