package dev.legate.testing.benchmark.storage;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Stopwatch;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterators;
import com.google.common.collect.Table;
import com.google.common.collect.Tables;
import com.google.common.math.Quantiles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.storage.io.Disk;
import dev.legate.testing.benchmark.Parallel;
import dev.legate.testing.benchmark.ProcessUsage;
import dev.legate.testing.benchmark.server.GitServer;
import dev.legate.testing.benchmark.server.LegateServer;
import dev.legate.testing.benchmark.server.ServerKind;
import dev.legate.testing.benchmark.server.ServerOptions;
import dev.legate.testing.benchmark.workload.Remote;
import dev.legate.testing.client.OpenSsh;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Times stock Git's clones and fetches of a real repository. Each measurement follows the push of
 * the repository's next commit, so none can be answered from a response cache.
 */
@Command(name = "read", description = "Clone and fetch over HTTP and SSH, beside git http-backend.")
public final class ReadBenchmark implements Callable<Integer> {
  private static final String BRANCH = GitServer.SITE + "/main";
  private static final int PUSHES_PER_ROUND = 5;

  /** One way to reach a copy of the repository. {@code follower} is a clone that keeps up. */
  private record Target(String name, GitServer server, String url, StockGit follower) {}

  @Mixin private final ServerOptions options = new ServerOptions();

  @Parameters(paramLabel = "REPOSITORY", description = "A bare repository.")
  private Path repository = Path.of("");

  @Option(names = "--rounds")
  private int roundCount = 7;

  @Option(names = "--warm-up-rounds")
  private int warmUpRoundCount = 3;

  @Option(names = "--jobs", description = "CI jobs that fetch one commit together.")
  private int jobCount = 100;

  private List<ProcessHandle> legateProcesses = List.of();
  private final Table<String, String, List<Double>> samples =
      Tables.newCustomTable(new LinkedHashMap<>(), LinkedHashMap::new);

  @Override
  public Integer call() throws IOException {
    options.confineClients();
    Path directory = options.createDirectory("read");
    try (var legate = new LegateServer(options);
        GitServer peer = ServerKind.HTTP_BACKEND.start(options)) {
      legateProcesses = legate.listProcesses();
      OpenSsh ssh = OpenSsh.create(directory.resolve("ssh"), "ed25519");
      StockGit source = ssh.configure(StockGit.inDirectory(repository));
      Iterator<String> commits =
          source
              .run(
                  "rev-list",
                  "--first-parent",
                  "--reverse",
                  "-" + (1 + PUSHES_PER_ROUND * (warmUpRoundCount + roundCount)),
                  "HEAD")
              .stdout()
              .lines()
              .iterator();
      List<Target> targets = createTargets(legate, peer, ssh, directory);
      String firstCommit = commits.next();
      for (Target target : targets) {
        push(source, target, firstCommit);
        target.follower().run("clone", "--bare", "--branch", BRANCH, target.url(), ".");
      }
      peer.finishMaintenance();
      legate.finishMaintenance();
      for (int round = -warmUpRoundCount; round < roundCount; round++) {
        if (round == 0) {
          samples.clear();
        }
        List<String> roundCommits =
            ImmutableList.copyOf(Iterators.limit(commits, PUSHES_PER_ROUND));
        for (Target target : targets) {
          StockGit client = ssh.configure(StockGit.inDirectory(directory.resolve("clients")));
          runRound(source, target, client, roundCommits.iterator());
          Disk.deleteRecursively(client.directory());
        }
      }
    } finally {
      Disk.deleteRecursively(directory);
    }
    printSamples();
    return 0;
  }

  private static List<Target> createTargets(
      LegateServer legate, GitServer peer, OpenSsh ssh, Path directory) throws IOException {
    List<Remote> remotes = legate.createProjects("read", 2);
    TestNode node = legate.cluster().replica().node(0);
    TestUser sshUser = remotes.getLast().user();
    ssh.register(node, sshUser);
    Function<String, StockGit> newClient =
        name -> ssh.configure(StockGit.inDirectory(directory.resolve("follower-" + name)));
    return List.of(
        new Target(
            "http-backend",
            peer,
            peer.createProjects("read", 1).getFirst().chooseUrlWithCredentials(),
            newClient.apply("peer")),
        new Target(
            "legate-http",
            legate,
            remotes.getFirst().chooseUrlWithCredentials(),
            newClient.apply("http")),
        new Target(
            "legate-ssh",
            legate,
            node.sshRemoteUrl(new TestProject(sshUser.login(), "read-1")),
            newClient.apply("ssh")));
  }

