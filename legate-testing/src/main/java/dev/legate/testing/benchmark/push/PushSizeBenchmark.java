package dev.legate.testing.benchmark.push;

import dev.legate.testing.benchmark.Latencies;
import dev.legate.testing.benchmark.server.LegateServer;
import dev.legate.testing.benchmark.server.ServerKind;
import dev.legate.testing.benchmark.server.ServerOptions;
import dev.legate.testing.benchmark.workload.Dataset;
import dev.legate.testing.benchmark.workload.SyntheticProject;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Times the server's part of a large push. Its pack is built beforehand, and sent at once. */
@Command(
    name = "push-sizes",
    description = "Times the light client's pushes of incompressible files, one at a time.")
public final class PushSizeBenchmark implements Callable<Integer> {
  private static final int PROJECT_COUNT = 20;

  @Mixin private final ServerOptions options = new ServerOptions();

  @Option(names = "--kilobytes", split = ",", description = "Sizes of the pushed file.")
  private List<Integer> sizes = List.of(100, 1000, 10_000);

  @Option(names = "--pushes", description = "Timed pushes of each size, after as many untimed.")
  private int pushCount = 30;

  @Override
  public Integer call() throws IOException {
    options.confineClients();
    try (LegateServer server = new LegateServer(options)) {
      Dataset dataset = server.createDataset("sizes", PROJECT_COUNT, /* monorepoFileCount= */ 500);
      options.warmUp(ServerKind.LEGATE, server);
      for (int kilobytes : sizes) {
        Latencies latencies = new Latencies();
        for (int index = -pushCount; index < pushCount; index++) {
          SyntheticProject project = dataset.getProject(Math.floorMod(index, PROJECT_COUNT));
          Duration elapsed = project.measurePush(1000 * kilobytes);
          if (index >= 0) {
            latencies.recordLatency(elapsed);
          }
          server.cluster().awaitConvergence();
        }
        System.out.printf("%d KB: %s%n", kilobytes, latencies);
      }
      server.verify(dataset);
    }
    return 0;
  }
}
