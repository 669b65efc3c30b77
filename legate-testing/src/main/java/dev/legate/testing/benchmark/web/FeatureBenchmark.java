package dev.legate.testing.benchmark.web;

import static com.google.common.base.Preconditions.checkState;
import static dev.legate.testing.benchmark.web.FeatureData.BUSY_BRANCH;

import dev.legate.cli.client.RestClient;
import dev.legate.cli.local.LocalFiles;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.testing.benchmark.Latencies;
import dev.legate.testing.benchmark.Latencies.Operation;
import dev.legate.testing.benchmark.web.FeatureData.OpenReview;
import dev.legate.testing.client.OpenSsh;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.client.WebSession;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Times the features beside push and fetch, one request at a time, on a site of three nodes. */
@Command(
    name = "features",
    description = "Times search, browsing, history, the CLI, SSH, LFS, import and export.")
public final class FeatureBenchmark implements Callable<Integer> {
  private static final int LFS_BYTES_PER_SIZE = 16 << 10;
  private static final int MIN_SAMPLE_COUNT = 3;

  @Option(
      names = "--sizes",
      split = ",",
      description = "The count of files, merges, branches, pushes to one branch and open reviews.")
  private List<Integer> sizes = List.of(1000, 10_000);

  @Option(names = "--samples", description = "Timed requests of each kind, after as many untimed.")
  private int sampleCount = 300;

  @Option(names = "--time-limit", description = "Ends the samples of one kind early.")
  private Duration timeLimit = Duration.ofSeconds(2);

  @Option(names = "--reviews-only", description = "Times only comments, search and the dashboard.")
  private boolean reviewsOnly;

  private long failureCount;

  @Override
  public Integer call() throws IOException {
    Path directory = Files.createTempDirectory("features");
    try (TestCluster cluster = TestCluster.builder().sites("frankfurt").productionJvm().start()) {
      for (int size : sizes) {
        FeatureData data = new FeatureData(cluster, size);
        System.out.println("Size " + size);
        timeFirstSearch(data);
        timeConversation(data);
        if (reviewsOnly) {
          continue;
        }
        data.pushHistory();
        timeApi(data);
        timePages(data);
        timeCommands(data, directory.resolve("commands-" + size));
        timeLfs(data, directory.resolve("lfs-" + size));
      }
    } finally {
      LocalFiles.deleteRecursively(directory);
    }
    return failureCount == 0 ? 0 : 1;
  }

  private void timeFirstSearch(FeatureData data) {
    Latencies latencies = new Latencies();
    for (TestNode node : data.site.nodes()) {
      latencies.measure(
          () -> checkState(countMatches(node.api(data.reviewer), "is:open") == data.size));
    }
    printResult("review: first search on each node", latencies);
  }

  /** Every search follows a write, so it also pays for bringing the index up to date. */
  private void timeConversation(FeatureData data) throws IOException {
    RestClient api = data.site.api(data.reviewer);
    WebSession browser = WebSession.signIn(data.site.url(), data.reviewer.token());
    Map<String, Latencies> results = new LinkedHashMap<>();
    BiConsumer<String, Operation> measure =
        (name, operation) -> results.computeIfAbsent(name, _ -> new Latencies()).measure(operation);
    for (int index = -sampleCount; index < sampleCount; index++) {
      if (index == 0) {
        failureCount += results.values().stream().mapToLong(Latencies::getFailureCount).sum();
        results.clear();
      }
      OpenReview review = data.openReview();
      String word = "word" + (sampleCount + index);
      Runnable comment =
          () ->
              measure.accept(
                  "review: comment",
                  () ->
                      api.post(
                          review.project().apiPath("/pulls/" + review.number() + "/comments"),
                          Map.of("path", "README", "line", 1, "body", word)));
      measure.accept(
          "review: dashboard",
          () ->
              checkState(
                  api.get("/api/legate/v1/dashboard").at("/incoming/total_count").asInt()
                      > data.size));
      comment.run();
      measure.accept("review: search for one", () -> checkState(countMatches(api, word) == 1));
      comment.run();
      measure.accept(
          "review: search for all", () -> checkState(countMatches(api, "is:open") > data.size));
      comment.run();
      measure.accept(
          "review: dashboard page", () -> checkState(browser.get("/").statusCode() == 200));
    }
    results.forEach(this::printResult);
  }

  private void timeApi(FeatureData data) {
    RestClient api = data.site.api(data.author);
    String file = findFilePath(data);
    for (String path :
        List.of(
            "",
            "/branches",
            "/git/refs",
            "/git/trees/main?recursive=1",
            "/contents/FILE",
            "/commits",
            "/commits/main",
            "/commits?path=FILE",
            "/compare/main..." + BUSY_BRANCH)) {
      timeOperation(
          "REST " + path, () -> api.get(data.project.apiPath(path.replace("FILE", file))));
    }
    for (String path :
        List.of(
            "/ref-history?ref=refs/heads/" + BUSY_BRANCH,
            "/leases",
            "/audit-log",
            "/audit-log?actor=nobody",
            "/audit-log?flagged=true")) {
      timeOperation("REST " + path, () -> api.get(data.project.legateApiPath(path)));
    }
  }

