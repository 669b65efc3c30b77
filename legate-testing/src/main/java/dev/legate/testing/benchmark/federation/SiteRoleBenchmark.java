package dev.legate.testing.benchmark.federation;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Stopwatch;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.local.Polling;
import dev.legate.federation.site.Blocking;
import dev.legate.testing.benchmark.Parallel;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Moves the primary role of a large installation at peak load, with and without a lost site. */
@Command(name = "site-roles", description = "Switchovers, a promotion and a rejoin at peak load.")
public final class SiteRoleBenchmark extends FederationBenchmark {
  private static final Duration LONG_TIMEOUT = Duration.ofMinutes(30);
  private static final int PROBE_COUNT = 8;
  private static final int PROBES_PER_SECOND = 4;

  @Mixin private final PeakLoad load = new PeakLoad();

  @Option(names = "--idle-projects", description = "Further projects, which take no load.")
  private int idleProjectCount = 13_800;

  @Option(names = "--switchovers", description = "An even number.")
  private int switchoverCount = 4;

  @Option(names = "--promotion", description = "Then lose the primary, and promote the replica.")
  private boolean promotes;

  @Option(
      names = "--rejoin",
      description = "With --promotion: rejoin the lost site on empty disks.")
  private boolean rejoins;

  @Option(names = "--data-projects", description = "Idle projects that hold --data-bytes each.")
  private int dataProjectCount = PROBE_COUNT;

  @Option(names = "--data-bytes")
  private int dataBytes = TrackedBranch.SMALL_PUSH_BYTES;

  @Option(names = "--flap", description = "During the rejoin, the link is up for 6 s in 14.")
  private boolean flaps;

  @Option(names = "--rejoining-rate", description = "Pushes a second at the rejoining site.")
  private double rejoiningRate;

  @Option(names = "--duration", description = "Length of the warm-up and of the steady phase.")
  private Duration duration = Duration.ofSeconds(20);

  private final Stopwatch runTime = Stopwatch.createStarted();

  @Override
  void runScenario(TestCluster cluster) {
    checkArgument(switchoverCount % 2 == 0, "--switchovers=%s is odd", switchoverCount);
    TestUser user = cluster.createUser("developer");
    var _ = load.createProjectsWithoutDelay(cluster, user);
    printProgress("Created the busy projects");
    List<TrackedBranch> dataBranches = createIdleProjects(cluster);
    printProgress("Delivered the idle projects");
    load.warmUp(duration);
    List<TrackedBranch> mainBranches = createMainBranches(cluster, PROBE_COUNT);
    cluster.awaitConvergence();
    Phase steady = createPhase(cluster, mainBranches);
    steady.runFor(duration);
    report("steady", steady);
    printProgress("Measured the steady phase");

    for (int index = 1; index <= switchoverCount; index++) {
      TestSite target = index % 2 == 1 ? cluster.replica() : cluster.primary();
      measureUnderLoad(
          "switchover " + index,
          createPhase(cluster, mainBranches),
          () -> cluster.switchOver(target));
    }
    cluster.awaitConvergence(LONG_TIMEOUT);
    load.verifyRefs();
    TrackedBranch.verifyAll(cluster, mainBranches);
    printProgress("Verified the refs");
    if (promotes) {
      measurePromotion(cluster, dataBranches.getLast());
    }
    if (promotes && rejoins) {
      measureRejoin(cluster, dataBranches);
    }
  }

  /** Returns the main branches of the last projects, which a sweep by ID reaches last. */
  private List<TrackedBranch> createIdleProjects(TestCluster cluster) {
    Duration roundTripTime = cluster.local().getNetworkConditions().roundTripTime();
    cluster.setRoundTripTime(Duration.ZERO);
    List<TestUser> owners = Parallel.map(16, _ -> cluster.createUser("owner"));
    Parallel.map(
        idleProjectCount - dataProjectCount,
        index ->
            cluster
                .primary()
                .api(owners.get(index % owners.size()))
                .post("/api/v3/user/repos", Map.of("name", "idle-" + index))
                .size());
    printProgress("Created the idle projects");
    List<TrackedBranch> branches = createMainBranches(cluster, dataProjectCount);
    Parallel.map(
        branches.size(),
        index -> branches.get(index).tryPush(cluster.primary(), dataBytes).requireAcknowledged());
    cluster.awaitConvergence(LONG_TIMEOUT);
    cluster.setRoundTripTime(roundTripTime);
    return branches;
  }

  private static List<TrackedBranch> createMainBranches(TestCluster cluster, int count) {
    TestUser admin = cluster.admin();
    return Parallel.map(
        count,
        _ -> {
          String name = UUID.randomUUID().toString();
          cluster.primary().api(admin).post("/api/v3/user/repos", Map.of("name", name));
          TrackedBranch main =
              new TrackedBranch(admin, new TestProject(admin.login(), name), "main");
          main.push(cluster.primary());
          return main;
        });
  }

  /** Adds pushes to protected branches, which the primary must take, from both sites in turn. */
  private Phase createPhase(TestCluster cluster, List<TrackedBranch> mainBranches) {
    Phase phase = load.createPhase();
    AtomicInteger pushCount = new AtomicInteger();
    phase.addOperation(
        "push to main",
        PROBES_PER_SECOND,
        () -> {
          int index = pushCount.getAndIncrement() % mainBranches.size();
          mainBranches.get(index).push(cluster.sites().get(index % 2));
        });
    return phase;
  }

