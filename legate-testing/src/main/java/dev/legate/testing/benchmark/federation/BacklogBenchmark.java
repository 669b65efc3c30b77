package dev.legate.testing.benchmark.federation;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.local.network.NetworkConditions;
import dev.legate.testing.benchmark.Latencies;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Drains the backlog of a long cut, in both directions, while both sites are at peak load. */
@Command(name = "backlog", description = "Draining after a cut.")
public final class BacklogBenchmark extends FederationBenchmark {

  private static final String SENT_BYTES = "legate_stream_sent_bytes_total";

  private static final double PROBES_PER_SECOND = 4;

  @Mixin private final PeakLoad load = new PeakLoad();

  @Option(names = "--updates", description = "Pushes at the replica during the cut.")
  private int updateCount = 25_000;

  @Option(
      names = "--megabytes",
      description = "Their total size. The primary takes a fifth as much.")
  private int totalMegabytes = 3000;

  @Option(names = "--megabits", description = "Bandwidth of the link per second; 0 is unlimited.")
  private long linkMegabits = 200;

  @Option(names = "--restart", description = "Restarts every node before the drain.")
  private boolean restartsNodes;

  @Option(names = "--git-rate", description = "Pushes of stock Git per second at each site.")
  private double gitRate = 10;

  @Option(names = "--duration", description = "Length of each phase before the drain.")
  private Duration duration = Duration.ofSeconds(30);

  @Override
  void runScenario(TestCluster cluster) {
    TestUser user = cluster.createUser("developer");
    List<TestProject> projects = load.createProjectsWithoutDelay(cluster, user);
    TestProject idleProject = cluster.createProject(user);
    Backlog backlog = new Backlog(cluster, user, projects);
    UrgentWrites urgent = new UrgentWrites(cluster, user, projects.getFirst());
    cluster.setBandwidth(
        linkMegabits == 0 ? NetworkConditions.UNLIMITED_BANDWIDTH : linkMegabits * 1_000_000);

    try (StockGitProbe primaryGit = new StockGitProbe(cluster.primary(), user, projects);
        StockGitProbe replicaGit = new StockGitProbe(cluster.replica(), user, projects)) {
      Supplier<Phase> createPhase =
          () -> {
            Phase phase = load.createPhase();
            phase.addProbe(
                "stock Git at " + cluster.primary().name(), gitRate, primaryGit::measurePush);
            phase.addProbe(
                "stock Git at " + cluster.replica().name(), gitRate, replicaGit::measurePush);
            return phase;
          };
      Phase.Probe lagProbe = backlog.createLagProbe(idleProject);

      load.warmUp(duration);
      createPhase.get().runFor(duration.dividedBy(2));
      Phase connected = createPhase.get();
      connected.addProbe("lag", PROBES_PER_SECOND, lagProbe);
      connected.runFor(duration);
      report("connected", connected);

      cluster.cutLinkAndAwaitDetection();
      double meanBytes = totalMegabytes * 1e6 / updateCount;
      Backlog.Shape shape =
          meanBytes < 1e6
              ? Backlog.Shape.ofSmallUpdates(meanBytes)
              : Backlog.Shape.ofLargeUpdates(meanBytes);
      backlog.pushUpdates(cluster.replica(), updateCount, shape);
      backlog.pushUpdates(cluster.primary(), updateCount / 5, shape);
      if (restartsNodes) {
        restartNodes(cluster);
      }
      Phase cut = createPhase.get();
      cut.runFor(duration);
      report("cut", cut);

      Phase draining = createPhase.get();
      draining.addProbe("lag without backlog", PROBES_PER_SECOND, lagProbe);
      measureDrain(cluster, backlog, draining, urgent);
      reportSlowdowns(connected, draining);
    }

    cluster.awaitConvergence();
    backlog.verifyBranches();
    urgent.verifyResults();
    load.verifyRefs();
  }

  private void reportSlowdowns(Phase connected, Phase draining) {
    connected
        .latenciesByName()
        .forEach((operation, before) -> {
          Latencies during = draining.latenciesByName().get(operation);
          if (during != null) {
            report(
                "draining over connected, %s p99".formatted(operation),
                during.getMillis(99) / before.getMillis(99));
          }
        });
  }

  private void measureDrain(
      TestCluster cluster, Backlog backlog, Phase phase, UrgentWrites urgent) {
    JsonNode pending = backlog.readPeer(cluster.replica());
    double sentBytesBefore = cluster.sumMetric(cluster.replica(), SENT_BYTES);
    cluster.healLink();
    waitUntil("reconnection", backlog::isConnected);
    CompletableFuture<Duration> drain = Backlog.startTimed(backlog::awaitDrain);
    Map<String, CompletableFuture<Duration>> waits = new LinkedHashMap<>();
    urgent.listWritesByName().forEach((name, write) -> waits.put(name, Backlog.startTimed(write)));
    phase.runUntil(drain);
    report("draining", phase);
    report("backlog records", pending.path("pendingRecords").asLong());
    report("backlog MB", pending.path("pendingBytes").asDouble() / 1e6);
    report("sent MB", (cluster.sumMetric(cluster.replica(), SENT_BYTES) - sentBytesBefore) / 1e6);
    report("drain s", drain.join().toMillis() / 1e3);
    report("drain Mbit/s", pending.path("pendingBytes").asDouble() * 8e3 / drain.join().toNanos());
    report(
        "drain % of the link",
        computeLinkPercent(cluster, pending.path("pendingBytes").asLong(), drain.join()));
    waits.forEach(
        (name, wait) -> report("busiest project, " + name + " s", wait.join().toMillis() / 1e3));
  }
}