  private void timePages(FeatureData data) throws IOException {
    WebSession browser = WebSession.signIn(data.site.url(), data.author.token());
    String file = findFilePath(data);
    for (String path :
        List.of(
            "",
            "/branches",
            "/blob/main/FILE",
            "/blame/main/FILE",
            "/commits/main",
            "/commits/main/FILE",
            "/compare/main..." + BUSY_BRANCH,
            "/settings/audit",
            "/settings/leases")) {
      String url = "/" + data.project.fullName() + path.replace("FILE", file);
      timeOperation("page " + path, () -> checkState(browser.get(url).statusCode() == 200));
    }
    String pulls = data.openReview().project().apiPath("/pulls");
    timeOperation("REST /pulls", () -> data.site.api(data.author).get(pulls));
  }

  private void timeCommands(FeatureData data, Path directory) throws IOException {
    TestNode node = data.site.node(0);
    OpenSsh ssh = OpenSsh.create(directory, "ed25519");
    ssh.register(node, data.author);
    StockGit git = ssh.configure(StockGit.inDirectory(directory));
    String url = node.sshRemoteUrl(data.project);
    Supplier<String> newPath = () -> directory.resolve(UUID.randomUUID().toString()).toString();
    timeOperation("CLI --version", () -> runCli(data, "--version"));
    timeOperation("CLI project list", () -> runCli(data, "project", "list"));
    timeOperation("SSH ls-remote", () -> git.run("ls-remote", url));
    timeOperation("SSH clone", () -> git.run("clone", "--bare", url, newPath.get()));
    timeOperation(
        "HTTP clone",
        () -> git.run("clone", "--bare", node.remoteUrl(data.author, data.project), newPath.get()));
    timeOperation(
        "CLI export",
        () -> runCli(data, "project", "export", data.project.fullName(), newPath.get()));
    String reviewed = data.openReview().project().fullName();
    timeOperation(
        "CLI export of a twentieth of the reviews",
        () -> runCli(data, "project", "export", reviewed, newPath.get()));
    String source = newPath.get();
    git.run("clone", "--bare", url, source);
    timeOperation(
        "CLI import",
        () -> {
          Path list =
              Files.writeString(
                  directory.resolve("list"),
                  "%s %s/%s".formatted(source, data.author.login(), UUID.randomUUID()));
          runCli(data, "project", "import", "--work-dir=" + newPath.get(), "--list=" + list);
        });
  }

  private void timeLfs(FeatureData data, Path directory) {
    StockGit git = StockGit.init(directory, data.site.node(0).remoteUrl(data.author, data.project));
    git.run("lfs", "install", "--local");
    git.commitFile(".gitattributes", "*.bin filter=lfs -text\n", "Track binaries");
    Latencies uploads = new Latencies();
    Latencies downloads = new Latencies();
    byte[] content = new byte[data.size * LFS_BYTES_PER_SIZE];
    for (int index = 0; index < MIN_SAMPLE_COUNT; index++) {
      new Random(index).nextBytes(content);
      git.commitFile("model.bin", content, "Replace the model");
      uploads.measure(() -> git.run("push", "origin", "HEAD:refs/heads/lfs"));
      LocalFiles.deleteRecursively(directory.resolve(".git/lfs/objects"));
      downloads.measure(() -> git.run("lfs", "fetch", "origin", "HEAD"));
    }
    printResult("LFS push", uploads);
    printResult("LFS fetch", downloads);
  }

  private void timeOperation(String name, Operation operation) {
    failureCount += collectSamples(operation).getFailureCount();
    printResult(name, collectSamples(operation));
  }

  private Latencies collectSamples(Operation operation) {
    Latencies latencies = new Latencies();
    Deadline deadline = Deadline.after(timeLimit);
    while (latencies.getCount() < (deadline.isExpired() ? MIN_SAMPLE_COUNT : sampleCount)) {
      latencies.measure(operation);
    }
    return latencies;
  }

  private void printResult(String name, Latencies latencies) {
    failureCount += latencies.getFailureCount();
    System.out.printf("  %-44s%s%n", name, latencies);
  }

  private static void runCli(FeatureData data, String... arguments) {
    data.site.runCli(data.author, arguments).requireSuccess();
  }

  private static int countMatches(RestClient api, String query) {
    return api.get("/api/legate/v1/reviews?q=" + query).path("total_count").asInt();
  }

  private static String findFilePath(FeatureData data) {
    return data.site
        .api(data.author)
        .get(data.project.apiPath("/commits/main"))
        .at("/files/0/filename")
        .asText();
  }
}
