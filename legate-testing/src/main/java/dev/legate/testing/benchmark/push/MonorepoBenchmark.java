package dev.legate.testing.benchmark.push;

import dev.legate.testing.benchmark.Latencies;
import dev.legate.testing.benchmark.OpenLoop;
import dev.legate.testing.benchmark.Parallel;
import dev.legate.testing.benchmark.ProcessUsage;
import dev.legate.testing.benchmark.server.GitServer;
import dev.legate.testing.benchmark.server.LegateServer;
import dev.legate.testing.benchmark.server.ServerKind;
import dev.legate.testing.benchmark.server.ServerOptions;
import dev.legate.testing.benchmark.workload.Dataset;
import dev.legate.testing.benchmark.workload.Remote;
import dev.legate.testing.benchmark.workload.SourceCommit;
import dev.legate.testing.benchmark.workload.SyntheticProject;
import dev.legate.testing.client.PackBuilder;
import dev.legate.testing.client.RefCommand;
import java.io.IOException;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Checks that the cost of a push follows the size of the push and not that of the project. */
@Command(
    name = "monorepo",
    description =
        "Alternates pushes to a small project and to one with 5,000 branches and 500,000 review refs.")
public final class MonorepoBenchmark implements Callable<Integer> {
  private static final int FILE_COUNT = 50_000;
  private static final int BRANCH_COUNT = 5000;
  private static final int REVIEWS_PER_PUSH = 50;
  private static final int REFS_PER_REVIEW = 2;
  private static final int PUSH_RATE = 50;
  private static final int ROUND_COUNT = 3;

  @Mixin private final ServerOptions options = new ServerOptions();

  @Option(names = "--review-refs", description = "Review refs of the large project.")
  private int reviewRefCount = 500_000;

  @Option(names = "--duration", defaultValue = "20s", description = "Time of each run.")
  private Duration duration = Duration.ZERO;

  @Override
  public Integer call() throws IOException {
    options.confineClients();
    try (LegateServer server = new LegateServer(options)) {
      options.warmUp(ServerKind.LEGATE, server);
      SyntheticProject monorepo = createMonorepo(server);
      Dataset small = server.createDataset("small", 20, 500);

      for (int round = 0; round < ROUND_COUNT; round++) {
        measurePushes("small", server, small.getProject(10));
        measurePushes("monorepo", server, monorepo);
      }
      server.verify(small);
      monorepo.verifyRefs(server.toPrimary(monorepo.remote()));
    }
    return 0;
  }

  private SyntheticProject createMonorepo(LegateServer server) throws IOException {
    Remote remote = server.createProjects("monorepo", 1).getFirst();
    Remote primary = server.toPrimary(remote);
    PackBuilder history = new PackBuilder();
    SourceCommit tip =
        SourceCommit.generateHistory(history, FILE_COUNT, FILE_COUNT / 10, new SplittableRandom(0));
    primary
        .createClient()
        .push(RefCommand.create("refs/heads/main", tip.id()), history.build())
        .requireAcknowledged();
    Parallel.map(
        reviewRefCount / REFS_PER_REVIEW / REVIEWS_PER_PUSH,
        stackIndex -> {
          PackBuilder pack = new PackBuilder();
          SourceCommit commit = tip;
          for (int i = 0; i < REVIEWS_PER_PUSH; i++) {
            commit =
                commit.createChild(
                    pack,
                    0,
                    "Change a file\n\nChange-Id: I%020x%020x".formatted(stackIndex + 1, i),
                    ThreadLocalRandom.current());
          }
          return primary
              .createClient()
              .push(RefCommand.create("refs/for/main", commit.id()), pack.build())
              .requireAcknowledged();
        });
    server.cluster().awaitConvergence();
    System.out.printf(
        "The monorepo has %d review refs%n",
        remote.createClient().listRefs("refs/pull/", "refs/changes/").size());
    return SyntheticProject.createBranches(remote, tip, GitServer.SITE, BRANCH_COUNT);
  }

  private void measurePushes(String name, LegateServer server, SyntheticProject project) {
    ProcessUsage before = ProcessUsage.read(server.listProcesses());
    Latencies latencies = OpenLoop.run(PUSH_RATE, duration, () -> project.pushCommit(0));
    double cpuMillis =
        ProcessUsage.read(server.listProcesses())
            .computeCpuMillisPerOperation(before, latencies.getCount());
    System.out.printf("%-8s %s cpu=%.1f ms/push%n", name, latencies, cpuMillis);
  }
}
