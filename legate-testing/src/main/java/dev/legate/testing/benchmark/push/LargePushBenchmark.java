package dev.legate.testing.benchmark.push;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Stopwatch;
import dev.legate.cli.local.Polling;
import dev.legate.testing.benchmark.Latencies;
import dev.legate.testing.benchmark.OpenLoop;
import dev.legate.testing.benchmark.server.GitServer;
import dev.legate.testing.benchmark.server.LegateServer;
import dev.legate.testing.benchmark.server.ServerKind;
import dev.legate.testing.benchmark.server.ServerOptions;
import dev.legate.testing.benchmark.workload.Dataset;
import dev.legate.testing.benchmark.workload.Remote;
import dev.legate.testing.benchmark.workload.WorkingCopy;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.eclipse.jgit.lib.ObjectId;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Checks that a push needs no memory in proportion to its size, and delays no other. */
@Command(
    name = "large-push",
    description =
        "Pushes gigabytes with stock Git to nodes with a 512 MiB heap, beside small pushes.")
public final class LargePushBenchmark implements Callable<Integer> {
  private static final int SMALL_PUSH_RATE = 70;
  private static final Duration INTERVAL = Duration.ofSeconds(15);
  private static final String BRANCH = "refs/heads/" + GitServer.SITE + "/large";

  @Mixin private final ServerOptions options = new ServerOptions();

  @Option(names = "--mebibytes", description = "Size of the push.")
  private int mebibytes = 2048;

  @Override
  public Integer call() throws IOException {
    options.confineClients();
    try (LegateServer server = new LegateServer(options, "-Xmx512m");
        WorkingCopy workingCopy =
            WorkingCopy.generateLarge(options.createDirectory("client"), mebibytes)) {
      Remote remote = server.createProjects("large", 1).getFirst();
      Dataset dataset = server.createDataset("small", 20, 500);
      options.warmUp(ServerKind.LEGATE, server);
      Latencies.Operation smallPush = () -> dataset.drawProject().pushCommit(0);
      System.out.println(
          "Small pushes before: " + OpenLoop.run(SMALL_PUSH_RATE, INTERVAL, smallPush));
      CompletableFuture<Void> largePush =
          CompletableFuture.runAsync(
              () -> {
                Stopwatch stopwatch = Stopwatch.createStarted();
                workingCopy.push(remote, BRANCH);
                System.out.printf("%d MiB acknowledged after %s%n", mebibytes, stopwatch);
                awaitSameBranch(remote, server.toPrimary(remote));
                System.out.println("At the primary after " + stopwatch);
              },
              Thread.ofPlatform()::start);
      System.out.println(
          "Small pushes meanwhile: "
              + OpenLoop.runWhile(SMALL_PUSH_RATE, _ -> !largePush.isDone(), smallPush));
      largePush.join();
      server.verify(dataset);
    }
    return 0;
  }

  private static void awaitSameBranch(Remote replica, Remote primary) {
    Map<String, ObjectId> expectedRefs = listBranch(replica);
    checkState(
        Polling.waitUntil(Duration.ofHours(1), () -> listBranch(primary).equals(expectedRefs)),
        "%s did not reach the primary",
        BRANCH);
  }

  private static Map<String, ObjectId> listBranch(Remote remote) {
    try {
      return remote.createClient().listRefs(BRANCH);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
