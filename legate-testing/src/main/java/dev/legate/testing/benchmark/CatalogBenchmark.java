package dev.legate.testing.benchmark;

import com.google.common.base.Preconditions;
import com.google.common.base.Stopwatch;
import dev.legate.cli.client.RestClient;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestUser;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Times authorization and project lists through REST, on one site of three nodes. */
@Command(
    name = "catalog",
    description = "Times authorization and project lists in a large catalog.")
final class CatalogBenchmark implements Callable<Integer> {
  private static final String ORGANIZATION = "/api/v3/orgs/cindral";
  private static final int PAGE_SIZE = 100;
  private static final int SMALL_TEAM_PROJECT_COUNT = 50;

  @Option(names = "--projects", description = "Projects to create; a multiple of 100.")
  private int projectCount = 14_000;

  @Option(names = "--users", description = "Members of the organization.")
  private int userCount = 5000;

  @Option(names = "--samples", description = "Timed requests of each kind in each round.")
  private int sampleCount = 100;

  @Option(names = "--rounds", description = "Repetitions. The first also warms up the JVMs.")
  private int roundCount = 4;

  /** A request whose response must contain {@code expectedText}. */
  private record Probe(String name, TestUser user, String path, String expectedText) {}

  @Override
  public Integer call() {
    try (TestCluster cluster = TestCluster.builder().sites("frankfurt").productionJvm().start()) {
      List<Probe> probes = fillCatalog(cluster);
      long failureCount = 0;
      for (int round = 1; round <= roundCount; round++) {
        System.out.println("Round " + round);
        for (Probe probe : probes) {
          Latencies latencies = timeProbe(cluster.primary().node(0).api(probe.user()), probe);
          System.out.printf("  %-44s%s%n", probe.name(), latencies);
          failureCount += latencies.getFailureCount();
        }
      }
      return failureCount == 0 ? 0 : 1;
    }
  }

  private Latencies timeProbe(RestClient client, Probe probe) {
    Latencies latencies = new Latencies();
    for (int index = 0; index < sampleCount; index++) {
      latencies.measure(() ->
          Preconditions.checkState(
              client.send("GET", probe.path(), null).body().contains(probe.expectedText()),
              "Wrong response: %s",
              probe.name()));
    }
    return latencies;
  }

  private List<Probe> fillCatalog(TestCluster cluster) {
    RestClient admin = cluster.primary().api(cluster.admin());
    admin.post("/api/v3/admin/organizations", Map.of("login", "cindral"));
    Stopwatch stopwatch = Stopwatch.createStarted();
    Parallel.map(
        projectCount,
        index -> admin.post(ORGANIZATION + "/repos", Map.of("name", formatName(index))).size());
    System.out.printf("Created %d projects in %s%n", projectCount, stopwatch);
    Parallel.map(
        userCount,
        index -> {
          admin.post("/api/v3/admin/users", Map.of("login", "user-" + index));
          return admin.put(ORGANIZATION + "/memberships/user-" + index, null).size();
        });
    TestUser developer = createTeamMember(cluster, "developers", SMALL_TEAM_PROJECT_COUNT);
    TestUser bot = createTeamMember(cluster, "bots", projectCount);

    String last = formatName(projectCount - 1);
    String project = "/api/v3/repos/cindral/" + last;
    String firstPage = ORGANIZATION + "/repos?per_page=" + PAGE_SIZE;
    String lastPage = firstPage + "&page=" + projectCount / PAGE_SIZE;
    return List.of(
        new Probe("one project", developer, project, last),
        new Probe(
            "denied project", developer, "/api/v3/repos/cindral/" + formatName(0), "not_found"),
        new Probe("collaborators", developer, project + "/collaborators", bot.login()),
        new Probe("50 grants: list", developer, firstPage, last),
        new Probe(
            "50 grants: list by ID", developer, "/api/v3/repositories?per_page=" + PAGE_SIZE, last),
        new Probe("administrator: first page", cluster.admin(), firstPage, formatName(0)),
        new Probe("administrator: last page", cluster.admin(), lastPage, last),
        new Probe(
            "administrator: sorted by creation",
            cluster.admin(),
            firstPage + "&sort=created",
            last),
        new Probe(
            "administrator: sorted by push", cluster.admin(), firstPage + "&sort=pushed", last),
        new Probe(
            "administrator: search",
            cluster.admin(),
            "/api/v3/search/repositories?q=" + last,
            last),
        new Probe("a grant in every project: first page", bot, firstPage, formatName(0)),
        new Probe("a grant in every project: last page", bot, lastPage, last));
  }

  /** Returns the member of a new team that can read the last {@code grantCount} projects. */
  private TestUser createTeamMember(TestCluster cluster, String slug, int grantCount) {
    RestClient admin = cluster.primary().api(cluster.admin());
    TestUser member = cluster.createUser(slug);
    String team = ORGANIZATION + "/teams/" + slug;
    admin.post(ORGANIZATION + "/teams", Map.of("name", slug));
    admin.put(team + "/memberships/" + member.login(), null);
    Parallel.map(
        grantCount,
        index -> admin.put(team + "/repos/cindral/" + formatName(projectCount - 1 - index), null));
    return member;
  }

  private static String formatName(int index) {
    return "project-%06d".formatted(index);
  }
}
