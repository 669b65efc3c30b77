package dev.legate.testing.review;

import static dev.legate.testing.federation.Conditions.waitUntil;
import static dev.legate.testing.review.ReviewFixture.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ObjectArrays;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.client.RestResponse;
import dev.legate.testing.client.GerritEventStream;
import dev.legate.testing.client.OpenSsh;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.client.WebSession;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bangalore subscribes to no project unless a test says so, and passes requests to the primary. */
class RelayedProjectTest {
  private static TestCluster cluster;
  private static TestSite site;

  @TempDir Path directory;
  private ReviewFixture fixture;
  private RestClient api;
  private int number;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.builder().nodesPerSite(1).start();
    site = cluster.replica();
    runSiteCommand("unsubscribe", site.name(), "*");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void openReview() {
    fixture = new ReviewFixture(cluster, directory.resolve("fixture"));
    api = site.api(fixture.asha);
    number = fixture.openReview(site, "work", "a.txt", "a\n");
  }

  @AfterEach
  void healLink() {
    cluster.healLink();
    cluster.awaitConvergence();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void gitLfsAndGerritCommandsWork(boolean readOnly) throws IOException {
    if (readOnly) {
      subscribeReadOnly();
    }
    OpenSsh ssh = OpenSsh.create(directory.resolve("ssh"), "ed25519");
    ssh.register(site, fixture.asha);
    String url = site.node(0).sshRemoteUrl(fixture.project);
    StockGit git = ssh.configure(StockGit.init(directory.resolve("work"), url));
    git.run("lfs", "install", "--local");
    git.run("pull", "origin", "main");
    git.commitFile(".gitattributes", "*.bin filter=lfs -text\n", "Track binaries");
    String commitId = git.commitFile("model.bin", "weights", "Add a model");

    assertThat(git.run("push", "-o", "review.create", "origin", "HEAD:refs/heads/model").stderr())
        .contains("/pull/")
        .doesNotContain(":" + cluster.primary().url().getPort());
    ssh.run("ssh", site.node(0), "git@127.0.0.1", "gerrit review --message Relayed " + commitId)
        .requireSuccess();
    assertThat(
            ssh.run(
                    "ssh",
                    site.node(0),
                    "git@127.0.0.1",
                    "gerrit query --comments commit:" + commitId)
                .requireSuccess()
                .stdout())
        .contains("Relayed");

    if (readOnly) {
      cluster.cutLinkAndAwaitDetection();
    }
    StockGit reader =
        StockGit.init(directory.resolve("reader"), site.remoteUrl(fixture.asha, fixture.project));
    reader.run("lfs", "install", "--local");
    reader.run("pull", "origin", "model");
    assertThat(Files.readString(directory.resolve("reader/model.bin"))).isEqualTo("weights");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reviewIsDraftedCommentedAndMerged(boolean readOnly) {
    if (readOnly) {
      subscribeReadOnly();
    }
    String reviewId = api.get(fixture.formatPullPath(number, "")).required("node_id").asText();
    String page = "/" + fixture.project.fullName() + "/pull/" + number;

    assertThat(
            runGraphQuery(
                    "mutation {addComment(input: {subjectId: \"%s\", body: \"From GraphQL\"}) {clientMutationId}}"
                        .formatted(reviewId))
                .has("errors"))
        .isFalse();
    assertThat(api.get(fixture.formatIssuePath(number, "/comments")).findValuesAsText("body"))
        .containsExactly("From GraphQL");
    api.post(
        fixture.formatReviewPath(number, "/draft/comments"),
        Map.of("path", "a.txt", "line", 1, "body", "Only a draft"));
    assertThat(api.get(fixture.formatReviewPath(number, "/draft")).toString())
        .contains("Only a draft");
    assertThat(WebSession.signIn(site.url(), fixture.asha.token()).get(page).body())
        .contains("From GraphQL", "You are at bangalore");

    fixture.approveReview(site, fixture.chen, number);
    String mergeId =
        fixture.tryMerge(site, number, Map.of()).requireSuccess().json().path("sha").asText();

    assertThat(fixture.git.listRemoteRefs("origin")).containsEntry("refs/heads/main", mergeId);
  }

  @Test
  void projectIsCreatedEditedAndDeleted() {

    TestProject project = new TestProject(fixture.asha.login(), "created");
    sendWithKey("POST", "/api/v3/user/repos", Map.of("name", project.name())).requireSuccess();
    fixture.git.run(
        "push", site.remoteUrl(fixture.asha, project), "main:master", "main:refs/heads/next");
    assertThat(api.get(project.apiPath("")).path("default_branch").asText()).isEqualTo("master");

    sendWithKey("PATCH", project.apiPath(""), Map.of("default_branch", "next")).requireSuccess();
    JsonNode repository = api.get(project.apiPath(""));
    assertThat(repository.path("default_branch").asText()).isEqualTo("next");
    assertThat(repository.path("size").asInt()).isPositive();
    assertThat(repository.path("ssh_url").asText()).contains(":" + site.node(0).sshPort());

    assertThat(
            api.send("PATCH", project.apiPath(""), Map.of("archived", true))
                .json()
                .path("lifecycle")
                .asText())
        .isEqualTo("archived");
    assertThat(sendWithKey("DELETE", project.apiPath(""), Map.of()).status()).isEqualTo(204);
    assertThat(api.send("GET", project.apiPath(""), null).status()).isEqualTo(404);
  }

  @Test
  void graphQlCreatesAProjectOnce() {
    JsonNode response =
        runGraphQuery(
            "mutation {createRepository(input: {name: \"graph\", visibility: PRIVATE})"
                + " {repository {name isEmpty defaultBranchRef {name}}}}");

    assertThat(response.path("errors")).isEmpty();
    assertThat(response.at("/data/createRepository/repository"))
        .hasToString("{\"name\":\"graph\",\"isEmpty\":true,\"defaultBranchRef\":null}");
  }

  @Test
  void pushThatACutInterruptsReportsAnUnknownOutcome() throws IOException {
    Path startedFile = directory.resolve("started");
    Path resumeFile = directory.resolve("resume");
    Path hook = Files.createDirectories(directory.resolve("hooks")).resolve("pre-push");
    Files.writeString(
        hook,
        "#!/bin/sh\ntouch '%1$s'\nwhile [ -e '%1$s' ] && [ ! -e '%2$s' ]; do sleep 0.1; done\n"
            .formatted(startedFile, resumeFile));
    Files.setPosixFilePermissions(hook, PosixFilePermissions.fromString("rwx------"));
    fixture.git.run("config", "core.hooksPath", String.valueOf(hook.getParent()));

    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      var push =
          CompletableFuture.supplyAsync(
              () -> fixture.tryPush(site, "HEAD:refs/heads/other"), executor);
      waitUntil("Git has the advertisement", () -> Files.exists(startedFile));
      cluster.cutLinkAndAwaitDetection();
      Files.createFile(resumeFile);

      assertThat(push.join().stderr()).contains("outcome unknown");
    }
  }

  @Test
  void searchesAreCompleteOrNameWhatTheyOmit() {
    TestProject stored = cluster.createProjectWithMain(fixture.asha);
    runSiteCommand("subscribe", site.name(), stored.fullName());
    JsonNode main = api.get(stored.apiPath("/branches/main"));
    api.post(
        stored.apiPath("/git/refs"),
        Map.of("ref", "refs/heads/b", "sha", main.at("/commit/sha").asText()));
    api.put(
        stored.apiPath("/contents/b"),
        Map.of("branch", "b", "message", "Add b", "content", "YQo="));
    api.post(stored.apiPath("/pulls"), Map.of("head", "b", "base", "main", "title", "Stored here"));
    String search = "/api/v3/search/issues?q=author:@me";
    String graphSearch =
        "{search(query: \"repo:%s\", type: ISSUE, first: 5) {nodes {... on PullRequest {title}}}}"
            .formatted(fixture.project.fullName());
    WebSession session = WebSession.signIn(site.url(), fixture.asha.token());

    JsonNode complete = api.get(search);
    assertThat(complete.findValuesAsText("title")).containsExactly("Stored here", "Change work");
    assertThat(complete.path("incomplete_results").asBoolean()).isFalse();
    assertThat(api.get(search + "&per_page=1&page=2").findValuesAsText("title"))
        .containsExactly("Change work");
    assertThat(runGraphQuery(graphSearch).findValuesAsText("title")).containsExactly("Change work");
    assertThat(
            runGraphQuery(graphSearch.replaceFirst("repo:[^\"]+", "author:@me"))
                .findValuesAsText("title"))
        .containsExactly("Stored here", "Change work");
    assertThat(session.get("/").body()).contains("Stored here", "Change work");

    cluster.cutLinkAndAwaitDetection();

    JsonNode partial = api.get(search);
    assertThat(partial.findValuesAsText("title")).containsExactly("Stored here");
    assertThat(partial.path("incomplete_results").asBoolean()).isTrue();
    assertThat(partial.path("omitted_projects"))
        .map(JsonNode::asText)
        .containsExactly(fixture.project.fullName());
    assertThat(
            api.get(search + "+repo:" + stored.fullName()).path("incomplete_results").asBoolean())
        .isFalse();
    assertThat(runGraphQuery(graphSearch).at("/errors/0/type").asText())
        .isEqualTo("SITE_DISCONNECTED");
    assertThat(session.get("/").body())
        .contains("Stored here", "does not have " + fixture.project.fullName());
    assertThat(session.get("/projects").body())
        .contains(fixture.project.fullName(), "Through frankfurt");
  }

  @Test
  void cutIsRefusedWithTheReasonAndStopsNobodyElse() {
    fixture.approveReview(site, fixture.ben, number);
    String reason = "bangalore does not store " + fixture.project.fullName();
    WebSession session = WebSession.signIn(site.url(), fixture.asha.token());

    cluster.cutLinkAndAwaitDetection();

    assertRefused(api.send("GET", fixture.project.apiPath("/branches"), null), 503, reason);
    assertThat(fixture.git.tryRun("fetch", "origin").stderr()).contains(reason);
    assertThat(fixture.tryPush(site, "HEAD:refs/heads/other").stderr()).contains(reason);
    assertThat(session.get("/" + fixture.project.fullName()).body()).contains("does not store");
    assertThat(api.get(fixture.project.apiPath("")).path("size").isNull()).isTrue();

    RestClient primaryApi = fixture.primary.api(fixture.asha);
    fixture.tryMerge(fixture.primary, number, Map.of()).requireSuccess();
    primaryApi.post(
        fixture.project.legateApiPath("/review-numbers/skip"),
        Map.of("through", 5000, "confirm", true));
    assertThat(
            primaryApi
                .send("PATCH", fixture.project.apiPath(""), Map.of("archived", true))
                .json()
                .path("lifecycle")
                .asText())
        .isEqualTo("archived");
  }

  @Test
  void readOnlyCopyStopsNoMergeButAPurgeWaitsForIt() {
    subscribeReadOnly();
    fixture.approveReview(site, fixture.ben, number);
    fixture.git.run("switch", "--create", "leak");
    fixture.git.commitFile("key", "secret", "Leak");
    fixture.push(site, "leak");
    fixture.push(site, ":leak");
    String purge =
        fixture.project.legateApiPath("/purges/" + fixture.git.resolveRevision("HEAD:key"));
    RestClient primaryApi = fixture.primary.api(fixture.asha);

    cluster.cutLinkAndAwaitDetection();

    assertThat(fixture.tryPush(site, "leak").stderr()).contains("only a read-only subscription");
    assertThat(api.get(fixture.formatPullPath(number, "/reviews")).toString()).contains("APPROVED");
    fixture.tryMerge(fixture.primary, number, Map.of()).requireSuccess();
    assertThat(primaryApi.put(purge, Map.of()).at("/sites/bangalore").asText())
        .isEqualTo("unreachable");
    cluster.healLink();
    awaitPurge();
  }

  @Test
  void siteWithoutTheProjectGetsNoLease() {
    assertRefused(
        api.send(
            "POST",
            fixture.project.legateApiPath("/leases/grant"),
            Map.of("scope", "topic", "site", site.name())),
        404,
        site.name());
  }

  @Test
  void relayedRequestsMoveNoPersonalScope() throws IOException {
    TestUser priya = cluster.createUser("priya");
    TestUser local = cluster.createUser("local");
    TestProject project = cluster.createProjectWithMain(fixture.asha, priya, local);
    cluster.awaitConvergence();
    OpenSsh ssh = OpenSsh.create(directory.resolve("ssh"), "ed25519");
    ssh.register(site, priya);
    String sshUrl = site.node(0).sshRemoteUrl(project);
    StockGit git = ssh.configure(StockGit.init(directory.resolve("work"), sshUrl));

    for (String url : List.of(sshUrl, site.remoteUrl(priya, project))) {
      git.run("pull", url, "main");
      git.run("push", url, "HEAD:refs/heads/from-" + url.substring(0, 3));
    }

    // A later request of the primary's own user shows that such moves have run.
    git.run("fetch", cluster.primary().remoteUrl(local, project));
    RestClient primaryApi = cluster.primary().api(fixture.asha);
    Supplier<List<String>> scopes =
        () -> primaryApi.get(project.legateApiPath("/leases")).findValuesAsText("scope");
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(() -> scopes.get().contains("refs/heads/" + local.login()));
    assertThat(scopes.get()).doesNotContain("refs/heads/" + priya.login());
  }

  @Test
  void eventStreamNamesTheProjectsThatItOmits() throws IOException {
    OpenSsh ssh = OpenSsh.create(directory.resolve("ssh"), "ed25519");
    ssh.register(site, fixture.asha);
    try (GerritEventStream stream = new GerritEventStream(ssh, site.node(0))) {
      await()
          .atMost(TestCluster.TIMEOUT)
          .untilAsserted(() ->
              assertThat(stream.listEvents("omitted-projects").toString())
                  .contains(fixture.project.fullName()));
    }
  }

  private void awaitPurge() {
    RestClient primaryApi = fixture.primary.api(fixture.asha);
    String path = fixture.project.legateApiPath("/purges");
    waitUntil(
        "the purge",
        () -> primaryApi.get(path).at("/0/sites/bangalore").asText().equals("removed"));
  }

  @Test
  void urgentPushSaysThatOnlyThePrimaryStoresTheProject() {
    fixture.git.commitFile("b.txt", "b\n", "Add b");

    assertThat(
            fixture.tryPush(site, "-o", "urgent", "HEAD:refs/heads/fix").requireSuccess().stderr())
        .contains("Push saved, but only frankfurt stores this project.");
  }

  private void subscribeReadOnly() {
    runSiteCommand("subscribe", site.name(), fixture.project.fullName(), "--read-only");
  }

  private JsonNode runGraphQuery(String query) {
    return api.post("/api/graphql", Map.of("query", query));
  }

  private static void runSiteCommand(String... arguments) {
    cluster
        .primary()
        .runCli(cluster.admin(), ObjectArrays.concat("site", arguments))
        .requireSuccess();
  }

  private RestResponse sendWithKey(String method, String path, Object body) {
    return api.send(method, path, body, Map.of("Idempotency-Key", "one"));
  }
}
