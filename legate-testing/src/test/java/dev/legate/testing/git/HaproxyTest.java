package dev.legate.testing.git;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Stock Git behind the shipped HAProxy configuration. */
class HaproxyTest {
  private final TestCluster cluster = TestCluster.shared();
  private final TestSite site = cluster.primary();
  private final TestUser user = cluster.createUser("jonas");
  private final TestProject project = cluster.createProject(user);
  private final StockGit git;

  @TempDir Path proxyDirectory;

  HaproxyTest(@TempDir Path directory) {
    git = StockGit.init(directory, site.remoteUrl(user, project));
    git.commitFile("file", "First", "Add a file");
  }

  @Test
  void pushesFetchesAndRefuses() throws IOException {
    try (var haproxy =
        new ExampleHaproxy(proxyDirectory, site, node -> node.url().getAuthority())) {
      haproxy.configureRemote(git, user, project);
      git.run("push", "origin", "main");

      assertThat(git.tryRun("push", "origin", ":main").stderr())
          .contains("protected")
          .doesNotContain("outcome unknown");
      String commitId = git.commitFile("file", "Second", "Change the file");
      git.run("push", "origin", "main");
      git.run("fetch", "--refetch", "origin", "main");
      assertThat(git.resolveRevision("FETCH_HEAD")).isEqualTo(commitId);
    }
  }

  @Test
  void repeatByGitDoesNotRecreateDeletedBranch() throws IOException {
    git.run("push", "origin", "main");
    AtomicReference<ExampleHaproxy> running = new AtomicReference<>();
    Runnable beforeRepeat =
        () -> {
          git.run("push", site.remoteUrl(cluster.admin(), project), ":topic");
          running.get().failOver();
        };
    try (var proxy = new ResponseDroppingProxy(site.node(0).url(), beforeRepeat);
        var haproxy = new ExampleHaproxy(proxyDirectory, site, _ -> proxy.getAuthority())) {
      running.set(haproxy);
      haproxy.configureRemote(git, user, project);

      git.run("push", "origin", "main:topic");

      assertThat(proxy.countPushes()).isEqualTo(2);
      assertThat(git.listRemoteRefs("origin")).doesNotContainKey("refs/heads/topic");
    }
  }
}
