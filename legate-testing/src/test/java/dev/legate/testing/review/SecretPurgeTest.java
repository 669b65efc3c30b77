package dev.legate.testing.review;

import static dev.legate.testing.review.ReviewFixture.assertRefused;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.legate.cli.client.RestClient;
import dev.legate.cli.client.RestResponse;
import dev.legate.cluster.concurrent.Parallel;
import dev.legate.testing.catalog.WebhookReceiver;
import dev.legate.testing.client.ProcessResult;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.client.WebSession;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestSite;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecretPurgeTest {
  private static final String SECRET = "leakedvalue123";

  private final Path directory;
  private final ReviewFixture fixture;
  private final String purgesPath;

  SecretPurgeTest(@TempDir Path directory) {
    this.directory = directory;
    fixture = new ReviewFixture(directory.resolve("work"));
    purgesPath = fixture.project.legateApiPath("/purges");
  }

  @Test
  void purgeDuringACutRemovesTheSecretFromEveryNodeAndKeepsItsReviewsUsable() {
    int number = fixture.openReview(fixture.replica, "leak", "app.txt", SECRET + "\n");
    String leakId = fixture.git.resolveRevision("HEAD");
    String blobId = fixture.git.resolveRevision("HEAD:app.txt");
    fixture.commentOnLine(fixture.replica, number, 1, "Remove this");
    fixture.approveReview(fixture.replica, fixture.ben, number);
    assertRefused(tryPurge(fixture.replica, blobId), 409, "refs/heads/bangalore/leak");
    assertRefused(tryPurge(fixture.replica, "1".repeat(40)), 422, "not a blob or a commit");
    assertThat(
            fixture
                .replica
                .api(fixture.ben)
                .send("PUT", purgesPath + "/" + blobId, Map.of())
                .status())
        .isEqualTo(403);
    String childId = fixture.git.commitFile("other.txt", "text", "Build on the leak");
    fixture.git.run("reset", "--hard", "main");
    fixture.git.commitFile("app.txt", "clean\n", "Change without the secret");
    fixture.push(fixture.replica, "HEAD");
    fixture.cluster.awaitConvergence();
    assertThat(readPages(fixture.replica, number, leakId)).contains(SECRET);
    assertFetchable(true, leakId, blobId);

    fixture.cluster.cutLinkAndAwaitDetection();
    assertThat(
            tryPurge(fixture.primary, blobId)
                .requireSuccess()
                .json()
                .at("/sites/bangalore")
                .asText())
        .isEqualTo("unreachable");
    int lateNumber = fixture.push(fixture.replica, childId + ":refs/for/main").getFirst();
    fixture.cluster.healLink();
    fixture.cluster.awaitConvergence();
    await()
        .atMost(TestCluster.TIMEOUT)
        .untilAsserted(() ->
            assertThat(
                    ReviewFixture.listValues(
                        fixture.primary.api(fixture.asha).get(purgesPath).at("/0/sites"), ""))
                .containsExactly("removed", "removed"));

    assertFetchable(false, leakId, blobId);
    for (TestSite site : fixture.cluster.sites()) {
      for (int review : List.of(number, lateNumber)) {
        assertThat(readPages(site, review, leakId))
            .contains("purged revision")
            .doesNotContain(SECRET);
      }
      assertThat(site.api(fixture.asha).get(fixture.project.legateApiPath("/audit-log")).toString())
          .contains("purge.set", blobId);
    }
    assertThat(fixture.getReview(lateNumber, "").path("state").asText()).isEqualTo("closed");
    fixture.approveReview(fixture.replica, fixture.ben, number);
    fixture.tryMerge(fixture.replica, number, Map.of()).requireSuccess();

    String refspec = childId + ":refs/heads/bangalore/again";
    assertThat(fixture.tryPush(fixture.replica, refspec).stderr()).contains("has purged");
    fixture.primary.api(fixture.asha).delete(purgesPath + "/" + blobId);
    fixture.cluster.awaitConvergence();
    fixture.push(fixture.replica, refspec);
  }

  @Test
  void purgeCompletesInAProjectThatWasArchivedInTheSameCut() {
    int number = fixture.openReview(fixture.replica, "leak", "app.txt", SECRET + "\n");
    String leakId = fixture.git.resolveRevision("HEAD");
    String blobId = fixture.git.resolveRevision("HEAD:app.txt");
    fixture.push(fixture.replica, ":refs/heads/bangalore/leak");
    fixture.cluster.awaitConvergence();
    var api = fixture.primary.api(fixture.asha);
    String projectPath = fixture.project.apiPath("");

    fixture.cluster.cutLinkAndAwaitDetection();
    tryPurge(fixture.primary, blobId).requireSuccess();
    api.send("PATCH", projectPath, Map.of("archived", true)).requireSuccess();
    fixture.cluster.healLink();

    await("purge states")
        .atMost(TestCluster.TIMEOUT)
        .untilAsserted(() ->
            assertThat(ReviewFixture.listValues(api.get(purgesPath).at("/0/sites"), ""))
                .containsExactly("removed", "removed"));
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(() -> api.get(projectPath).path("archived").asBoolean());
    assertFetchable(false, leakId, blobId);

    api.send("PATCH", projectPath, Map.of("archived", false)).requireSuccess();
    fixture.cluster.awaitConvergence();
    for (TestSite site : fixture.cluster.sites()) {
      assertThat(readPages(site, number, leakId))
          .contains("purged revision")
          .doesNotContain(SECRET);
    }
  }

  @Test
  void noFileOfAnyNodeHasTheSecretOnceItIsReportedAsRemoved() throws IOException {
    // Deflate stores random bytes unchanged. The sizes select a table file and a blob file.
    Map<String, byte[]> contentsById = new HashMap<>();
    for (int size : List.of(200, 40_000)) {
      byte[] content = new byte[size];
      new Random(size + 1).nextBytes(content);
      fixture.git.commitFile("key", content, "Leak");
      fixture.push(fixture.primary, "HEAD:refs/heads/frankfurt/leak");
      contentsById.put(fixture.git.resolveRevision("HEAD:key"), content);
      assertThat(listFilesWith(content)).isNotEmpty();
    }
    fixture.push(fixture.primary, ":refs/heads/frankfurt/leak");
    fixture.cluster.awaitConvergence();

    contentsById.keySet().forEach(id -> tryPurge(fixture.primary, id).requireSuccess());
    await()
        .atMost(TestCluster.TIMEOUT)
        .untilAsserted(() ->
            assertThat(fixture.primary.api(fixture.asha).get(purgesPath))
                .hasSize(2)
                .flatMap(purge -> ReviewFixture.listValues(purge.get("sites"), ""))
                .containsOnly("removed"));

    for (byte[] content : contentsById.values()) {
      assertThat(listFilesWith(content)).isEmpty();
    }
    fixture.git.run("reset", "--hard", "HEAD~2");
    fixture.git.commitFile("clean.txt", "text", "Continue after the log was erased");
    fixture.push(fixture.primary, "HEAD:refs/heads/frankfurt/clean");
  }

  @Test
  void fileWriteCannotBringAPurgedObjectBack() {
    fixture.git.commitFile("leak.txt", SECRET, "Leak");
    fixture.push(fixture.primary, "HEAD:refs/heads/frankfurt/leak");
    fixture.push(fixture.primary, "+HEAD~1:refs/heads/frankfurt/leak");
    purgeAndWait(fixture.git.resolveRevision("HEAD:leak.txt"));

    String content = Base64.getEncoder().encodeToString(SECRET.getBytes(UTF_8));
    RestResponse response =
        fixture
            .primary
            .api(fixture.asha)
            .send(
                "PUT",
                fixture.project.apiPath("/contents/again.txt"),
                Map.of("message", "Again", "content", content, "branch", "frankfurt/leak"));

    assertRefused(response, 403, "has purged");
  }

  @Test
  void reviewsOfACommitAreListedAfterAnotherReviewsBaseWasPurged() {
    String cleanId = fixture.git.resolveRevision("HEAD");
    fixture.git.commitFile("leak.txt", SECRET, "Leak");
    fixture.push(fixture.primary, "HEAD:refs/heads/frankfurt/target");
    fixture.git.commitFile("other.txt", "text", "Build on the leak");
    fixture.push(fixture.primary, "HEAD:refs/heads/frankfurt/source");
    var api = fixture.primary.api(fixture.asha);
    api.post(
        fixture.project.apiPath("/pulls"),
        Map.of("title", "Change", "head", "frankfurt/source", "base", "frankfurt/target"));
    fixture.push(fixture.primary, ":refs/heads/frankfurt/source");
    fixture.push(fixture.primary, "+" + cleanId + ":refs/heads/frankfurt/target");
    purgeAndWait(fixture.git.resolveRevision("HEAD:leak.txt"));
    fixture.git.run("reset", "--hard", cleanId);
    String newId = fixture.git.commitFile("new.txt", "text", "Unrelated");
    fixture.push(fixture.primary, "HEAD:refs/heads/frankfurt/new");

    assertThat(api.get(fixture.project.apiPath("/commits/" + newId + "/pulls"))).isEmpty();
  }

  @Test
  void noSiteServesAPurgedObjectThatALatePushKeepsReachable() {
    String commitId = fixture.git.commitFile("leak.txt", SECRET, "Message " + SECRET);
    String blobId = fixture.git.resolveRevision("HEAD:leak.txt");
    fixture.push(fixture.primary, "HEAD:refs/heads/frankfurt/leak");
    fixture.push(fixture.primary, ":refs/heads/frankfurt/leak");
    fixture.cluster.awaitConvergence();
    List<String> apiSuffixes =
        List.of(
            "/git/blobs/" + blobId,
            "/contents/leak.txt?ref=bangalore/late",
            "/commits/bangalore/late",
            "/compare/main...bangalore/late");
    fixture.cluster.cutLinkAndAwaitDetection();
    fixture.push(fixture.replica, "HEAD:refs/heads/bangalore/late");
    fixture.push(fixture.replica, "HEAD:refs/heads/bangalore/later");
    // These requests also fill the caches of diffs and fetches.
    apiSuffixes.forEach(
        suffix -> fixture.replica.api(fixture.ben).get(fixture.project.apiPath(suffix)));
    assertThat(tryFetch(fixture.replica, "before", commitId).isSuccessful()).isTrue();

    tryPurge(fixture.primary, blobId).requireSuccess();
    fixture.cluster.healLink();
    fixture.cluster.awaitConvergence();

    for (TestSite site : fixture.cluster.sites()) {
      for (String suffix : apiSuffixes) {
        assertRefused(
            site.api(fixture.ben).send("GET", fixture.project.apiPath(suffix), null),
            404,
            "purged");
      }
      WebSession session = WebSession.signIn(site.url(), fixture.ben.token());
      for (String view : List.of("blob", "raw", "blame")) {
        String path = "/%s/%s/%s/leak.txt".formatted(fixture.project.fullName(), view, commitId);
        assertThat(session.get(path).body()).as(view).contains("purged").doesNotContain(SECRET);
      }
      assertThat(tryFetch(site, site.name(), commitId).stderr()).contains("purged");
      assertThat(site.api(fixture.asha).get(purgesPath).at("/0/sites/" + site.name()).asText())
          .isEqualTo("pending");
    }
    assertRefused(tryPurge(fixture.replica, blobId), 409, "refs/heads/bangalore/late");
  }

  @Test
  void lateBranchWithAPurgedBlobIsWithheldUntilItIsReplaced() {
    fixture.git.commitFile("leak.txt", SECRET, "Leak");
    String blobId = fixture.git.resolveRevision("HEAD:leak.txt");
    fixture.push(fixture.primary, "HEAD:refs/heads/frankfurt/leak");
    fixture.push(fixture.primary, ":refs/heads/frankfurt/leak");
    fixture.cluster.awaitConvergence();
    fixture.cluster.cutLinkAndAwaitDetection();
    String lateId = fixture.git.commitFile("work.txt", "text", "Build on the leak");
    fixture.push(fixture.replica, "HEAD:refs/heads/bangalore/late");
    fixture.push(fixture.replica, "HEAD:refs/heads/bangalore/target");
    fixture.git.run("switch", "--detach", "HEAD~2");
    fixture.git.commitFile("clean.txt", "text", "Propose a clean change");
    int cleanNumber = fixture.push(fixture.replica, "HEAD:refs/for/bangalore/target").getFirst();
    fixture.git.run("switch", "-");
    tryPurge(fixture.primary, blobId).requireSuccess();
    fixture.cluster.healLink();
    fixture.cluster.awaitConvergence();

    for (TestSite site : fixture.cluster.sites()) {
      String url = site.remoteUrl(fixture.ben, fixture.project);
      for (String version : List.of("0", "2")) {
        Path mirror = directory.resolve(site.name() + version);
        ProcessResult clone =
            fixture.git.run(
                "-c", "protocol.version=" + version, "clone", "--mirror", url, mirror.toString());
        assertThat(clone.stderr()).contains("refs/heads/bangalore/late is withheld", blobId);
        assertThat(StockGit.inDirectory(mirror).run("show-ref").stdout())
            .contains("refs/heads/main")
            .doesNotContain("bangalore/late");
      }
      assertThat(fixture.git.tryRun("fetch", url, "bangalore/late").stderr())
          .contains("is withheld", lateId, blobId);
      RestClient api = site.api(fixture.asha);
      api.get(fixture.project.apiPath("/git/commits/" + lateId));
      assertThat(api.get(fixture.formatReviewPath(cleanNumber, "")).path("blockers").toString())
          .contains("has purged");
      String exportPath = directory.resolve("export").toString();
      ProcessResult export =
          site.runCli(fixture.asha, "project", "export", fixture.project.fullName(), exportPath);
      assertThat(export.stderr()).contains("is withheld");
      assertThat(export.exitCode()).isNotZero();
      for (String format : List.of("/tarball/", "/zipball/")) {
        assertRefused(
            api.send("GET", fixture.project.apiPath(format + lateId), null), 404, "purged");
      }
      Map<String, String> ref = Map.of("ref", "refs/tags/" + site.name(), "sha", lateId);
      assertRefused(api.send("POST", fixture.project.apiPath("/git/refs"), ref), 403, "purged");
    }
    assertThat(fixture.tryPush(fixture.replica, "HEAD:refs/heads/bangalore/copy").stderr())
        .contains("[remote rejected]", "has purged");
    fixture.git.run("rm", "leak.txt");
    fixture.git.commitFile("more.txt", "text", "Keep the leak in the history");
    assertThat(fixture.tryPush(fixture.replica, "HEAD:refs/heads/bangalore/late").stderr())
        .contains("[remote rejected]", "has purged", "refs/heads/bangalore/late is withheld");

    fixture.git.run("reset", "--hard", "HEAD~3");
    String cleanId = fixture.git.commitFile("work.txt", "text", "Work without the leak");
    String replicaUrl = fixture.replica.remoteUrl(fixture.ben, fixture.project);
    assertThat(fixture.git.tryRun("push", replicaUrl, "HEAD:refs/heads/bangalore/late").stderr())
        .contains("non-fast-forward");
    fixture.push(fixture.replica, "+HEAD:refs/heads/bangalore/late");
    assertThat(fixture.git.listRemoteRefs(replicaUrl))
        .containsEntry("refs/heads/bangalore/late", cleanId);
    fixture.push(fixture.replica, ":refs/heads/bangalore/target");
    fixture.cluster.awaitConvergence();
    purgeAndWait(blobId);
  }

  @Test
  void branchesWithAPurgedCommitCanStillBeRewrittenAndDeleted() {
    String commitId = fixture.git.commitFile("file.txt", "text", "Message " + SECRET);
    fixture.push(fixture.primary, "HEAD:refs/heads/frankfurt/leak");
    fixture.push(fixture.primary, ":refs/heads/frankfurt/leak");
    fixture.cluster.awaitConvergence();
    fixture.cluster.cutLinkAndAwaitDetection();
    for (String branch : List.of("rewritten", "deleted", "deleted-by-api")) {
      fixture.push(fixture.replica, "HEAD:refs/heads/bangalore/" + branch);
    }
    tryPurge(fixture.primary, commitId).requireSuccess();
    fixture.cluster.healLink();
    fixture.cluster.awaitConvergence();
    var api = fixture.replica.api(fixture.asha);
    assertRefused(
        api.send("GET", fixture.project.apiPath("/git/commits/" + commitId), null), 404, "purged");

    fixture.git.run("commit", "--amend", "--message=Clean");
    fixture.push(fixture.replica, "+HEAD:refs/heads/bangalore/rewritten");
    fixture.push(fixture.replica, ":refs/heads/bangalore/deleted");
    api.delete(fixture.project.apiPath("/git/refs/heads/bangalore/deleted-by-api"));

    fixture.cluster.awaitConvergence();
    purgeAndWait(commitId);
  }

  @Test
  void repeatsOfAPurgeSucceedWhileItsObjectIsPruned() {
    List<String> commitIds = new ArrayList<>();
    for (int index = 0; index < 4; index++) {
      commitIds.add(fixture.git.commitFile("file.txt", "text " + index, "Leak"));
      fixture.push(fixture.primary, "HEAD:refs/heads/frankfurt/leak");
      fixture.push(fixture.primary, ":refs/heads/frankfurt/leak");
      fixture.git.run("reset", "--hard", "HEAD~");
    }
    fixture.cluster.awaitConvergence();
    // Without calls to the replica, a request spends more of its time on the check of the object.
    fixture.cluster.cutLinkAndAwaitDetection();

    for (String commitId : commitIds) {
      tryPurge(fixture.primary, commitId).requireSuccess();
      Parallel.runAll(
          Collections.nCopies(16, commitId),
          id ->
              await()
                  .pollInterval(Duration.ofMillis(1))
                  .atMost(TestCluster.TIMEOUT)
                  .until(
                      () -> tryPurge(fixture.primary, id).requireSuccess().json(),
                      purge -> purge.at("/sites/frankfurt").asText().equals("removed")));
    }
  }

  @Test
  void webhookPayloadsLoseThePurgedDiffAndMessageOnEveryDisk() throws IOException {
    String secret = UUID.randomUUID().toString();
    var api = fixture.primary.api(fixture.asha);
    try (WebhookReceiver receiver = new WebhookReceiver()) {
      Map<String, ?> hook =
          Map.of("config", Map.of("url", receiver.getUrl()), "events", List.of("*"));
      String hookPath =
          fixture.project.apiPath(
              "/hooks/" + api.post(fixture.project.apiPath("/hooks"), hook).path("id"));
      fixture.git.commitFile("app.txt", "line " + secret + "\n", "Change");
      int number = fixture.push(fixture.primary, "HEAD:refs/for/main").getFirst();
      String blobId = fixture.git.resolveRevision("HEAD:app.txt");
      fixture.commentOnLine(fixture.primary, number, 1, "Remove this");
      receiver.awaitBodyContaining("line " + secret);
      fixture.git.run("reset", "--hard", "main");
      String commitId = fixture.git.commitFile("file.txt", "text", "Message " + secret);
      fixture.push(fixture.primary, "HEAD:refs/heads/frankfurt/leak");
      receiver.awaitBodyContaining("Message " + secret);
      fixture.push(fixture.primary, ":refs/heads/frankfurt/leak");
      fixture.cluster.awaitConvergence();
      assertThat(listFilesWith(secret.getBytes(UTF_8))).isNotEmpty();

      // The commit comes first, because the purge of the blob drops it too.
      tryPurge(fixture.primary, commitId).requireSuccess();
      tryPurge(fixture.primary, blobId).requireSuccess();

      StringBuilder payloads = new StringBuilder();
      api.get(hookPath + "/deliveries")
          .forEach(delivery ->
              payloads.append(api.get(hookPath + "/deliveries/" + delivery.path("id"))));
      assertThat(payloads).contains("Remove this", commitId).doesNotContain(secret);
      await()
          .atMost(TestCluster.TIMEOUT)
          .untilAsserted(() ->
              assertThat(api.get(purgesPath))
                  .flatMap(purge -> ReviewFixture.listValues(purge.get("sites"), ""))
                  .containsOnly("removed"));
      assertThat(listFilesWith(secret.getBytes(UTF_8))).isEmpty();
    }
  }

  private ProcessResult tryFetch(TestSite site, String directoryName, String objectId) {
    String url = site.node(0).remoteUrl(fixture.ben, fixture.project);
    return StockGit.init(directory.resolve(directoryName), url).tryRun("fetch", "origin", objectId);
  }

  private List<Path> listFilesWith(byte[] content) throws IOException {
    List<Path> matches = new ArrayList<>();
    for (TestNode node : fixture.cluster.nodes()) {
      matches.addAll(node.listFilesWith(content));
    }
    return matches;
  }

  private void purgeAndWait(String objectId) {
    tryPurge(fixture.primary, objectId).requireSuccess();
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(
            () ->
                fixture.primary.api(fixture.asha).get(purgesPath).at("/0/sites/frankfurt").asText(),
            "removed"::equals);
  }

  private RestResponse tryPurge(TestSite site, String objectId) {
    return site.api(fixture.asha).send("PUT", purgesPath + "/" + objectId, Map.of());
  }

  private void assertFetchable(boolean expected, String... objectIds) {
    for (TestNode node : fixture.cluster.nodes()) {
      String url = node.remoteUrl(fixture.ben, fixture.project);
      StockGit mirror = StockGit.init(directory.resolve(node.name() + expected), url);
      for (String id : objectIds) {
        assertThat(mirror.tryRun("fetch", "origin", id).isSuccessful()).isEqualTo(expected);
      }
      mirror.run("fetch", "origin", "refs/*:refs/all/*");
      assertThat(mirror.run("log", "--all", "--patch").stdout().contains(SECRET))
          .isEqualTo(expected);
    }
  }

  /** Returns the text of the pages and resources that show a review's code. */
  private String readPages(TestSite site, int number, String commitId) {
    StringBuilder text = new StringBuilder();
    WebSession session = WebSession.signIn(site.url(), fixture.ben.token());
    String projectPath = "/" + fixture.project.fullName();
    for (String suffix : List.of("", "/files", "/files?to=1", "/files?from=1", "/commits")) {
      HttpResponse<String> page = session.get(projectPath + "/pull/" + number + suffix);
      assertThat(page.statusCode()).as(suffix).isEqualTo(200);
      text.append(page.body());
    }
    for (String suffix : List.of("", "/files", "/commits", "/comments", "/reviews")) {
      text.append(site.api(fixture.ben).get(fixture.formatPullPath(number, suffix)));
    }
    for (String suffix : List.of("", "/revisions", "/threads")) {
      text.append(site.api(fixture.ben).get(fixture.formatReviewPath(number, suffix)));
    }
    return text.append(session.get(projectPath + "/commit/" + commitId).body()).toString();
  }
}
