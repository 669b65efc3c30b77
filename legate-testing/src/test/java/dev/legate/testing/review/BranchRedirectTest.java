package dev.legate.testing.review;

import static dev.legate.testing.review.ReviewFixture.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.legate.cli.client.RestClient;
import dev.legate.testing.client.ProcessResult;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A branch gets a site name during a cut, and its intended name afterwards. */
class BranchRedirectTest {
  private static final String REQUESTED_REF = "refs/heads/topic";
  private static final String ACTUAL_REF = "refs/heads/bangalore/topic";

  private final ReviewFixture fixture;
  private final StockGit git;
  private final RestClient api;

  BranchRedirectTest(@TempDir Path directory) {
    fixture = new ReviewFixture(directory);
    git = fixture.git;
    api = fixture.replica.api(fixture.asha);
  }

  @Test
  void redirectFollowsOnlyFastForwardsAndProtectsAColleaguesBranch() {
    git.run("switch", "--create", "topic");
    git.commitFile("a.txt", "a\n", "First");
    fixture.cluster.cutLinkAndAwaitDetection();
    assertThat(git.tryRun("push", "origin", "topic").isSuccessful()).isFalse();

    assertThat(git.run("push", "-o", "redirect", "origin", "topic").stderr())
        .contains("topic -> bangalore/topic");
    String tipId = git.commitFile("a.txt", "b\n", "Second");
    assertThat(git.tryRun("push", "--atomic", "origin", "topic", "topic:bangalore/topic").stderr())
        .contains("two refs of this push");
    git.run("push", "origin", "topic");
    git.run("commit", "--amend", "--message", "Rewritten");
    assertThat(git.tryRun("push", "--force", "origin", "topic").stderr())
        .contains("only a fast-forward");
    assertThat(git.listRemoteRefs("origin"))
        .containsEntry(ACTUAL_REF, tipId)
        .doesNotContainKey(REQUESTED_REF);
    assertRefused(
        api.send(
            "POST",
            fixture.project.apiPath("/pulls"),
            Map.of("head", "topic", "base", "main", "title", "Topic")),
        422,
        "bangalore/topic");

    git.run(
        "push", fixture.primary.remoteUrl(fixture.ben, fixture.project), "main:" + REQUESTED_REF);
    fixture.cluster.healLink();
    fixture.cluster.awaitConvergence();
    for (String refspec : List.of("+topic", ":topic")) {
      assertThat(git.tryRun("push", "origin", refspec).stderr())
          .contains("rejected", fixture.ben.login());
    }
    git.run("push", "-o", "redirect.dismiss", "origin", "topic");
    git.run("push", "origin", ":topic");
  }

  @Test
  void redirectAppliesBeforeTheCutIsDetected() {
    fixture.cluster.cutLink();

    git.run("push", "-o", "redirect", "origin", "main:topic");

    assertThat(git.listRemoteRefs("origin")).containsKey(ACTUAL_REF);
  }

  @Test
  void redirectAppliesIfTheCutBeginsWhileThePackIsForwarded() {
    byte[] content = new byte[8 << 20];
    new Random(1).nextBytes(content);
    git.commitFile("data.bin", content, "Add data");
    fixture.cluster.awaitConvergence();
    fixture.cluster.setBandwidth(2_000_000);
    String projectId = api.get(fixture.project.apiPath("")).path("id").asText();
    CompletableFuture<ProcessResult> push =
        CompletableFuture.supplyAsync(
            () -> git.run("push", "-o", "redirect", "origin", "main:topic"));
    await()
        .atMost(TestCluster.TIMEOUT)
        .ignoreException(UncheckedIOException.class)
        .until(() -> hasPartialFileAtPrimary(projectId));
    fixture.cluster.cutLink();

    assertThat(push.join().stderr()).contains("-> bangalore/topic");
  }

