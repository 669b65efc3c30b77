package dev.legate.testing.benchmark.federation;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import dev.legate.cli.client.RestClient;
import dev.legate.core.number.ReviewNumbers;
import dev.legate.testing.benchmark.Parallel;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Opens reviews at the replica during a cut, in a busy project and in one without history. */
@Command(name = "numbers", description = "Review numbers during a cut.")
public final class NumberBenchmark extends FederationBenchmark {
  @Option(names = "--hourly-reviews", description = "Reviews in the hour before the cut.")
  private int hourlyCount = 150;

  @Option(names = "--cut-reviews", description = "Reviews in the busy project during the cut.")
  private int cutCount = 1200;

  @Option(names = "--burst-reviews", description = "Reviews in the new project during the cut.")
  private int burstCount = 5000;

  @Override
  void runScenario(TestCluster cluster) {
    TestUser user = cluster.createUser("developer");
    TrackedBranch busy = new TrackedBranch(user, cluster.createProject(user), "main");
    TrackedBranch fresh = new TrackedBranch(user, cluster.createProject(user), "main");
    busy.push(cluster.primary());
    fresh.push(cluster.primary());
    cluster.awaitConvergence();
    // An hour is compressed into seconds, so the first refill gets the time that it would have.
    List<Integer> busyNumbers = new ArrayList<>(openReviews(cluster.replica(), busy, 1));
    awaitRefill(cluster, busy.project(), 1);
    busyNumbers.addAll(openReviews(cluster.replica(), busy, hourlyCount - 1));
    awaitRefill(cluster, busy.project(), hourlyCount);

    cluster.cutLinkAndAwaitDetection();
    List<Integer> cutNumbers = openReviews(cluster.replica(), busy, cutCount);
    List<Integer> burstNumbers = openReviews(cluster.replica(), fresh, burstCount);
    int busyPrimaryNumber = openReviews(cluster.primary(), busy, 1).getFirst();
    int freshPrimaryNumber = openReviews(cluster.primary(), fresh, 1).getFirst();
    cluster.healLink();
    cluster.awaitConvergence();

    verifyNumbers(
        cluster,
        busy.project(),
        Iterables.concat(busyNumbers, cutNumbers, List.of(busyPrimaryNumber)));
    verifyNumbers(
        cluster, fresh.project(), Iterables.concat(burstNumbers, List.of(freshPrimaryNumber)));
    report(
        "busy project, overflow numbers",
        cutNumbers.stream().filter(ReviewNumbers::isOverflow).count());
    report("busy project, first number at the primary", busyPrimaryNumber);
    report(
        "new project, overflow numbers",
        burstNumbers.stream().filter(ReviewNumbers::isOverflow).count());
    report("new project, first number at the primary", freshPrimaryNumber);
  }

  /** The primary stores its rate estimate together with the refill. */
  private static void awaitRefill(TestCluster cluster, TestProject project, int reviewCount) {
    RestClient api = cluster.primary().api(cluster.admin());
    waitUntil(
        "a refill",
        () ->
            api.get(project.legateApiPath("/number-reserves"))
                    .at("/0/peakReviewsPerHour")
                    .asDouble()
                > reviewCount * 0.9);
    cluster.awaitConvergence();
  }

  private static List<Integer> openReviews(TestSite site, TrackedBranch main, int count) {
    String prefix = site.name() + "/" + UUID.randomUUID() + "-";
    return Parallel.map(
        count,
        index -> main.fork(prefix + index).push(site, "review.create").reviewNumbers().getFirst());
  }

  private static void verifyNumbers(
      TestCluster cluster, TestProject project, Iterable<Integer> issuedNumbers) {
    List<Integer> expected = Streams.stream(issuedNumbers).sorted().toList();
    checkState(
        Set.copyOf(expected).size() == expected.size(),
        "A number was issued twice in %s",
        project.fullName());
    for (TestSite site : cluster.sites()) {
      List<Integer> actual =
          site.api(cluster.admin())
              .getAllPages(project.apiPath("/pulls?per_page=100"))
              .valueStream()
              .map(review -> review.path("number").asInt())
              .sorted()
              .toList();
      checkState(
          actual.equals(expected),
          "%s has %s reviews that differ from the %s issued",
          site.name(),
          actual.size(),
          expected.size());
    }
  }
}
