package dev.legate.testing.git;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.testing.client.ProcessResult;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Stock Git pushes at the replica. */
class PushTest {
  private static final String BRANCH = "refs/heads/bangalore/work";

  private final TestCluster cluster = TestCluster.shared();
  private final TestUser user = cluster.createUser("asha");
  private final TestProject project = cluster.createProject(user);
  private final String replicaUrl = cluster.replica().remoteUrl(user, project);
  private final String primaryUrl = cluster.primary().remoteUrl(user, project);

  @TempDir private Path directory;
  private StockGit git;
  private String rootId;

  @BeforeEach
  void pushMain() {
    git = StockGit.init(directory.resolve("work"), replicaUrl);
    rootId = git.commitFile("README.md", "Hello", "Add a README");
    assertThat(git.run("push", "origin", "main").stderr()).contains("forwarded to frankfurt");
  }

  @Test
  void printsWhyTheHeadOfAPushIsRefused() throws IOException {
    Files.write(
        git.directory().resolve(".git/packed-refs"),
        IntStream.range(1000, 1500).mapToObj(index -> rootId + " refs/tags/" + index).toList());

    ProcessResult result =
        git.tryRun("push", "origin", "refs/tags/*:refs/tags/%s*".formatted("x/".repeat(20_000)));

    assertThat(result.exitCode()).isNotZero();
    assertThat(result.stderr())
        .contains("are limited to 16 MiB")
        .doesNotContain("unexpected disconnect");
  }

  @Test
  void createsForcesAndDeletesABranch() {
    String firstId = git.commitFile("a", "1", "First");
    assertThat(git.run("push", "origin", "HEAD:" + BRANCH).stderr()).doesNotContain("forwarded");
    git.run("reset", "--hard", rootId);
    String secondId = git.commitFile("a", "2", "Second");

    assertThat(
            git.tryRun(
                    "push",
                    "--force-with-lease=" + BRANCH + ":" + rootId,
                    "origin",
                    "HEAD:" + BRANCH)
                .stderr())
        .contains("stale info");
    git.run("push", "--force-with-lease=" + BRANCH + ":" + firstId, "origin", "HEAD:" + BRANCH);

    for (TestNode node : cluster.replica().nodes()) {
      assertThat(git.listRemoteRefs(node.remoteUrl(user, project))).containsEntry(BRANCH, secondId);
    }
    git.run("push", "origin", "--delete", BRANCH);
    assertThat(listConvergedRefs()).doesNotContainKey(BRANCH);
  }

  @Test
  void receivesOnlyNewObjectsFromAClientThatIsBehindTheDefaultBranch() {
    git.commitFile("a", "1", "First");
    git.run("push", "origin", "main");
    StockGit colleague = StockGit.clone(directory.resolve("colleague"), replicaUrl);
    git.commitFile("a", "2", "Second");
    git.run("push", "origin", "main");

    colleague.commitFile("b", "3", "Third");

    assertThat(colleague.run("push", "--progress", "origin", "HEAD:" + BRANCH).stderr())
        .as("one commit, one tree and one blob")
        .contains("Total 3 ");
  }

  @Test
  void splitsAPushByOwner() {
    String commitId = git.commitFile("a", "1", "First");
    git.run("tag", "--annotate", "--message", "Release", "v1");
    git.run("notes", "add", "--message", "Tested");

    git.run("push", "origin", "HEAD:" + BRANCH, "v1", "refs/notes/commits");

    assertThat(listConvergedRefs())
        .containsEntry(BRANCH, commitId)
        .containsEntry("refs/tags/v1^{}", commitId)
        .containsKey("refs/notes/commits");
  }

  @Test
  void answersEachRefUnlessThePushIsAtomic() {
    git.run("commit", "--amend", "--message", "Rewrite");
    git.run("tag", "v1");

    assertThat(git.tryRun("push", "--atomic", "origin", "+main", "v1").stderr())
        .contains("cannot be force-pushed");
    assertThat(listConvergedRefs()).doesNotContainKey("refs/tags/v1");

    assertThat(git.tryRun("push", "origin", "+main", "v1", "HEAD:refs/pull/1/head").stderr())
        .contains("cannot be force-pushed", "[new tag]", "review refs are read-only");
    assertThat(listConvergedRefs())
        .containsKey("refs/tags/v1")
        .containsEntry("refs/heads/main", rootId);
  }

  @Test
  void acceptsAPushFromAShallowCloneOnlyIfTheProjectHasItsHistory() {
    git.commitFile("a", "1", "First");
    git.run("push", "origin", "main");
    StockGit shallow = StockGit.inDirectory(directory.resolve("shallow"));
    shallow.run("clone", "--depth=1", replicaUrl, ".");
    String commitId = shallow.commitFile("a", "2", "Second");
    String emptyUrl = cluster.replica().remoteUrl(user, cluster.createProject(user));

    shallow.run(
        "-c", "push.negotiate=true", "push", "--push-option=ci.skip", "origin", "HEAD:" + BRANCH);

    assertThat(listConvergedRefs()).containsEntry(BRANCH, commitId);
    assertThat(shallow.tryRun("push", emptyUrl, "HEAD:" + BRANCH).stderr())
        .contains("remote rejected", rootId);
    assertThat(shallow.listRemoteRefs(emptyUrl)).isEmpty();
  }

  @Test
  void deliversAChunkedPushToThePrimary() {
    byte[] content = new byte[6 << 20];
    new Random(1).nextBytes(content);
    git.commitFile("large.bin", content, "Add a file above http.postBuffer");

    git.run("push", "origin", "HEAD:" + BRANCH);

    cluster.awaitConvergence();
    StockGit clone = StockGit.clone(directory.resolve("clone"), primaryUrl);
    clone.run("checkout", "bangalore/work");
    clone.run("fsck", "--strict");
    assertThat(clone.directory().resolve("large.bin")).hasBinaryContent(content);
  }

  @Test
  void refusesUsersWithoutWritePermission() {
    TestUser reader = cluster.createUser("reader");
    String readerUrl = cluster.primary().node(0).remoteUrl(reader, project);

    assertThat(
            git.tryRun(
                    "push",
                    cluster.replica().remoteUrl(new TestUser(user.login(), "wrong"), project),
                    "HEAD:x")
                .stderr())
        .contains("Authentication failed");
    assertThat(git.tryRun("push", readerUrl, "HEAD:x").stderr()).contains("not found");
    cluster
        .primary()
        .node(0)
        .api(user)
        .put(project.apiPath("/collaborators/" + reader.login()), Map.of("permission", "pull"));
    assertThat(git.tryRun("push", readerUrl, "HEAD:x").stderr())
        .containsIgnoringCase("needs write permission");
  }

  private Map<String, String> listConvergedRefs() {
    cluster.awaitConvergence();
    Map<String, String> refs = git.listRemoteRefs(replicaUrl);
    assertThat(git.listRemoteRefs(primaryUrl)).isEqualTo(refs);
    return refs;
  }
}
