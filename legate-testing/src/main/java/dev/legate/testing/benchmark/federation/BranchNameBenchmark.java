package dev.legate.testing.benchmark.federation;

import com.google.common.base.Stopwatch;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multisets;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.legate.testing.benchmark.Latencies;
import dev.legate.testing.benchmark.Parallel;
import dev.legate.testing.client.PushReport;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Creates the earlier branches of real repositories while connected, and the later ones in a cut.
 */
@Command(
    name = "branch-names",
    description =
        "Real branch names during a cut. Months pass in minutes, so add --set federation.leases.minimumTenure=0s")
public final class BranchNameBenchmark extends FederationBenchmark {
  private record Creation(TestSite site, String kind, TrackedBranch branch) {
    PushReport push(String option) {
      return branch.tryPush(site, TrackedBranch.SMALL_PUSH_BYTES, option);
    }

    boolean isOwnedLocally() {
      return branch.getOwner(site).equals(site.name());
    }
  }

  @Parameters(arity = "1..*", description = "Clones with GitHub's merge commits.")
  private List<Path> repositories = List.of();

  @Option(names = "--branches", description = "The latest branches to take from each repository.")
  private int branchCount = 500;

  @Option(names = "--replica-only", description = "Puts all authors at the replica.")
  private boolean replicaOnly;

  @Option(
      names = "--options",
      split = ",",
      description = "The push options to use in turn while connected. \"plain\" has no effect.")
  private List<String> pushOptions = List.of("plain");

  @Option(
      names = "--pause",
      description = "The time between two branches of a repository, in which leases can move.")
  private Duration pause = Duration.ofMillis(100);

  private final Map<String, Latencies> connectedLatencies = new ConcurrentHashMap<>();

  @Override
  void runScenario(TestCluster cluster) {
    List<List<Creation>> remaining =
        Parallel.map(repositories.size(), index -> createHistory(cluster, index));
    cluster.awaitConvergence();
    cluster.cutLinkAndAwaitDetection();
    Map<String, List<Boolean>> outcomesByGroup = new TreeMap<>();
    for (Creation creation : Iterables.concat(remaining)) {
      boolean local = creation.isOwnedLocally();
      boolean accepted = creation.push("plain").isAcknowledged();
      Map.of(
              creation.kind() + " accepted",
              accepted,
              "all accepted",
              accepted,
              "all without a claim",
              local)
          .forEach((kind, outcome) ->
              outcomesByGroup
                  .computeIfAbsent(kind + " at " + creation.site().name(), _ -> new ArrayList<>())
                  .add(outcome));
    }
    outcomesByGroup.forEach((group, outcomes) ->
        report(
            "%s, %% of %d".formatted(group, outcomes.size()),
            100.0 * Collections.frequency(outcomes, true) / outcomes.size()));
    cluster.healLink();
    cluster.awaitConvergence();
    List<TrackedBranch> branches =
        remaining.stream().flatMap(List::stream).map(Creation::branch).toList();
    TrackedBranch.verifyAll(cluster, branches);
    for (TestSite site : cluster.sites()) {
      report(
          "% with their name at " + site.name(),
          TrackedBranch.computeNamedPercent(site, cluster.admin(), branches));
    }
    new TreeMap<>(connectedLatencies)
        .forEach((group, latencies) -> {
          report("connected, " + group + ", count", latencies.getCount());
          report("connected, " + group, latencies);
        });
  }

  /** Creates nine tenths of a repository's branches, and returns the rest. */
  private List<Creation> createHistory(TestCluster cluster, int repositoryIndex) {
    List<MergedBranch> branches =
        MergedBranch.readLatest(repositories.get(repositoryIndex), branchCount);
    // Authors alternate between the sites in the order of their activity.
    List<String> authors =
        Multisets.copyHighestCountFirst(
                ImmutableMultiset.copyOf(branches.stream().map(MergedBranch::author).toList()))
            .elementSet()
            .asList();
    TestUser[] users =
        authors.stream().map(_ -> cluster.createUser("author")).toArray(TestUser[]::new);
    TestProject project = cluster.createProject(cluster.admin(), users);
    new TrackedBranch(cluster.admin(), project, "main").push(cluster.primary());
    List<Creation> creations = new ArrayList<>();
    for (MergedBranch branch : branches) {
      int rank = authors.indexOf(branch.author());
      TestSite site =
          replicaOnly ? cluster.replica() : cluster.sites().get((repositoryIndex + rank) % 2);
      creations.add(
          new Creation(
              site, branch.classifyName(), new TrackedBranch(users[rank], project, branch.name())));
    }
    int connectedCount = creations.size() * 9 / 10;
    for (int index = 0; index < connectedCount; index++) {
      Creation creation = creations.get(index);
      String option = pushOptions.get(index % pushOptions.size());
      String group = creation.isOwnedLocally() ? "own name" : "other site's name, " + option;
      Stopwatch stopwatch = Stopwatch.createStarted();
      // The replay deletes no branch, so a name below an earlier one is refused.
      if (creation.push(option).isAcknowledged()) {
        connectedLatencies
            .computeIfAbsent(group, _ -> new Latencies())
            .recordLatency(stopwatch.elapsed());
      }
      Uninterruptibles.sleepUninterruptibly(pause);
    }
    return creations.subList(connectedCount, creations.size());
  }
}