  @Test
  void settingAppliesDuringACutButNotToProtectedOrOwnedNames() {
    api.put(fixture.project.apiPath("/branches/stable/protection"), Map.of());
    TestProject shared = new TestProject("org-" + fixture.asha.login(), "shared");
    TestUser owner = fixture.cluster.admin();
    RestClient ownerApi = fixture.replica.api(owner);
    ownerApi.post(
        "/api/v3/admin/organizations", Map.of("login", shared.owner(), "admin", owner.login()));
    ownerApi.post("/api/v3/orgs/" + shared.owner() + "/repos", Map.of("name", shared.name()));
    String sharedUrl = fixture.replica.remoteUrl(owner, shared);
    git.run("push", sharedUrl, "main");
    fixture.cluster.cutLinkAndAwaitDetection();
    api.put("/api/legate/v1/user/push-redirect", null);
    ownerApi.put("/api/legate/v1/orgs/" + shared.owner() + "/push-redirect", null);

    assertThat(git.run("push", sharedUrl, "main:frankfurt/x").stderr())
        .contains("-> bangalore/frankfurt/x");
    git.tryRun("push", "origin", "main:topic", "main:stable", "main:bangalore/own");

    assertThat(git.listRemoteRefs("origin"))
        .containsOnlyKeys("HEAD", "refs/heads/main", ACTUAL_REF, "refs/heads/bangalore/own");
  }

  @Test
  void renamingCarriesOpenReviewsOfBothSitesAndTheirVotes() {
    int parent = fixture.openReview(fixture.replica, "topic", "a.txt", "a\n");
    fixture.approveReview(fixture.replica, fixture.ben, parent);
    fixture.cluster.awaitConvergence();
    git.commitFile("b.txt", "b\n", "Child");
    int child =
        fixture
            .push(
                fixture.primary,
                "-o",
                "review.create",
                "-o",
                "review.target=bangalore/topic",
                "HEAD:refs/heads/frankfurt/child")
            .getFirst();
    String path = fixture.project.apiPath("/branches/bangalore/topic/rename");
    assertRefused(api.send("POST", path, Map.of("new_name", "main")), 422, "already exists");

    assertThat(api.post(path, Map.of("new_name", "topic")).path("name").asText())
        .isEqualTo("topic");

    assertThat(git.listRemoteRefs("origin"))
        .containsKey(REQUESTED_REF)
        .doesNotContainKey(ACTUAL_REF);
    assertThat(api.get(fixture.formatPullPath(parent, "")).at("/head/ref").asText())
        .isEqualTo("topic");
    assertThat(api.get(fixture.formatPullPath(child, "")).at("/base/ref").asText())
        .isEqualTo("topic");
    fixture.tryMerge(fixture.replica, parent, Map.of()).requireSuccess();
  }

  @Test
  void appliesEqualPushAgainAfterItsRedirectedBranchIsResetOrDeleted() {
    String firstId = createRedirectedBranch();
    // Ends the generation of the push that created the branch.
    assertThat(git.tryRun("push", "origin", ":main").isSuccessful()).isFalse();
    String secondId = git.commitFile("a.txt", "b\n", "Second");
    git.run("push", "origin", "topic");

    git.run("push", "--force", "origin", firstId + "~:" + ACTUAL_REF);
    git.run("push", "origin", "topic");
    assertThat(git.listRemoteRefs("origin")).containsEntry(ACTUAL_REF, secondId);

    git.run("push", "origin", ":" + ACTUAL_REF);
    git.run("push", "origin", "topic");
    assertThat(git.listRemoteRefs("origin")).containsEntry(REQUESTED_REF, secondId);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void redirectEndsWithItsBranch(boolean isRecreatedBySameUser) {
    String firstId = createRedirectedBranch();
    git.run("push", "origin", ":" + ACTUAL_REF);
    TestUser creator = isRecreatedBySameUser ? fixture.asha : fixture.ben;
    git.run("push", fixture.replica.remoteUrl(creator, fixture.project), "topic:" + ACTUAL_REF);

    String secondId = git.commitFile("a.txt", "b\n", "Second");
    git.run("push", "origin", "topic");

    assertThat(git.listRemoteRefs("origin"))
        .containsEntry(ACTUAL_REF, firstId)
        .containsEntry(REQUESTED_REF, secondId);
  }

  private String createRedirectedBranch() {
    git.run("switch", "--create", "topic");
    String commitId = git.commitFile("a.txt", "a\n", "First");
    fixture.cluster.cutLinkAndAwaitDetection();
    git.run("push", "-o", "redirect", "origin", "topic");
    fixture.cluster.healLink();
    fixture.cluster.awaitConvergence();
    return commitId;
  }

  private boolean hasPartialFileAtPrimary(String projectId) throws IOException {
    for (TestNode node : fixture.primary.nodes()) {
      try (Stream<Path> files = Files.walk(node.dataDirectory())) {
        if (files.anyMatch(
            file -> file.toString().matches(".*/" + projectId + "/[^/]*[.]partial"))) {
          return true;
        }
      }
    }
    return false;
  }
}
