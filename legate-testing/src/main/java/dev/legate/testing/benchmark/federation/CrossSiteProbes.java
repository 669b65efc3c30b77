package dev.legate.testing.benchmark.federation;

import static com.google.common.base.Preconditions.checkState;

import dev.legate.core.ref.RefNames;
import dev.legate.testing.benchmark.workload.Zipf;
import dev.legate.testing.cluster.ClusterClient;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import picocli.CommandLine.Option;

/** Times the operations that cross the link, and their local counterparts. */
final class CrossSiteProbes {
  @Option(names = "--probe-rate", description = "Timed requests of each kind per second.")
  private double probeRate = 4;

  @Option(names = "--probe-bytes", description = "Size of each timed push.")
  private int probeBytes = TrackedBranch.SMALL_PUSH_BYTES;

  private final List<TrackedBranch> branches = Collections.synchronizedList(new ArrayList<>());

  void addProbes(Phase phase, ClusterClient cluster, TestUser user, List<TestProject> projects) {
    Zipf popularity = new Zipf(projects.size());
    Function<TestSite, TrackedBranch> createBranch =
        owner ->
            new TrackedBranch(
                user, projects.get(popularity.drawIndex()), owner.name() + "/" + UUID.randomUUID());

    phase.addProbe(
        "lag",
        probeRate,
        lag ->
            trackBranch(createBranch.apply(cluster.replica()))
                .measureLag(cluster, probeBytes, lag));
    phase.addOperation(
        "local push",
        probeRate,
        () ->
            trackBranch(createBranch.apply(cluster.replica()))
                .tryPush(cluster.replica(), probeBytes)
                .requireAcknowledged());
    phase.addOperation(
        "forwarded push",
        probeRate,
        () ->
            trackBranch(createBranch.apply(cluster.primary()))
                .tryPush(cluster.replica(), probeBytes)
                .requireAcknowledged());
    for (TestSite site : cluster.sites()) {
      phase.addProbe(
          "merge from " + site.name(),
          probeRate,
          latencies -> {
            TrackedBranch target = createBranch.apply(cluster.primary());
            target.push(site);
            int number =
                trackBranch(target.fork(site.name() + "/" + UUID.randomUUID()))
                    .push(
                        site,
                        "review.create",
                        "review.target=" + RefNames.shortenBranch(target.ref()))
                    .reviewNumbers()
                    .getFirst();
            String path = target.project().apiPath("/pulls/" + number + "/merge");
            latencies.measure(() ->
                checkState(
                    site.api(user).put(path, Map.of()).path("merged").asBoolean(),
                    "%s did not merge",
                    path));
          });
    }
  }

  void verifyBranches(ClusterClient cluster) {
    TrackedBranch.verifyAll(cluster, branches);
  }

  private TrackedBranch trackBranch(TrackedBranch branch) {
    branches.add(branch);
    return branch;
  }
}
