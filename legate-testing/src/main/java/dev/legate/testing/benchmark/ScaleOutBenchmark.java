package dev.legate.testing.benchmark;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import dev.legate.cli.local.ClusterDescriptor;
import dev.legate.cli.local.Polling;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.testing.benchmark.server.LegateServer;
import dev.legate.testing.benchmark.workload.Dataset;
import dev.legate.testing.benchmark.workload.IdleHistories;
import dev.legate.testing.benchmark.workload.Remote;
import dev.legate.testing.benchmark.workload.SyntheticProject;
import dev.legate.testing.cluster.ClusterClient;
import dev.legate.testing.cluster.Endpoint;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Loads an installation that runs on other machines, and then checks every ref at every site. */
@Command(name = "scale-out", description = "Pushes to the last site of a running installation.")
public final class ScaleOutBenchmark implements Callable<Integer> {
  private static final int USER_COUNT = 100;
  private static final int MONOREPO_FILE_COUNT = 1000;
  private static final int SHARED_PROJECT_COUNT = 10;
  private static final int COLLABORATOR_COUNT = 20;
  private static final int REVIEW_COUNT = 100;
  private static final int CREATOR_COUNT = 512;
  private static final int UPLOADER_COUNT = 48;
  private static final int PROJECTS_PER_REPORT = 20_000;

  /** How clients reach a site. */
  enum Routing {
    /** Through the site's load balancer. */
    BALANCER,
    /** At a random node, as through a load balancer that ignores projects. */
    RANDOM
  }

  @Option(
      names = "--cluster",
      required = true,
      description = "The installation, in the format of a local cluster's cluster.json.")
  private Path descriptorFile = Path.of("");

