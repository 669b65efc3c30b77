package dev.legate.testing.benchmark.federation;

import static java.util.Objects.requireNonNull;

import dev.legate.cli.local.Polling;
import dev.legate.testing.benchmark.Parallel;
import dev.legate.testing.client.PackBuilder;
import dev.legate.testing.client.PushReport;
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
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Creates branches with ordinary names during a cut, after a few were created while connected. */
@Command(
    name = "new-branches",
    description =
        "New branches during a cut. Naive: --set federation.leases.adaptiveCreationScopes=false")
public final class NewBranchBenchmark extends FederationBenchmark {
  private static final List<String> NAME_PATTERNS =
      List.of("fix-N", "feature/xN", "PROJ-N-thing", "USER/xN");

  private record Developer(TestUser user, TestSite site) {}

  private record Team(String name, List<Developer> developers, List<TestProject> projects) {}

  @Option(names = "--projects", description = "Projects of each kind.")
  private int projectCount = 25;

  @Option(
      names = "--settle-time",
      description = "The longest wait for scopes to move before the cut.")
  private Duration settleTime = Duration.ofSeconds(10);

  private final AtomicInteger nextSuffix = new AtomicInteger();
  private final List<TrackedBranch> branches = Collections.synchronizedList(new ArrayList<>());
  private final Map<TestProject, TrackedBranch> mainBranches = new ConcurrentHashMap<>();

  @Override
  void runScenario(TestCluster cluster) {
    Developer remote = new Developer(cluster.createUser("asha"), cluster.replica());
    Developer central = new Developer(cluster.createUser("jonas"), cluster.primary());
    List<Team> teams =
        List.of(
            createTeam(cluster, "replica's projects", List.of(remote)),
            createTeam(cluster, "primary's projects", List.of(central)),
            createTeam(cluster, "shared projects", List.of(remote, central)));
    List<Integer> reviewNumbers =
        Parallel.map(
            projectCount,
            index ->
                openReview(
                    new Developer(cluster.admin(), cluster.primary()),
                    teams.getLast().projects().get(index)));
    Polling.waitUntil(
        settleTime,
        () ->
            teams.getFirst().projects().stream()
                .allMatch(project -> ownsCommonPrefixes(remote, project)));
    cluster.awaitConvergence();

    cluster.cutLinkAndAwaitDetection();
    for (Team team : teams) {
      for (Developer developer : team.developers()) {
        for (String pattern : NAME_PATTERNS) {
          List<Boolean> outcomes =
              Parallel.map(
                  projectCount,
                  index ->
                      createBranch(developer, team.projects().get(index), pattern)
                          .isAcknowledged());
          report(
              "%s, %s at %s, %% accepted".formatted(team.name(), pattern, developer.site().name()),
              100.0 * Collections.frequency(outcomes, true) / projectCount);
        }
      }
    }
    List<Boolean> outcomes =
        Parallel.map(
            projectCount,
            index ->
                writeWithoutLease(
                    remote, teams.getLast().projects().get(index), reviewNumbers.get(index)));
    report(
        "shared projects, site names, uploads and comments, % accepted",
        100.0 * Collections.frequency(outcomes, true) / projectCount);
    cluster.healLink();
    cluster.awaitConvergence();
    TrackedBranch.verifyAll(cluster, branches);
  }

  private Team createTeam(TestCluster cluster, String name, List<Developer> developers) {
    TestUser[] users = developers.stream().map(Developer::user).toArray(TestUser[]::new);
    List<TestProject> projects =
        Parallel.map(projectCount, _ -> cluster.createProject(cluster.admin(), users));
    Parallel.map(projectCount, index -> createHistory(cluster, developers, projects.get(index)));
    return new Team(name, developers, projects);
  }

  private TestProject createHistory(
      TestCluster cluster, List<Developer> developers, TestProject project) {
    TrackedBranch main = new TrackedBranch(cluster.admin(), project, "main");
    main.push(cluster.primary());
    mainBranches.put(project, main);
    for (String pattern : NAME_PATTERNS) {
      developers.forEach(
          developer -> createBranch(developer, project, pattern).requireAcknowledged());
    }
    for (Developer developer : developers) {
      waitUntil("a personal scope", () -> isOwner(developer, project, developer.user().login()));
    }
    return project;
  }

  private int openReview(Developer developer, TestProject project) {
    return requireNonNull(mainBranches.get(project))
        .fork(developer.site().name() + "/review")
        .push(developer.site(), "review.create")
        .reviewNumbers()
        .getFirst();
  }

  /** Returns whether the writes that need nothing from the other site were all accepted. */
  private boolean writeWithoutLease(Developer developer, TestProject project, int reviewNumber)
      throws IOException {
    TestSite site = developer.site();
    TrackedBranch own = new TrackedBranch(developer.user(), project, site.name() + "/topic");
    branches.add(own);
    SmartHttpClient client = site.smartHttp(developer.user(), project);
    PackBuilder pack = new PackBuilder();
    SyntheticCommit upload =
        new SyntheticCommit(requireNonNull(client.listRefs().get("refs/heads/main")), Map.of())
            .createChild(pack, "data", new byte[1], "Replace data");
    boolean created = own.tryPush(site, TrackedBranch.SMALL_PUSH_BYTES).isAcknowledged();
    return created
        && own.tryPush(site, TrackedBranch.SMALL_PUSH_BYTES).isAcknowledged()
        && client
            .push(RefCommand.create("refs/for/main", upload.id()), pack.build())
            .isAcknowledged()
        && site.api(developer.user())
                .send(
                    "POST",
                    project.apiPath("/issues/" + reviewNumber + "/comments"),
                    Map.of("body", "Comment"))
                .status()
            == 201;
  }

  private static boolean ownsCommonPrefixes(Developer developer, TestProject project) {
    return Stream.of("any", "feature/any").allMatch(name -> isOwner(developer, project, name));
  }

  private static boolean isOwner(Developer developer, TestProject project, String name) {
    return new TrackedBranch(developer.user(), project, name)
        .getOwner(developer.site())
        .equals(developer.site().name());
  }

  private PushReport createBranch(Developer developer, TestProject project, String pattern) {
    String name =
        pattern
            .replace("N", Integer.toString(nextSuffix.incrementAndGet()))
            .replace("USER", developer.user().login());
    TrackedBranch branch = new TrackedBranch(developer.user(), project, name);
    branches.add(branch);
    return branch.tryPush(developer.site(), TrackedBranch.SMALL_PUSH_BYTES);
  }
}
