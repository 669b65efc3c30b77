package dev.legate.testing.benchmark.federation;

import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.legate.cli.local.network.NetworkConditions;
import dev.legate.testing.benchmark.Parallel;
import dev.legate.testing.benchmark.workload.Zipf;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Drains the backlog of a long cut, in both directions, while both sites are at peak load. */
@Command(name = "backlog", description = "Draining after a cut.")
public final class BacklogBenchmark extends FederationBenchmark {
  private static final String STATUS_PATH = "/api/legate/v1/status";

  private static final String SENT_BYTES = "legate_stream_sent_bytes_total";
  private static final int UPDATES_PER_BRANCH = 25;

  private static final int MAX_PUSH_BYTES = 10_000_000;
  private static final double SIZE_SIGMA = 1.5;
  private static final double PROBES_PER_SECOND = 4;
  private static final Duration DRAIN_TIMEOUT = Duration.ofHours(1);

  @Mixin private final PeakLoad load = new PeakLoad();

  @Option(names = "--updates", description = "Pushes at the replica during the cut.")
  private int updateCount = 25_000;

  @Option(
      names = "--megabytes",
      description = "Their total size. The primary takes a fifth as much.")
  private int totalMegabytes = 3000;

  @Option(names = "--megabits", description = "Bandwidth of the link per second; 0 is unlimited.")
  private long linkMegabits = 200;

  @Option(names = "--git-rate", description = "Pushes of stock Git per second at each site.")
  private double gitRate = 10;

  @Option(names = "--duration", description = "Length of each phase before the drain.")
  private Duration duration = Duration.ofSeconds(30);

  private final List<TrackedBranch> branches = Collections.synchronizedList(new ArrayList<>());

  @Override
  void runScenario(TestCluster cluster) {
    TestUser user = cluster.createUser("developer");
    List<TestProject> projects = load.createProjects(cluster, user);
    TestProject idleProject = cluster.createProject(user);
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
      Phase.Probe lagProbe =
          lag -> {
            TrackedBranch branch =
                new TrackedBranch(
                    user, idleProject, cluster.replica().name() + "/" + UUID.randomUUID());
            branches.add(branch);
            branch.measureLag(cluster, TrackedBranch.SMALL_PUSH_BYTES, lag);
          };

      load.warmUp(duration);
      createPhase.get().runFor(duration.dividedBy(2));
      Phase connected = createPhase.get();
      connected.addProbe("lag", PROBES_PER_SECOND, lagProbe);
      connected.runFor(duration);
      report("connected", connected);

      cluster.cutLinkAndAwaitDetection();
      createBacklog(cluster.replica(), user, projects, updateCount);
      createBacklog(cluster.primary(), user, projects, updateCount / 5);
      Phase cut = createPhase.get();
      cut.runFor(duration);
      report("cut", cut);

      Phase draining = createPhase.get();
      draining.addProbe("lag without backlog", PROBES_PER_SECOND, lagProbe);
      measureDrain(cluster, draining, urgent);
    }

    cluster.awaitConvergence();
    TrackedBranch.verifyAll(cluster, branches);
    urgent.verifyResults();
    load.verifyRefs();
  }

  private void measureDrain(TestCluster cluster, Phase phase, UrgentWrites urgent) {
    JsonNode backlog = readPeer(cluster, cluster.replica());
    double sentBytesBefore = cluster.sumMetric(cluster.replica(), SENT_BYTES);
    cluster.healLink();
    waitUntil(
        "reconnection", () -> readPeer(cluster, cluster.replica()).path("connected").asBoolean());
    CompletableFuture<Duration> drain = startTimed(() -> awaitDrain(cluster));
    Map<String, CompletableFuture<Duration>> waits = new LinkedHashMap<>();
    urgent.listWritesByName().forEach((name, write) -> waits.put(name, startTimed(write)));
    phase.runUntil(drain);
    report("draining", phase);
    report("backlog records", backlog.path("pendingRecords").asLong());
    report("backlog MB", backlog.path("pendingBytes").asDouble() / 1e6);
    report("sent MB", (cluster.sumMetric(cluster.replica(), SENT_BYTES) - sentBytesBefore) / 1e6);
    report("drain s", drain.join().toMillis() / 1e3);
    report("drain Mbit/s", backlog.path("pendingBytes").asDouble() * 8e3 / drain.join().toNanos());
    waits.forEach(
        (name, wait) -> report("busiest project, " + name + " s", wait.join().toMillis() / 1e3));
  }

  /** A quarter goes to the first project. Sizes are log-normal, so a few packs are large. */
  private void createBacklog(TestSite site, TestUser user, List<TestProject> projects, int count) {
    Zipf otherProjects = new Zipf(projects.size() - 1);
    double medianBytes = totalMegabytes * 1e6 / updateCount / Math.exp(SIZE_SIGMA * SIZE_SIGMA / 2);
    branches.addAll(
        Parallel.map(
            count / UPDATES_PER_BRANCH,
            index -> {
              TestProject project =
                  projects.get(index % 4 == 0 ? 0 : 1 + otherProjects.drawIndex());
              TrackedBranch branch =
                  new TrackedBranch(user, project, site.name() + "/backlog-" + index);
              for (int update = 0; update < UPDATES_PER_BRANCH; update++) {
                double byteCount =
                    medianBytes * Math.exp(ThreadLocalRandom.current().nextGaussian(0, SIZE_SIGMA));
                branch
                    .tryPush(site, (int) Math.min(byteCount, MAX_PUSH_BYTES))
                    .requireAcknowledged();
              }
              return branch;
            }));
  }

  /** Returns when neither site has a pending record from before the call. */
  private static void awaitDrain(TestCluster cluster) {
    Stopwatch stopwatch = Stopwatch.createStarted();
    for (TestSite site : cluster.sites()) {
      while (stopwatch.elapsed().toMillis() < readPeer(cluster, site).path("lagMillis").asLong()) {
        checkState(
            stopwatch.elapsed().compareTo(DRAIN_TIMEOUT) < 0, "%s did not drain", site.name());
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(500));
      }
    }
  }

  private static JsonNode readPeer(TestCluster cluster, TestSite site) {
    return site.api(cluster.admin()).get(STATUS_PATH).path("peers").path(0);
  }

  private static CompletableFuture<Duration> startTimed(Runnable task) {
    Stopwatch stopwatch = Stopwatch.createStarted();
    return CompletableFuture.runAsync(task, Thread::startVirtualThread)
        .thenApply(_ -> stopwatch.elapsed());
  }
}
