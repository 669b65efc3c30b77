package dev.legate.testing.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.client.RestResponse;
import dev.legate.testing.catalog.WebhookReceiver.Received;
import dev.legate.testing.client.ProcessResult;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.client.WebSession;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectInserter;
import org.eclipse.jgit.lib.Repository;
import org.eclipse.jgit.lib.RepositoryBuilder;
import org.eclipse.jgit.lib.TreeFormatter;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.kohsuke.github.GHEventPayload;

class WebhookTest {
  private static final String SECRET = "webhook-secret";

  private final TestCluster cluster = TestCluster.shared();
  private final TestUser owner = cluster.createUser("owner");
  private final TestProject project = cluster.createProject(owner);
  private final RestClient replica = cluster.replica().api(owner);
  private WebhookReceiver receiver;
  private StockGit git;

  @BeforeEach
  void pushMain(@TempDir Path directory) throws IOException {
    receiver = new WebhookReceiver();
    git = StockGit.init(directory, cluster.replica().remoteUrl(owner, project));
    git.commitFile("README.md", "readme", "Add readme");
    git.run("push", "origin", "main");
  }

  @AfterEach
  void stopReceiver() {
    receiver.close();
  }

  @Test
  void firesAtEachSiteWhenThatSiteHasAppliedTheRecord(@TempDir Path buildDirectory)
      throws Exception {
    try (WebhookReceiver primaryReceiver = new WebhookReceiver()) {
      createHook(cluster.primary().api(owner), primaryReceiver, "push");
      cluster.cutLinkAndAwaitDetection();
      createHook(replica, receiver, "*");
      String commitId = git.commitFile("src/naïve.txt", "text", "Add a file");
      git.run("push", "-o", "review.create", "origin", "HEAD:refs/heads/bangalore/fix");

      List<Received> deliveries = receiver.awaitDeliveries(200, 3);
      assertThat(deliveries)
          .map(Received::getEvent)
          .containsExactly("create", "push", "pull_request");
      GHEventPayload.Push push = deliveries.get(1).parseAs(GHEventPayload.Push.class);
      assertThat(push.getHead()).isEqualTo(commitId);
      assertThat(push.getCommits())
          .singleElement()
          .satisfies(commit -> assertThat(commit.getAdded()).containsExactly("src/naïve.txt"));
      assertThat(push.getRepository().getHtmlUrl())
          .hasToString(cluster.replica().url() + "/" + project.fullName());
      assertThat(
              deliveries
                  .get(2)
                  .parseAs(GHEventPayload.PullRequest.class)
                  .getPullRequest()
                  .getHead()
                  .getSha())
          .isEqualTo(commitId);
      assertThat(deliveries.get(1).headers().getFirst("X-Hub-Signature-256"))
          .isEqualTo(computeSignature(deliveries.get(1).body()));
      assertThat(primaryReceiver.awaitDeliveries(200, 0)).isEmpty();

      // As a CI server does, fetch the commit from the URL in the payload before answering.
      StockGit build = StockGit.init(buildDirectory, "unused");
      CompletableFuture<ProcessResult> firstFetch = new CompletableFuture<>();
      primaryReceiver.setListener(delivery -> {
        GHEventPayload.Push event = delivery.parseAs(GHEventPayload.Push.class);
        String url =
            event
                .getRepository()
                .getHttpTransportUrl()
                .replace("://", "://ci:" + owner.token() + "@");
        firstFetch.complete(build.tryRun("fetch", url, event.getHead()));
      });
      cluster.healLink();
      assertThat(listHeads(primaryReceiver.awaitDeliveries(200, 1))).containsExactly(commitId);
      firstFetch.join().requireSuccess();
    }
  }

  @Test
  void retriesInOrderWithStableIdAcrossSiteRestart() {
    String hookPath = createHook(replica, receiver, "push");
    receiver.setResponseStatus(503);
    List<String> commitIds = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      commitIds.add(git.commitFile("a.txt", "version " + index, "Change a"));
      git.run("push", "origin", "HEAD:refs/heads/bangalore/fix");
    }
    String guid = receiver.awaitDeliveries(503, 1).getFirst().getGuid();

    cluster.killSite(cluster.replica());
    receiver.setResponseStatus(200);
    cluster.startSite(cluster.replica());

