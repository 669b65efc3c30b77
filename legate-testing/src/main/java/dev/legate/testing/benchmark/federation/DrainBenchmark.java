package dev.legate.testing.benchmark.federation;

import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.local.ClusterDescriptor;
import dev.legate.cli.local.Polling;
import dev.legate.testing.benchmark.Parallel;
import dev.legate.testing.benchmark.SiteUsage;
import dev.legate.testing.cluster.ClusterClient;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Measures the path between two sites on other machines, whose link the operator cuts. */
@Command(name = "drain", description = "Replication between the sites of a running installation.")
public final class DrainBenchmark implements Runnable {
  enum Step {
    /** The processor time that both sites spend on a small push at the replica. */
    CPU,
    /** Forwarded pushes and merges at peak load. */
    FORWARDS,
    /** The replication of one push of 300 MB. */
    SINGLE,
    /** A backlog of updates that average 120 KB, and a fifth as many at the primary. */
    SMALL,
    /** A backlog of updates that average 12 MB. */
    LARGE
  }

  private static final double PROBES_PER_SECOND = 4;
  private static final int SINGLE_PUSH_BYTES = 300_000_000;
  private static final int CPU_PUSHES_PER_SECOND = 70;
  private static final Duration OPERATOR_TIMEOUT = Duration.ofHours(1);

  @Mixin private final PeakLoad load = new PeakLoad();
  @Mixin private final CrossSiteProbes probes = new CrossSiteProbes();

  @Option(
      names = "--cluster",
      required = true,
      description = "The installation, in the format of a local cluster's cluster.json.")
  private Path descriptorFile = Path.of("");

  @Option(names = "--steps", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
  private List<Step> steps = List.of(Step.values());

  @Option(names = "--small-updates")
  private int smallUpdateCount = 25_000;

  @Option(names = "--large-updates")
  private int largeUpdateCount = 500;

  @Option(names = "--duration", description = "Length of each phase other than a drain.")
  private Duration duration = Duration.ofSeconds(20);

  @Override
  public void run() {
    ClusterClient cluster = new ClusterClient(ClusterDescriptor.read(descriptorFile));
    cluster.nodes().forEach(cluster::awaitReady);
    TestUser user = cluster.createUser("developer");
    List<TestProject> projects = load.createProjects(cluster, user);
    TestProject idleProject = cluster.createProjectWithMain(user);
    Backlog backlog = new Backlog(cluster, user, projects);
    Supplier<Phase> createProbedPhase =
        () -> {
          Phase phase = load.createPhase();
          phase.addProbe(
              "idle project's lag", PROBES_PER_SECOND, backlog.createLagProbe(idleProject));
          phase.addProbe("busiest project's lag", 1, backlog.createLagProbe(projects.getFirst()));
          return phase;
        };
    load.warmUp(duration);
    createProbedPhase.get().runFor(duration);
    measurePhase("connected", createProbedPhase.get());
    for (Step step : steps) {
      switch (step) {
        case CPU -> measureCpuTime(cluster);
        case FORWARDS -> {
          Phase phase = load.createPhase();
          probes.addProbes(phase, cluster, user, projects);
          measurePhase("forwards", phase);
        }
        case SINGLE ->
            measureSinglePush(cluster, backlog.createBranch(cluster.replica(), idleProject));
        case SMALL, LARGE -> {
          createBacklog(cluster, backlog, step);
          measurePhase("cut", load.createPhase());
          measureDrain(cluster, backlog, createProbedPhase.get());
        }
      }
      cluster.awaitConvergence();
    }
    backlog.verifyBranches();
    probes.verifyBranches(cluster);
    load.verifyRefs();
    System.out.println("Every site has every acknowledged push");
  }

  private void measureCpuTime(ClusterClient cluster) {
    List<SiteUsage> usages = startUsages(cluster);
    Phase phase = new Phase();
    load.addPushes(phase, cluster.replica(), CPU_PUSHES_PER_SECOND);
    measurePhase("pushes only", phase);
    usages.forEach(usage ->
        System.out.println(usage.formatSummary(CPU_PUSHES_PER_SECOND * duration.toSeconds())));
  }

  private static void measureSinglePush(ClusterClient cluster, TrackedBranch branch) {
    branch.tryPush(cluster.replica(), SINGLE_PUSH_BYTES).requireAcknowledged();
    printRate(
        "one push",
        SINGLE_PUSH_BYTES,
        Backlog.startTimed(() -> branch.awaitVisible(cluster.primary())).join());
  }

  private void createBacklog(ClusterClient cluster, Backlog backlog, Step step) {
    awaitOperator("Cut the link now", () -> !backlog.isConnected());
    if (step == Step.SMALL) {
      Backlog.Shape shape = Backlog.Shape.ofSmallUpdates(120e3);
      Parallel.map(
          2,
          index -> {
            backlog.pushUpdates(
                cluster.sites().get(index),
                index == 0 ? smallUpdateCount / 5 : smallUpdateCount,
                shape);
            return index;
          });
    } else {
      backlog.pushUpdates(cluster.replica(), largeUpdateCount, Backlog.Shape.ofLargeUpdates(12e6));
    }
  }

  private void measureDrain(ClusterClient cluster, Backlog backlog, Phase phase) {
    JsonNode pending = backlog.readPeer(cluster.replica());
    long recordCount = pending.path("pendingRecords").asLong();
    load.createPhase()
        .runUntil(
            Backlog.startTimed(() -> awaitOperator("Restore the link now", backlog::isConnected)));
    CompletableFuture<Duration> drain = Backlog.startTimed(backlog::awaitDrain);
    List<SiteUsage> usages = startUsages(cluster);
    phase.runUntil(drain);
    printLatencies("draining", phase);
    printRate(recordCount + " records", pending.path("pendingBytes").asLong(), drain.join());
    usages.forEach(usage -> System.out.println(usage.formatSummary(recordCount)));
  }

  private void measurePhase(String name, Phase phase) {
    phase.runFor(duration);
    printLatencies(name, phase);
  }

  private static List<SiteUsage> startUsages(ClusterClient cluster) {
    return cluster.sites().stream().map(site -> new SiteUsage(site, cluster.admin())).toList();
  }

  private static void awaitOperator(String prompt, BooleanSupplier condition) {
    System.out.println(prompt);
    checkState(Polling.waitUntil(OPERATOR_TIMEOUT, condition), "Timed out after \"%s\"", prompt);
  }

  private static void printLatencies(String name, Phase phase) {
    phase
        .latenciesByName()
        .forEach((operation, latencies) ->
            System.out.printf(
                "%s, %s: p50 %.0f ms, p99 %.0f ms, %d failed%n",
                name,
                operation,
                latencies.getMillis(50),
                latencies.getMillis(99),
                latencies.getFailureCount()));
  }

  private static void printRate(String name, long byteCount, Duration time) {
    System.out.printf(
        "%s: %.0f MB in %.1f s, %.0f Mbit/s%n",
        name, byteCount / 1e6, time.toMillis() / 1e3, byteCount * 8e3 / time.toNanos());
  }
}
