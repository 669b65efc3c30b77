package dev.legate.testing.benchmark;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cli.client.RestClient;
import dev.legate.testing.benchmark.workload.SourceCommit;
import dev.legate.testing.client.PackBuilder;
import dev.legate.testing.client.RefCommand;
import dev.legate.testing.client.SyntheticCommit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.eclipse.jgit.lib.ObjectId;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Times review operations through REST, on two sites of three nodes that are 190 ms apart. */
@Command(name = "review", description = "Times merges, comments, search and a very large review.")
final class ReviewBenchmark implements Callable<Integer> {
  private static final Duration ROUND_TRIP_TIME = Duration.ofMillis(190);
  private static final int PROJECT_COUNT = 20;
  private static final int CONCURRENT_MERGE_COUNT = 24;
  private static final int LARGE_REVIEW_COMMIT_COUNT = 3300;
  private static final int LARGE_PROJECT_FILE_COUNT = 20_000;
  private static final int LARGE_REVIEW_COMMENT_COUNT = 500;

  @Option(names = "--reviews", description = "Open reviews to create before timing.")
  private int reviewCount = 10_000;

  @Option(names = "--samples", description = "Timed requests of each kind in each round.")
  private int sampleCount = 50;

  @Option(names = "--rounds", description = "Repetitions. The first also warms up the JVMs.")
  private int roundCount = 3;

  @Override
  public Integer call() throws IOException {
    try (TestCluster cluster = TestCluster.builder().productionJvm().start()) {
      Run run = new Run(cluster);
      run.createReviews();
      cluster.setRoundTripTime(ROUND_TRIP_TIME);

      for (int round = 1; round <= roundCount; round++) {
        for (int index = 0; index < sampleCount; index++) {
          run.timeMerges();
          run.timeConversation();
        }
        run.timeConcurrentMerges();
        run.timeLargeReview();
        System.out.println("Round " + round);
        run.results.forEach((name, latencies) -> System.out.printf("  %-50s%s%n", name, latencies));
        if (run.results.values().stream().anyMatch(result -> result.getFailureCount() > 0)) {
          return 1;
        }
        run.results.clear();
      }
      return 0;
    }
  }

  /** The data of one benchmark run. */
  private final class Run {
    private final Map<String, Latencies> results =
        Collections.synchronizedMap(new LinkedHashMap<>());
    private final AtomicInteger branchCount = new AtomicInteger();
    private final PackBuilder rootPack = new PackBuilder();
    private final SyntheticCommit root =
        SyntheticCommit.createRoot(rootPack, "README", "text\n".getBytes(UTF_8), "Start");
    private final TestCluster cluster;
    private final TestUser author;
    private final TestUser reviewer;
    private final TestProject project;

    Run(TestCluster cluster) {
      this.cluster = cluster;
      author = cluster.createUser("author");
      reviewer = cluster.createUser("reviewer");
      project = createProject(root.id(), rootPack);
    }

    void createReviews() {
      List<TestProject> projects =
          IntStream.range(0, PROJECT_COUNT)
              .mapToObj(_ -> createProject(root.id(), rootPack))
              .toList();
      Parallel.map(
          reviewCount, index -> openReview(cluster.replica(), projects.get(index % PROJECT_COUNT)));
      cluster.awaitConvergence();
    }

    void timeMerges() {
      int ofReplica = openApprovedReview(cluster.replica());
      timeMerge("merge at the primary", cluster.primary(), openApprovedReview(cluster.primary()));
      timeMerge("merge from the replica", cluster.replica(), openApprovedReview(cluster.replica()));
      timeMerge("merge of a replica's review at the primary", cluster.primary(), ofReplica);
    }

    void timeConcurrentMerges() {
      List<Integer> numbers =
          Parallel.map(
              CONCURRENT_MERGE_COUNT, index -> openApprovedReview(cluster.sites().get(index % 2)));
      try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
        for (int index = 0; index < numbers.size(); index++) {
          TestSite site = cluster.sites().get(index % 2);
          int number = numbers.get(index);
          executor.execute(() -> timeMerge("simultaneous merges from both sites", site, number));
        }
      }
    }

