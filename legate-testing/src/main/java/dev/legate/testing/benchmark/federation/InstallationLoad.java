package dev.legate.testing.benchmark.federation;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.io.Closer;
import dev.legate.cli.client.RestException;
import dev.legate.cli.local.ClusterDescriptor;
import dev.legate.cli.local.Polling;
import dev.legate.testing.benchmark.ClosedLoop;
import dev.legate.testing.benchmark.Latencies;
import dev.legate.testing.benchmark.OpenLoop;
import dev.legate.testing.benchmark.Parallel;
import dev.legate.testing.benchmark.fault.SampleLog;
import dev.legate.testing.benchmark.workload.Dataset;
import dev.legate.testing.benchmark.workload.IdleHistories;
import dev.legate.testing.benchmark.workload.Remote;
import dev.legate.testing.cluster.ClusterClient;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * One of several load generators for two sites on other machines. Each has its own users and
 * projects, so they need no coordination. The operator cuts and heals the link.
 */
@Command(
    name = "installation-load",
    description =
        "Loads two running sites, pushes a backlog at the first cut, and writes samples for fault-report.")
public final class InstallationLoad implements Callable<Integer> {
  private static final int MONOREPO_FILE_COUNT = 1000;
  private static final int MAX_REVIEW_COUNT = 50;
  private static final int CREATOR_COUNT = 96;
  private static final int FETCHES_PER_SAMPLE = 10;
  private static final double PRIMARY_FETCHES_PER_PUSH = 5;
  private static final Duration MAX_RUN_TIME = Duration.ofDays(1);

  @Option(
      names = "--cluster",
      required = true,
      description = "The installation, in the format of a local cluster's cluster.json.")
  private Path descriptorFile = Path.of("");

  @Option(names = "--samples", required = true, description = "The output file.")
  private Path sampleFile = Path.of("");

  @Option(names = "--run-while", required = true, description = "The load ends with this file.")
  private Path runFile = Path.of("");

  @Option(
      names = "--surge-while",
      description = "While this file exists, the replica gets --surge-rate more pushes a second.")
  private Path surgeFile = Path.of("surge");

  @Option(names = "--surge-rate")
  private double surgeRate;

  @Option(names = "--users")
  private int userCount = 200;

  @Option(names = "--projects", description = "Projects that take pushes.")
  private int projectCount = 200;

  @Option(names = "--idle-projects")
  private int idleProjectCount;

  @Option(names = "--idle-bytes", description = "The total size of the idle projects.")
  private long idleBytes;

  @Option(names = "--rate", description = "Light pushes, and comments, a second at each site.")
  private double pushRate = 40;

  @Option(names = "--fetch-rate", description = "Fetches a second at the replica.")
  private double fetchRate = 1000;

  @Option(names = "--git-rate", description = "Pushes of stock Git a second at each site.")
  private double gitRate;

  @Option(
      names = "--canned-url",
      description =
          "A running CannedServer, which gets --git-rate pushes too, for the client's own time.")
  private List<URI> cannedUrls = new ArrayList<>();

  @Option(names = "--updates", description = "Further pushes at the replica during the cut.")
  private int updateCount = 5000;

  @Option(names = "--megabytes", description = "Their total size.")
  private int totalMegabytes = 600;

  private final List<CompletableFuture<?>> loops = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    ClusterClient cluster = new ClusterClient(ClusterDescriptor.read(descriptorFile));
    cluster.nodes().forEach(cluster::awaitReady);
    TestUser writer = cluster.createUser("writer");
    List<TestUser> users = Parallel.map(userCount, _ -> cluster.createUserAtPrimary("developer"));
    logProgress("Created the users");
    IntFunction<TestUser> getOwner = index -> users.get(index % userCount);
    List<TestProject> projects =
        Parallel.map(
            projectCount,
            index -> createSharedProject(cluster, getOwner.apply(index), writer, index));
    Dataset primary =
        Dataset.create(
            Parallel.map(
                projectCount,
                index ->
                    PeakLoad.createRemote(
                        cluster.primary(), projects.get(index), getOwner.apply(index))),
            cluster.primary().name(),
            MONOREPO_FILE_COUNT);
    addIdleProjects(cluster.primary(), getOwner);
    logProgress("Created the projects");
    Backlog backlog = new Backlog(cluster, writer, projects);
    backlog.awaitDrain();
    Dataset replica =
        primary.addSite(
            cluster.replica().name(), remote -> PeakLoad.moveRemote(remote, cluster.replica()));

    try (SampleLog samples = new SampleLog(sampleFile);
        Closer closer = Closer.create();
        StockGitProbe primaryGit = new StockGitProbe(cluster.primary(), writer, projects);
        StockGitProbe replicaGit = new StockGitProbe(cluster.replica(), writer, projects)) {
      startLoad(cluster.primary(), primary, primaryGit, samples);
      startLoad(cluster.replica(), replica, replicaGit, samples);
      startFetches(cluster.primary(), primary, PRIMARY_FETCHES_PER_PUSH * pushRate, samples);
      startFetches(cluster.replica(), replica, fetchRate, samples);
      for (URI url : cannedUrls) {
        StockGitProbe git =
            closer.register(
                new StockGitProbe(
                    "canned",
                    index ->
                        new Remote(
                            List.of(url.resolve("/%s-%d.git".formatted(writer.login(), index))),
                            writer)));
        startStockPushes("canned " + url.getAuthority(), git, samples);
      }
      logProgress("Started the load");
      loops.add(Backlog.startTimed(() -> runSurges(cluster.replica(), replica, samples)));
      if (updateCount > 0 && waitWhileRunning(() -> isCut(backlog))) {
        backlog.pushUpdates(
            cluster.replica(),
            updateCount,
            Backlog.Shape.ofSmallUpdates(totalMegabytes * 1e6 / updateCount));
        logProgress("Pushed the backlog");
      }
      loops.forEach(CompletableFuture::join);
    }

