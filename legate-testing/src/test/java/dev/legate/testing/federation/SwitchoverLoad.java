package dev.legate.testing.federation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Futures;
import dev.legate.cli.client.RestClient;
import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.client.PushReport;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;

/** Users at every site whose requests need the primary, and none of which may fail. */
final class SwitchoverLoad implements AutoCloseable {
  private record Loop(AtomicInteger roundCount, Future<?> result) {}

  private final TestCluster cluster;
  private final TestProject project;
  private final TestUser author;
  private final TestUser reviewer;
  private final Path directory;
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final List<Loop> loops = new ArrayList<>();
  private final Queue<Integer> reviewNumbers = new ConcurrentLinkedQueue<>();
  private final Queue<String> mergeIds = new ConcurrentLinkedQueue<>();
  private final Map<String, String> tagIds = new ConcurrentHashMap<>();
  private final Queue<TrackedBranch> branches = new ConcurrentLinkedQueue<>();
  private volatile boolean stopped;

  SwitchoverLoad(TestCluster cluster, TestProject project, TestUser reviewer, Path directory) {
    this.cluster = cluster;
    this.project = project;
    this.author = cluster.admin();
    this.reviewer = reviewer;
    this.directory = directory;
  }

  void start() {
    Map<TestSite, TestProject> ownProjects =
        Maps.toMap(cluster.sites(), _ -> cluster.createProject(author));
    for (TestSite site : cluster.sites()) {
      TrackedBranch protectedBranch =
          new TrackedBranch(author, requireNonNull(ownProjects.get(site)), "main");
      branches.add(protectedBranch);
      startLoop(_ -> protectedBranch.push(site));
      StockGit git =
          StockGit.clone(directory.resolve(site.name()), site.remoteUrl(author, project));
      startLoop(round -> mergeAndTag(site, git, "%s-%d".formatted(site.name(), round)));
      startLoop(round -> createProject(site, "%s-%d".formatted(site.name(), round)));
    }
  }

  /** Waits until each user has finished one more round, or throws the first failure. */
  void awaitProgress() {
    for (Loop loop : loops) {
      int roundCount = loop.roundCount().get();
      Conditions.waitUntil(
          "a round of requests",
          () -> loop.roundCount().get() > roundCount || loop.result().isDone());
      if (loop.result().isDone()) {
        Futures.getUnchecked(loop.result());
      }
    }
  }

  void stop() {
    stopped = true;
    loops.forEach(loop -> Futures.getUnchecked(loop.result()));
  }

  void verifyResults() {
    for (TestSite site : cluster.sites()) {
      branches.forEach(branch -> branch.verifyHistory(site));
      StockGit git = StockGit.inDirectory(directory.resolve(site.name()));
      assertThat(git.listRemoteRefs("origin")).containsAllEntriesOf(tagIds);
      git.run("fetch", "origin");
      assertThat(git.run("rev-list", "--merges", "origin/main").stdout().lines())
          .containsExactlyInAnyOrderElementsOf(mergeIds);
    }
  }

  List<Integer> listReviewNumbers() {
    return List.copyOf(reviewNumbers);
  }

  List<String> listMergeIds() {
    return List.copyOf(mergeIds);
  }

  @Override
  public void close() {
    stopped = true;
    executor.close();
  }

  private void startLoop(IntConsumer round) {
    AtomicInteger roundCount = new AtomicInteger();
    Runnable loop =
        () -> {
          while (!stopped) {
            round.accept(roundCount.get());
            roundCount.incrementAndGet();
          }
        };
    loops.add(new Loop(roundCount, executor.submit(loop)));
  }

  /** The branch has no site's prefix, so a replica must claim its name. */
  private void mergeAndTag(TestSite site, StockGit git, String name) {
    git.run("switch", "--detach", "origin/main");
    String commitId = git.commitFile(name, name, "Add " + name);
    int number =
        PushReport.parseReviewNumbers(
                git.run("push", "-o", "review.create", "origin", "HEAD:refs/heads/fix-" + name)
                    .stderr())
            .getFirst();
    reviewNumbers.add(number);
    git.run("push", "origin", "HEAD:refs/tags/" + name);
    tagIds.put("refs/tags/" + name, commitId);
    RestClient api = site.api(reviewer);
    api.post(project.apiPath("/pulls/%d/reviews".formatted(number)), Map.of("event", "APPROVE"));
    mergeIds.add(
        api.put(project.apiPath("/pulls/%d/merge".formatted(number)), Map.of())
            .path("sha")
            .asText());
  }

  private void createProject(TestSite site, String name) {
    site.api(author).post("/api/v3/user/repos", Map.of("name", name));
    TrackedBranch branch = new TrackedBranch(author, new TestProject(author.login(), name), "main");
    branch.push(site);
    branches.add(branch);
  }
}
