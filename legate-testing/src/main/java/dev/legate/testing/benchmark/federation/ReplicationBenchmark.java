package dev.legate.testing.benchmark.federation;

import com.google.common.collect.Maps;
import dev.legate.testing.benchmark.Latencies;
import dev.legate.testing.benchmark.ProcessUsage;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What crossing the link costs while the sites are connected, in time and in CPU. */
@Command(
    name = "replication",
    description =
        "Replication lag, forwards and merges at peak load, and the CPU cost of replication.")
public final class ReplicationBenchmark extends FederationBenchmark {
  @Mixin private final PeakLoad load = new PeakLoad();

  @Mixin private final CrossSiteProbes probes = new CrossSiteProbes();

  @Option(names = "--cost-rate", description = "Pushes per second while the CPU time is measured.")
  private double costRate = 200;

  @Option(names = "--duration", description = "Length of each phase. Latencies take three.")
  private Duration duration = Duration.ofSeconds(30);

  @Override
  void runScenario(TestCluster cluster) {
    TestUser user = cluster.createUser("developer");
    List<TestProject> projects = load.createProjectsWithoutDelay(cluster, user);
    load.warmUp(duration);
    createLatencyPhase(cluster, user, projects).runFor(duration.multipliedBy(2));

    Phase latencies = createLatencyPhase(cluster, user, projects);
    latencies.runFor(duration.multipliedBy(3));
    report("connected", latencies);

    measureCost("connected", cluster);
    cluster.cutLinkAndAwaitDetection();
    measureCost("cut", cluster);

    cluster.healLink();
    cluster.awaitConvergence();
    probes.verifyBranches(cluster);
    load.verifyRefs();
  }

  private Phase createLatencyPhase(TestCluster cluster, TestUser user, List<TestProject> projects) {
    Phase phase = load.createPhase();
    probes.addProbes(phase, cluster, user, projects);
    return phase;
  }

  /** Pushes at the replica only, so that the primary does nothing but receive. */
  private void measureCost(String name, TestCluster cluster) {
    Phase phase = new Phase();
    load.addPushes(phase, cluster.replica(), costRate);
    Map<TestSite, ProcessUsage> before =
        Maps.toMap(cluster.sites(), site -> readUsage(cluster, site));
    phase.runFor(duration);
    long pushCount = phase.latenciesByName().values().stream().mapToLong(Latencies::getCount).sum();
    before.forEach((site, usage) ->
        report(
            "%s, CPU ms per push at %s".formatted(name, site.name()),
            readUsage(cluster, site).computeCpuMillisPerOperation(usage, pushCount)));
    report(name + " without other load", phase);
  }

  private static ProcessUsage readUsage(TestCluster cluster, TestSite site) {
    return ProcessUsage.read(
        site.nodes().stream()
            .map(node -> cluster.process(node).findHandle().orElseThrow())
            .toList());
  }
}
