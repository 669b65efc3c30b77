package dev.legate.testing.benchmark.fault;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.legate.cli.local.ClusterDescriptor;
import dev.legate.cluster.tls.TlsFiles;
import dev.legate.testing.benchmark.Latencies;
import dev.legate.testing.benchmark.OpenLoop;
import dev.legate.testing.benchmark.Parallel;
import dev.legate.testing.benchmark.workload.Dataset;
import dev.legate.testing.benchmark.workload.Remote;
import dev.legate.testing.benchmark.workload.WorkingCopy;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.ClusterClient;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Records every operation of the peak load, while an operator injects faults into the machines. */
@Command(
    name = "fault-load",
    description =
        "Sends the peak load through the load balancer of a running installation's last site, and records each operation for fault-report.")
public final class FaultLoadBenchmark implements Callable<Integer> {
  private static final int USER_COUNT = 100;
  private static final int REVIEW_COUNT = 100;
  private static final int DEVELOPER_COUNT = 64;
  private static final int MONOREPO_FILE_COUNT = 1000;
  private static final int FETCHES_PER_PUSH = 5;

  private record Developer(Remote remote, WorkingCopy workingCopy) {}

  @Option(
      names = "--cluster",
      required = true,
      description = "The installation, in the format of a local cluster's cluster.json.")
  private Path descriptorFile = Path.of("");

  @Option(
      names = "--certificates",
      required = true,
      description = "An issued certificate directory, whose authority signed the HTTPS servers.")
  private Path certificateDirectory = Path.of("");

  @Option(names = "--samples", description = "The file to write.")
  private Path sampleFile = Path.of("samples.csv");

  @Option(names = "--projects", description = "At least 100.")
  private int projectCount = 300;

  @Option(names = "--rate", description = "Pushes of the light client a second, at each site.")
  private int pushRate = 70;

  @Option(names = "--stock-rate", description = "Further pushes a second with stock Git.")
  private int stockPushRate = 25;

  @Option(names = "--duration", defaultValue = "15m", description = "Time of the load.")
  private Duration duration = Duration.ZERO;

  private final BlockingQueue<Developer> idleDevelopers = new LinkedBlockingQueue<>();
  private final List<CompletableFuture<Latencies>> loops = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    SSLContext.setDefault(TlsFiles.inDirectory(certificateDirectory).createSslContext());
    ClusterClient cluster = new ClusterClient(ClusterDescriptor.read(descriptorFile));
    cluster.nodes().forEach(cluster::awaitReady);
    TestSite site = cluster.sites().getLast();
    Dataset primary = createDataset(cluster);
    Dataset measured = primary.addSite(site.name() + "/light", remote -> remote.moveTo(site));
    List<Latencies.Operation> commenters =
        Parallel.map(REVIEW_COUNT, index -> measured.createCommenter(index, "topic"));
    idleDevelopers.addAll(Parallel.map(DEVELOPER_COUNT, index -> createDeveloper(measured, index)));

    System.out.println("The load starts at " + Instant.now());
    try (SampleLog samples = new SampleLog(sampleFile)) {
      startLoop(pushRate, () -> primary.drawProject().pushCommit(0));
      startLoop(pushRate, () -> pushWithLightClient(measured, samples));
      startLoop(stockPushRate, () -> pushWithStockGit(site, samples));
      startLoop(
          FETCHES_PER_PUSH * pushRate,
          () -> samples.recordSample("fetch", measured.drawProject()::fetchOnNewConnection));
      startLoop(
          pushRate,
          () ->
              samples.recordSample(
                  "comment", commenters.get(ThreadLocalRandom.current().nextInt(REVIEW_COUNT))));
      startLoop(pushRate, () -> samples.recordSample("handshake", () -> openConnection(site)));
      loops.forEach(CompletableFuture::join);
    }
    idleDevelopers.forEach(developer -> developer.workingCopy().close());

    cluster.awaitConvergence();
    cluster.nodes().forEach(node -> measured.verifyRefs(remote -> remote.moveTo(node)));
    System.out.println("Every node has every acknowledged push of the light client");
    return 0;
  }

  private Dataset createDataset(ClusterClient cluster) {
    TestSite site = cluster.primary();
    List<TestUser> users = Parallel.map(USER_COUNT, _ -> cluster.createUserAtPrimary("developer"));
    List<Remote> remotes =
        Parallel.map(
            projectCount,
            index -> {
              TestUser owner = users.get(index % USER_COUNT);
              site.api(owner).post("/api/v3/user/repos", Map.of("name", "project-" + index));
              String path = "/%s/project-%d.git".formatted(owner.login(), index);
              return new Remote(List.of(site.url().resolve(path)), owner);
            });
    Dataset dataset = Dataset.create(remotes, site.name(), MONOREPO_FILE_COUNT);
    cluster.awaitConvergence();
    return dataset;
  }

  private Developer createDeveloper(Dataset dataset, int projectIndex) throws IOException {
    Path authority = TlsFiles.inDirectory(certificateDirectory.toAbsolutePath()).authority();
    StockGit git =
        StockGit.inDirectory(Files.createTempDirectory("legate-client"))
            .withEnvironment("GIT_SSL_CAINFO", authority.toString())
            // Git would otherwise spend most of its time on parsing the system's authorities.
            .withEnvironment("GIT_SSL_CAPATH", certificateDirectory.toAbsolutePath().toString());
    Remote remote = dataset.getProject(projectIndex).remote();
    WorkingCopy workingCopy = WorkingCopy.clone(git, remote, dataset.getMainTip(projectIndex));
    workingCopy.commit(0);
    return new Developer(remote, workingCopy);
  }

  private void startLoop(int ratePerSecond, Latencies.Operation operation) {
    loops.add(OpenLoop.start(ratePerSecond, duration, operation));
  }

  /** Involves no node, and so shows how much the clients, the network and the balancer vary. */
  private static void openConnection(TestSite site) throws IOException {
    try (var socket =
        (SSLSocket)
            SSLSocketFactory.getDefault()
                .createSocket(site.url().getHost(), site.url().getPort())) {
      socket.startHandshake();
    }
  }

  private static void pushWithLightClient(Dataset dataset, SampleLog samples) {
    int binaryBytes = Dataset.drawBinaryBytes();
    samples.recordSample(
        binaryBytes == 0 ? "light push" : "large push",
        () -> dataset.drawProject().pushCommit(binaryBytes));
  }

  /** Counts the wait for an idle working copy, but not the time to commit. */
  private void pushWithStockGit(TestSite site, SampleLog samples) throws IOException {
    Instant start = Instant.now();
    Developer developer = Uninterruptibles.takeUninterruptibly(idleDevelopers);
    String ref = "refs/heads/" + site.name() + "/work";
    samples.recordSample(
        "stock push", start, () -> developer.workingCopy().push(developer.remote(), ref));
    developer.workingCopy().commit(0);
    idleDevelopers.add(developer);
  }
}
