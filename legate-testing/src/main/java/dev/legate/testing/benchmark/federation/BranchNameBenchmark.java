package dev.legate.testing.benchmark.federation;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multisets;
import dev.legate.core.ref.RefNames;
import dev.legate.testing.benchmark.Parallel;
import dev.legate.testing.client.PushReport;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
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
    PushReport push(String... options) {
      return branch.tryPush(site, TrackedBranch.SMALL_PUSH_BYTES, options);
    }

    /** Pushes a copy of the branch, because the requested name must stay without history. */
    boolean tryRedirect() {
      return new Creation(site, kind, branch.fork(RefNames.shortenBranch(branch.ref())))
          .push("redirect")
          .isAcknowledged();
    }
  }

  @Parameters(arity = "1..*", description = "Clones with GitHub's merge commits.")
  private List<Path> repositories = List.of();

  @Option(names = "--branches", description = "The latest branches to take from each repository.")
  private int branchCount = 500;

  @Option(names = "--replica-only", description = "Puts all authors at the replica.")
  private boolean replicaOnly;

  @Override
  void runScenario(TestCluster cluster) {
    List<List<Creation>> remaining =
        Parallel.map(repositories.size(), index -> createHistory(cluster, index));
    cluster.awaitConvergence();
    cluster.cutLinkAndAwaitDetection();
    Map<String, List<Boolean>> outcomesByGroup = new TreeMap<>();
    for (Creation creation : Iterables.concat(remaining)) {
      boolean accepted = creation.push().isAcknowledged();
      Map.of(
              creation.kind(),
              accepted,
              "all",
              accepted,
              "all with the redirect",
              accepted || creation.tryRedirect())
          .forEach((kind, outcome) ->
              outcomesByGroup
                  .computeIfAbsent(kind + " at " + creation.site().name(), _ -> new ArrayList<>())
                  .add(outcome));
    }
    outcomesByGroup.forEach((group, outcomes) ->
        report(
            "%s, %% of %d accepted".formatted(group, outcomes.size()),
            100.0 * Collections.frequency(outcomes, true) / outcomes.size()));
    cluster.healLink();
    cluster.awaitConvergence();
    TrackedBranch.verifyAll(
        cluster, remaining.stream().flatMap(List::stream).map(Creation::branch).toList());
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
    creations.subList(0, connectedCount).forEach(Creation::push);
    return creations.subList(connectedCount, creations.size());
  }
}
