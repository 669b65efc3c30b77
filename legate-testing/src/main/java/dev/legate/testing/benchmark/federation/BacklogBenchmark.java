package dev.legate.testing.benchmark.federation;

import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.legate.cli.local.network.NetworkConditions;
import dev.legate.testing.benchmark.Latencies;
import dev.legate.testing.benchmark.OpenLoop;
import dev.legate.testing.benchmark.Parallel;
import dev.legate.testing.benchmark.workload.Dataset;
import dev.legate.testing.benchmark.workload.Remote;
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
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Drains the backlog of a long cut, in both directions, while both sites are at peak load. */
@Command(
    name = "backlog",
    description = "Draining after a cut. Naive: --set federation.throttleBacklog=false")
public final class BacklogBenchmark extends FederationBenchmark {
  private static final String STATUS_PATH = "/api/legate/v1/status";
  private static final int MAX_OWNER_COUNT = 20;
  private static final int UPDATES_PER_BRANCH = 25;
  private static final int MONOREPO_FILE_COUNT = 1000;
  private static final int MAX_PUSH_BYTES = 10_000_000;
  private static final double SIZE_SIGMA = 1.5;
  private static final double PROBES_PER_SECOND = 4;
  private static final Duration DRAIN_TIMEOUT = Duration.ofHours(1);

  @Option(names = "--projects")
  private int projectCount = 200;

  @Option(names = "--updates", description = "Pushes at the replica during the cut.")
  private int updateCount = 25_000;

  @Option(
      names = "--megabytes",
      description = "Their total size. The primary takes a fifth as much.")
  private int totalMegabytes = 3000;

  @Option(names = "--megabits", description = "Bandwidth of the link per second; 0 is unlimited.")
  private long linkMegabits = 200;

  @Option(names = "--rate", description = "Live pushes per second at each site.")
  private double pushRate = 70;

  @Option(names = "--fetches-per-push")
  private double fetchesPerPush = 5;

  @Option(names = "--duration", description = "Length of each phase before the drain.")
  private Duration duration = Duration.ofSeconds(30);

  private final Map<TestSite, Dataset> datasets = new LinkedHashMap<>();
  private final List<TrackedBranch> branches = Collections.synchronizedList(new ArrayList<>());

  @Override
  void runScenario(TestCluster cluster) {
    TestUser user = cluster.createUser("developer");
    List<TestProject> projects = createProjects(cluster, user);
    TestProject idleProject = cluster.createProject(user);
    UrgentWrites urgent = new UrgentWrites(cluster, user, projects.getFirst());
    cluster.setBandwidth(
        linkMegabits == 0 ? NetworkConditions.UNLIMITED_BANDWIDTH : linkMegabits * 1_000_000);

    runLoad("warm-up", startTimer());
    CompletableFuture<?> connectedPhase = startTimer();
    CompletableFuture<Latencies> lag = probeLag(cluster, user, idleProject, connectedPhase);
    runLoad("connected", connectedPhase);
    report("connected, lag", lag.join());

    cluster.cutLinkAndAwaitDetection();
    createBacklog(cluster.replica(), user, projects, updateCount);
    createBacklog(cluster.primary(), user, projects, updateCount / 5);
    runLoad("cut", startTimer());
    JsonNode backlog = readPeer(cluster, cluster.replica());

    cluster.healLink();
    waitUntil(
        "reconnection", () -> readPeer(cluster, cluster.replica()).path("connected").asBoolean());
    CompletableFuture<Duration> drain = startTimed(() -> awaitDrain(cluster));
    Map<String, CompletableFuture<Duration>> waits = new LinkedHashMap<>();
    urgent.listWritesByName().forEach((name, write) -> waits.put(name, startTimed(write)));
    lag = probeLag(cluster, user, idleProject, drain);
    runLoad("draining", drain);
    report("draining, lag without backlog", lag.join());

    report("backlog records", backlog.path("pendingRecords").asLong());
    report("backlog MB", backlog.path("pendingBytes").asDouble() / 1e6);
    report("drain s", drain.join().toMillis() / 1e3);
    report("drain Mbit/s", backlog.path("pendingBytes").asDouble() * 8e3 / drain.join().toNanos());
    waits.forEach(
        (name, wait) -> report("busiest project, " + name + " s", wait.join().toMillis() / 1e3));

    cluster.awaitConvergence();
    TrackedBranch.verifyAll(cluster, branches);
    urgent.verifyResults();
    for (TestSite site : cluster.sites()) {
      datasets.values().forEach(dataset -> dataset.verifyRefs(remote -> moveRemote(remote, site)));
    }
  }

