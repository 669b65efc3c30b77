package dev.legate.testing.benchmark.federation;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Maps;
import dev.legate.core.ref.RefNames;
import dev.legate.testing.benchmark.Latencies;
import dev.legate.testing.benchmark.ProcessUsage;
import dev.legate.testing.benchmark.workload.Zipf;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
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

  @Option(names = "--probe-rate", description = "Timed requests of each kind per second.")
  private double probeRate = 4;

  @Option(names = "--probe-bytes", description = "Size of each timed push.")
  private int probeBytes = TrackedBranch.SMALL_PUSH_BYTES;

  @Option(names = "--cost-rate", description = "Pushes per second while the CPU time is measured.")
  private double costRate = 200;

  @Option(names = "--duration", description = "Length of each phase. Latencies take three.")
  private Duration duration = Duration.ofSeconds(30);

  private final List<TrackedBranch> branches = Collections.synchronizedList(new ArrayList<>());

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
    TrackedBranch.verifyAll(cluster, branches);
    load.verifyRefs();
  }

  private Phase createLatencyPhase(TestCluster cluster, TestUser user, List<TestProject> projects) {
    Zipf popularity = new Zipf(projects.size());
    Function<TestSite, TrackedBranch> createBranch =
        owner ->
            new TrackedBranch(
                user, projects.get(popularity.drawIndex()), owner.name() + "/" + UUID.randomUUID());
    Phase phase = load.createPhase();
    phase.addProbe(
        "lag",
        probeRate,
        lag ->
            trackBranch(createBranch.apply(cluster.replica()))
                .measureLag(cluster, probeBytes, lag));
    phase.addOperation(
        "local push",
        probeRate,
        () ->
            trackBranch(createBranch.apply(cluster.replica()))
                .tryPush(cluster.replica(), probeBytes)
                .requireAcknowledged());
    phase.addOperation(
        "forwarded push",
        probeRate,
        () ->
            trackBranch(createBranch.apply(cluster.primary()))
                .tryPush(cluster.replica(), probeBytes)
                .requireAcknowledged());
    for (TestSite site : cluster.sites()) {
      phase.addProbe(
          "merge from " + site.name(),
          probeRate,
          latencies -> {
            TrackedBranch target = createBranch.apply(cluster.primary());
            target.push(site);
            int number =
                trackBranch(target.fork(site.name() + "/" + UUID.randomUUID()))
                    .push(
                        site,
                        "review.create",
                        "review.target=" + RefNames.shortenBranch(target.ref()))
                    .reviewNumbers()
                    .getFirst();
            String path = target.project().apiPath("/pulls/" + number + "/merge");
            latencies.measure(() ->
                checkState(
                    site.api(user).put(path, Map.of()).path("merged").asBoolean(),
                    "%s did not merge",
                    path));
          });
    }
    return phase;
  }

  private TrackedBranch trackBranch(TrackedBranch branch) {
    branches.add(branch);
    return branch;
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
