package dev.legate.testing.benchmark.overload;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cli.client.RestClient;
import dev.legate.testing.benchmark.ClosedLoop;
import dev.legate.testing.benchmark.Latencies;
import dev.legate.testing.benchmark.OpenLoop;
import dev.legate.testing.benchmark.ProcessUsage;
import dev.legate.testing.benchmark.ThreadUsage;
import dev.legate.testing.benchmark.server.LegateServer;
import dev.legate.testing.benchmark.server.ServerOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Offers a site more than it can serve, from 300 users. */
@Command(
    name = "overload",
    description =
        "Times stock Git pushes at the replica beside a multiple of its capacity, and beside a clone storm.")
public final class OverloadBenchmark implements Runnable {
  enum Storm {
    /** Fetches, in an open loop. */
    FETCHES,
    /** Clones of the largest project, in a closed loop. */
    CLONES,
    /** One push for five fetches, in an open loop. */
    MIXED
  }

  private static final int USER_COUNT = 300;

  /** Enough to saturate a site, and few enough not to overload it. */
  private static final int CAPACITY_CLONE_CLIENT_COUNT = 16;

  /** These need no slot, so they show the wait for the selector and for a carrier thread. */
  private static final double EMPTY_REQUEST_RATE = 30;

  @Mixin private final ServerOptions options = new ServerOptions();

  @Option(names = "--projects", description = "At least 60.")
  private int projectCount = 100;

  @Option(names = "--monorepo-files", description = "Files of the largest project.")
  private int monorepoFileCount = 10_000;

  @Option(names = "--storms", split = ",", description = "Of ${COMPLETION-CANDIDATES}.")
  private List<Storm> storms = List.of(Storm.values());

  @Option(names = "--factor", description = "Offered load, as a multiple of the capacity.")
  private double overloadFactor = 5;

  @Option(names = "--clones", description = "Concurrent clones.")
  private int cloneCount = 200;

  @Option(names = "--rate", description = "Pushes a second of the light client, in every phase.")
  private double pushRate = 70;

  @Option(names = "--stock-rate", description = "Pushes a second with stock Git.")
  private double stockPushRate = 20;

  @Option(names = "--duration", defaultValue = "20s", description = "Time of each phase.")
  private Duration duration = Duration.ZERO;

  @Option(names = "--warm-up-time", defaultValue = "60s", description = "Untimed closed loop.")
  private Duration warmUpTime = Duration.ZERO;

  @Override
  public void run() {
    options.confineClients();
    try (LegateServer server = new LegateServer(options)) {
      AgentLoad agents = new AgentLoad(server, USER_COUNT, projectCount, monorepoFileCount);
      try (Developers developers = new Developers(options, agents.dataset())) {
        var _ = AgentLoad.measureCapacity(warmUpTime, agents::pushOrFetchCommit);
        server.cluster().awaitConvergence();
        Phases phases = new Phases(server, agents, developers);
        double fetchRate = AgentLoad.FETCHES_PER_PUSH * pushRate;
        double normalMillis =
            phases.measure(
                "peak load",
                fetchRate,
                new Outcomes(Duration.ZERO),
                agents::fetchCommit,
                timed -> OpenLoop.start(fetchRate, duration, timed));
        for (Storm storm : storms) {
          double stormMillis = measureStorm(storm, phases, agents);
          System.out.printf(
              "  stock push p99: %.2f times peak load's%n", stormMillis / normalMillis);
          server.cluster().awaitConvergence();
        }
      }
      server.verify(agents.dataset());
    }
  }

