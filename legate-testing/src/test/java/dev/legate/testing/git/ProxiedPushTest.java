package dev.legate.testing.git;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stock Git behind a proxy that does not tell which requests start a client's connection. */
class ProxiedPushTest {
  private static final String FORWARDED_FOR = "X-Forwarded-For: 127.0.0.1";

  private final TestCluster cluster = TestCluster.shared();
  private final TestUser user = cluster.createUser("jonas");
  private final TestProject project = cluster.createProject(user);
  private final TestNode node = cluster.primary().node(0);
  private final StockGit git;

  ProxiedPushTest(@TempDir Path directory) {
    git = StockGit.init(directory, node.remoteUrl(user, project));
    git.commitFile("file", "First", "Add a file");
    git.run("push", "origin", "main", "main:frankfurt/topic");
    git.commitFile("file", "Second", "Change the file\n\nChange-Id: I" + "1".repeat(40));
  }

  @ParameterizedTest
  @ValueSource(strings = {"main", ":frankfurt/topic"})
  void reportsRepeatOfAppliedPushAsUnknown(String refspec) throws IOException {
    try (var proxy = new ResponseDroppingProxy(node.url(), () -> {}, FORWARDED_FOR)) {
      assertThat(pushThrough(proxy, refspec)).contains("outcome unknown");
      assertThat(proxy.countPushes()).isEqualTo(2);
    }
  }

  @Test
  void reportsRepeatOfUnansweredForwardAsUnknown() throws IOException {
    cluster.awaitConvergence();
    cluster.cutLinkOneWay(cluster.primary(), cluster.replica());
    String output;
    try (var proxy =
        new ResponseDroppingProxy(cluster.replica().node(0).url(), () -> {}, FORWARDED_FOR)) {
      output = pushThrough(proxy, "main");
    } finally {
      cluster.healLink();
    }

    // On a slow machine the cut is detected first, and both copies are refused.
    if (git.resolveRevision("HEAD").equals(git.listRemoteRefs("origin").get("refs/heads/main"))) {
      assertThat(output).contains("outcome unknown");
    }
    assertThat(output).contains("remote rejected");
  }

  @Test
  void refusalHoldsForDelayedCopyButNotForNewPush() throws IOException {
    String refspec = "main:frankfurt/topic/nested";
    try (var proxy = new ResponseDroppingProxy(node.url(), () -> {}, FORWARDED_FOR)) {
      assertThat(pushThrough(proxy, refspec))
          .contains("remote rejected")
          .doesNotContain("outcome unknown");
      git.run("push", node.remoteUrl(cluster.admin(), project), ":frankfurt/topic");

      assertThat(proxy.replayFirstPush()).contains("ng refs/heads/frankfurt/topic/nested");
      assertThat(git.listRemoteRefs("origin"))
          .doesNotContainKey("refs/heads/frankfurt/topic/nested");
      assertThat(pushThrough(proxy, refspec)).contains("new branch");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {FORWARDED_FOR, "Connection: close"})
  void reportsOrdinaryRefusalAsRefusal(String header) {
    for (int i = 0; i < 2; i++) {
      assertThat(git.tryRun("-c", "http.extraHeader=" + header, "push", "origin", ":main").stderr())
          .contains("remote rejected", "protected")
          .doesNotContain("outcome unknown");
    }
  }

  private String pushThrough(ResponseDroppingProxy proxy, String refspec) {
    return git.tryRun(
            "push",
            node.remoteUrl(user, project).replace(node.url().getAuthority(), proxy.getAuthority()),
            refspec)
        .stderr();
  }
}
