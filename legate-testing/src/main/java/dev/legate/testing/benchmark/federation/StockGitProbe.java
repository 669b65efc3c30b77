package dev.legate.testing.benchmark.federation;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.legate.testing.benchmark.Latencies;
import dev.legate.testing.benchmark.Parallel;
import dev.legate.testing.benchmark.workload.Remote;
import dev.legate.testing.benchmark.workload.WorkingCopy;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;
import java.util.function.IntFunction;

/** Times small pushes of stock Git, each to a branch that the pushing site owns. */
final class StockGitProbe implements Closeable {
  private static final int DEVELOPER_COUNT = 8;
  private static final int FILE_COUNT = 20;

  /** Like {@link Latencies#measureFrom}. */
  @FunctionalInterface
  interface Timer {
    void measureFrom(long startNanos, Latencies.Operation operation);
  }

  private record Developer(WorkingCopy copy, Remote remote, String ref) {}

  private final BlockingQueue<Developer> idleDevelopers;

  StockGitProbe(TestSite site, TestUser user, List<TestProject> projects) {
    this(
        site.name(),
        index -> PeakLoad.createRemote(site, projects.get(index % projects.size()), user));
  }

  StockGitProbe(String branchPrefix, IntFunction<Remote> createRemote) {
    idleDevelopers =
        new LinkedBlockingQueue<>(
            Parallel.map(
                DEVELOPER_COUNT,
                index -> {
                  Developer developer =
                      new Developer(
                          WorkingCopy.generate(
                              Files.createTempDirectory("legate-client"), FILE_COUNT),
                          createRemote.apply(index),
                          "refs/heads/%s/stock-git-%d".formatted(branchPrefix, index));
                  developer.copy().push(developer.remote(), developer.ref());
                  return developer;
                }));
  }

  void measurePush(Latencies latencies) throws IOException {
    recordPush(latencies::measureFrom);
  }

  void recordPush(Timer timer) throws IOException {
    measurePush(timer, Developer::ref);
  }

  /** Pushes to the new branch {@code ref} instead. */
  void measureCreation(Latencies latencies, String ref) throws IOException {
    measurePush(latencies::measureFrom, _ -> ref);
  }

  /** Counts the wait for an idle working copy, but not the time to commit. */
  private void measurePush(Timer timer, Function<Developer, String> selectRef) throws IOException {
    Stopwatch queued = Stopwatch.createStarted();
    Developer developer = Uninterruptibles.takeUninterruptibly(idleDevelopers);
    long queuedNanos = queued.elapsed().toNanos();
    try {
      developer.copy().commit(0);
      timer.measureFrom(
          System.nanoTime() - queuedNanos,
          () -> developer.copy().push(developer.remote(), selectRef.apply(developer)));
    } finally {
      idleDevelopers.add(developer);
    }
  }

  @Override
  public void close() {
    idleDevelopers.forEach(developer -> developer.copy().close());
  }
}
