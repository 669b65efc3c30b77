package dev.legate.testing.review;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.testing.client.StockGit;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reads the commits and patches that the server writes with stock Git. */
class WrittenBytesTest {
  private final ReviewFixture fixture;
  private final StockGit git;

  WrittenBytesTest(@TempDir Path directory) {
    fixture = new ReviewFixture(directory);
    git = fixture.git;
  }

  @Test
  void patchesOfAReviewACommitAndAComparisonApply() {
    int number = fixture.openReview(fixture.replica, "bytes", "progress.txt", "1%\r2%\n");
    String textTree = git.resolveRevision("HEAD^{tree}");
    git.run("switch", "--detach", "main");
    pipeResource("/pulls/" + number, "diff", "git apply --index");
    assertThat(git.run("write-tree").stdout().strip()).isEqualTo(textTree);

    git.run("switch", "bangalore/bytes");
    String headId = git.commitFile("logo.png", "\0PNG\r\n", "Add a logo");
    fixture.push(fixture.replica, "HEAD");
    for (String path :
        List.of("/pulls/" + number, "/compare/main..." + headId, "/commits/" + headId)) {
      git.run("switch", "--detach", path.startsWith("/commits") ? headId + "^" : "main");
      pipeResource(path, "patch", "git am");
      assertThat(describeCommits("HEAD")).as(path).isEqualTo(describeCommits(headId));
    }
  }

  @Test
  void squashUsesTheTargetsAttributesAndKeepsAllCreditsInOneBlock() {
    git.commitFile(".gitattributes", "app.txt merge=union\n", "Add attributes");
    git.run("push", "origin", "main");
    git.run("switch", "--create", "bangalore/pair");
    git.commitFile(
        "app.txt",
        ReviewFixture.INITIAL_TEXT + "review\n",
        "First\n\nWhy.\n\nSigned-off-by: Test Author <author@example.com>");
    int number = fixture.push(fixture.replica, "-o", "review.create", "HEAD").getFirst();
    git.withEnvironment("GIT_AUTHOR_NAME", "Dev")
        .commitFile("other.txt", "x", "Second\n\nCo-authored-by: Eve <eve@example.com>");
    fixture.push(fixture.replica, "HEAD");
    fixture.advanceMain("app.txt", ReviewFixture.INITIAL_TEXT + "main\n");

    approveAndMerge(number, "squash");

    assertThat(
            fixture.fetchAndRun("log", "-1", "--format=%(trailers)", "FETCH_HEAD").strip().lines())
        .containsExactly(
            "Signed-off-by: Test Author <author@example.com>",
            "Co-authored-by: Eve <eve@example.com>",
            "Co-authored-by: Dev <author@example.com>");
    assertThat(fixture.fetchAndRun("show", "FETCH_HEAD:app.txt")).endsWith("main\nreview\n");
  }

  @Test
  void rebaseKeepsAnAuthorLineWithAnExtremeDate() {
    git.run("switch", "--create", "bangalore/future");
    git.withEnvironment("GIT_AUTHOR_DATE", "@1790000000000000000 +0530")
        .commitFile("other.txt", "x", "From the future");
    int number = fixture.push(fixture.replica, "-o", "review.create", "HEAD").getFirst();
    fixture.advanceMain("app.txt", "main\n");

    approveAndMerge(number, "rebase");

    assertThat(fixture.fetchAndRun("cat-file", "commit", "FETCH_HEAD"))
        .contains("author Test Author <author@example.com> 1790000000000000000 +0530\n");
  }

  @Test
  void writingAFileLeavesOtherDirectoriesAsTheyAre() {
    git.runInShell(
        """
        old=$(printf '100664 blob %s\\tfile\\n040000 tree %s\\tempty\\n' \\
          $(git rev-parse HEAD:app.txt) $(git mktree < /dev/null) | git mktree)
        root=$(printf '040000 tree %s\\told\\n' $old | git mktree)
        git update-ref HEAD $(git commit-tree -p HEAD -m Old $root) && git push origin main
        """);
    var api = fixture.replica.api(fixture.asha);
    Map<String, String> file = Map.of("message", "Add a file", "content", "eA==");

    api.put(fixture.project.apiPath("/contents/new/file"), file);

    assertThat(fixture.fetchAndRun("rev-parse", "FETCH_HEAD:old").strip())
        .isEqualTo(git.resolveRevision("HEAD:old"));
    assertThat(git.run("show", "FETCH_HEAD:new/file").stdout()).isEqualTo("x");
    for (String path : List.of("old", "old/file/below", ".git/config")) {
      ReviewFixture.assertRefused(
          api.send("PUT", fixture.project.apiPath("/contents/" + path), file),
          422,
          "path is invalid");
    }
    api.put(fixture.cluster.createProject(fixture.asha).apiPath("/contents/first"), file);
  }

  private void approveAndMerge(int number, String method) {
    fixture.approveReview(fixture.replica, fixture.ben, number);
    fixture.tryMerge(fixture.replica, number, Map.of("merge_method", method)).requireSuccess();
  }

  private String describeCommits(String revision) {
    return git.run("log", "--format=%T %an %ae %ad %B", revision).stdout();
  }

  private void pipeResource(String path, String mediaType, String command) {
    git.runInShell(
        "curl -fsS -H 'Authorization: token %s' -H 'Accept: application/vnd.github.v3.%s' '%s' | %s"
            .formatted(
                fixture.ben.token(),
                mediaType,
                fixture.replica.url() + fixture.project.apiPath(path),
                command));
  }
}
