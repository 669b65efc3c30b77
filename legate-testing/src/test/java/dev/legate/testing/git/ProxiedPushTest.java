package dev.legate.testing.git;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.testing.client.PushReport;
import dev.legate.testing.client.RefCommand;
import dev.legate.testing.client.SmartHttpClient;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stock Git behind a proxy that loses responses and delays requests. */
class ProxiedPushTest {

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
  @ValueSource(strings = {"main", "main:frankfurt/new", "HEAD:refs/for/main"})
  void acknowledgesRepeatOfAppliedPush(String refspec) throws IOException {
    try (var proxy = new ResponseDroppingProxy(node.url(), () -> {})) {
      assertThat(pushThrough(proxy, refspec)).contains("To http").doesNotContain("rejected");
      assertThat(proxy.countPushes()).isEqualTo(2);
    }
  }

  @Test
  void reportsRepeatOfAppliedDeletionAsUnknown() throws IOException {
    try (var proxy = new ResponseDroppingProxy(node.url(), () -> {})) {
      assertThat(pushThrough(proxy, ":frankfurt/topic")).contains("(outcome unknown)");
      assertThat(proxy.countPushes()).isEqualTo(2);
    }
    assertThat(git.listRemoteRefs("origin")).doesNotContainKey("refs/heads/frankfurt/topic");
  }