  private double measureStorm(Storm storm, Phases phases, AgentLoad agents) {
    Latencies.Operation operation =
        switch (storm) {
          case FETCHES -> agents::fetchCommit;
          case MIXED -> agents::pushOrFetchCommit;
          case CLONES -> agents::cloneMonorepo;
        };
    Duration capacityTime = duration.dividedBy(3);
    if (storm == Storm.CLONES) {
      // Lets each user's first request move its leases.
      var _ = AgentLoad.measureCapacity(CAPACITY_CLONE_CLIENT_COUNT, capacityTime, operation);
    }
    CompletableFuture<Latencies> pushes =
        OpenLoop.start(pushRate, capacityTime, agents::pushCommit);
    double capacity =
        storm == Storm.CLONES
            ? AgentLoad.measureCapacity(CAPACITY_CLONE_CLIENT_COUNT, capacityTime, operation)
            : AgentLoad.measureCapacity(capacityTime, operation);
    pushes.join();
    long endNanos = System.nanoTime() + duration.toNanos();
    return phases.measure(
        storm.name(),
        capacity,
        // The client of a closed loop obeys Retry-After.
        new Outcomes(storm == Storm.CLONES ? Duration.ofSeconds(1) : Duration.ZERO),
        operation,
        timed ->
            storm == Storm.CLONES
                ? ClosedLoop.start(cloneCount, () -> System.nanoTime() - endNanos < 0, timed)
                : OpenLoop.start(overloadFactor * capacity, duration, timed));
  }

  /** Runs one load at a time beside the pushes that are measured. */
  private final class Phases {
    private final LegateServer server;
    private final AgentLoad agents;
    private final Developers developers;

    Phases(LegateServer server, AgentLoad agents, Developers developers) {
      this.server = server;
      this.agents = agents;
      this.developers = developers;
    }

    /** Prints the figures of {@code loop}, and returns the stock pushes' p99 in milliseconds. */
    @CanIgnoreReturnValue
    double measure(
        String name,
        double expectedRate,
        Outcomes outcomes,
        Latencies.Operation operation,
        Function<Latencies.Operation, CompletableFuture<Latencies>> loop) {
      Latencies stockPushes = new Latencies();
      Duration cpuBefore = ProcessUsage.read(server.listProcesses()).cpuTime();
      long pushCountBefore = agents.getPushCount();
      long startNanos = System.nanoTime();
      ThreadUsage threads = new ThreadUsage(server.listProcesses());
      RestClient anonymous = server.cluster().replica().node(0).anonymousApi();
      var emptyRequests =
          OpenLoop.start(
              EMPTY_REQUEST_RATE, duration, () -> anonymous.send("GET", "/healthz", null));
      var stockLoop = developers.startPushes(stockPushRate, duration, () -> stockPushes);
      var lightPushes = OpenLoop.start(pushRate, duration, agents::pushCommit);
      Latencies offered = loop.apply(() -> outcomes.runOperation(operation)).join();
      double seconds = (System.nanoTime() - startNanos) / 1e9;
      Duration cpuTime = ProcessUsage.read(server.listProcesses()).cpuTime().minus(cpuBefore);
      stockLoop.join();
      double goodput = outcomes.served.getCount() / seconds;
      System.out.printf(
          "%s: offered %.0f/s, served %.1f/s = %.0f%% of %.1f/s, %d failed, %d not sent, %.0f pushes/s in all, %.1f cores%n",
          name,
          offered.getCount() / seconds,
          goodput,
          100 * goodput / expectedRate,
          expectedRate,
          outcomes.failureCount.sum(),
          offered.getFailureCount() - outcomes.failureCount.sum(),
          (agents.getPushCount() - pushCountBefore) / seconds,
          cpuTime.toMillis() / 1e3 / seconds);
      System.out.printf(
          "  served %s%n  refused %s%n  empty request %s%n  light push %s%n  stock push %s%n  %s%n",
          outcomes.served,
          outcomes.refused,
          emptyRequests.join(),
          lightPushes.join(),
          stockPushes,
          threads.formatSummary());
      return stockPushes.getMillis(99);
    }
  }

  /** Tells refusals with status 429 from other failures. */
  private static final class Outcomes {
    final Latencies served = new Latencies();
    final Latencies refused = new Latencies();
    final LongAdder failureCount = new LongAdder();
    private final Duration retryDelay;

    Outcomes(Duration retryDelay) {
      this.retryDelay = retryDelay;
    }

    void runOperation(Latencies.Operation operation) throws IOException {
      long startNanos = System.nanoTime();
      try {
        operation.run();
        served.recordLatency(Duration.ofNanos(System.nanoTime() - startNanos));
      } catch (IOException | RuntimeException e) {
        if (!String.valueOf(e.getMessage()).contains(" 429")) {
          failureCount.increment();
          throw e;
        }
        refused.recordLatency(Duration.ofNanos(System.nanoTime() - startNanos));
        Uninterruptibles.sleepUninterruptibly(retryDelay);
      }
    }
  }
}
