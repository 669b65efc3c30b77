package dev.legate.testing.benchmark.federation;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Streams;
import dev.legate.testing.benchmark.Latencies;
import dev.legate.testing.benchmark.OpenLoop;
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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Both sites create branches under one prefix of one project, first connected and then in a cut.
 */
@Command(
    name = "branch-rate",
    description = "New branches under one prefix at both sites, beside updates of owned branches.")
public final class BranchRateBenchmark extends FederationBenchmark {
  private static final int OWNED_BRANCH_COUNT = 32;
  private static final int LARGE_PUSH_COUNT = 5;

  @Option(names = "--rate", description = "New branches a second, over both sites.")
  private double rate = 40;

  @Option(names = "--git-rate", description = "Pushes of each kind a second with stock Git.")
  private double gitRate = 15;

  @Option(names = "--duration", description = "The length of each phase.")
  private Duration duration = Duration.ofSeconds(15);

  @Option(names = "--rounds", description = "Connected phases with each push option, in turn.")
  private int roundCount = 3;

  @Option(
      names = "--options",
      split = ",",
      description = "The push options to compare. \"plain\" has no effect.")
  private List<String> pushOptions = List.of("plain", "exclusive");

  @Option(names = "--large-push-bytes", description = "The size of the large pushes.")
  private int largePushBytes = 10 << 20;

  private final AtomicInteger nextSuffix = new AtomicInteger();
  private final List<TrackedBranch> branches = Collections.synchronizedList(new ArrayList<>());

  /** The user of one site, and branches that the site owns. */
  private record Developer(
      TestSite site, TestUser user, TestProject project, List<TrackedBranch> ownedBranches) {}

  @Override
  void runScenario(TestCluster cluster) {
    TestUser[] users =
        cluster.sites().stream().map(_ -> cluster.createUser("agent")).toArray(TestUser[]::new);
    TestProject project = cluster.createProject(cluster.admin(), users);
    new TrackedBranch(cluster.admin(), project, "main").push(cluster.primary());
    // Keeps the prefix in place, so that every branch of the replica needs the other site.
    cluster
        .primary()
        .api(cluster.admin())
        .post(
            project.legateApiPath("/leases/grant"),
            Map.of("scope", "agent", "site", cluster.primary().name()));
    List<Developer> developers =
        Streams.zip(
                cluster.sites().stream(),
                Stream.of(users),
                (site, user) -> createDeveloper(site, user, project))
            .toList();
    cluster.awaitConvergence();
    pushOptions.forEach(option -> runPhase("warm-up, " + option, developers, option));
    for (int round = 1; round <= roundCount; round++) {
      for (String option : pushOptions) {
        runPhase("round %d, %s".formatted(round, option), developers, option);
        cluster.awaitConvergence();
      }
    }
    measureStockGit(developers);
    pushOptions.forEach(option -> measureLargePushes(cluster, developers.get(1), option));

    // The phase includes the seconds before the sites notice the cut.
    cluster.cutLink();
    runPhase("cut", developers, "plain");
    cluster.healLink();
    Stopwatch stopwatch = Stopwatch.createStarted();
    cluster.awaitConvergence();
    report("convergence after the cut, ms", stopwatch.elapsed().toMillis());
    for (TestSite site : cluster.sites()) {
      report(
          "% of acknowledged branches with their name at " + site.name(),
          TrackedBranch.computeNamedPercent(site, cluster.admin(), branches));
    }
  }

  private static Developer createDeveloper(TestSite site, TestUser user, TestProject project) {
    List<TrackedBranch> owned =
        IntStream.range(0, OWNED_BRANCH_COUNT)
            .mapToObj(index -> new TrackedBranch(user, project, site.name() + "/owned-" + index))
            .toList();
    owned.forEach(branch -> branch.push(site));
    return new Developer(site, user, project, owned);
  }

  private void runPhase(String name, List<Developer> developers, String option) {
    double siteRate = rate / developers.size();
    Map<String, CompletableFuture<Latencies>> loops = new LinkedHashMap<>();
    for (Developer developer : developers) {
      String prefix = name + ", " + developer.site().name();
      loops.put(
          prefix + ", new",
          OpenLoop.start(
              siteRate, duration, () -> createBranch(developer).push(developer.site(), option)));
      AtomicInteger updateCount = new AtomicInteger();
      loops.put(
          prefix + ", update",
          OpenLoop.start(
              siteRate,
              duration,
              () ->
                  developer
                      .ownedBranches()
                      .get(updateCount.incrementAndGet() % OWNED_BRANCH_COUNT)
                      .push(developer.site())));
    }
    loops.forEach((label, latencies) -> report(label, latencies.join()));
  }

  /** Times stock Git at the site that lacks the prefix, beside the light client's load. */
  private void measureStockGit(List<Developer> developers) {
    Developer developer = developers.get(1);
    try (StockGitProbe git =
        new StockGitProbe(developer.site(), developer.user(), List.of(developer.project()))) {
      Phase phase = new Phase();
      phase.addProbe(
          "new",
          gitRate,
          latencies ->
              git.measureCreation(
                  latencies, "refs/heads/agent/git" + nextSuffix.incrementAndGet()));
      phase.addProbe("update", gitRate, git::measurePush);
      phase.runUntil(
          CompletableFuture.runAsync(
              () -> runPhase("beside stock Git", developers, "plain"), Thread.ofPlatform()::start));
      report("stock Git", phase);
      phase
          .latenciesByName()
          .forEach((name, latencies) -> addSummary("stock Git, " + name + ": " + latencies));
    }
  }

  private void measureLargePushes(TestCluster cluster, Developer developer, String option) {
    Latencies creations = new Latencies();
    Latencies updates = new Latencies();
    for (int index = 0; index < LARGE_PUSH_COUNT; index++) {
      creations.measure(() ->
          createBranch(developer)
              .tryPush(developer.site(), largePushBytes, option)
              .requireAcknowledged());
      cluster.awaitConvergence();
      updates.measure(() ->
          developer
              .ownedBranches()
              .getFirst()
              .tryPush(developer.site(), largePushBytes)
              .requireAcknowledged());
      cluster.awaitConvergence();
    }
    report("large, %s, new".formatted(option), creations);
    report("large, %s, update".formatted(option), updates);
  }

  private TrackedBranch createBranch(Developer developer) {
    TrackedBranch branch =
        new TrackedBranch(
            developer.user(), developer.project(), "agent/task" + nextSuffix.incrementAndGet());
    branches.add(branch);
    return branch;
  }
}