    List<Received> deliveries = receiver.awaitDeliveries(200, 3);
    assertThat(listHeads(deliveries)).isEqualTo(commitIds);
    assertThat(deliveries.getFirst().getGuid()).isEqualTo(guid);
    await()
        .atMost(TestCluster.TIMEOUT)
        .ignoreExceptions()
        .untilAsserted(() ->
            assertThat(replica.get(hookPath + "/deliveries").findValuesAsText("status"))
                .containsExactly("OK", "OK", "OK"));
  }

  @Test
  void deliversEveryPushInOrderWhileEachNodeIsKilledInTurn() {
    createHook(replica, receiver, "push");
    List<TestNode> nodes = cluster.replica().nodes();
    List<String> commitIds = new ArrayList<>();
    for (TestNode node : nodes) {
      for (int index = 0; index < 6; index++) {
        commitIds.add(git.commitFile("a.txt", node.name() + index, "Change a"));
        git.run("push", cluster.primary().remoteUrl(owner, project), "main");
        if (index == 2) {
          cluster.process(node).kill();
        }
      }
      cluster.recoverFromFaults();
    }

    assertThat(listHeads(receiver.awaitDeliveries(200, commitIds.size()))).isEqualTo(commitIds);
  }

  @Test
  void logsRejectedDeliveryAndRedeliversOnRequest() {
    String hookPath = createHook(replica, receiver, "push");
    receiver.setResponseStatus(400);
    replica.post(hookPath + "/pings", null);
    Received rejected = receiver.awaitDeliveries(400, 1).getFirst();

    receiver.setResponseStatus(200);
    replica.post(hookPath + "/deliveries/1/attempts", null);

    assertThat(receiver.awaitDeliveries(200, 1))
        .map(Received::getGuid)
        .containsExactly(rejected.getGuid());
    assertThat(replica.get(hookPath + "/deliveries/1").path("status_code").asInt()).isEqualTo(400);
    assertThat(replica.get(hookPath).toString()).doesNotContain(SECRET);
  }

  @Test
  void keepsTheSecretWhenItsConfigIsSentBack() throws GeneralSecurityException {
    String hookPath = createHook(replica, receiver, "push");

    replica.patch(hookPath, Map.of("config", replica.get(hookPath).path("config")));

    git.run("push", "origin", "HEAD:refs/heads/bangalore/signed");
    Received delivery = receiver.awaitDeliveries(200, 1).getFirst();
    assertThat(delivery.headers().getFirst("X-Hub-Signature-256"))
        .isEqualTo(computeSignature(delivery.body()));
  }

  @Test
  void deliversEventThatTheReceiverKeptRejectingAfterThoseBehindIt() {
    createHook(replica, receiver, "push");
    receiver.setResponder(body -> body.contains("bangalore/rejected") ? 500 : 200);
    git.run("push", "origin", "HEAD:refs/heads/bangalore/rejected");
    git.run("push", "origin", "HEAD:refs/heads/bangalore/accepted");
    receiver.awaitDeliveries(200, 1);

    receiver.setResponseStatus(200);

    await()
        .atMost(TestCluster.TIMEOUT)
        .until(() -> !receiver.listPushedIds("refs/heads/bangalore/rejected").isEmpty());
  }

  @Test
  void keepsOrderOfBranchIfTheReceiverRecoversAtItsSeventhRequest() {
    createHook(replica, receiver, "push");
    AtomicInteger requestCount = new AtomicInteger();
    receiver.setResponder(_ -> requestCount.incrementAndGet() <= 6 ? 500 : 200);
    List<String> commitIds = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      commitIds.add(git.commitFile("a.txt", "version " + index, "Change a"));
      git.run("push", "origin", "HEAD:refs/heads/bangalore/ordered");
    }

    assertThat(listHeads(receiver.awaitDeliveries(200, 3))).isEqualTo(commitIds);
  }

  @Test
  void reportsAndShowsCommitWithDateOutOfRange() {
    createHook(replica, receiver, "*");
    String date = "@1790000000000000000 +0000";
    StockGit skewed =
        git.withEnvironment("GIT_AUTHOR_DATE", date).withEnvironment("GIT_COMMITTER_DATE", date);
    String commitId = skewed.commitFile("a.txt", "a", "Add a");
    skewed.run("tag", "--message", "Release", "v1");

    git.run("push", "-o", "review.create", "origin", "HEAD:refs/heads/bangalore/odd");
    git.run("push", "origin", "v1");
    replica.post(project.apiPath("/statuses/" + commitId), Map.of("state", "success"));

    assertThat(receiver.awaitDeliveries(200, 6))
        .noneMatch(delivery -> delivery.body().contains("\"truncated\""))
        .map(Received::getEvent)
        .containsExactly("create", "push", "pull_request", "create", "push", "status");
    for (String path :
        List.of("/commits?sha=v1&per_page=1", "/git/tags/" + git.resolveRevision("v1"))) {
      assertThat(replica.get(project.apiPath(path)).findValuesAsText("date"))
          .containsOnly("1970-01-01T00:00:00Z");
    }
    WebSession browser = WebSession.signIn(cluster.replica().url(), owner.token());
    assertThat(
            List.of(
                "commits/v1",
                "commit/v1",
                "tree/v1",
                "blame/v1/a.txt",
                "compare/main...v1",
                "branches",
                "tags"))
        .allSatisfy(path ->
            assertThat(browser.get("/" + project.fullName() + "/" + path).statusCode())
                .isEqualTo(200));
  }

  @Test
  void reportsDismissalOfVote() {
    createHook(replica, receiver, "pull_request_review");
    String votes = openReview() + "/reviews";
    long voteId =
        cluster
            .replica()
            .api(cluster.admin())
            .post(votes, Map.of("event", "APPROVE"))
            .path("id")
            .asLong();

    replica.put(votes + "/" + voteId + "/dismissals", Map.of("message", "Outdated"));

    var event =
        receiver.awaitDeliveries(200, 2).getLast().parseAs(GHEventPayload.PullRequestReview.class);
    assertThat(event.getAction()).isEqualTo("dismissed");
    assertThat(event.getReview().getId()).isEqualTo(voteId);
  }

  @Test
  void reportsNewProjectsToOrganizationHook() {
    RestClient admin = cluster.replica().api(cluster.admin());
    TestProject created = new TestProject("org-" + owner.login(), "service");
    admin.post(
        "/api/v3/admin/organizations", Map.of("login", created.owner(), "admin", owner.login()));
    admin.post(
        "/api/v3/orgs/" + created.owner() + "/hooks",
        Map.of(
            "events", List.of("repository", "push"), "config", Map.of("url", receiver.getUrl())));

    replica.post("/api/v3/orgs/" + created.owner() + "/repos", Map.of("name", created.name()));
    git.run("push", cluster.primary().remoteUrl(owner, created), "main");

    assertThat(receiver.awaitDeliveries(200, 2))
        .map(Received::getEvent)
        .containsExactly("repository", "push");
  }

  @Test
  void organizationHookStartsAtItsCreationOrAtTheTransferOfAProject() {
    String organization = "org-" + owner.login();
    TestProject existing = new TestProject(organization, "service");
    cluster
        .replica()
        .api(cluster.admin())
        .post("/api/v3/admin/organizations", Map.of("login", organization, "admin", owner.login()));
    replica.post("/api/v3/orgs/" + organization + "/repos", Map.of("name", existing.name()));
    git.run("push", cluster.replica().remoteUrl(owner, existing), "main");
    String hooks = "/api/v3/orgs/" + organization + "/hooks";
    JsonNode hook = replica.post(hooks, Map.of("config", Map.of("url", receiver.getUrl())));

    String firstId = git.commitFile("a.txt", "a", "Add a");
    git.run("push", "origin", "main");
    git.run("push", cluster.replica().remoteUrl(owner, existing), "main");
    assertThat(listHeads(receiver.awaitDeliveries(200, 1))).containsExactly(firstId);

    replica.post(project.apiPath("/transfer"), Map.of("new_owner", organization));
    String secondId = git.commitFile("b.txt", "b", "Add b");
    git.run(
        "push",
        cluster.replica().remoteUrl(owner, new TestProject(organization, project.name())),
        "main");
    assertThat(listHeads(receiver.awaitDeliveries(200, 2))).containsExactly(firstId, secondId);

    replica.delete(hooks + "/" + hook.path("id"));
    assertThat(replica.get(hooks)).isEmpty();
  }

  @Test
  void reportsEveryRefOfALargePush() {
    createHook(replica, receiver, "push");
    List<String> refs =
        IntStream.range(0, 501).mapToObj(index -> "refs/heads/bangalore/" + index).toList();

    git.run(
        Stream.concat(
                Stream.of("push", "--atomic", "origin"), refs.stream().map(ref -> "HEAD:" + ref))
            .toArray(String[]::new));

    assertThat(receiver.awaitDeliveries(200, refs.size()))
        .map(delivery -> delivery.parseAs(GHEventPayload.Push.class).getRef())
        .containsExactlyInAnyOrderElementsOf(refs);
  }

  @Test
  void truncatesOversizedEvent() throws IOException {
    createHook(replica, receiver, "push");
    String identity = "a".repeat(1 << 20) + " <a@example.com> 1700000000 +0000";
    Path file =
        Files.writeString(
            git.directory().resolve("commit"),
            "tree %s\nparent %s\nauthor %s\ncommitter %s\n\nLong names\n"
                .formatted(
                    git.resolveRevision("HEAD^{tree}"),
                    git.resolveRevision("HEAD"),
                    identity,
                    identity));
    String commitId =
        git.run("hash-object", "-w", "-t", "commit", file.toString()).stdout().strip();

    git.run("push", "origin", commitId + ":refs/heads/bangalore/long");

    List<Received> deliveries = receiver.awaitDeliveries(200, 1);
    assertThat(listHeads(deliveries)).containsExactly(commitId);
    assertThat(deliveries.getFirst().body()).contains("\"truncated\":true");
  }

  @ParameterizedTest
  @ValueSource(ints = {Constants.OBJ_BLOB, Constants.OBJ_TREE})
  void reportsReviewOfCommitThatExpandsToATrillionPaths(int leafType) throws IOException {
    createHook(replica, receiver, "*");
    ObjectId id;
    try (Repository repository =
            new RepositoryBuilder().setWorkTree(git.directory().toFile()).build();
        ObjectInserter inserter = repository.newObjectInserter()) {
      id = inserter.insert(leafType, new byte[0]);
      for (int depth = 0; depth < 40; depth++) {
        FileMode mode =
            depth == 0 && leafType == Constants.OBJ_BLOB ? FileMode.REGULAR_FILE : FileMode.TREE;
        TreeFormatter tree = new TreeFormatter();
        tree.append("a", mode, id);
        tree.append("b", mode, id);
        id = inserter.insert(tree);
      }
    }
    String commitId =
        git.run("commit-tree", "-p", "HEAD", "-m", "Nest", id.name()).stdout().strip();

    git.run("push", "-o", "review.create", "origin", commitId + ":refs/heads/bangalore/nested");

    List<Received> deliveries = receiver.awaitDeliveries(200, 3);
    assertThat(deliveries.get(1).body()).contains(commitId, "\"truncated\":true");
    assertThat(
            deliveries
                .get(2)
                .parseAs(GHEventPayload.PullRequest.class)
                .getPullRequest()
                .getHead()
                .getSha())
        .isEqualTo(commitId);
  }

  @Test
  void marksPushWithOmittedCommitsAsTruncated() {
    createHook(replica, receiver, "push");
    for (int index = 0; index < 21; index++) {
      git.run("commit", "--allow-empty", "--message", "Commit " + index);
    }

    git.run("push", "origin", "HEAD~:refs/heads/bangalore/complete");
    git.run("push", "origin", "HEAD:refs/heads/bangalore/longer");

    assertThat(receiver.awaitDeliveries(200, 2))
        .map(delivery -> delivery.body().contains("\"truncated\":true"))
        .containsExactly(false, true);
  }

  @Test
  void refusesDestinationOutsideAllowList() {
    String url = receiver.getUrl().replace("127.0.0.1", "localhost");

    RestResponse response =
        replica.send("POST", project.apiPath("/hooks"), Map.of("config", Map.of("url", url)));

    assertThat(response.status()).isEqualTo(422);
    assertThat(response.errorMessage()).contains("webhookAllowList");
  }

  @Test
  void requestsAnotherReviewFromVoterUntilTheNextVote() {
    String pull = openReview();
    RestClient voter = cluster.replica().api(cluster.admin());
    voter.post(pull + "/reviews", Map.of("event", "REQUEST_CHANGES", "body", "No"));
    createHook(replica, receiver, "pull_request");

    JsonNode response =
        replica.post(pull + "/requested_reviewers", Map.of("reviewers", List.of("admin")));

    assertThat(response.path("requested_reviewers").findValuesAsText("login"))
        .containsExactly("admin");
    assertThat(
            receiver
                .awaitDeliveries(200, 1)
                .getFirst()
                .parseAs(GHEventPayload.PullRequest.class)
                .getAction())
        .isEqualTo("review_requested");
    voter.post(pull + "/reviews", Map.of("event", "APPROVE"));
    assertThat(replica.get(pull + "/requested_reviewers").path("users")).isEmpty();
  }

  /** Returns the review's API path. */
  private String openReview() {
    git.commitFile("a.txt", "a", "Add a");
    git.run("push", "-o", "review.create", "origin", "HEAD:refs/heads/bangalore/fix");
    return project.apiPath("/pulls/" + replica.get(project.apiPath("/pulls")).at("/0/number"));
  }

  /** Returns the hook's API path. */
  @CanIgnoreReturnValue
  private String createHook(RestClient site, WebhookReceiver destination, String event) {
    JsonNode hook =
        site.post(
            project.apiPath("/hooks"),
            Map.of(
                "events",
                List.of(event),
                "config",
                Map.of("url", destination.getUrl(), "secret", SECRET)));
    return project.apiPath("/hooks/" + hook.path("id"));
  }

  private static List<String> listHeads(List<Received> deliveries) {
    return deliveries.stream()
        .map(delivery -> delivery.parseAs(GHEventPayload.Push.class).getHead())
        .toList();
  }

  private static String computeSignature(String body) throws GeneralSecurityException {
    Mac mac = Mac.getInstance("HmacSHA256");
    mac.init(new SecretKeySpec(SECRET.getBytes(UTF_8), "HmacSHA256"));
    return "sha256=" + HexFormat.of().formatHex(mac.doFinal(body.getBytes(UTF_8)));
  }
}
