package dev.legate.testing.federation;

import static dev.legate.testing.federation.Conditions.STATUS_PATH;
import static dev.legate.testing.federation.Conditions.readState;
import static dev.legate.testing.federation.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.client.RestResponse;
import dev.legate.cli.local.network.NetworkConditions;
import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.client.OpenSsh;
import dev.legate.testing.client.PushReport;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.client.WebSession;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A site with empty disks, whose rejoin waits for a large project on a slow link. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RejoinRelayTest {
  private static final String RELAYED_METRIC = "legate_rejoin_relayed_total";

  private static TestCluster cluster;
  private static TestSite site;
  private static TestUser user;
  private static TestProject project;
  private static TrackedBranch topic;
  private static TrackedBranch inSmallProject;

  @TempDir Path directory;

  @BeforeAll
  static void startRejoin() {
    cluster = TestCluster.builder().nodesPerSite(1).start();
    site = cluster.replica();
    user = cluster.createUser("asha");
    project = cluster.createProjectWithMain(user);
    inSmallProject =
        new TrackedBranch(user, cluster.createProjectWithMain(user), "bangalore/small");
    inSmallProject.push(site);
    new TrackedBranch(user, project, "frankfurt/large")
        .tryPush(cluster.primary(), 64 << 20)
        .requireAcknowledged();
    topic = new TrackedBranch(user, project, "bangalore/topic");
    topic.push(site);
    cluster.awaitConvergence();
    startRejoinOnSlowLink();
  }

  private static void startRejoinOnSlowLink() {
    cluster.local().wipeSite(site.name());
    // The large project needs over four minutes.
    cluster.setBandwidth(2_000_000);
    cluster.startNode(site.node(0));
    waitUntil(
        "the start of the rejoin",
        () ->
            cluster
                .primary()
                .runCli(cluster.admin(), "site", "rejoin", "bangalore", "--no-wait")
                .isSuccessful());
    cluster.awaitReady(site.node(0));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Order(1)
  void gitAndLfsWorkThroughThePrimary(boolean overSsh) throws IOException {
    OpenSsh ssh = OpenSsh.create(directory.resolve("ssh"), "ed25519");
    ssh.register(site, user);
    String url = overSsh ? site.node(0).sshRemoteUrl(project) : site.remoteUrl(user, project);
    StockGit git = ssh.configure(StockGit.init(directory.resolve("work"), url));
    double earlierCount = cluster.sumMetric(site, RELAYED_METRIC);
    git.run("lfs", "install", "--local");
    git.run("pull", "origin", "main");
    git.commitFile(".gitattributes", "*.bin filter=lfs -text\n", "Track binaries");
    String commitId = git.commitFile("model.bin", "over SSH: " + overSsh, "Add a model");
    String ref = "refs/heads/bangalore/relayed-" + overSsh;

    String output = git.run("push", "-o", "review.create", "origin", "HEAD:" + ref).stderr();

    assertThat(PushReport.parseReviewNumbers(output)).hasSize(1);
    assertThat(git.listRemoteRefs("origin")).containsEntry(ref, commitId);
    assertThat(cluster.primary().smartHttp(user, project).listRefs()).containsKey(ref);
    assertThat(cluster.sumMetric(site, RELAYED_METRIC)).isGreaterThan(earlierCount);
  }

  @Test
  @Order(2)
  void apiAndPagesWorkThroughThePrimary() {
    RestClient api = site.api(user);
    WebSession session = WebSession.signIn(site.url(), user.token());
    int number = api.get(project.apiPath("/pulls")).at("/0/number").asInt();
    String commentsPath = project.apiPath("/issues/" + number + "/comments");

    JsonNode comment = api.post(commentsPath, Map.of("body", "Relayed"));

    assertThat(comment.path("url").asText()).startsWith(site.url().toString());
    assertThat(api.get(commentsPath).findValuesAsText("body")).contains("Relayed");
    String page = "/" + project.fullName() + "/pull/" + number;
    assertThat(session.get(page).body()).contains("Relayed");
    assertThat(
            session
                .post(
                    page + "/comments",
                    Map.of("_csrf", session.readCsrfToken(page), "body", "From a form"))
                .statusCode())
        .isLessThan(400);
    assertThat(api.get(commentsPath).findValuesAsText("body")).contains("From a form");
    JsonNode search = api.get("/api/v3/search/issues?q=is:pr");
    assertThat(search.path("total_count").asInt()).isEqualTo(2);
    assertThat(search.path("incomplete_results").asBoolean()).isFalse();
    String query =
        "{repository(owner: \"%s\", name: \"%s\") {pullRequest(number: %d) {number}}}"
            .formatted(project.owner(), project.name(), number);
    assertThat(
            api.post("/api/graphql", Map.of("query", query))
                .at("/data/repository/pullRequest/number")
                .asInt())
        .isEqualTo(number);
    assertThat(api.send("GET", project.apiPath("/hooks"), null).status()).isEqualTo(503);
    assertThat(site.api(cluster.createUser("ben")).send("GET", commentsPath, null).status())
        .isEqualTo(404);
  }

  @Test
  @Order(3)
  void statusShowsTheProgress() {
    inSmallProject.verifyContent(site);

    waitUntil(
        "the progress at the primary",
        () ->
            cluster
                .primary()
                .runCli(cluster.admin(), "site", "status")
                .stdout()
                .contains("rejoining, 1 of 2 projects"));
    assertThat(
            WebSession.signIn(cluster.primary().url(), cluster.admin().token())
                .get("/-/sites")
                .body())
        .contains("rejoining, 1 of 2 projects");
    assertThat(site.api(user).get(STATUS_PATH).at("/peers/0/incomingBytes").isNumber()).isTrue();
  }

  @Test
  @Order(3)
  void backupIsRefusedWhileAProjectHasNotArrived() {
    var result =
        site.runCli(cluster.admin(), "backup", "create", directory.resolve("backup").toString());

    assertThat(result.isSuccessful()).as("success of the backup").isFalse();
    assertThat(result.stderr()).contains("until its rejoin is complete");
  }

  @Test
  @Order(4)
  void cutRefusesOnlyTheProjectThatHasNotArrived() {
    cluster.cutLinkAndAwaitDetection();
    try {
      RestResponse response = site.api(user).send("GET", project.apiPath("/branches"), null);

      assertThat(response.status()).isEqualTo(503);
      assertThat(response.body()).contains("site_disconnected", "is rejoining");
      assertThatThrownBy(() -> site.smartHttp(user, project).listRefs())
          .hasMessageContaining("is rejoining");
      inSmallProject.push(site);
      assertThat(
              site.runCli(
                      cluster.admin(),
                      "site",
                      "promote",
                      "--lost",
                      "frankfurt",
                      "--confirm",
                      "bangalore")
                  .stderr())
          .contains("bangalore lacks " + project.fullName() + ";");
    } finally {
      cluster.healLink();
    }
  }

  @Test
  @Order(5)
  void clientReadsItsWritesAcrossTheAdmission() {
    cluster.setBandwidth(NetworkConditions.UNLIMITED_BANDWIDTH);
    cluster.setRoundTripTime(Duration.ofMillis(190));
    waitUntil("the link", () -> site.api(user).isAvailable(project.apiPath("/branches")));

    do {
      topic.push(site);
      topic.verifyHistory(site);
    } while (!readState(site, user).equals("serving"));

    topic.push(site);
    cluster.awaitConvergence();
    cluster.primary().runCli(cluster.admin(), "site", "verify").requireSuccess();
  }

  @Test
  @Order(6)
  void forwardWaitsForTheAdmitThatIsInTransit() {
    // The primary admits the site at once, although this push then needs the link for seconds.
    inSmallProject.tryPush(site, 800 << 10).requireAcknowledged();
    cluster.awaitConvergence();
    cluster
        .primary()
        .runCli(cluster.admin(), "site", "retire", "bangalore", "--confirm", "bangalore")
        .requireSuccess();
    waitUntil("the Seal", () -> !inSmallProject.getOwner(cluster.primary()).equals(site.name()));
    startRejoinOnSlowLink();
    waitUntil(
        "the Admit at the primary",
        () -> inSmallProject.getOwner(cluster.primary()).equals(site.name()));

    inSmallProject.push(cluster.primary());

    inSmallProject.verifyContent(site);
  }
}
