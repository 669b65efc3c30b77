package dev.legate.testing.benchmark.federation;

import static java.util.Objects.requireNonNull;

import dev.legate.cluster.concurrent.Deadline;
import dev.legate.testing.benchmark.ClosedLoop;
import dev.legate.testing.benchmark.Latencies;
import dev.legate.testing.benchmark.Parallel;
import dev.legate.testing.benchmark.workload.Dataset;
import dev.legate.testing.benchmark.workload.Remote;
import dev.legate.testing.cluster.ClusterClient;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import picocli.CommandLine.Option;

/** Small pushes and fetches at both sites, skewed over many projects, from the light client. */
final class PeakLoad {
  private static final int MAX_OWNER_COUNT = 20;
  private static final int MONOREPO_FILE_COUNT = 1000;
  private static final int MAX_REVIEW_COUNT = 100;
  private static final int WARM_UP_CLIENT_COUNT = 3;

  @Option(names = "--projects")
  private int projectCount = 200;

  @Option(names = "--rate", description = "Pushes of the light client per second at each site.")
  private double pushRate = 70;

  @Option(names = "--fetches-per-push")
  private double fetchesPerPush = 5;

  @Option(
      names = "--mixed",
      description = "Adds a comment for each push, and binary files of up to 10 MB to 3%% of them.")
  private boolean isMixed;

  private final Map<TestSite, List<Latencies.Operation>> commentersBySite = new HashMap<>();
  private final Map<TestSite, Dataset> datasets = new LinkedHashMap<>();

  /** Like {@link #createProjects}, with the link's delay turned off meanwhile. */
  List<TestProject> createProjectsWithoutDelay(TestCluster cluster, TestUser writer) {
    Duration roundTripTime = cluster.local().getNetworkConditions().roundTripTime();
    cluster.setRoundTripTime(Duration.ZERO);
    List<TestProject> projects = createProjects(cluster, writer);
    cluster.setRoundTripTime(roundTripTime);
    return projects;
  }

  /** Returns the projects, the busiest first. {@code writer} can push to all of them. */
  List<TestProject> createProjects(ClusterClient cluster, TestUser writer) {
    // A server limits the concurrent requests of one user.
    List<TestUser> owners =
        Parallel.map(Math.min(projectCount, MAX_OWNER_COUNT), _ -> cluster.createUser("owner"));
    IntFunction<TestUser> getOwner = index -> owners.get(index % owners.size());
    List<TestProject> projects =
        Parallel.map(projectCount, index -> cluster.createProject(getOwner.apply(index), writer));
    List<Remote> remotes =
        IntStream.range(0, projectCount)
            .mapToObj(index ->
                createRemote(cluster.primary(), projects.get(index), getOwner.apply(index)))
            .toList();
    Dataset dataset = Dataset.create(remotes, cluster.primary().name(), MONOREPO_FILE_COUNT);
    cluster.awaitConvergence();
    datasets.put(cluster.primary(), dataset);
    datasets.put(
        cluster.replica(),
        dataset.addSite(cluster.replica().name(), remote -> moveRemote(remote, cluster.replica())));
    if (isMixed) {
      datasets.forEach((site, siteDataset) ->
          commentersBySite.put(
              site,
              Parallel.map(
                  Math.min(projectCount, MAX_REVIEW_COUNT),
                  index -> siteDataset.createCommenter(index, site.name()))));
    }
    return projects;
  }

  /** Runs the load as fast as a few clients can, so that the servers compile its code. */
  void warmUp(Duration duration) {
    Deadline deadline = Deadline.after(duration);
    datasets.values().stream()
        .map(dataset ->
            ClosedLoop.start(
                WARM_UP_CLIENT_COUNT,
                () -> !deadline.isExpired(),
                () -> {
                  dataset.drawProject().pushCommit(0);
                  dataset.drawProject().fetchCommit();
                }))
        .toList()
        .forEach(CompletableFuture::join);
  }

  Phase createPhase() {
    return createPhase((_, push) -> push);
  }

  /** Runs each push through {@code decorator}. */
  Phase createPhase(BiFunction<TestSite, Latencies.Operation, Latencies.Operation> decorator) {
    Phase phase = new Phase();
    datasets.forEach((site, dataset) -> {
      phase.addOperation(
          "push at " + site.name(), pushRate, decorator.apply(site, createPush(site)));
      phase.addOperation(
          "fetch", pushRate * fetchesPerPush, () -> dataset.drawProject().fetchCommit());
    });
    commentersBySite.forEach((_, commenters) ->
        phase.addOperation(
            "comment",
            pushRate,
            () -> commenters.get(ThreadLocalRandom.current().nextInt(commenters.size())).run()));
    return phase;
  }

  void addPushes(Phase phase, TestSite site, double ratePerSecond) {
    phase.addOperation("push at " + site.name(), ratePerSecond, createPush(site));
  }

  private Latencies.Operation createPush(TestSite site) {
    Dataset dataset = requireNonNull(datasets.get(site));
    return () -> dataset.drawProject().pushCommit(isMixed ? Dataset.drawBinaryBytes() : 0);
  }

  double getPushRate() {
    return pushRate;
  }

  void verifyRefs() {
    for (TestSite site : datasets.keySet()) {
      datasets.values().forEach(dataset -> dataset.verifyRefs(remote -> moveRemote(remote, site)));
    }
  }

  static Remote createRemote(TestSite site, TestProject project, TestUser user) {
    return createRemote(site, "/" + project.fullName() + ".git", user);
  }

  private static Remote createRemote(TestSite site, String path, TestUser user) {
    return new Remote(site.nodes().stream().map(node -> node.url().resolve(path)).toList(), user);
  }

  static Remote moveRemote(Remote remote, TestSite site) {
    return createRemote(site, remote.chooseUrl().getPath(), remote.user());
  }
}
