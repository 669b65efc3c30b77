package dev.legate.testing.benchmark.overload;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.legate.testing.benchmark.Latencies;
import dev.legate.testing.benchmark.OpenLoop;
import dev.legate.testing.benchmark.Parallel;
import dev.legate.testing.benchmark.server.GitServer;
import dev.legate.testing.benchmark.server.ServerOptions;
import dev.legate.testing.benchmark.workload.Dataset;
import dev.legate.testing.benchmark.workload.Remote;
import dev.legate.testing.benchmark.workload.WorkingCopy;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Supplier;

/** The owners of some projects, who push small commits with stock Git. */
public final class Developers implements AutoCloseable {
  private static final int DEVELOPER_COUNT = 32;
  private static final int FIRST_PROJECT_INDEX = 21;

  private record Developer(Remote remote, WorkingCopy copy) {}

  private final BlockingQueue<Developer> idleDevelopers;

  public Developers(ServerOptions options, Dataset dataset) {
    idleDevelopers =
        new LinkedBlockingQueue<>(
            Parallel.map(
                DEVELOPER_COUNT,
                offset -> {
                  int index = FIRST_PROJECT_INDEX + offset;
                  Remote remote = dataset.getProject(index).remote();
                  return new Developer(
                      remote,
                      WorkingCopy.clone(
                          options.createDirectory("client"), remote, dataset.getMainTip(index)));
                }));
  }

  /** Starts an open loop. Each push asks {@code recorder} for its histogram when it is due. */
  public CompletableFuture<Latencies> startPushes(
      double ratePerSecond, Duration duration, Supplier<Latencies> recorder) {
    return OpenLoop.start(ratePerSecond, duration, () -> measurePush(recorder.get()));
  }

  @Override
  public void close() {
    idleDevelopers.forEach(developer -> developer.copy().close());
  }

  /** Counts the wait for an idle developer, but not the time to commit. */
  private void measurePush(Latencies latencies) throws IOException {
    long dueNanos = System.nanoTime();
    Developer developer = Uninterruptibles.takeUninterruptibly(idleDevelopers);
    long queuedNanos = System.nanoTime() - dueNanos;
    try {
      developer.copy().commit(0);
      latencies.measureFrom(
          System.nanoTime() - queuedNanos,
          () ->
              developer.copy().push(developer.remote(), "refs/heads/" + GitServer.SITE + "/work"));
    } finally {
      idleDevelopers.add(developer);
    }
  }
}
