package dev.legate.testing.benchmark.workload;

import dev.legate.cli.client.RestClient;
import dev.legate.testing.benchmark.Latencies;
import dev.legate.testing.benchmark.Parallel;
import dev.legate.testing.client.PackBuilder;
import dev.legate.testing.client.RefCommand;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.UnaryOperator;

/**
 * Projects with heavy-tailed sizes and skewed activity. The project of rank R has about 1/R of the
 * files, the history and the traffic of the first, which is the monorepo. Histories depend only on
 * the rank, so all servers start with the same data.
 */
public final class Dataset {
  private static final int MIN_FILE_COUNT = 20;
  private static final int MIN_BRANCH_COUNT = 4;
  private static final int MONOREPO_BRANCH_COUNT = 200;
  private static final int FILES_PER_MERGE = 10;

  private final List<SourceCommit> mainTips;
  private final List<SyntheticProject> projects;
  private final Zipf popularity;

  private Dataset(List<SourceCommit> mainTips, List<Remote> remotes, String site) {
    this.mainTips = mainTips;
    projects =
        Parallel.map(
            remotes.size(),
            index ->
                SyntheticProject.createBranches(
                    remotes.get(index),
                    mainTips.get(index),
                    site,
                    Math.max(MIN_BRANCH_COUNT, MONOREPO_BRANCH_COUNT / (index + 1))));
    popularity = new Zipf(projects.size());
  }

  /** Pushes {@code main} and the branches of {@code site} to each of the empty {@code remotes}. */
  public static Dataset create(List<Remote> remotes, String site, int monorepoFileCount) {
    LongAdder byteCount = new LongAdder();
    List<SourceCommit> mainTips =
        Parallel.map(
            remotes.size(),
            index -> {
              int fileCount = Math.max(MIN_FILE_COUNT, monorepoFileCount / (index + 1));
              PackBuilder builder = new PackBuilder();
              SourceCommit tip =
                  SourceCommit.generateHistory(
                      builder, fileCount, fileCount / FILES_PER_MERGE, new SplittableRandom(index));
              byte[] pack = builder.build();
              byteCount.add(pack.length);
              remotes
                  .get(index)
                  .createClient()
                  .push(RefCommand.create("refs/heads/main", tip.id()), pack)
                  .requireAcknowledged();
              return tip;
            });
    System.err.printf(
        "Loaded %d projects with %d MiB of packs%n", remotes.size(), byteCount.sum() >> 20);
    return new Dataset(mainTips, remotes, site);
  }

  /** Returns the same projects as {@code site} sees them, with new branches that it owns. */
  public Dataset addSite(String site, UnaryOperator<Remote> toSite) {
    return new Dataset(
        mainTips, projects.stream().map(SyntheticProject::remote).map(toSite).toList(), site);
  }

  public SyntheticProject getProject(int index) {
    return projects.get(index);
  }

  public SourceCommit getMainTip(int index) {
    return mainTips.get(index);
  }

  public SyntheticProject drawProject() {
    return projects.get(popularity.drawIndex());
  }

  /** Of all pushes, 2.7% add 100 KB, 0.27% add 1 MB and 0.03% add 10 MB. */
  public static int drawBinaryBytes() {
    int draw = ThreadLocalRandom.current().nextInt(10_000);
    return draw >= 300 ? 0 : draw >= 30 ? 100_000 : draw >= 3 ? 1_000_000 : 10_000_000;
  }

  /** Opens a review, and returns an operation that comments on it. */
  public Latencies.Operation createCommenter(int projectIndex, String topic) throws IOException {
    Remote remote = getProject(projectIndex).remote();
    PackBuilder pack = new PackBuilder();
    SourceCommit commit =
        getMainTip(projectIndex)
            .createChild(pack, 0, "Propose a change", ThreadLocalRandom.current());
    int number =
        remote
            .createClient()
            .push(RefCommand.create("refs/for/main/" + topic, commit.id()), pack.build())
            .requireAcknowledged()
            .reviewNumbers()
            .getFirst();
    URI url = remote.chooseUrl();
    RestClient api =
        new RestClient(
            URI.create(url.getScheme() + "://" + url.getAuthority()), remote.user().token());
    String path =
        "/api/v3/repos" + url.getPath().replace(".git", "/issues/" + number + "/comments");
    return () -> api.post(path, Map.of("body", "Please add a test for case " + System.nanoTime()));
  }

  /** Checks all refs at the remotes that {@code toCopy} yields. */
  public void verifyRefs(UnaryOperator<Remote> toCopy) {
    Parallel.map(
        projects.size(),
        index -> {
          SyntheticProject project = projects.get(index);
          project.verifyRefs(toCopy.apply(project.remote()));
          return project;
        });
  }
}
