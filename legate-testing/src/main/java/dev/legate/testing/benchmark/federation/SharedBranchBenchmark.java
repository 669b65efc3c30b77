package dev.legate.testing.benchmark.federation;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.legate.testing.benchmark.Latencies;
import dev.legate.testing.benchmark.Parallel;
import dev.legate.testing.client.PackBuilder;
import dev.legate.testing.client.RefCommand;
import dev.legate.testing.client.SmartHttpClient;
import dev.legate.testing.client.SyntheticCommit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.eclipse.jgit.lib.ObjectId;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Pushes to the same branches from both sites, in turns and then in a race. */
@Command(
    name = "shared-branches",
    description = {
      "Branches that both sites push.",
      "Compress time with --set federation.leases.minimumTenure=1s"
    })
public final class SharedBranchBenchmark extends FederationBenchmark {
  private enum Traffic {
    ALTERNATING,
    MOSTLY_REPLICA,
    FOLLOW_THE_SUN;

    boolean isAtReplica(int pushIndex, int pushCount) {
      return switch (this) {
        case ALTERNATING -> pushIndex % 2 == 0;
        case MOSTLY_REPLICA -> pushIndex % 10 != 9;
        case FOLLOW_THE_SUN -> (pushIndex * 4 / pushCount) % 2 == 0;
      };
    }
  }

  @Option(names = "--branches", description = "Branches for each kind of traffic.")
  private int branchCount = 8;

  @Option(names = "--pushes", description = "Pushes to each branch.")
  private int pushCount = 160;

  @Option(names = "--think-time", description = "Pause between two pushes to a branch.")
  private Duration thinkTime = Duration.ofMillis(100);

  @Option(names = "--race-duration", description = "How long both sites push one branch at once.")
  private Duration raceDuration = Duration.ofSeconds(20);

  @Override
  void runScenario(TestCluster cluster) {
    TestUser user = cluster.createUser("developer");
    TestProject project = cluster.createProjectWithMain(user);
    for (Traffic traffic : Traffic.values()) {
      String name = traffic.name().toLowerCase(Locale.ROOT).replace('_', '-');
      List<TrackedBranch> branches =
          IntStream.range(0, branchCount)
              .mapToObj(index -> new TrackedBranch(user, project, name + index))
              .toList();
      Parallel.map(branchCount, index -> branches.get(index).push(cluster.primary()));
      Latencies latencies = new Latencies();
      List<Integer> forwardCounts =
          Parallel.map(
              branchCount, index -> pushInTurns(cluster, branches.get(index), traffic, latencies));
      cluster.awaitConvergence();
      TrackedBranch.verifyAll(cluster, branches);
      report(name, latencies);
      report(
          name + " % forwarded",
          100.0
              * forwardCounts.stream().mapToInt(Integer::intValue).sum()
              / (branchCount * pushCount));
      report(
          name + " epochs per branch",
          branches.getFirst().explainLease(cluster.primary()).path("epoch").asLong());
    }
    runRace(cluster, user, project);
  }

  /** Returns how many pushes another site than the client's evaluated. */
  private int pushInTurns(
      TestCluster cluster, TrackedBranch branch, Traffic traffic, Latencies latencies) {
    List<TestSite> writers =
        IntStream.range(0, pushCount)
            .mapToObj(index ->
                traffic.isAtReplica(index, pushCount) ? cluster.replica() : cluster.primary())
            .toList();
    for (TestSite site : writers) {
      Uninterruptibles.sleepUninterruptibly(thinkTime);
      branch.awaitVisible(site);
      latencies.measure(() -> branch.push(site));
    }
    branch.awaitVisible(cluster.primary());
    List<String> owners = branch.readHistory(cluster.primary()).findValuesAsText("site");
    return (int)
        IntStream.range(0, pushCount)
            .filter(index -> !owners.get(index + 1).equals(writers.get(index).name()))
            .count();
  }

  private void runRace(TestCluster cluster, TestUser user, TestProject project) {
    TrackedBranch branch = new TrackedBranch(user, project, "race");
    branch.push(cluster.primary());
    cluster.awaitConvergence();
    List<TestSite> sites = cluster.sites();
    List<RaceResult> results =
        Parallel.map(
            sites.size(),
            index -> pushRepeatedly(sites.get(index).smartHttp(user, project), branch.ref()));
    cluster.awaitConvergence();
    List<String> wonIds =
        results.stream().flatMap(result -> result.wonIds().stream()).sorted().toList();
    for (int index = 0; index < sites.size(); index++) {
      TestSite site = sites.get(index);
      List<String> historyIds =
          branch.readHistory(site).findValuesAsText("newId").stream().skip(1).sorted().toList();
      checkState(
          historyIds.equals(wonIds),
          "The history at %s differs from the acknowledged pushes",
          site.name());
      report(
          "race, % won by " + site.name(),
          100.0 * results.get(index).wonIds().size() / wonIds.size());
      report(
          "race, longest ms without a win at " + site.name(),
          results.get(index).longestGap().toMillis());
    }
  }

  private record RaceResult(List<String> wonIds, Duration longestGap) {}

  /** Rebases on the site's head and pushes, like a bot that retries at once. */
  private RaceResult pushRepeatedly(SmartHttpClient client, String ref) throws IOException {
    List<String> wonIds = new ArrayList<>();
    Duration longestGap = Duration.ZERO;
    Stopwatch sinceStart = Stopwatch.createStarted();
    Stopwatch sinceWin = Stopwatch.createStarted();
    while (sinceStart.elapsed().compareTo(raceDuration) < 0) {
      ObjectId headId = requireNonNull(client.listRefs(ref).get(ref));
      PackBuilder pack = new PackBuilder();
      ObjectId newId =
          new SyntheticCommit(headId, Map.of())
              .createChild(
                  pack, "data", UUID.randomUUID().toString().getBytes(UTF_8), "Replace data")
              .id();
      boolean won = client.push(new RefCommand(ref, headId, newId), pack.build()).isAcknowledged();
      longestGap = Comparators.max(longestGap, sinceWin.elapsed());
      if (won) {
        wonIds.add(newId.name());
        sinceWin.reset().start();
      }
    }
    return new RaceResult(wonIds, longestGap);
  }
}
