package dev.legate.testing.benchmark.web;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.legate.testing.benchmark.Parallel;
import dev.legate.testing.benchmark.workload.SourceCommit;
import dev.legate.testing.client.PackBuilder;
import dev.legate.testing.client.RefCommand;
import dev.legate.testing.client.SmartHttpClient;
import dev.legate.testing.client.SyntheticCommit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.eclipse.jgit.lib.ObjectId;

/** The projects of {@link FeatureBenchmark}. Their sizes all follow from one count. */
final class FeatureData {
  static final String BUSY_BRANCH = "busy";
  private static final int PROJECT_COUNT = 20;

  final TestSite site;
  final TestUser author;
  final TestUser reviewer;
  final int size;

  /** {@link #pushHistory} gives it {@code size} files, merges, branches and pushes. */
  final TestProject project;

  /** Have {@code size} open reviews in all. */
  private final List<TestProject> reviewedProjects = new ArrayList<>();

  private final SyntheticCommit reviewBase;
  private final AtomicInteger reviewCount = new AtomicInteger();

  record OpenReview(TestProject project, int number) {}

  FeatureData(TestCluster cluster, int size) throws IOException {
    this.size = size;
    site = cluster.primary();
    author = cluster.createUser("author");
    reviewer = cluster.createUser("reviewer");
    project = cluster.createProject(author, reviewer);
    PackBuilder pack = new PackBuilder();
    reviewBase = SyntheticCommit.createRoot(pack, "README", "text\n".getBytes(UTF_8), "Start");
    for (int index = 0; index < PROJECT_COUNT; index++) {
      reviewedProjects.add(cluster.createProject(author, reviewer));
      site.smartHttp(author, reviewedProjects.getLast())
          .push(RefCommand.create("refs/heads/main", reviewBase.id()), pack.build())
          .requireAcknowledged();
    }
    Parallel.map(size, _ -> openReview());
  }

  OpenReview openReview() throws IOException {
    int index = reviewCount.incrementAndGet();
    TestProject target = reviewedProjects.get(index % PROJECT_COUNT);
    PackBuilder pack = new PackBuilder();
    ObjectId head =
        reviewBase
            .createChild(pack, "README", ("text " + index).getBytes(UTF_8), "Edit " + index)
            .id();
    return new OpenReview(
        target,
        site.smartHttp(author, target)
            .push(
                RefCommand.create("refs/heads/work-" + index, head),
                pack.build(),
                "review.create",
                "review.reviewer=" + reviewer.login())
            .requireAcknowledged()
            .reviewNumbers()
            .getFirst());
  }

  void pushHistory() throws IOException {
    Random random = new Random(size);
    SmartHttpClient git = site.smartHttp(author, project);
    PackBuilder history = new PackBuilder();
    SourceCommit main = SourceCommit.generateHistory(history, size, size, random);
    git.push(RefCommand.create("refs/heads/main", main.id()), history.build())
        .requireAcknowledged();
    git.push(
            IntStream.range(0, size)
                .mapToObj(index -> RefCommand.create("refs/heads/idle-" + index, main.id()))
                .toList(),
            /* isAtomic= */ true,
            new PackBuilder().build(),
            List.of())
        .requireAcknowledged();
    SourceCommit tip = main;
    for (int index = 0; index < size; index++) {
      ObjectId oldId = index == 0 ? ObjectId.zeroId() : tip.id();
      PackBuilder pack = new PackBuilder();
      tip = tip.createChild(pack, 0, "Edit", random);
      git.push(new RefCommand("refs/heads/" + BUSY_BRANCH, oldId, tip.id()), pack.build())
          .requireAcknowledged();
    }
  }
}