  @Test
  void reportsRepeatOfUnansweredForwardAsUnknown() throws IOException {
    cluster.awaitConvergence();
    cluster.cutLinkOneWay(cluster.primary(), cluster.replica());
    String output;
    try (var proxy = new ResponseDroppingProxy(cluster.replica().node(0).url(), () -> {})) {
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
    try (var proxy = new ResponseDroppingProxy(node.url(), () -> {})) {
      assertThat(pushThrough(proxy, refspec))
          .contains("remote rejected")
          .doesNotContain("outcome unknown");
      git.run("push", node.remoteUrl(cluster.admin(), project), ":frankfurt/topic");

      git.run("push", "origin", "main:frankfurt/other");

      assertThat(proxy.replayFirstPush()).contains("ng refs/heads/frankfurt/topic/nested");
      assertThat(git.listRemoteRefs("origin"))
          .doesNotContainKey("refs/heads/frankfurt/topic/nested");
      assertThat(pushThrough(proxy, refspec)).contains("new branch");
    }
  }

  @Test
  void reportsOrdinaryRefusalAsRefusal() {
    for (int i = 0; i < 2; i++) {
      assertThat(git.tryRun("push", "origin", ":main").stderr())
          .contains("remote rejected", "protected")
          .doesNotContain("outcome unknown");
    }
  }

  @Test
  void delayedCopyDoesNotUndoRevertButNewPushDoes() throws IOException {
    try (var proxy = new ResponseDroppingProxy(node.url(), () -> {})) {
      assertThat(pushThrough(proxy, "main:frankfurt/new")).contains("new branch");
      for (int i = 0; i < 2; i++) {
        git.run("push", "origin", ":frankfurt/new");
        git.run("push", "--dry-run", "origin", "main:frankfurt/new");

        assertThat(proxy.replayFirstPush()).contains("ng refs/heads/frankfurt/new outcome unknown");
        assertThat(git.listRemoteRefs("origin")).doesNotContainKey("refs/heads/frankfurt/new");
        git.run("push", "origin", "main:frankfurt/new");
        assertThat(git.listRemoteRefs("origin")).containsKey("refs/heads/frankfurt/new");
      }
    }
  }

  @Test
  void acknowledgesRepeatOfPushWithTwoOwners() throws IOException {
    cluster.awaitConvergence();
    try (var proxy = new ResponseDroppingProxy(cluster.replica().node(0).url(), () -> {})) {
      git.run("push", formatUrl(proxy), "main", "main:bangalore/topic");

      assertThat(proxy.countPushes()).isEqualTo(2);
    }
  }

  @Test
  void refusesPushWhoseEarlierRunLostItsReply() {
    cluster.awaitConvergence();
    String url = cluster.replica().remoteUrl(user, project);
    cluster.cutLinkOneWay(cluster.primary(), cluster.replica());
    assertThat(git.tryRun("push", url, ":main").stderr()).contains("remote rejected");
    cluster.recoverFromFaults();

    assertThat(git.tryRun("push", url, ":main").stderr())
        .contains("protected")
        .doesNotContain("outcome unknown");
  }

  @Test
  void runsEqualPushesAgainWhileGenerationsWrapAround() {
    // Unlike a URL with credentials, a helper makes Git ask for the advertisement twice.
    git.run(
        "config",
        "credential.helper",
        "!f() { echo username=%s; echo password=%s; }; f".formatted(user.login(), user.token()));
    git.run("remote", "set-url", "origin", node.url() + "/" + project.fullName());

    for (int i = 0; i < 5; i++) {
      assertThat(git.tryRun("push", "origin", "main:frankfurt/topic/nested").stderr())
          .contains("remote rejected");
      git.run("push", "origin", ":frankfurt/topic");
      git.run("push", "origin", "main:frankfurt/topic/nested");
      assertThat(git.listRemoteRefs("origin")).containsKey("refs/heads/frankfurt/topic/nested");
      git.run("push", "origin", ":frankfurt/topic/nested", "main:frankfurt/topic");
    }
  }

  @Test
  void repeatedUploadKeepsLaterRevision() {
    String uploadedId = git.resolveRevision("HEAD");
    int number =
        PushReport.parseReviewNumbers(git.run("push", "origin", "HEAD:refs/for/main").stderr())
            .getFirst();
    git.run("commit", "--amend", "--no-edit", "--date=2020-01-01T00:00:00Z");
    git.run("push", node.remoteUrl(cluster.admin(), project), "HEAD:refs/for/main");

    assertThat(git.run("push", "origin", uploadedId + ":refs/for/main").stderr())
        .contains("stays at revision 2");
    assertThat(git.listRemoteRefs("origin"))
        .containsEntry("refs/pull/%d/head".formatted(number), git.resolveRevision("HEAD"));
  }

  @Test
  void acknowledgesRepeatByGitWithCustomUserAgent() throws IOException {
    git.run("config", "http.userAgent", "build-agent/1.0");
    try (var proxy = new ResponseDroppingProxy(node.url(), () -> {})) {
      assertThat(pushThrough(proxy, "main:frankfurt/new")).contains("new branch");
      assertThat(proxy.countPushes()).isEqualTo(2);
      git.run("push", "origin", ":frankfurt/new");

      proxy.replayFirstPush();
      assertThat(git.listRemoteRefs("origin")).doesNotContainKey("refs/heads/frankfurt/new");
      git.run("push", "origin", "main:frankfurt/new");
      assertThat(git.listRemoteRefs("origin")).containsKey("refs/heads/frankfurt/new");
    }
  }

  @Test
  void delayedCopyHasNoEffectAfterAnyNumberOfRefusals() throws IOException {
    try (var proxy = new ResponseDroppingProxy(node.url(), () -> {})) {
      assertThat(pushThrough(proxy, "main:frankfurt/new")).contains("new branch");
      git.run("push", "origin", ":frankfurt/new");

      for (int i = 0; i < 9; i++) {
        assertThat(git.tryRun("push", "origin", ":main").stderr()).contains("protected");
        proxy.replayFirstPush();
        assertThat(git.listRemoteRefs("origin")).doesNotContainKey("refs/heads/frankfurt/new");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 7, 11})
  void firstDelayedCopyHasNoEffectAfterRefusals(int refusalCount) throws IOException {
    try (var proxy = new ResponseDroppingProxy(node.url(), () -> {})) {
      assertThat(pushThrough(proxy, "main:frankfurt/new")).contains("new branch");
      git.run("push", "origin", ":frankfurt/new");

      for (int i = 0; i < refusalCount; i++) {
        assertThat(git.tryRun("push", "origin", ":main").stderr()).contains("protected");
      }
      for (int i = 0; i < 2; i++) {
        proxy.replayFirstPush();
        assertThat(git.listRemoteRefs("origin")).doesNotContainKey("refs/heads/frankfurt/new");
      }
    }
  }

  @Test
  void acknowledgesOnlyOneOfTwoEqualDeletions() throws IOException {
    SmartHttpClient client = node.smartHttp(user, project);
    List<String> capabilities = client.negotiateAsGit();
    RefCommand deletion =
        new RefCommand(
            "refs/heads/frankfurt/topic",
            ObjectId.fromString(git.resolveRevision("HEAD~")),
            ObjectId.zeroId());

    client.pushAsGit(deletion, new byte[0], capabilities).requireAcknowledged();

    assertThat(client.pushAsGit(deletion, new byte[0], capabilities).isOutcomeUnknown())
        .as("the outcome of the second deletion is unknown")
        .isTrue();
  }

  private String formatUrl(ResponseDroppingProxy proxy) {
    return node.remoteUrl(user, project).replace(node.url().getAuthority(), proxy.getAuthority());
  }

  private String pushThrough(ResponseDroppingProxy proxy, String refspec) {
    return git.tryRun("push", formatUrl(proxy), refspec).stderr();
  }
}
