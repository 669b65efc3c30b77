package dev.legate.testing.benchmark;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Stopwatch;
import dev.legate.cli.local.ClusterDescriptor;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.testing.benchmark.workload.Dataset;
import dev.legate.testing.benchmark.workload.Remote;
import dev.legate.testing.benchmark.workload.SyntheticProject;
import dev.legate.testing.client.PackBuilder;
import dev.legate.testing.client.RefCommand;
import dev.legate.testing.client.SyntheticCommit;
import dev.legate.testing.cluster.ClusterClient;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Loads an installation that runs on other machines, and then checks every ref at every site. */
@Command(
    name = "scale-out",
    description = "Pushes to random nodes of the last site of a running installation.")
public final class ScaleOutBenchmark implements Callable<Integer> {
  private static final int USER_COUNT = 20;
  private static final int MONOREPO_FILE_COUNT = 1000;

  @Option(
      names = "--cluster",
      required = true,
      description = "The installation, in the format of a local cluster's cluster.json.")
  private Path descriptorFile = Path.of("");

  @Option(names = "--projects", description = "Projects that take pushes.")
  private int projectCount = 2000;

  @Option(
      names = "--idle-projects",
      description = "Projects of one commit to add before the measurements are repeated.")
  private int idleProjectCount;

  @Option(names = "--clients", description = "Concurrent pushers when measuring throughput.")
  private int clientCount = 128;

  @Option(
      names = "--rate",
      description = "Pushes a second when measuring latency; fetches are five times as many.")
  private int rate = 200;

  @Option(names = "--rounds", description = "Repetitions of each measurement.")
  private int roundCount = 3;

  @Option(names = "--duration", defaultValue = "20s", description = "Time for each measurement.")
  private Duration duration = Duration.ZERO;

  @Option(
      names = "--warm-up",
      defaultValue = "120s",
      description = "Untimed load before the first measurement.")
  private Duration warmUp = Duration.ZERO;

  @Override
  public Integer call() {
    ClusterClient cluster = new ClusterClient(ClusterDescriptor.read(descriptorFile));
    cluster.nodes().forEach(cluster::awaitReady);
    TestSite site = cluster.sites().getLast();
    List<TestUser> users = Parallel.map(USER_COUNT, _ -> cluster.createUser("developer"));
    List<Remote> remotes =
        Parallel.map(
            projectCount,
            index -> createProject(cluster, users.get(index % USER_COUNT), "project-" + index));
    // Returns once every node has this project, and so all earlier ones.
    cluster.createProject(users.getFirst());
    Dataset dataset =
        Dataset.create(
            remotes.stream().map(remote -> moveToSite(remote, site)).toList(),
            site.name(),
            MONOREPO_FILE_COUNT);
    measureThroughput("warm-up", warmUp, () -> drawUniformly(dataset));
    measureRounds(dataset);
    if (idleProjectCount > 0) {
      addIdleProjects(cluster, users);
      measureRounds(dataset);
    }
    cluster.awaitConvergence();
    cluster.sites().forEach(copy -> dataset.verifyRefs(remote -> moveToSite(remote, copy)));
    System.out.println("Every site has every acknowledged push");
    return 0;
  }

  private void measureRounds(Dataset dataset) {
    for (int round = 0; round < roundCount; round++) {
      measureThroughput("uniform", duration, () -> drawUniformly(dataset));
      measureThroughput("Zipf", duration, dataset::drawProject);
    }
    for (int round = 0; round < roundCount; round++) {
      CompletableFuture<Latencies> fetches =
          OpenLoop.start(5.0 * rate, duration, () -> dataset.drawProject().fetchCommit());
      Latencies pushes = OpenLoop.run(rate, duration, () -> dataset.drawProject().pushCommit(0));
      System.out.printf("%d pushes/s: %s; fetches: %s%n", rate, pushes, fetches.join());
    }
  }

  private void measureThroughput(String name, Duration time, Supplier<SyntheticProject> projects) {
    Latencies latencies = new Latencies();
    Deadline end = Deadline.after(time);
    Stopwatch stopwatch = Stopwatch.createStarted();
    runClients(() -> {
      while (!end.isExpired()) {
        latencies.measure(() -> projects.get().pushCommit(0));
      }
    });
    long acknowledgedCount = latencies.getCount() - latencies.getFailureCount();
    System.out.printf(
        "%s: %d pushes/s, %s%n",
        name, acknowledgedCount * 1000 / stopwatch.elapsed().toMillis(), latencies);
  }

  private void addIdleProjects(ClusterClient cluster, List<TestUser> users) {
    AtomicInteger nextIndex = new AtomicInteger();
    Latencies latencies = new Latencies();
    Stopwatch stopwatch = Stopwatch.createStarted();
    runClients(() ->
        IntStream.generate(nextIndex::getAndIncrement)
            .takeWhile(index -> index < idleProjectCount)
            .forEach(index ->
                latencies.measure(() ->
                    pushFirstCommit(
                        createProject(cluster, users.get(index % USER_COUNT), "idle-" + index)))));
    System.out.printf("Added %d projects in %s: %s%n", idleProjectCount, stopwatch, latencies);
    cluster.awaitConvergence();
  }

  private void runClients(Runnable client) {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      IntStream.range(0, clientCount).forEach(_ -> executor.execute(client));
    }
  }

  private SyntheticProject drawUniformly(Dataset dataset) {
    return dataset.getProject(ThreadLocalRandom.current().nextInt(projectCount));
  }

  private static void pushFirstCommit(Remote remote) throws IOException {
    PackBuilder pack = new PackBuilder();
    SyntheticCommit commit =
        SyntheticCommit.createRoot(
            pack, "README", UUID.randomUUID().toString().getBytes(UTF_8), "Add a README");
    remote
        .createClient()
        .push(RefCommand.create("refs/heads/main", commit.id()), pack.build())
        .requireAcknowledged();
  }

  private static Remote createProject(ClusterClient cluster, TestUser owner, String name) {
    List<TestNode> nodes = cluster.primary().nodes();
    nodes
        .get(ThreadLocalRandom.current().nextInt(nodes.size()))
        .api(owner)
        .post("/api/v3/user/repos", Map.of("name", name));
    return createRemote(cluster.primary(), "/" + owner.login() + "/" + name + ".git", owner);
  }

  private static Remote moveToSite(Remote remote, TestSite site) {
    return createRemote(site, remote.chooseUrl().getPath(), remote.user());
  }

  private static Remote createRemote(TestSite site, String path, TestUser user) {
    return new Remote(site.nodes().stream().map(node -> node.url().resolve(path)).toList(), user);
  }
}
