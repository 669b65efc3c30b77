package dev.legate.testing.benchmark.federation;

import static com.google.common.base.Preconditions.checkState;

import dev.legate.cli.client.RestException;
import dev.legate.testing.benchmark.Latencies;
import dev.legate.testing.benchmark.OpenLoop;
import dev.legate.testing.benchmark.Parallel;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Forces leases back and forth under load, then cuts the link while they keep moving. */
@Command(
    name = "handoffs",
    description =
        "Forced handoffs and a cut. Naive: --set federation.leases.maxUnacknowledgedHandoffs=100000")
public final class HandoffBenchmark extends FederationBenchmark {
  private static final Set<String> CUT_ERROR_CODES = Set.of("site_disconnected", "outcome_unknown");

  @Option(names = "--branches", description = "Branches whose leases move.")
  private int branchCount = 400;

  @Option(names = "--rate", description = "Handoffs, and pushes of each kind, per second.")
  private double rate = 50;

  @Option(names = "--duration", description = "Length of each measured phase.")
  private Duration duration = Duration.ofSeconds(20);

  @Override
  void runScenario(TestCluster cluster) {
    TestUser user = cluster.createUser("developer");
    TestProject project = cluster.createProject(user);
    List<TrackedBranch> moving =
        Parallel.map(branchCount, index -> new TrackedBranch(user, project, "moving-" + index));
    List<TrackedBranch> stable =
        Parallel.map(
            branchCount,
            index -> new TrackedBranch(user, project, cluster.replica().name() + "/" + index));
    Parallel.map(branchCount, index -> moving.get(index).push(cluster.sites().get(index % 2)));
    Parallel.map(branchCount, index -> stable.get(index).push(cluster.replica()));
    cluster.awaitConvergence();

    AtomicInteger nextIndex = new AtomicInteger();
    Runnable handOff =
        () -> {
          int index = nextIndex.getAndIncrement();
          int branchIndex = index % branchCount;
          TestSite newOwner = cluster.sites().get((branchIndex + index / branchCount + 1) % 2);
          moving.get(branchIndex).moveLease(cluster.primary(), newOwner);
        };
    Latencies.Operation pushStable = () -> drawRandom(stable).push(cluster.replica());
    report("warm-up", OpenLoop.run(rate, duration, pushStable));
    report("other branches without handoffs", OpenLoop.run(rate, duration, pushStable));

    CompletableFuture<Latencies> handoffs = OpenLoop.start(rate, duration, handOff::run);
    CompletableFuture<Latencies> stablePushes = OpenLoop.start(rate, duration, pushStable);
    report(
        "moving branches",
        OpenLoop.run(
            rate,
            duration,
            () -> {
              int index = ThreadLocalRandom.current().nextInt(branchCount);
              moving.get(index).push(cluster.sites().get(index % 2));
            }));
    report("other branches", stablePushes.join());
    report("handoff", handoffs.join());

    cutDuringHandoffs(cluster, handOff);
    List<Long> writerCounts = countWriters(cluster, moving);
    checkState(!writerCounts.contains(2L), "Both sites own a scope");
    report("scopes without a writer", Collections.frequency(writerCounts, 0L));
    cluster.healLink();
    waitUntil("an owner for each scope", () -> !countWriters(cluster, moving).contains(0L));
    cluster.awaitConvergence();
    TrackedBranch.verifyAll(cluster, moving);
    TrackedBranch.verifyAll(cluster, stable);
  }

  private void cutDuringHandoffs(TestCluster cluster, Runnable handOff) {
    CompletableFuture<Void> cut =
        CompletableFuture.runAsync(
            cluster::cutLinkAndAwaitDetection,
            CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS));
    Latencies attempts =
        OpenLoop.runWhile(
            rate,
            _ -> !cut.isDone(),
            () -> {
              try {
                handOff.run();
              } catch (RestException e) {
                checkState(CUT_ERROR_CODES.contains(e.response().errorCode()), "%s", e);
              }
            });
    cut.join();
    checkState(attempts.getFailureCount() == 0, "A handoff failed for another reason than the cut");
  }

  /** Returns, for each branch, how many sites consider themselves its owner. */
  private static List<Long> countWriters(TestCluster cluster, List<TrackedBranch> branches) {
    return Parallel.map(
        branches.size(),
        index ->
            cluster.sites().stream()
                .filter(site -> branches.get(index).getOwner(site).equals(site.name()))
                .count());
  }

  private static TrackedBranch drawRandom(List<TrackedBranch> branches) {
    return branches.get(ThreadLocalRandom.current().nextInt(branches.size()));
  }
}