    backlog.awaitDrain();
    backlog.verifyBranches();
    for (TestSite site : cluster.sites()) {
      primary.verifyRefs(remote -> PeakLoad.moveRemote(remote, site));
      replica.verifyRefs(remote -> PeakLoad.moveRemote(remote, site));
    }
    logProgress("Both sites have every acknowledged push of the light client");
    return 0;
  }

  private static boolean isCut(Backlog backlog) {
    try {
      return !backlog.isConnected();
    } catch (RestException _) {
      // A site refuses its status while a project is between two shards.
      return false;
    }
  }

  private static TestProject createSharedProject(
      ClusterClient cluster, TestUser owner, TestUser writer, int index) {
    TestProject project = createProject(cluster.primary(), owner, "project-" + index);
    cluster
        .primary()
        .api(owner)
        .put(project.apiPath("/collaborators/" + writer.login()), Map.of("permission", "push"));
    return project;
  }

  private static TestProject createProject(TestSite site, TestUser owner, String name) {
    site.node(ThreadLocalRandom.current().nextInt(site.nodes().size()))
        .api(owner)
        .post("/api/v3/user/repos", Map.of("name", name));
    return new TestProject(owner.login(), name);
  }

  private void addIdleProjects(TestSite site, IntFunction<TestUser> getOwner) {
    AtomicInteger remainingCount = new AtomicInteger(idleProjectCount);
    AtomicInteger nextIndex = new AtomicInteger();
    Latencies.Operation addProject =
        () -> {
          int index = nextIndex.getAndIncrement();
          TestUser owner = getOwner.apply(index);
          Remote remote =
              PeakLoad.createRemote(site, createProject(site, owner, "idle-" + index), owner);
          IdleHistories.pushHistory(
              remote, IdleHistories.computeSize(index, idleProjectCount, idleBytes));
        };
    logProgress(
        "Idle projects: "
            + ClosedLoop.start(
                    CREATOR_COUNT, () -> remainingCount.getAndDecrement() > 0, addProject)
                .join());
  }

  private void startLoad(TestSite site, Dataset dataset, StockGitProbe git, SampleLog samples) {
    List<Latencies.Operation> commenters =
        Parallel.map(
            Math.min(projectCount, MAX_REVIEW_COUNT),
            index -> dataset.createCommenter(index, site.name()));
    startLoop(pushRate, () -> pushCommit(site, dataset, samples));
    startLoop(
        pushRate,
        () ->
            samples.recordSample(
                site.name() + " comment",
                commenters.get(ThreadLocalRandom.current().nextInt(commenters.size()))));
    startStockPushes(site.name(), git, samples);
  }

  private void startStockPushes(String serverName, StockGitProbe git, SampleLog samples) {
    startLoop(
        gitRate,
        () ->
            git.recordPush((startNanos, push) ->
                samples.recordSample(
                    serverName + " stock push",
                    Instant.now().minusNanos(System.nanoTime() - startNanos),
                    push)));
  }

  private void startFetches(TestSite site, Dataset dataset, double rate, SampleLog samples) {
    Latencies.Operation fetch = () -> dataset.drawProject().fetchOnNewConnection();
    double sampledRate = rate / FETCHES_PER_SAMPLE;
    startLoop(sampledRate, () -> samples.recordSample(site.name() + " fetch", fetch));
    startLoop(rate - sampledRate, fetch);
  }

  private void runSurges(TestSite site, Dataset dataset, SampleLog samples) {
    while (surgeRate > 0 && waitWhileRunning(() -> Files.exists(surgeFile))) {
      var _ =
          OpenLoop.runWhile(
              surgeRate,
              _ -> isRunning() && Files.exists(surgeFile),
              () -> pushCommit(site, dataset, samples));
    }
  }

  private static void pushCommit(TestSite site, Dataset dataset, SampleLog samples) {
    int binaryBytes = Dataset.drawBinaryBytes();
    samples.recordSample(
        site.name() + (binaryBytes == 0 ? " light push" : " push of " + binaryBytes),
        () -> dataset.drawProject().pushCommit(binaryBytes));
  }

  private void startLoop(double rate, Latencies.Operation operation) {
    if (rate > 0) {
      loops.add(
          CompletableFuture.supplyAsync(
              () -> OpenLoop.runWhile(rate, _ -> isRunning(), operation),
              Thread.ofPlatform()::start));
    }
  }

  /** Returns false if the load ends before {@code condition} holds. */
  private boolean waitWhileRunning(BooleanSupplier condition) {
    checkState(
        Polling.waitUntil(MAX_RUN_TIME, () -> !isRunning() || condition.getAsBoolean()),
        "%s still exists after %s",
        runFile,
        MAX_RUN_TIME);
    return isRunning();
  }

  private boolean isRunning() {
    return Files.exists(runFile);
  }

  private static void logProgress(String message) {
    System.out.println(Instant.now() + " " + message);
  }
}
