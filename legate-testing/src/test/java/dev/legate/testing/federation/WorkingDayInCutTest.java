package dev.legate.testing.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.testing.client.OpenSsh;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.client.WebSession;
import dev.legate.testing.cluster.ClusterClient;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tags, releases, LFS locks and credentials at a disconnected replica. */
class WorkingDayInCutTest {
  private static final String TOKENS_PATH = "/api/v3/authorizations";

  private final TestCluster cluster = TestCluster.shared();
  private final TestSite frankfurt = cluster.primary();
  private final TestSite bangalore = cluster.replica();
  private final TestUser user = cluster.createUser("asha");
  private final TestProject project = cluster.createProjectWithMain(user);

  @TempDir Path directory;

  @BeforeEach
  void replicateMain() {
    cluster.awaitConvergence();
  }

  @Test
  void replicaTagsAndReleasesUnderItsLeasedPrefix() {
    grantToReplica("refs/tags/app-");
    StockGit git = cloneProject(bangalore);
    StockGit primaryGit = cloneProject(frankfurt);
    git.run("tag", "--annotate", "--message=First", "app-1.0");
    cluster.cutLinkAndAwaitDetection();

    git.run("push", "origin", "app-1.0");
    bangalore.api(user).post(project.apiPath("/releases"), Map.of("tag_name", "app-1.1"));
    assertThat(git.tryRun("push", "origin", "HEAD:refs/tags/v1").isSuccessful()).isFalse();
    assertThat(primaryGit.tryRun("push", "origin", "HEAD:refs/tags/app-1.0").stderr())
        .contains("rejected", "bangalore");
    primaryGit.run("push", "origin", "HEAD:refs/tags/v1");

    healLink();
    assertThat(primaryGit.listRemoteRefs("origin"))
        .containsKeys("refs/tags/app-1.1", "refs/tags/v1")
        .containsEntry("refs/tags/app-1.0", git.resolveRevision("app-1.0"))
        .isEqualTo(git.listRemoteRefs("origin"));
  }

  @Test
  void atomicPushBorrowsALeasedTagAndReturnsIt() {
    grantToReplica("refs/tags");
    StockGit git = cloneProject(bangalore);
    String tip = git.commitFile("version", "2", "Release 2");

    git.run("push", "--atomic", "origin", "main", "HEAD:refs/tags/v2");

    assertThat(git.listRemoteRefs("origin"))
        .containsEntry("refs/heads/main", tip)
        .containsEntry("refs/tags/v2", tip);
    await()
        .atMost(ClusterClient.TIMEOUT)
        .until(() -> getOwner("refs/tags/v2").equals(bangalore.name()));
  }

  @Test
  void protectionRuleTakesALeasedTagPrefixToThePrimary() {
    grantToReplica("refs/tags");

    frankfurt.api(user).put(project.apiPath("/branches/refs%2Ftags%2Fv*/protection"), Map.of());

    assertThat(getOwner("refs/tags/v1")).isEqualTo(frankfurt.name());
    Map<String, String> grant = Map.of("scope", "refs/tags/v1", "site", bangalore.name());
    assertThat(
            frankfurt
                .api(user)
                .send("POST", project.legateApiPath("/leases/grant"), grant)
                .status())
        .isEqualTo(403);
  }

  @Test
  void replicaLocksFilesUnderItsLeasedPath() {
    grantToReplica("lfs/locks/level art");
    StockGit git = cloneProject(bangalore);
    StockGit primaryGit = cloneProject(frankfurt);
    primaryGit.run("lfs", "lock", "level art/forwarded.psd");
    cluster.awaitConvergence();
    cluster.cutLinkAndAwaitDetection();

    git.run("lfs", "lock", "level art/map.psd");
    git.run("lfs", "unlock", "--force", "level art/forwarded.psd");
    assertThat(git.tryRun("lfs", "lock", "sounds/step.wav").isSuccessful()).isFalse();
    assertThat(primaryGit.tryRun("lfs", "lock", "level art/map.psd").isSuccessful()).isFalse();
    String locksPath = "/" + project.fullName() + ".git/info/lfs/locks";
    assertThat(
            frankfurt
                .api(user)
                .send("POST", locksPath, Map.of("path", "./level art/map.psd"))
                .body())
        .contains("must be relative");

    healLink();
    assertThat(primaryGit.run("lfs", "locks").stdout().lines())
        .singleElement()
        .asString()
        .contains("level art/map.psd");
  }