    void timeConversation() {
      RestClient api = cluster.replica().api(reviewer);
      int number = openReview(cluster.replica(), project);
      String path = project.apiPath("/pulls/" + number);
      timeOperation(
          "read a new review", () -> checkState(api.get(path).path("changed_files").asInt() == 1));
      timeOperation(
          "inline comment",
          () ->
              api.post(
                  path + "/comments",
                  Map.of("path", "README", "line", 1, "body", "word" + number)));
      timeOperation(
          "search for that comment", () -> checkState(countMatches(api, "word" + number) == 1));
      timeOperation(
          "search that matches all reviews",
          () -> checkState(countMatches(api, "is:open") > reviewCount));
      timeOperation(
          "dashboard",
          () ->
              checkState(
                  api.get("/api/legate/v1/dashboard").at("/incoming/total_count").asInt()
                      > reviewCount));
    }

    void timeLargeReview() {
      Random random = new Random();
      PackBuilder pack = new PackBuilder();
      SourceCommit head = SourceCommit.generateHistory(pack, LARGE_PROJECT_FILE_COUNT, 1, random);
      TestProject large = createProject(head.id(), pack);
      pack = new PackBuilder();
      SourceCommit target = head.createChildWithNewFile(pack, "Diverge", random);
      push(
          cluster.primary(),
          large,
          new RefCommand("refs/heads/main", head.id(), target.id()),
          pack);
      pack = new PackBuilder();
      for (int index = 0; index < LARGE_REVIEW_COMMIT_COUNT; index++) {
        head = head.createChild(pack, 0, "Edit", random);
      }
      int number =
          push(cluster.replica(), large, RefCommand.create("refs/for/main", head.id()), pack)
              .getFirst();
      RestClient api = cluster.replica().node(0).api(reviewer);
      String path = large.apiPath("/pulls/" + number);
      timeOperation("large review: first read", () -> api.get(path));
      timeOperation("large review: second read", () -> api.get(path));
      JsonNode files = api.getAllPages(path + "/files");
      System.out.println("The large review has " + files.size() + " files");
      List<?> comments =
          files
              .valueStream()
              .limit(LARGE_REVIEW_COMMENT_COUNT)
              .map(file -> Map.of("path", file.path("filename"), "line", 1, "body", "Why?"))
              .toList();
      timeOperation(
          "large review: approve with 500 comments",
          () -> api.post(path + "/reviews", Map.of("event", "APPROVE", "comments", comments)));

      pack = new PackBuilder();
      push(
          cluster.replica(),
          large,
          RefCommand.create("refs/for/main", head.createChild(pack, 0, "Fix", random).id()),
          pack);
      timeOperation(
          "large review: read 500 carried comments",
          () -> checkState(api.getAllPages(path + "/comments").size() == comments.size()));
      api.post(path + "/reviews", Map.of("event", "APPROVE"));
      cluster.awaitConvergence();
      timeOperation("large review: merge from the replica", () -> api.put(path + "/merge", null));
    }

    private void timeMerge(String name, TestSite site, int number) {
      timeOperation(
          name,
          () ->
              checkState(
                  site.api(reviewer)
                      .put(project.apiPath("/pulls/" + number + "/merge"), null)
                      .path("merged")
                      .asBoolean()));
    }

    private void timeOperation(String name, Latencies.Operation operation) {
      results.computeIfAbsent(name, _ -> new Latencies()).measure(operation);
    }

    private static int countMatches(RestClient api, String query) {
      return api.get("/api/legate/v1/reviews?q=" + query).path("total_count").asInt();
    }

    private int openApprovedReview(TestSite site) {
      int number = openReview(site, project);
      site.api(reviewer)
          .post(project.apiPath("/pulls/" + number + "/reviews"), Map.of("event", "APPROVE"));
      return number;
    }

    private int openReview(TestSite site, TestProject target) {
      String name = "work-" + branchCount.incrementAndGet();
      PackBuilder pack = new PackBuilder();
      ObjectId head = root.createChild(pack, name, name.getBytes(UTF_8), "Add " + name).id();
      RefCommand command = RefCommand.create("refs/heads/" + site.name() + "/" + name, head);
      return push(
              site, target, command, pack, "review.create", "review.reviewer=" + reviewer.login())
          .getFirst();
    }

    private TestProject createProject(ObjectId tip, PackBuilder pack) {
      TestProject created = cluster.createProject(author, reviewer);
      push(cluster.replica(), created, RefCommand.create("refs/heads/main", tip), pack);
      return created;
    }

    @CanIgnoreReturnValue
    private List<Integer> push(
        TestSite site,
        TestProject target,
        RefCommand command,
        PackBuilder pack,
        String... options) {
      try {
        return site.smartHttp(author, target)
            .push(command, pack.build(), options)
            .requireAcknowledged()
            .reviewNumbers();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