  @Option(names = "--routing", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
  private List<Routing> routings = List.of(Routing.values());

  @Option(names = "--projects", description = "Projects that take pushes.")
  private int projectCount = 2000;

  @Option(
      names = "--idle-projects",
      description = "Projects to add before the measurements are repeated.")
  private int idleProjectCount;

  @Option(
      names = "--idle-bytes",
      description =
          "The total size of the idle projects. The size of each falls with its rank to the power of 0.6.")
  private long idleBytes;

  @Option(
      names = "--clients",
      description = "Concurrent pushers for the warm-up and for throughput.")
  private int clientCount = 128;

  @Option(
      names = "--rate",
      description =
          "Measures latency at this many pushes a second, with five fetches each. The primary gets the same load.")
  private int rate;

  @Option(names = "--comment-rate", description = "Comments a second at each site, with --rate.")
  private int commentRate;

  @Option(
      names = "--repeat-while",
      paramLabel = "FILE",
      description =
          "Finally repeats the load while this file exists, for faults and changes of nodes. Each round reads the cluster file again, and scales --clients with its nodes.")
  private Optional<Path> repeatFile = Optional.empty();

  @Option(names = "--rounds", description = "Repetitions of each measurement.")
  private int roundCount = 3;

  @Option(names = "--duration", defaultValue = "20s", description = "Time for each measurement.")
  private Duration duration = Duration.ZERO;

  @Option(
      names = "--warm-up",
      defaultValue = "120s",
      description = "Untimed load before the first measurement.")
  private Duration warmUpTime = Duration.ZERO;

  private final Map<String, List<TestUser>> collaboratorsByPath = new HashMap<>();
  private final Map<Dataset, List<Latencies.Operation>> commentersByDataset = new HashMap<>();

  @Override
  public Integer call() {
    ClusterClient cluster = readCluster();
    cluster.nodes().forEach(cluster::awaitReady);
    checkState(
        Polling.waitUntil(
            ClusterClient.TIMEOUT, () -> cluster.primary().anonymousApi().isAvailable("/readyz")),
        "The load balancer at %s has no ready node",
        cluster.primary().url());
    List<TestUser> users = Parallel.map(USER_COUNT, _ -> cluster.createUserAtPrimary("developer"));
    Dataset primary = createDataset(cluster, users);
    Map<Routing, Dataset> datasets = addRoutings(primary, cluster.sites().getLast());
    datasets.forEach((routing, dataset) -> warmUp(cluster, routing, dataset));
    measureRounds(cluster, datasets, primary);
    if (idleProjectCount > 0) {
      addIdleProjects(cluster, users);
      measureRounds(cluster, datasets, primary);
    }
    repeatLoad(cluster, datasets, primary);
    awaitDrain(cluster);
    for (TestSite site : cluster.sites()) {
      TestSite copy =
          new TestSite(
              site.name(), site.url(), site.nodes().stream().filter(TestNode::isReady).toList());
      for (Dataset dataset : datasets.values()) {
        dataset.verifyRefs(remote -> moveToSite(remote, copy, Routing.RANDOM));
      }
    }
    System.out.println("Every site has every acknowledged push");
    return 0;
  }

  private ClusterClient readCluster() {
    return new ClusterClient(ClusterDescriptor.read(descriptorFile));
  }

  private Dataset createDataset(ClusterClient cluster, List<TestUser> users) {
    List<Remote> remotes =
        Parallel.map(
            projectCount,
            index -> createProject(cluster, users.get(index % USER_COUNT), "project-" + index));
    remotes.stream()
        .limit(SHARED_PROJECT_COUNT)
        .forEach(remote ->
            addCollaborators(cluster, remote, users.reversed().subList(0, COLLABORATOR_COUNT)));
    // Returns once every node has this project, and so all earlier ones.
    cluster.createProject(users.getFirst());
    Dataset primary = Dataset.create(remotes, cluster.primary().name(), MONOREPO_FILE_COUNT);
    cluster.awaitConvergence();
    return primary;
  }

  /** Returns the same projects at {@code site} for each routing, with separate branches. */
  private Map<Routing, Dataset> addRoutings(Dataset primary, TestSite site) {
    return Maps.toMap(
        routings,
        routing ->
            primary.addSite(
                site.name() + "/" + routing, remote -> moveToSite(remote, site, routing)));
  }

  private void warmUp(ClusterClient cluster, Routing routing, Dataset dataset) {
    Deadline end = Deadline.after(warmUpTime.dividedBy(routings.size()));
    while (!end.isExpired()) {
      measureThroughput(
          cluster,
          routing + " warm-up",
          () -> {
            drawByPopularity(dataset).pushCommit(0);
            if (rate > 0) {
              drawByPopularity(dataset).fetchCommit();
            }
          });
    }
  }

  private void measureRounds(
      ClusterClient cluster, Map<Routing, Dataset> datasets, Dataset primary) {
    if (rate > 0) {
      // The preceding load was far above this rate, and so is the repacking that it left.
      awaitDrain(cluster);
      LegateServer.awaitMaintenance(cluster);
    }
    for (int round = 0; round < roundCount; round++) {
      datasets.forEach((routing, dataset) -> {
        if (rate == 0) {
          measureThroughput(
              cluster, routing + " uniform", () -> drawUniformly(dataset).pushCommit(0));
          awaitDrain(cluster);
        }
        measureZipfLoad(cluster, routing, dataset, primary);
        awaitDrain(cluster);
      });
    }
  }

  private void repeatLoad(ClusterClient initial, Map<Routing, Dataset> datasets, Dataset primary) {
    int initialClientCount = clientCount;
    while (repeatFile.filter(Files::exists).isPresent()) {
      ClusterClient cluster = readCluster();
      clientCount = initialClientCount * cluster.nodes().size() / initial.nodes().size();
      datasets.forEach((routing, dataset) -> measureZipfLoad(cluster, routing, dataset, primary));
    }
  }

  private void measureZipfLoad(
      ClusterClient cluster, Routing routing, Dataset dataset, Dataset primary) {
    if (rate == 0) {
      measureThroughput(cluster, routing + " Zipf", () -> drawByPopularity(dataset).pushCommit(0));
      return;
    }
    reportRun(
        cluster,
        routing + " pushes",
        () -> {
          Map<String, CompletableFuture<Latencies>> loads =
              new TreeMap<>(startOtherLoads(routing.name(), dataset));
          if (cluster.sites().size() > 1) {
            loads.putAll(startOtherLoads("Primary", primary));
            loads.put("Primary pushes", startPushes(primary));
          }
          Latencies pushes = startPushes(dataset).join();
          loads.forEach((name, load) -> System.out.printf("%s: %s%n", name, load.join()));
          return pushes;
        });
  }

  private CompletableFuture<Latencies> startPushes(Dataset dataset) {
    return OpenLoop.start(
        rate, duration, () -> drawByPopularity(dataset).pushCommit(Dataset.drawBinaryBytes()));
  }

  private Map<String, CompletableFuture<Latencies>> startOtherLoads(String name, Dataset dataset) {
    Map<String, CompletableFuture<Latencies>> loads = new HashMap<>();
    if (commentRate > 0) {
      List<Latencies.Operation> commenters =
          commentersByDataset.computeIfAbsent(
              dataset,
              _ -> Parallel.map(REVIEW_COUNT, index -> dataset.createCommenter(index, name)));
      Latencies.Operation comment =
          () -> commenters.get(ThreadLocalRandom.current().nextInt(REVIEW_COUNT)).run();
      loads.put(name + " comments", OpenLoop.start(commentRate, duration, comment));
    }
    loads.put(
        name + " fetches",
        OpenLoop.start(5.0 * rate, duration, () -> drawByPopularity(dataset).fetchCommit()));
    return loads;
  }

  private void measureThroughput(
      ClusterClient cluster, String name, Latencies.Operation operation) {
    reportRun(
        cluster,
        name,
        () -> {
          Deadline end = Deadline.after(duration);
          return ClosedLoop.start(clientCount, () -> !end.isExpired(), operation).join();
        });
  }

  private void addIdleProjects(ClusterClient cluster, List<TestUser> users) {
    AtomicInteger nextIndex = new AtomicInteger();
    Latencies.Operation addProject =
        () -> {
          int index = nextIndex.getAndIncrement();
          IdleHistories.pushHistory(
              createProject(cluster, users.get(index % USER_COUNT), "idle-" + index),
              IdleHistories.computeSize(index, idleProjectCount, idleBytes));
        };
    while (nextIndex.get() < idleProjectCount) {
      AtomicInteger remainingCount =
          new AtomicInteger(Math.min(PROJECTS_PER_REPORT, idleProjectCount - nextIndex.get()));
      reportRun(
          cluster,
          "New projects",
          () ->
              ClosedLoop.start(
                      idleBytes > 0 ? UPLOADER_COUNT : CREATOR_COUNT,
                      () -> remainingCount.getAndDecrement() > 0,
                      addProject)
                  .join());
    }
  }

  private static void reportRun(ClusterClient cluster, String name, Supplier<Latencies> run) {
    List<SiteUsage> usages =
        cluster.sites().stream().map(site -> new SiteUsage(site, cluster.admin())).toList();
    Stopwatch stopwatch = Stopwatch.createStarted();
    Latencies latencies = run.get();
    long elapsedMillis = stopwatch.elapsed().toMillis();
    long successCount = latencies.getCount() - latencies.getFailureCount();
    System.out.printf("%s: %d/s, %s%n", name, successCount * 1000 / elapsedMillis, latencies);
    usages.forEach(usage -> System.out.println("  " + usage.formatSummary(successCount)));
  }

  /** Reports the time that replication needs after a run, which no later run pays for. */
  private static void awaitDrain(ClusterClient cluster) {
    if (cluster.sites().size() > 1) {
      Stopwatch stopwatch = Stopwatch.createStarted();
      cluster.awaitConvergence(Duration.ofHours(1));
      System.out.printf("  converged %d ms later%n", stopwatch.elapsed().toMillis());
    }
  }

  /** A node would take the traffic of a popular project for a flood if one user sent all of it. */
  private void addCollaborators(ClusterClient cluster, Remote remote, List<TestUser> users) {
    String path = remote.chooseUrl().getPath();
    String prefix = "/api/v3/repos" + path.replace(".git", "/collaborators/");
    Parallel.map(
        users.size(),
        index ->
            cluster
                .primary()
                .api(remote.user())
                .put(prefix + users.get(index).login(), Map.of("permission", "push")));
    collaboratorsByPath.put(path, users);
  }

  private SyntheticProject drawByPopularity(Dataset dataset) {
    SyntheticProject project = dataset.drawProject();
    List<TestUser> users = collaboratorsByPath.get(project.remote().chooseUrl().getPath());
    return users == null
        ? project
        : project.withUser(users.get(ThreadLocalRandom.current().nextInt(users.size())));
  }

  private SyntheticProject drawUniformly(Dataset dataset) {
    return dataset.getProject(ThreadLocalRandom.current().nextInt(projectCount));
  }

  private static Remote createProject(ClusterClient cluster, TestUser owner, String name) {
    List<TestNode> nodes = cluster.primary().nodes();
    nodes
        .get(ThreadLocalRandom.current().nextInt(nodes.size()))
        .api(owner)
        .post("/api/v3/user/repos", Map.of("name", name));
    String path = "/" + owner.login() + "/" + name + ".git";
    return createRemote(cluster.primary(), Routing.RANDOM, path, owner);
  }

  private static Remote moveToSite(Remote remote, TestSite site, Routing routing) {
    return createRemote(site, routing, remote.chooseUrl().getPath(), remote.user());
  }

  private static Remote createRemote(TestSite site, Routing routing, String path, TestUser user) {
    List<? extends Endpoint> endpoints = routing == Routing.RANDOM ? site.nodes() : List.of(site);
    return new Remote(
        endpoints.stream().map(endpoint -> endpoint.url().resolve(path)).toList(), user);
  }
}
