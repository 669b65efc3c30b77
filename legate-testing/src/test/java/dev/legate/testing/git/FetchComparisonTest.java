package dev.legate.testing.git;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.legate.testing.client.ProcessResult;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs the same commands against Legate and {@code git upload-pack}, in a history full of merges.
 */
class FetchComparisonTest {
  private static final List<String> BRANCHES = List.of("main", "release", "topic");
  private static final long FIRST_EPOCH_SECOND = 1_600_000_000;

  private final TestCluster cluster = TestCluster.shared();
  private final TestUser user = cluster.createUser("jonas");
  private final String url = cluster.primary().remoteUrl(user, cluster.createProject(user));
  private final Random random = new Random(1);
  private final int[] tipMarks = new int[BRANCHES.size()];
  @TempDir private Path directory;
  private int commitCount;

  /** The step {@code push} adds commits at both servers. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "clone --depth=2; fetch --deepen=1; push; fetch; fetch --deepen=2; fetch --unshallow",
        "clone --depth=3 --no-single-branch; push; fetch --deepen=1; fetch --deepen=1; fetch --depth=2",
        "clone --depth=1; push; fetch --depth=1; fetch --depth=6; fetch origin topic:topic",
        "clone --shallow-since=1600004000; fetch --deepen=1; fetch --shallow-since=1600002000",
        "clone --shallow-exclude=v40; fetch --deepen=2; push; fetch --tags",
        "clone --single-branch; push; fetch; push; fetch origin release:release",
        "clone --filter=blob:none --depth=2; push; fetch --deepen=1",
        "clone --filter=blob:limit=1000; push; fetch",
        "clone --filter=tree:2; push; fetch",
        "clone --filter=blob:none --filter=tree:2; push; fetch",
      })
  void receivesWhatGitItselfSends(String steps) throws IOException {
    StockGit origin = StockGit.init(directory.resolve("origin"), url);
    origin.run("config", "uploadpack.allowFilter", "true");
    // A partial clone would fetch the omitted base of a delta by itself.
    origin.run("config", "pack.depth", "0");
    pushCommits(origin, 60);
    StockGit expected = StockGit.inDirectory(directory.resolve("expected"));
    StockGit actual = StockGit.inDirectory(directory.resolve("actual"));
    StockGit actualV0 =
        StockGit.inDirectory(directory.resolve("actual-v0"))
            .withEnvironment("GIT_CONFIG_PARAMETERS", "'protocol.version=0'");

    for (String step : Splitter.on("; ").split(steps)) {
      if (step.equals("push")) {
        pushCommits(origin, 12);
      } else {
        List<String> expectedLines = runAndDescribe(expected, step, "file://" + origin.directory());
        assertThat(runAndDescribe(actual, step, url))
            .as(step)
            .containsExactlyInAnyOrderElementsOf(expectedLines);
        // In version 0, Git receives the tag of a deepened commit but does not create its ref.
        List<String> tagIds = origin.run("rev-parse", "--tags").stdout().lines().toList();
        assertThat(runAndDescribe(actualV0, step, url))
            .as("%s in version 0", step)
            .isSubsetOf(expectedLines)
            .containsAll(expectedLines.stream().filter(line -> !tagIds.contains(line)).toList());
      }
    }
    actual.run("fsck", "--strict");
    actualV0.run("fsck", "--strict");
  }

  @Test
  void keepsAtLeastTheHistoryThatGitKeepsBehindAMerge() throws IOException {
    StockGit origin = StockGit.init(directory.resolve("origin"), url);
    pushCommits(origin, 60);
    StockGit expected = StockGit.inDirectory(directory.resolve("expected"));
    StockGit actual = StockGit.inDirectory(directory.resolve("actual"));
    for (String step : List.of("clone", "fetch --shallow-since=1600002000 origin main")) {
      var _ = runAndDescribe(expected, step, "file://" + origin.directory());
      var _ = runAndDescribe(actual, step, url);
    }

    assertThat(actual.run("rev-list", "--all").stdout().lines())
        .containsAll(expected.run("rev-list", "--all").stdout().lines().toList());
    assertThat(actual.run("rev-list", "origin/main").stdout())
        .isEqualTo(expected.run("rev-list", "origin/main").stdout());
    actual.run("fsck", "--strict");
    actual.run("fetch", "--unshallow");
    assertThat(actual.run("rev-list", "origin/main").stdout())
        .isEqualTo(origin.run("rev-list", "main").stdout());
  }

  @Test
  void excludesByRefAmongCommitsDatedAfter2038() {
    StockGit origin =
        StockGit.init(directory.resolve("origin"), url)
            .withEnvironment("GIT_COMMITTER_DATE", "2200000000 +0000");
    origin.run("tag", "v1", origin.commitFile("file", "1", "First"));
    String tip = origin.commitFile("file", "2", "Second");
    origin.run("push", "origin", "main", "v1");
    StockGit clone = StockGit.inDirectory(directory.resolve("clone"));

    clone.run("clone", "--shallow-exclude=v1", url, ".");

    assertThat(clone.run("rev-list", "HEAD").stdout().lines()).containsExactly(tip);
  }

  /**
   * Returns the reachable commits with their visible parents, and all present and missing objects.
   */
  private static List<String> runAndDescribe(StockGit git, String step, String remoteUrl) {
    String command = step.startsWith("clone") ? step + " --no-checkout " + remoteUrl + " ." : step;
    git.run(("-c transfer.fsckObjects=true " + command).split(" ", -1));
    return git.run(
            "rev-list", "--all", "--parents", "--objects", "--no-object-names", "--missing=print")
        .stdout()
        .lines()
        .toList();
  }

  /** Commit number N is dated 100 N seconds after the first. Every tenth has the tag {@code vN}. */
  private void pushCommits(StockGit origin, int count) throws IOException {
    StringBuilder script = new StringBuilder();
    for (int i = 0; i < count; i++) {
      int mark = ++commitCount;
      int branch = mark % 10 == 0 ? 0 : random.nextInt(BRANCHES.size());
      String identity =
          "A <a@example.com> %d +0000\ndata 0\n".formatted(FIRST_EPOCH_SECOND + 100L * mark);
      script.append(
          "commit refs/heads/%s\nmark :%d\ncommitter %s"
              .formatted(BRANCHES.get(branch), mark, identity));
      int parent = Math.max(tipMarks[branch], 1);
      int mergedParent = tipMarks[random.nextInt(BRANCHES.size())];
      if (mark > 1) {
        script.append("from :" + parent + "\n");
      }
      if (mergedParent > 0 && mergedParent != parent && random.nextBoolean()) {
        script.append("merge :" + mergedParent + "\n");
      }
      String content = "0123456789".repeat(90 + random.nextInt(20));
      script.append(
          "M 644 inline %sf%d\ndata %d\n%s\n"
              .formatted(
                  "d/".repeat(random.nextInt(3)), random.nextInt(3), content.length(), content));
      if (mark % 10 == 0) {
        script.append("tag v%d\nfrom :%d\ntagger %s".formatted(mark, mark, identity));
      }
      tipMarks[branch] = mark;
    }
    Path marks = directory.resolve("marks");
    ProcessResult.run(
            new ProcessBuilder(
                    "git",
                    "fast-import",
                    "--import-marks-if-exists=" + marks,
                    "--export-marks=" + marks)
                .directory(origin.directory().toFile())
                .redirectInput(Files.writeString(directory.resolve("script"), script).toFile()),
            Duration.ofMinutes(1))
        .requireSuccess();
    origin.run("push", "origin", "refs/heads/*:refs/heads/*", "refs/tags/*:refs/tags/*");
  }
}
