package dev.legate.testing.git;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.testing.client.PushReport;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestUser;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stock Git clones and fetches. Parameterized tests run with each protocol version. */
class FetchTest {
  private final TestCluster cluster = TestCluster.shared();
  private final TestUser user = cluster.createUser("jonas");
  private final String url = cluster.primary().remoteUrl(user, cluster.createProject(user));

  @TempDir private Path directory;
  private StockGit author;
  private int commitCount;
  private int cloneCount;

  @BeforeEach
  void createRepository() {
    author = StockGit.init(directory.resolve("author"), url);
  }

  @Test
  void cloneOfAnEmptyProjectStartsOnTheDefaultBranch() {
    assertThat(cloneProject(2).run("symbolic-ref", "HEAD").stdout()).isEqualTo("refs/heads/main\n");
    assertThat(cloneProject(0).listRemoteRefs("origin")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void fetchesNewCommitsAndFollowsTags(int version) {
    pushCommits(2);
    StockGit clone = cloneProject(version);
    pushCommits(2);
    author.run("tag", "--annotate", "--message", "Release", "v1", "HEAD^");
    author.run("push", "origin", "v1");

    clone.run("pull");

    assertThat(clone.run("describe").stdout()).isEqualTo(author.run("describe").stdout());
    clone.run("fsck", "--strict");
  }

  @Test
  void repeatedCloneHasATagThatWasPushedInBetween() {
    pushCommits(2);
    cloneProject(2, "--single-branch");
    author.run("tag", "--annotate", "--message", "Release", "v1");
    author.run("push", "origin", "v1");

    for (int i = 0; i < cluster.primary().nodes().size(); i++) {
      assertThat(cloneProject(2, "--single-branch").run("describe").stdout()).isEqualTo("v1\n");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void extendsAShallowClone(int version) {
    pushCommits(5);
    StockGit clone = cloneProject(version, "--depth=1");
    assertThat(countCommits(clone)).isEqualTo(1);

    clone.run("fetch", "--depth=2");
    assertThat(countCommits(clone)).isEqualTo(2);
    pushCommits(1);
    clone.run("fetch");
    assertThat(countCommits(clone)).isEqualTo(3);
    clone.run("fetch", "--unshallow");
    assertThat(countCommits(clone)).isEqualTo(6);
    clone.run("fsck", "--strict");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void deepensRelativeToTheShallowBoundary(int version) {
    pushCommits(5);
    StockGit clone = cloneProject(version, "--depth=1");
    pushCommits(1);

    clone.run("fetch", "--deepen=2");

    assertThat(countCommits(clone)).isEqualTo(4);
    clone.run("fsck", "--strict");
  }

  @Test
  void deepensAMergeWhoseParentIsWithinTheDateLimit() {
    pushCommits(2);
    author.run("reset", "--hard", "HEAD^");
    author.run("merge", "--no-ff", "--no-edit", "origin/main");
    author.run("push", "origin", "main");
    StockGit clone = cloneProject(2, "--shallow-since=2001-06-01");
    assertThat(countCommits(clone)).isEqualTo(1);

    clone.run("fetch", "--deepen=1");

    assertThat(countCommits(clone)).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void limitsHistoryByDateOrByRef(int version) {
    pushCommits(4);
    author.run("push", "origin", "HEAD~3:refs/heads/old");

    assertThat(countCommits(cloneProject(version, "--shallow-since=2002-06-01"))).isEqualTo(2);
    assertThat(countCommits(cloneProject(version, "--shallow-exclude=old"))).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void limitsHistoryByDatesAround2038(int version) {
    commitCount = 35;
    pushCommits(6);

    assertThat(countCommits(cloneProject(version, "--shallow-since=2036-06-01T00:00:00Z")))
        .isEqualTo(5);
    assertThat(countCommits(cloneProject(version, "--shallow-since=2039-06-01T00:00:00Z")))
        .isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void negotiatesPastManyUnpushedCommits(int version) {
    pushCommits(3);
    StockGit clone = cloneProject(version);
    for (int i = 0; i < 60; i++) {
      clone.run("commit", "--allow-empty", "--message=Local");
    }
    pushCommits(1);

    assertThat(clone.run("fetch", "--progress").stderr()).contains("Enumerating objects: 3,");
    clone.run("fsck", "--strict");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void fetchesOmittedObjectsOfAPartialCloneOnDemand(int version) {
    pushCommits(2);

    for (String filter : List.of("blob:none", "blob:limit=1", "tree:0")) {
      StockGit clone = cloneProject(version, "--filter=" + filter);

      assertThat(clone.run("rev-list", "--objects", "--missing=print", "HEAD").stdout())
          .contains("?");
      assertThat(clone.run("show", "HEAD^:file").stdout()).isEqualTo("Version 1");
    }
  }

  @Test
  void namesAnUnsupportedFilterAndAnUnknownObject() {
    pushCommits(1);
    String unknownId = "1".repeat(40);

    assertThat(author.tryRun("clone", "--filter=sparse:oid=main:paths", url, "clone").stderr())
        .contains("remote error", "sparse:oid=main:paths");
    assertThat(author.tryRun("fetch", "origin", unknownId).stderr())
        .contains("remote error", unknownId);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void fetchesAReviewByName(int version) {
    pushCommits(1);
    String reviewRef = uploadReview();
    StockGit clone = cloneProject(version);

    clone.run("fetch", "origin", reviewRef);

    assertThat(clone.resolveRevision("FETCH_HEAD")).isEqualTo(author.resolveRevision("HEAD"));
  }

  @Test
  void listsReviewRefsOnlyOnRequest() {
    pushCommits(1);
    String reviewRef = uploadReview();
    StockGit traced = author.withEnvironment("GIT_TRACE_PACKET", "1");

    assertThat(traced.run("fetch").stderr()).contains("refs/heads/main").doesNotContain(reviewRef);
    assertThat(traced.run("push", "origin", "HEAD:work").stderr())
        .contains("refs/heads/main")
        .doesNotContain(reviewRef);
    assertThat(author.listRemoteRefs("origin")).containsKey(reviewRef);
  }

  /** Commit number N is dated 1 January of the year 2000 + N. */
  private void pushCommits(int count) {
    for (int i = 0; i < count; i++) {
      commitCount++;
      author
          .withEnvironment("GIT_COMMITTER_DATE", (2000 + commitCount) + "-01-01T00:00:00Z")
          .commitFile("file", "Version " + commitCount, "Change the file");
    }
    author.run("push", "origin", "main");
  }

  private String uploadReview() {
    author.commitFile("file", "Proposal", "Propose a change");
    String output = author.run("push", "origin", "HEAD:refs/for/main").stderr();
    return "refs/pull/%d/head".formatted(PushReport.parseReviewNumbers(output).getFirst());
  }

  private StockGit cloneProject(int version, String... options) {
    List<String> arguments =
        new ArrayList<>(List.of("clone", "--config=protocol.version=" + version, url, "."));
    arguments.addAll(List.of(options));
    StockGit clone = StockGit.inDirectory(directory.resolve("clone-" + cloneCount++));
    clone.run(arguments.toArray(String[]::new));
    return clone;
  }

  private static int countCommits(StockGit clone) {
    return Integer.parseInt(clone.run("rev-list", "--count", "origin/main").stdout().strip());
  }
}
