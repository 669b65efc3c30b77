package dev.legate.testing.federation;

import static com.google.common.io.Files.fileTraverser;
import static dev.legate.testing.federation.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.client.RestResponse;
import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.catalog.WebhookReceiver;
import dev.legate.testing.client.PackBuilder;
import dev.legate.testing.client.RefCommand;
import dev.legate.testing.client.SmartHttpClient;
import dev.legate.testing.client.SyntheticCommit;
import dev.legate.testing.client.WebSession;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** Austin is added with a subscription to the projects of one user. Bangalore stores all. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SubscriptionTest {
  @TempDir static Path backups;

  private static TestCluster cluster;
  private static TestSite austin;
  private static TestUser asha;
  private static TestUser ben;
  private static TrackedBranch subscribed;
  private static TrackedBranch other;

  @BeforeAll
  static void addSite() {
    cluster =
        TestCluster.builder()
            .spareSites("austin")
            .nodesPerSite(1)
            .config("austin:storage.orphanGracePeriod", "60s")
            .start();
    austin = cluster.site("austin");
    asha = cluster.createUser("asha");
    ben = cluster.createUser("ben");
    subscribed = new TrackedBranch(asha, cluster.createProjectWithMain(asha), "austin/topic");
    other = new TrackedBranch(ben, cluster.createProjectWithMain(ben), "austin/topic");
    other.push(cluster.primary());
    cluster.startNode(austin.node(0));
    runSiteCommand("add", "austin", "--subscribe", asha.login());
    cluster.awaitReady(austin.node(0));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  @Order(1)
  void siteStoresOnlyMatchingProjects() {
    TrackedBranch later =
        new TrackedBranch(asha, cluster.createProjectWithMain(asha), "austin/new");
    TestProject laterOther = cluster.createProjectWithMain(ben);
    cluster.awaitConvergence();

    runInCut(() -> {
      subscribed.push(austin, "review.create");
      later.push(austin);
      assertThat(readBranchesStatus(ben, other.project())).isEqualTo(503);
      assertThat(readBranchesStatus(ben, laterOther)).isEqualTo(503);
      other.push(cluster.primary());
      assertThat(readOutboxPeers(other.project())).containsExactly("bangalore");
    });

    subscribed.verifyContent(cluster.primary());
    assertThat(runSiteCommand("subscription", "austin"))
        .contains("austin subscribes to 2 of 4 projects", asha.login());
  }

  @Test
  @Order(2)
  void leavingDeliversTheOutboxAndTheSiteCanSubscribeAgain() {
    TestProject project = subscribed.project();
    runInCut(() -> {
      runSiteCommand("unsubscribe", "austin", project.fullName(), "--no-wait");
      subscribed.tryPush(austin, 3 << 20).requireAcknowledged();
      subscribed.push(austin);
    });
    runSiteCommand("unsubscribe", "austin", project.fullName());

    assertThat(subscribed.getOwner(cluster.primary())).isEqualTo("frankfurt");
    subscribed.verifyContent(cluster.primary());
    assertThat(readOutboxPeers(project)).containsExactly("bangalore");
    runInCut(() -> assertThat(readBranchesStatus(asha, project)).isEqualTo(503));
    subscribed.push(austin);

    runSiteCommand("subscribe", "austin", project.fullName());

    cluster.awaitConvergence();
    runInCut(() -> {
      subscribed.verifyContent(austin);
      subscribed.push(austin);
      subscribed.fork("austin/second").push(austin, "review.create");
    });
    cluster.sites().forEach(subscribed::verifyContent);
    runSiteCommand("verify");
    austin.runCli(cluster.admin(), "site", "verify").requireSuccess();
  }

  @Test
  @Order(3)
  void renamedProjectFollowsThePatterns() {
    TestProject renamed = new TestProject(ben.login(), "for-austin");
    TestProject project = cluster.createProjectWithMain(ben);
    runSiteCommand("subscribe", "austin", renamed.fullName());
    RestClient api = cluster.primary().api(ben);

    api.send("PATCH", project.apiPath(""), Map.of("name", renamed.name())).requireSuccess();
    TrackedBranch branch = new TrackedBranch(ben, renamed, "austin/topic");
    waitUntil("the admission", () -> branch.getOwner(cluster.primary()).equals("austin"));
    cluster.awaitConvergence();
    runInCut(() -> branch.tryPush(austin, 2 << 20).requireAcknowledged());
    String projectId = api.get(renamed.apiPath("")).path("id").asText();
    assertThat(listFilesAtAustin(projectId)).isNotEmpty();

    api.send("PATCH", renamed.apiPath(""), Map.of("name", project.name())).requireSuccess();
    waitUntil("the erasure", () -> readOutboxPeers(project).noneMatch("austin"::equals));
    waitUntil("the deletion of the files", () -> listFilesAtAustin(projectId).isEmpty());
  }

  @Test
  @Order(4)
  void readOnlyCopyServesReadsAndForwardsWrites() {
    runSiteCommand("subscribe", "austin", other.project().fullName(), "--read-only");

    other.push(austin);
    other.verifyContent(austin);

    assertThat(other.getOwner(cluster.primary())).isEqualTo("frankfurt");
    runInCut(() -> {
      other.verifyContent(austin);
      assertThat(isPushAcknowledged(other)).isFalse();
    });
  }

  @Test
  @Order(5)
  void invalidRequestsAreRefused() {
    assertThat(
            cluster.primary().runCli(cluster.admin(), "site", "subscribe", "austin", "a*").stderr())
        .contains("OWNER/NAME, OWNER or *");
    assertThat(austin.runCli(cluster.admin(), "site", "unsubscribe", "frankfurt", "*").stderr())
        .contains("has the primary role");
    assertThat(austin.runCli(cluster.admin(), "site", "subscribe", "lima", "*").stderr())
        .contains("site lima is unknown");
  }

  @Test
  @Order(5)
  void leaseDefaultSkipsAProjectUntilItsSiteSubscribes() {
    RestClient api = cluster.primary().api(cluster.admin());
    api.post("/api/v3/admin/organizations", Map.of("login", "acme", "admin", asha.login()));
    List<TrackedBranch> branches =
        Stream.of("first", "second")
            .map(name -> {
              api.post("/api/v3/orgs/acme/repos", Map.of("name", name));
              return new TrackedBranch(asha, new TestProject("acme", name), "team/topic");
            })
            .toList();
    runSiteCommand("subscribe", "austin", "acme/second");

    api.put(
        "/api/legate/v1/orgs/acme/lease-defaults",
        Map.of("scope", "refs/heads/team", "site", "austin"));

    waitUntil("the default", () -> branches.getLast().getOwner(cluster.primary()).equals("austin"));
    runSiteCommand("subscribe", "austin", "acme");
    waitUntil(
        "the default", () -> branches.getFirst().getOwner(cluster.primary()).equals("austin"));
  }

  @Test
  @Order(5)
  void repeatOfARelayedWriteIsNotRefusedInACut() {
    TestProject project = cluster.createProjectWithMain(ben);
    RestClient api = austin.api(ben);
    String path =
        project.apiPath(
            "/statuses/" + api.get(project.apiPath("/branches/main")).at("/commit/sha").asText());
    Function<String, Integer> send =
        key ->
            api.send("POST", path, Map.of("state", "success"), Map.of("Idempotency-Key", key))
                .status();
    assertThat(send.apply("first")).isEqualTo(201);

    runInCut(() ->
        assertThat(Stream.of("first", "second", "second").map(send))
            .containsExactly(504, 503, 503));
  }

  @Test
  @Order(5)
  void keysKeepTheirOutcomeAfterTheCopyIsErased() {
    TestProject project = cluster.createProjectWithMain(asha);
    cluster.awaitConvergence();
    RestClient api = austin.api(asha);
    String mainId = api.get(project.apiPath("/branches/main")).at("/commit/sha").asText();
    Map<String, String> branch = Map.of("ref", "refs/heads/austin/keyed", "sha", mainId);
    String refsPath = project.apiPath("/git/refs");
    String branchPath = refsPath + "/heads/austin/keyed";
    Function<String, RestResponse> createBranch =
        key -> api.send("POST", refsPath, branch, Map.of("Idempotency-Key", key));
    Supplier<RestResponse> keepBranch =
        () ->
            api.send(
                "PATCH", branchPath, Map.of("sha", mainId), Map.of("Idempotency-Key", "unchanged"));
    assertThat(createBranch.apply("applied").status()).isEqualTo(201);
    assertThat(createBranch.apply("refused").status()).isEqualTo(409);
    assertThat(keepBranch.get().status()).isEqualTo(200);
    api.delete(branchPath);
    Runnable repeatRequests =
        () -> {
          assertThat(createBranch.apply("refused").body()).contains("was refused earlier");
          assertThat(keepBranch.get().body()).contains("has succeeded without an effect");
        };

    runSiteCommand("unsubscribe", "austin", project.fullName());
    runInCut(() -> assertThat(createBranch.apply("applied").errorCode()).isEqualTo("unavailable"));
    repeatRequests.run();

    runSiteCommand("subscribe", "austin", project.fullName());
    repeatRequests.run();
    assertThat(api.get(project.apiPath("/branches")).findValuesAsText("name"))
        .containsExactly("main");
  }

  @Test
  @Order(5)
  void purgeAndMergeRequestOfALeavingSiteDoNotLinger() {
    TestProject project = cluster.createProjectWithMain(asha);
    cluster.awaitConvergence();
    RestClient api = austin.api(asha);
    String mainId = api.get(project.apiPath("/branches/main")).at("/commit/sha").asText();
    api.post(project.apiPath("/git/refs"), Map.of("ref", "refs/heads/austin/ready", "sha", mainId));
    api.put(
        project.apiPath("/contents/notes"),
        Map.of("branch", "austin/ready", "message", "Add notes", "content", "YQo="));
    int number =
        api.post(
                project.apiPath("/pulls"),
                Map.of("head", "austin/ready", "base", "main", "title", "Notes"))
            .path("number")
            .asInt();
    api.put(project.legateApiPath("/reviews/" + number + "/auto-merge"), Map.of());
    new TrackedBranch(asha, project, "austin/secret").push(austin);
    String secretId =
        api.get(project.apiPath("/branches/austin/secret")).at("/commit/sha").asText();
    api.send("DELETE", project.apiPath("/git/refs/heads/austin/secret"), null).requireSuccess();
    String purgePath = project.legateApiPath("/purges/" + secretId);
    api.put(purgePath, Map.of());

    runSiteCommand("unsubscribe", "austin", project.fullName());

    assertThat(api.get(project.apiPath("/pulls/" + number)).hasNonNull("auto_merge")).isFalse();
    assertThat(
            WebSession.signIn(austin.url(), asha.token())
                .get("/" + project.fullName() + "/pull/" + number)
                .body())
        .contains("austin no longer writes this project");
    assertThat(api.get(project.legateApiPath("/purges")).at("/0/sites").has("austin")).isFalse();
    api.send("DELETE", purgePath, null).requireSuccess();
    assertThat(api.get(project.legateApiPath("/purges"))).isEmpty();
    // The last test's switchover needs every project.
    runSiteCommand("subscribe", "austin", project.fullName());
  }

  @Test
  @Order(5)
  void leavingSiteDeliversItsWebhookEventsBeforeTheErasure() throws IOException {
    TestProject project = cluster.createProjectWithMain(asha);
    cluster.awaitConvergence();
    try (WebhookReceiver receiver = new WebhookReceiver()) {
      receiver.setResponseStatus(503);
      austin
          .api(asha)
          .post(project.apiPath("/hooks"), Map.of("config", Map.of("url", receiver.getUrl())));
      new TrackedBranch(asha, project, "austin/topic").push(austin);

      runSiteCommand("unsubscribe", "austin", project.fullName(), "--no-wait");
      waitUntil(
          "the report of the hook",
          () ->
              austin
                  .api(cluster.admin())
                  .get("/api/legate/v1/sites/austin/subscription")
                  .path("reason")
                  .asText()
                  .contains("has yet to deliver events of " + project.fullName()));
      receiver.setResponseStatus(200);
      runSiteCommand("unsubscribe", "austin", project.fullName());

      assertThat(receiver.listPushedIds("refs/heads/austin/topic")).hasSize(1);
      assertThat(readOutboxPeers(project)).containsExactly("bangalore");
    }
    runSiteCommand("subscribe", "austin", project.fullName());
  }

  @Test
  @Order(5)
  void copyOfAPushHasNoEffectAfterItsSiteHasLeftOrJoined() throws IOException {
    TestProject project = cluster.createProjectWithMain(asha);
    cluster.awaitConvergence();
    SmartHttpClient client = austin.smartHttp(asha, project);
    for (String change : List.of("unsubscribe", "subscribe")) {
      PackBuilder pack = new PackBuilder();
      ObjectId id = SyntheticCommit.createRoot(pack, "data", new byte[1], change).id();
      RefCommand creation = RefCommand.create("refs/heads/austin/" + change, id);
      List<String> capabilities = client.negotiateAsGit();
      client.pushAsGit(creation, pack.build(), capabilities).requireAcknowledged();

      runSiteCommand(change, "austin", project.fullName());

      client.pushAsGit(creation, pack.build(), capabilities).requireAcknowledged();
      austin.api(asha).delete(project.apiPath("/git/" + creation.ref()));
      assertThat(client.pushAsGit(creation, pack.build(), capabilities).isOutcomeUnknown())
          .isTrue();
      assertThat(austin.api(asha).get(project.apiPath("/branches")).findValuesAsText("name"))
          .doesNotContain("austin/" + change);
      client.pushAsGit(creation, pack.build(), client.negotiateAsGit()).requireAcknowledged();
    }
  }

  @Test
  @Order(5)
  void searchFindsAReviewThatALeavingSiteHasYetToDeliver() {
    TestProject project = cluster.createProjectWithMain(asha);
    cluster.awaitConvergence();
    RestClient api = austin.api(asha);
    long bitsPerSecond = cluster.local().getNetworkConditions().bitsPerSecond();
    // The backlog keeps Austin a writer until the end of the test.
    cluster.setBandwidth(200_000);
    try {
      TrackedBranch branch = new TrackedBranch(asha, project, "austin/topic");
      branch.tryPush(austin, 16 << 20, "review.create").requireAcknowledged();
      austin
          .api(cluster.admin())
          .post(
              "/api/legate/v1/sites/austin/unsubscribe",
              Map.of("patterns", List.of(project.fullName())));

      JsonNode result = api.get("/api/v3/search/issues?q=repo:" + project.fullName());

      assertThat(result.path("items")).hasSize(1);
      assertThat(result.path("incomplete_results").asBoolean()).isFalse();
    } finally {
      cluster.setBandwidth(bitsPerSecond);
    }
    runSiteCommand("subscribe", "austin", project.fullName());
    cluster.awaitConvergence();
  }

  @Test
  @Order(6)
  void partialSiteCannotBecomeThePrimary() {
    TestProject missing = cluster.createProjectWithMain(ben);

    assertThat(austin.runCli(cluster.admin(), "site", "switchover", "austin").stderr())
        .contains(missing.fullName(), other.project().fullName())
        .doesNotContain(subscribed.project().fullName());
    assertThat(
            austin
                .runCli(
                    cluster.admin(),
                    "site",
                    "promote",
                    "--lost",
                    "frankfurt",
                    "--confirm",
                    "austin")
                .stderr())
        .contains("austin lacks", missing.fullName())
        .doesNotContain(subscribed.project().fullName());
  }

  @Test
  @Order(7)
  void restoredPartialSiteRejoins() {
    Path backup = backups.resolve("austin");
    austin.runCli(cluster.admin(), "backup", "create", backup.toString()).requireSuccess();
    subscribed.push(austin);
    cluster.awaitConvergence();

    cluster.restoreSite(austin, backup);
    cluster.rejoinSite(austin);

    runSiteCommand("subscribe", "austin", asha.login());
    cluster.awaitConvergence();
    runInCut(() -> {
      subscribed.push(austin);
      subscribed.verifyContent(austin);
      other.verifyContent(austin);
    });
    runSiteCommand("verify");
  }

  @Test
  @Order(8)
  void restoredPrimaryCollectsFromAPartialSite() {
    TrackedBranch unsubscribed =
        new TrackedBranch(ben, cluster.createProjectWithMain(ben), "topic");
    unsubscribed.push(cluster.primary());
    TrackedBranch left =
        new TrackedBranch(asha, cluster.createProjectWithMain(asha), "austin/topic");
    cluster.awaitConvergence();
    left.push(austin);
    cluster.awaitConvergence();
    Path backup = backups.resolve("frankfurt");
    cluster
        .primary()
        .runCli(cluster.admin(), "backup", "create", backup.toString())
        .requireSuccess();
    subscribed.push(austin);
    other.push(cluster.primary());
    runSiteCommand("unsubscribe", "austin", left.project().fullName());
    cluster.awaitConvergence();

    cluster.killSite(cluster.replica());
    cluster.restoreSite(cluster.primary(), backup);
    cluster.promoteSite(cluster.primary(), cluster.replica());

    Stream.of(subscribed, other, unsubscribed, left)
        .forEach(branch -> branch.verifyContent(cluster.primary()));
    // The backup lists Austin as a writer of the project that it has erased since.
    waitUntil("the lease", () -> left.getOwner(cluster.primary()).equals("frankfurt"));
    assertThat(readOutboxPeers(unsubscribed.project())).isEmpty();
    runSiteCommand(
        "subscribe", "austin", "*", other.project().fullName(), left.project().fullName());
    cluster.switchOver(austin);
    Stream.of(subscribed, other, unsubscribed, left)
        .forEach(branch -> {
          branch.push(austin);
          branch.verifyContent(austin);
        });
  }

  private static String runSiteCommand(String... arguments) {
    String[] command =
        Stream.concat(Stream.of("site"), Stream.of(arguments)).toArray(String[]::new);
    return cluster.primary().runCli(cluster.admin(), command).requireSuccess().stdout();
  }

  private static void runInCut(Runnable action) {
    cluster.cutLinkAndAwaitDetection();
    try {
      action.run();
    } finally {
      cluster.healLink();
    }
    cluster.awaitConvergence();
  }

  private static boolean isPushAcknowledged(TrackedBranch branch) {
    try {
      return branch.tryPush(austin, TrackedBranch.SMALL_PUSH_BYTES).isAcknowledged();
    } catch (UncheckedIOException e) {
      assertThat(e).hasMessageContaining("frankfurt");
      return false;
    }
  }

  private static List<Path> listFilesAtAustin(String projectId) {
    // Unlike a walk, this tolerates files that are deleted meanwhile.
    return Streams.stream(
            fileTraverser().depthFirstPreOrder(austin.node(0).dataDirectory().toFile()))
        .filter(file -> file.isFile() && file.getParentFile().getName().equals(projectId))
        .map(File::toPath)
        .toList();
  }

  private static int readBranchesStatus(TestUser user, TestProject project) {
    return austin.api(user).send("GET", project.apiPath("/branches"), null).status();
  }

  private static Stream<String> readOutboxPeers(TestProject project) {
    JsonNode outbox = cluster.primary().api(cluster.admin()).get(project.legateApiPath("/outbox"));
    return outbox.path("peers").valueStream().map(peer -> peer.path("site").asText());
  }
}