  private void measurePromotion(TestCluster cluster, TrackedBranch lastMain) {
    TestSite survivor = cluster.replica();
    int number =
        lastMain
            .fork(survivor.name() + "/fix")
            .push(survivor, "review.create")
            .reviewNumbers()
            .getFirst();
    TestProject project = lastMain.project();
    RestClient api = survivor.api(cluster.admin());
    api.put(project.apiPath("/branches/main/protection"), Map.of());
    cluster.awaitConvergence(LONG_TIMEOUT);
    cluster.killSite(cluster.primary());
    measureUnderLoad(
        "promotion",
        createSurvivorPhase(survivor),
        () -> {
          Stopwatch stopwatch = Stopwatch.createStarted();
          CompletableFuture<?> promotion =
              runAsync(() -> cluster.promoteSite(survivor, cluster.primary()));
          String path = project.apiPath("/pulls/%d/merge".formatted(number));
          waitUntil("the merge", () -> api.send("PUT", path, Map.of()).isSuccessful());
          report("promotion, the last project merges after s", toSeconds(stopwatch));
          promotion.join();
        });
  }

  private void measureRejoin(TestCluster cluster, List<TrackedBranch> dataBranches) {
    TestSite site = cluster.primary();
    cluster.local().wipeSite(site.name());
    startNodes(cluster, site);
    printProgress("Started the wiped site");
    TrackedBranch requested = dataBranches.get(dataBranches.size() - 2);
    RestClient api = cluster.replica().api(cluster.admin());
    measureUnderLoad(
        "rejoin",
        createSurvivorPhase(cluster.replica()),
        () -> {
          String rejoinPath = "/api/legate/v1/sites/%s/rejoin".formatted(site.name());
          waitUntil("the rejoin", () -> api.send("POST", rejoinPath, Map.of()).isSuccessful());
          Stopwatch stopwatch = Stopwatch.createStarted();
          CompletableFuture<?> rejoin = runAsync(() -> awaitServing(cluster, site));
          CompletableFuture<?> link = runAsync(() -> flapLinkUntil(cluster, rejoin));
          site.nodes().forEach(cluster::awaitReady);
          report("rejoin, ready after s", toSeconds(stopwatch));
          printProgress("The rejoining site is ready");
          Phase localPhase = new Phase();
          load.addPushes(localPhase, site, rejoiningRate);
          CompletableFuture<?> localLoad = runAsync(() -> localPhase.runUntil(rejoin));
          // Only a site that serves the project answers for its outbox.
          String outboxPath = requested.project().legateApiPath("/outbox");
          Stopwatch request = Stopwatch.createStarted();
          waitUntil(
              "the project",
              () -> site.api(cluster.admin()).send("GET", outboxPath, null).isSuccessful());
          report("rejoin, a requested project is local after s", toSeconds(request));
          link.join();
          rejoin.join();
          localLoad.join();
          reportTail("rejoin", localPhase);
        });
    double sentBytes = (double) dataProjectCount * dataBytes;
    report(
        "rejoin, the idle projects' data needs the link for s",
        sentBytes * 8 / cluster.local().getNetworkConditions().bitsPerSecond());
    cluster.awaitConvergence(LONG_TIMEOUT);
    TrackedBranch.verifyAll(cluster, dataBranches.subList(0, dataBranches.size() - 1));
  }

  private static void awaitServing(TestCluster cluster, TestSite site) {
    RestClient api = cluster.replica().api(cluster.admin());
    checkState(
        Polling.waitUntil(
            LONG_TIMEOUT,
            () ->
                api.get("/api/legate/v1/sites")
                    .path("sites")
                    .valueStream()
                    .allMatch(entry ->
                        !entry.path("role").asText().equals("rejoining")
                            && entry.path("state").asText().equals("serving"))),
        "%s is still rejoining",
        site.name());
  }

  private void flapLinkUntil(TestCluster cluster, Future<?> end) {
    while (flaps && !Blocking.awaitDone(end, Duration.ofSeconds(6))) {
      cluster.cutLink();
      Blocking.sleep(Duration.ofSeconds(8));
      cluster.healLink();
    }
  }

  private Phase createSurvivorPhase(TestSite survivor) {
    Phase phase = new Phase();
    load.addPushes(phase, survivor, load.getPushRate());
    return phase;
  }

  private void measureUnderLoad(String name, Phase phase, Runnable operation) {
    Stopwatch stopwatch = Stopwatch.createStarted();
    CompletableFuture<?> result = runAsync(operation).whenComplete((_, _) -> stopwatch.stop());
    phase.runUntil(result);
    result.join();
    report(name + " s", toSeconds(stopwatch));
    printProgress("The %s took %s".formatted(name, stopwatch));
    reportTail(name, phase);
  }

  private void reportTail(String name, Phase phase) {
    phase
        .latenciesByName()
        .forEach((kind, latencies) -> {
          report(name + ", " + kind, latencies);
          report(name + ", " + kind + " max ms", latencies.getMillis(100));
        });
  }

  private void printProgress(String message) {
    System.err.printf("%4d s: %s%n", runTime.elapsed().toSeconds(), message);
  }

  private static CompletableFuture<?> runAsync(Runnable task) {
    return CompletableFuture.runAsync(task, Thread.ofPlatform()::start);
  }

  private static double toSeconds(Stopwatch stopwatch) {
    return stopwatch.elapsed().toMillis() / 1e3;
  }
}
