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
import java.util.function.Supplier;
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
  private Duration duration = Duration.ofSeconds(10);

  @Option(names = "--rounds", description = "Rounds of the phases without and with handoffs.")
  private int roundCount = 8;

  @Override
  void runScenario(TestCluster cluster) {
    TestUser user = cluster.createUser("developer");
    // A server paces a user with many requests in progress.
    TestUser colleague = cluster.createUser("colleague");
    TestProject project = cluster.createProjectWithMain(user, colleague);
    List<TrackedBranch> moving =
        Parallel.map(branchCount, index -> new TrackedBranch(user, project, "moving-" + index));
    List<TrackedBranch> stable =
        Parallel.map(
            branchCount,
            index -> new TrackedBranch(colleague, project, cluster.replica().name() + "/" + index));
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
    try (StockGitProbe git = new StockGitProbe(cluster.replica(), colleague, List.of(project))) {
      Supplier<Phase> createControl =
          () -> {
            Phase phase = new Phase();
            phase.addOperation(
                "other branches", rate, () -> drawRandom(stable).push(cluster.replica()));
            phase.addProbe("other branches with stock Git", rate / 4, git::measurePush);
            return phase;
          };
      Supplier<Phase> createShared =
          () -> {
            Phase phase = createControl.get();
            phase.addOperation(
                "moving branches",
                rate,
                () -> {
                  int index = ThreadLocalRandom.current().nextInt(branchCount);
                  moving.get(index).push(cluster.sites().get(index % 2));
                });
            return phase;
          };
      Supplier<Phase> createForced =
          () -> {
            Phase phase = createShared.get();
            phase.addOperation("handoff", rate, handOff::run);
            return phase;
          };
      Phase warmUp = createForced.get();
      warmUp.runFor(duration.multipliedBy(roundCount));
      report("warm-up", warmUp);
      // In turns, so that compilation and the growth of the project affect all alike.
      Phase control = createControl.get();
      Phase shared = createShared.get();
      Phase forced = createForced.get();
      for (int round = 0; round < roundCount; round++) {
        control.runFor(duration);
        shared.runFor(duration);
        forced.runFor(duration);
      }
      report("alone", control);
      report("without handoffs", shared);
      report("with handoffs", forced);
    }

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