  private List<TestProject> createProjects(TestCluster cluster, TestUser user) {
    // A server limits the concurrent requests of one user.
    List<TestUser> owners =
        Parallel.map(Math.min(projectCount, MAX_OWNER_COUNT), _ -> cluster.createUser("owner"));
    IntFunction<TestUser> getOwner = index -> owners.get(index % owners.size());
    List<TestProject> projects =
        Parallel.map(projectCount, index -> cluster.createProject(getOwner.apply(index), user));
    List<Remote> remotes =
        IntStream.range(0, projectCount)
            .mapToObj(index ->
                createRemote(
                    cluster.primary(),
                    "/" + projects.get(index).fullName() + ".git",
                    getOwner.apply(index)))
            .toList();
    Dataset dataset = Dataset.create(remotes, cluster.primary().name(), MONOREPO_FILE_COUNT);
    cluster.awaitConvergence();
    datasets.put(cluster.primary(), dataset);
    datasets.put(
        cluster.replica(),
        dataset.addSite(cluster.replica().name(), remote -> moveRemote(remote, cluster.replica())));
    return projects;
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

  private void runLoad(String phaseName, Future<?> phase) {
    Map<String, CompletableFuture<Latencies>> pushes = new LinkedHashMap<>();
    List<CompletableFuture<Latencies>> fetches = new ArrayList<>();
    datasets.forEach((site, dataset) -> {
      pushes.put(
          site.name(), startLoop(pushRate, phase, () -> dataset.drawProject().pushCommit(0)));
      fetches.add(
          startLoop(pushRate * fetchesPerPush, phase, () -> dataset.drawProject().fetchCommit()));
    });
    pushes.forEach((site, latencies) -> report(phaseName + ", push at " + site, latencies.join()));
    long fetchFailureCount =
        fetches.stream().mapToLong(latencies -> latencies.join().getFailureCount()).sum();
    if (fetchFailureCount > 0) {
      report(phaseName + ", fetch failures", fetchFailureCount);
    }
  }

  /** Measures the time from a push's acknowledgement until the primary advertises it. */
  private CompletableFuture<Latencies> probeLag(
      TestCluster cluster, TestUser user, TestProject project, Future<?> phase) {
    Latencies lag = new Latencies();
    Latencies.Operation probe =
        () -> {
          TrackedBranch branch =
              new TrackedBranch(user, project, cluster.replica().name() + "/" + UUID.randomUUID());
          branches.add(branch);
          branch.push(cluster.replica());
          lag.measure(() -> branch.awaitVisible(cluster.primary()));
        };
    return startLoop(PROBES_PER_SECOND, phase, probe)
        .thenApply(probes -> probes.getFailureCount() == 0 ? lag : probes);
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

  private static Remote createRemote(TestSite site, String path, TestUser user) {
    return new Remote(site.nodes().stream().map(node -> node.url().resolve(path)).toList(), user);
  }

  private static Remote moveRemote(Remote remote, TestSite site) {
    return createRemote(site, remote.chooseUrl().getPath(), remote.user());
  }

  private CompletableFuture<Duration> startTimer() {
    return startTimed(() -> Uninterruptibles.sleepUninterruptibly(duration));
  }

  private static CompletableFuture<Duration> startTimed(Runnable task) {
    Stopwatch stopwatch = Stopwatch.createStarted();
    return CompletableFuture.runAsync(task, Thread::startVirtualThread)
        .thenApply(_ -> stopwatch.elapsed());
  }

  private static CompletableFuture<Latencies> startLoop(
      double rate, Future<?> phase, Latencies.Operation operation) {
    return CompletableFuture.supplyAsync(
        () -> OpenLoop.runWhile(rate, _ -> !phase.isDone(), operation), Thread.ofPlatform()::start);
  }
}