  private void runRound(StockGit source, Target target, StockGit client, Iterator<String> commits)
      throws IOException {
    String cloned = push(source, target, commits.next());
    measure(
        "clone",
        target,
        () -> client.run("clone", "--bare", "--branch", BRANCH, target.url(), "full"));
    requireRevision(client, "full", BRANCH, cloned);

    String shallowTip = push(source, target, commits.next());
    measure(
        "shallow clone",
        target,
        () ->
            client.run(
                "clone", "--bare", "--depth=1", "--branch", BRANCH, target.url(), "shallow"));
    requireRevision(client, "shallow", BRANCH, shallowTip);
    addSample(
        "shallow clone, KiB",
        target,
        (double)
            (Disk.listDirectory(client.directory().resolve("shallow/objects/pack")).stream()
                    .mapToLong(file -> file.toFile().length())
                    .sum()
                >> 10));

    String refspec = BRANCH + ":" + BRANCH;
    measure("push", target, () -> push(source, target, commits.next()));
    target.follower().run("fetch", "origin", refspec);
    String fetched = push(source, target, commits.next());
    measure("fetch", target, () -> target.follower().run("fetch", "origin", refspec));
    requireRevision(target.follower(), ".", BRANCH, fetched);

    runJobs(job ->
        client.run("clone", "--bare", "--shared", target.follower().directory().toString(), job));
    String built = push(source, target, commits.next());
    measure(
        jobCount + " fetches",
        target,
        () -> runJobs(job -> client.run("-C", job, "fetch", target.url(), refspec)));
    runJobs(job -> requireRevision(client, job, BRANCH, built));
  }

  private void runJobs(Consumer<String> job) {
    var _ =
        Parallel.map(
            jobCount,
            index -> {
              job.accept("job-" + index);
              return index;
            });
  }

  private void measure(String operation, Target target, Runnable action) throws IOException {
    Duration busyTimeBefore = readCpuTime(target);
    Stopwatch stopwatch = Stopwatch.createStarted();
    action.run();
    addSample(operation + ", wall", target, (double) stopwatch.elapsed().toMillis());
    addSample(
        operation + ", server CPU",
        target,
        (double) readCpuTime(target).minus(busyTimeBefore).toMillis());
  }

  /**
   * Legate's idle nodes share the peer's processors, so their time is subtracted from the peer's.
   */
  private Duration readCpuTime(Target target) throws IOException {
    Duration busyTime = options.readServerBusyTime();
    return target.server() instanceof LegateServer
        ? busyTime
        : busyTime.minus(ProcessUsage.read(legateProcesses).cpuTime());
  }

  private void addSample(String measure, Target target, double millis) {
    samples.row(measure).computeIfAbsent(target.name(), _ -> new ArrayList<>()).add(millis);
  }

  private void printSamples() {
    System.out.println("Milliseconds: median (minimum-maximum)");
    samples
        .rowMap()
        .forEach((measure, millisByTarget) -> {
          System.out.printf("%-28s", measure);
          millisByTarget.forEach((target, millis) ->
              System.out.printf(
                  "  %s %.0f (%.0f-%.0f)",
                  target,
                  Quantiles.median().compute(millis),
                  Collections.min(millis),
                  Collections.max(millis)));
          System.out.println();
        });
  }

  @CanIgnoreReturnValue
  private static String push(StockGit source, Target target, String commit) {
    source.run("push", target.url(), commit + ":refs/heads/" + BRANCH);
    return commit;
  }

  private static void requireRevision(
      StockGit git, String directory, String revision, String expected) {
    String actual = git.run("-C", directory, "rev-parse", revision).stdout().strip();
    checkState(actual.equals(expected), "%s has %s instead of %s", directory, actual, expected);
  }
}