  @Test
  void tokenAndKeyFromACutWorkAtOnceAndAreAdopted() throws IOException {
    cluster.cutLinkAndAwaitDetection();
    JsonNode created = bangalore.api(user).post(TOKENS_PATH, Map.of("note", "laptop"));
    TestUser laptop = new TestUser(user.login(), created.path("token").asText());
    OpenSsh ssh = OpenSsh.create(directory.resolve("ssh"), "ed25519");
    ssh.register(bangalore, laptop);
    StockGit git = ssh.configure(cloneProject(bangalore));
    Instant limit = Instant.now().plus(Duration.ofDays(8));

    git.run("push", bangalore.node(2).sshRemoteUrl(project), "HEAD:refs/heads/bangalore/cut");
    assertThat(Instant.parse(created.path("expires_at").asText())).isBefore(limit);

    healLink();
    await()
        .atMost(ClusterClient.TIMEOUT)
        .untilAsserted(() ->
            assertThat(frankfurt.api(laptop).get(TOKENS_PATH).findValuesAsText("expires_at"))
                .hasSize(2)
                .allMatch(time -> Instant.parse(time).isAfter(limit)));
    // Each site has its own host key.
    Files.delete(directory.resolve("ssh/known_hosts"));
    git.run("push", frankfurt.node(0).sshRemoteUrl(project), "HEAD:refs/heads/frankfurt/later");
  }

  @Test
  void tokenThatIsDeletedInTheCutNeverWorksAgain() {
    cluster.cutLinkAndAwaitDetection();
    JsonNode created = bangalore.api(user).post(TOKENS_PATH, Map.of("note", "leaked"));
    TestUser leaked = new TestUser(user.login(), created.path("token").asText());
    bangalore.api(leaked).get("/api/v3/user");

    bangalore.api(user).delete(TOKENS_PATH + "/" + created.path("id").asLong());

    assertThat(bangalore.api(leaked).send("GET", "/api/v3/user", null).status()).isEqualTo(401);
    healLink();
    for (TestSite site : cluster.sites()) {
      assertThat(site.api(leaked).send("GET", "/api/v3/user", null).status()).isEqualTo(401);
    }
  }

  @Test
  void countsWhatIsStillRefused() {
    StockGit git = cloneProject(bangalore);
    git.commitFile("file", "text", "Add a file");
    git.run("push", "-o", "review.create", "origin", "HEAD:refs/heads/bangalore/topic");
    JsonNode review = bangalore.api(user).get(project.apiPath("/pulls")).get(0);
    List<String> kinds = List.of("push_tag", "push_branch", "merge", "create_project");
    List<Double> countsBefore = kinds.stream().map(this::countRefusals).toList();
    cluster.cutLinkAndAwaitDetection();

    git.tryRun("push", "origin", "HEAD:refs/tags/v1");
    git.tryRun("push", "origin", "main");
    bangalore
        .api(user)
        .send("PUT", project.apiPath("/pulls/" + review.path("number") + "/merge"), Map.of());
    bangalore.api(user).send("POST", "/api/v3/user/repos", Map.of("name", "other"));

    assertThat(kinds.stream().map(this::countRefusals))
        .containsExactlyElementsOf(countsBefore.stream().map(count -> count + 1).toList());
    assertThat(WebSession.signIn(bangalore.url(), cluster.admin().token()).get("/-/sites").body())
        .containsPattern("push tag</span>\\s*<strong>\\d+");
  }

  private double countRefusals(String kind) {
    String series = "legate_cut_refusals_total{kind=\"%s\"".formatted(kind);
    return bangalore.nodes().stream()
        .mapToDouble(node -> cluster.sumSamples(node, line -> line.startsWith(series)))
        .sum();
  }

  private void grantToReplica(String scope) {
    bangalore
        .runCli(user, "lease", "grant", project.fullName(), scope, bangalore.name())
        .requireSuccess();
    cluster.awaitConvergence();
  }

  private String getOwner(String scope) {
    return frankfurt
        .api(user)
        .get(project.legateApiPath("/leases/explain?scope=" + scope))
        .path("site")
        .asText();
  }

  private StockGit cloneProject(TestSite site) {
    return StockGit.clone(directory.resolve(site.name()), site.remoteUrl(user, project));
  }

  private void healLink() {
    cluster.recoverFromFaults();
    cluster.awaitConvergence();
  }
}
