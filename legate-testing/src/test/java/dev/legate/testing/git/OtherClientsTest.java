package dev.legate.testing.git;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.eclipse.jgit.api.Git;
import org.eclipse.jgit.transport.RefSpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the Git libraries that IDEs and CI systems embed, and checks the results with stock Git. */
class OtherClientsTest {
  private static final int COMMIT_COUNT = 5;

  private final TestCluster cluster = TestCluster.shared();
  private final TestUser user = cluster.createUser("asha");
  private final TestProject project = cluster.createProject(user);
  private final String url = cluster.replica().remoteUrl(user, project);
  private final StockGit origin;
  private final StockGit clone;

  /** The operations of a library on {@link #clone}. A depth of 0 sets no limit. */
  private interface Client {
    void cloneProject(int depth) throws Exception;

    void fetchRefs(int depth) throws Exception;

    void pushRefs(String refspec, List<String> options) throws Exception;
  }

  OtherClientsTest(@TempDir Path directory) {
    origin = StockGit.init(directory.resolve("origin"), url);
    clone = StockGit.inDirectory(directory.resolve("clone"));
  }

  @Test
  void libgit2ClonesDeepensFetchesAndPushes() throws Exception {
    checkClient(new Libgit2Client());
  }

  @ParameterizedTest
  @ValueSource(strings = {"0", "2"})
  void jgitClonesDeepensFetchesAndPushes(String protocolVersion) throws Exception {
    checkClient(new JGitClient(protocolVersion));
  }

  @Test
  void libgit2UsesAProvisionalBranchUnderItsName() throws Exception {
    checkProvisionalBranch(new Libgit2Client());
  }

  @ParameterizedTest
  @ValueSource(strings = {"0", "2"})
  void jgitUsesAProvisionalBranchUnderItsName(String protocolVersion) throws Exception {
    checkProvisionalBranch(new JGitClient(protocolVersion));
  }

  @Test
  void libgit2FollowsAFormerName() throws Exception {
    checkFormerName(new Libgit2Client());
  }

  @Test
  void jgitFollowsAFormerName() throws Exception {
    checkFormerName(new JGitClient("2"));
  }

  private void checkFormerName(Client client) throws Exception {
    pushCommits(1);
    cluster.replica().api(user).patch(project.apiPath(""), Map.of("name", "renamed"));

    client.cloneProject(0);
    String commitId = clone.commitFile("file", "change", "Change");
    client.pushRefs("refs/heads/main:refs/heads/bangalore/topic", List.of());

    assertThat(origin.listRemoteRefs(url)).containsEntry("refs/heads/bangalore/topic", commitId);
  }

  private void checkProvisionalBranch(Client client) throws Exception {
    pushCommits(1);
    client.cloneProject(0);
    cluster.cutLinkAndAwaitDetection();

    for (String content : List.of("first", "second")) {
      String commitId = clone.commitFile("file", content, "Change");
      client.pushRefs("refs/heads/main:refs/heads/topic", List.of());
      assertThat(origin.listRemoteRefs(url)).containsEntry("refs/heads/bangalore/topic", commitId);
    }
    origin.commitFile("file", "third", "Rewrite");
    origin.run("push", "--force", "origin", "main:topic");
    client.fetchRefs(0);

    assertThat(clone.resolveRevision("origin/topic")).isEqualTo(origin.resolveRevision("main"));
  }

  private void checkClient(Client client) throws Exception {
    client.cloneProject(0);
    assertThat(clone.run("for-each-ref").stdout()).isEmpty();
    clone.runInShell("rm -rf .git");
    pushCommits(COMMIT_COUNT);

    client.cloneProject(1);
    assertHistoryLength(1);
    client.fetchRefs(3);
    assertHistoryLength(3);
    client.fetchRefs(Integer.MAX_VALUE);
    assertHistoryLength(COMMIT_COUNT);

    // Commits that the server lacks make the negotiation take several rounds.
    clone.runInShell("for n in $(seq 40); do git commit --quiet --allow-empty -m $n; done");
    pushCommits(1);
    origin.run("tag", "--message=Release", "v1");
    origin.run("push", "origin", "v1");
    client.fetchRefs(0);
    assertHistoryLength(COMMIT_COUNT + 1);
    assertThat(clone.resolveRevision("v1")).isEqualTo(origin.resolveRevision("v1"));

    String commitId = clone.commitFile("file", "change", "Change");
    client.pushRefs("refs/heads/main:refs/heads/topic", List.of("review.create"));
    assertThat(origin.listRemoteRefs(url)).containsEntry("refs/heads/topic", commitId);
    assertThat(origin.run("ls-remote", url, "refs/pull/*").stdout()).contains(commitId);
    client.pushRefs(":refs/heads/topic", List.of());
    assertThat(origin.listRemoteRefs(url)).doesNotContainKey("refs/heads/topic");
  }

  private void pushCommits(int count) {
    for (int index = 0; index < count; index++) {
      origin.commitFile("file", count + "." + index, "Commit");
    }
    origin.run("push", "origin", "main");
  }

  private void assertHistoryLength(int expectedCount) {
    assertThat(clone.run("rev-list", "origin/main").stdout())
        .isEqualTo(origin.run("rev-list", "--max-count=" + expectedCount, "main").stdout());
    clone.run("fsck", "--strict");
  }

  /** Calls libgit2 through pygit2, which scripts/test installs unless Python has it. */
  private final class Libgit2Client implements Client {
    @Override
    public void cloneProject(int depth) {
      runPython("clone_repository('%s', '.', depth=%d)".formatted(url, depth));
    }

    @Override
    public void fetchRefs(int depth) {
      runPython("Repository('.').remotes['origin'].fetch(depth=%d)".formatted(depth));
    }

    @Override
    public void pushRefs(String refspec, List<String> options) {
      runPython(
          "Repository('.').remotes['origin'].push(['%s'], push_options='%s'.split())"
              .formatted(refspec, String.join(" ", options)));
    }

    private void runPython(String call) {
      clone
          .withEnvironment("CALL", call)
          .runInShell(
              "PATH=${XDG_CACHE_HOME:-$HOME/.cache}/legate/pygit2/bin:$PATH;"
                  + " python3 -c \"import pygit2; pygit2.$CALL\"");
    }
  }

  private final class JGitClient implements Client {
    private final String protocolVersion;

    JGitClient(String protocolVersion) {
      this.protocolVersion = protocolVersion;
    }

    @Override
    public void cloneProject(int depth) throws Exception {
      var command = Git.cloneRepository().setURI(url).setDirectory(clone.directory().toFile());
      (depth == 0 ? command : command.setDepth(depth)).call().close();
      clone.run("config", "protocol.version", protocolVersion);
    }

    @Override
    public void fetchRefs(int depth) throws Exception {
      try (Git git = Git.open(clone.directory().toFile())) {
        (depth == 0 ? git.fetch() : git.fetch().setDepth(depth)).call();
      }
    }

    @Override
    public void pushRefs(String refspec, List<String> options) throws Exception {
      try (Git git = Git.open(clone.directory().toFile())) {
        git.push().setRefSpecs(new RefSpec(refspec)).setPushOptions(options).call();
      }
    }
  }
}
