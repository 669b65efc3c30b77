package dev.legate.testing.review;

import static dev.legate.testing.review.ReviewFixture.assertRefused;
import static dev.legate.testing.review.ReviewFixture.listValues;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.client.RestClient;
import dev.legate.testing.client.OpenSsh;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.client.WebSession;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A new branch whose name the other site owns, as stock Git, the API and the pages show it. */
class ProvisionalBranchTest {
  private static final String BRANCH = "feature/x";
  private static final String REF = "refs/heads/" + BRANCH;
  private static final String STORED_REF = "refs/heads/bangalore/" + BRANCH;

  private final Path directory;
  private final ReviewFixture fixture;
  private final TestCluster cluster;
  private final StockGit git;
  private final RestClient api;

  ProvisionalBranchTest(@TempDir Path directory) {
    this.directory = directory;
    fixture = new ReviewFixture(directory.resolve("asha"));
    cluster = fixture.cluster;
    git = fixture.git;
    api = fixture.replica.api(fixture.asha);
    git.run("switch", "--create", BRANCH);
    git.commitFile("a.txt", "a\n", "First");
  }

  @ParameterizedTest
  @CsvSource({"http, 2", "http, 0", "ssh, 2", "ssh, 0"})
  void creatorWorksUnderTheNameThroughACut(String transport, String protocolVersion)
      throws IOException {
    OpenSsh ssh = OpenSsh.create(Files.createDirectory(directory.resolve("ssh")), "ed25519");
    ssh.register(fixture.replica, fixture.asha);
    StockGit client = ssh.configure(git);
    client.run("config", "protocol.version", protocolVersion);
    if (transport.equals("ssh")) {
      client.run(
          "remote",
          "set-url",
          "origin",
          fixture.replica.nodes().getFirst().sshRemoteUrl(fixture.project));
    }
    cluster.cutLinkAndAwaitDetection();

    assertThat(client.run("push", "--set-upstream", "origin", BRANCH).stderr())
        .contains("provisional", "bangalore/" + BRANCH);
    client.run("commit", "--amend", "--message", "Rewritten");
    client.run("push", "--force-with-lease");
    StockGit colleague = cloneAs(fixture.ben, fixture.replica);
    assertThat(colleague.listRemoteRefs("origin")).containsKey(STORED_REF).doesNotContainKey(REF);
    colleague.run("switch", "bangalore/" + BRANCH);
    String colleagueId = colleague.commitFile("b.txt", "b\n", "Help");
    colleague.run("push");
    client.run("pull", "--ff-only");
    assertThat(client.resolveRevision("HEAD")).isEqualTo(colleagueId);

    healAndConverge();

    assertThat(listRefsAs(fixture.chen, fixture.primary))
        .containsEntry(REF, colleagueId)
        .doesNotContainKey(STORED_REF);
    client.run("commit", "--amend", "--message", "Rewritten again");
    assertThat(client.run("push", "--force-with-lease").stderr())
        .doesNotContain("forwarded", "provisional");
    colleague.commitFile("b.txt", "c\n", "Help again");
    assertThat(colleague.tryRun("push").stderr()).contains("rejected", "is now named " + BRANCH);
  }

  @Test
  void pushIsLocalInTheFirstSecondsOfASilentCutAtBothSites() {
    fixture
        .primary
        .api(fixture.asha)
        .post(
            fixture.project.legateApiPath("/leases/grant"),
            Map.of("scope", "team", "site", "bangalore"));
    cluster.cutLink();

    git.run("push", "-o", "redirect", "origin", BRANCH);
    fixture.push(fixture.primary, "HEAD:refs/heads/team/y");

    healAndConverge();
    for (TestSite site : cluster.sites()) {
      assertThat(listRefsAs(fixture.ben, site))
          .containsOnlyKeys("HEAD", "refs/heads/main", REF, "refs/heads/team/y");
    }
  }

  @Test
  void connectedPushIsNotForwardedAndEndsUnderItsName() {
    assertThat(git.run("push", "origin", BRANCH).stderr())
        .doesNotContain("forwarded", "provisional");

    cluster.awaitConvergence();
    assertThat(listRefsAs(fixture.ben, fixture.primary))
        .containsOnlyKeys("HEAD", "refs/heads/main", REF);
    assertThat(api.get(fixture.project.apiPath("/branches/" + BRANCH)).path("site").asText())
        .isEqualTo("bangalore");
  }

  @Test
  void atomicPushWithATagCanFollowTheCreationAtOnce() {
    git.run("push", "origin", BRANCH);
    String tipId = git.commitFile("a.txt", "b\n", "Release");

    git.run("push", "--atomic", "origin", BRANCH, "HEAD:refs/tags/v1");

    assertThat(git.listRemoteRefs("origin"))
        .containsEntry(REF, tipId)
        .containsEntry("refs/tags/v1", tipId);
  }

  @Test
  void exclusivePushIsDecidedByTheOwnerOfTheName() {
    assertThat(git.run("push", "-o", "exclusive", "origin", "HEAD:refs/heads/lock-1").stderr())
        .contains("forwarded");
    cluster.cutLinkAndAwaitDetection();

    assertThat(git.tryRun("push", "-o", "exclusive", "origin", "HEAD:refs/heads/lock-2").stderr())
        .contains("rejected", "disconnected");
  }

  @Test
  void apiAndPagesUseTheNameAndReviewsFollowTheClaim() {
    cluster.cutLinkAndAwaitDetection();
    git.run("push", "origin", BRANCH);
    String tipId = git.resolveRevision("HEAD");
    api.post(fixture.project.apiPath("/git/refs"), Map.of("ref", "refs/heads/child", "sha", tipId));
    api.put(
        fixture.project.apiPath("/contents/b.txt"),
        Map.of("branch", "child", "message", "Child", "content", "Yg=="));
    int parent = openReview(BRANCH, "main");
    int child = openReview("child", BRANCH);
    fixture.approveReview(fixture.replica, fixture.ben, parent);

    assertThat(api.get(fixture.project.apiPath("/branches/" + BRANCH)).at("/commit/sha").asText())
        .isEqualTo(tipId);
    assertThat(listValues(api.get(fixture.project.apiPath("/pulls?head=" + BRANCH)), "/head/ref"))
        .containsExactly(BRANCH);
    RestClient colleagueApi = fixture.replica.api(fixture.ben);
    assertThat(colleagueApi.get(fixture.formatPullPath(child, "")).at("/base/ref").asText())
        .isEqualTo("bangalore/" + BRANCH);
    assertRefused(
        colleagueApi.send("GET", fixture.project.apiPath("/branches/" + BRANCH), null),
        404,
        "not found");
    WebSession pages = WebSession.signIn(fixture.replica.url(), fixture.asha.token());
    String projectPath = "/" + fixture.project.fullName();
    assertThat(pages.get(projectPath + "/tree/" + BRANCH).body()).contains("a.txt");
    assertThat(pages.get(projectPath + "/compare/main..." + BRANCH).body())
        .contains("/pull/" + parent);
    assertThat(pages.get(projectPath + "/branches").body()).contains(">provisional<");

    healAndConverge();

    JsonNode pull = fixture.primary.api(fixture.ben).get(fixture.formatPullPath(child, ""));
    assertThat(pull.at("/head/ref").asText()).isEqualTo("child");
    assertThat(pull.at("/base/ref").asText()).isEqualTo(BRANCH);
    fixture.tryMerge(fixture.replica, parent, Map.of()).requireSuccess();
  }

  @Test
  void collisionKeepsBothBranchesAndTellsTheirCreators() {
    cluster.awaitConvergence();
    StockGit colleague = cloneAs(fixture.ben, fixture.primary);
    cluster.cutLinkAndAwaitDetection();
    git.run("push", "--set-upstream", "-o", "review.create", "origin", BRANCH);
    colleague.run("switch", "--create", BRANCH);
    String colleagueId = colleague.commitFile("b.txt", "b\n", "Other");
    colleague.run("push", "--set-upstream", "origin", BRANCH);
    healAndConverge();

    git.run("pull", "--ff-only");
    String tipId = git.commitFile("a.txt", "b\n", "Second");
    String notice = git.run("push", "--force").stderr();
    cluster.awaitConvergence();
    colleague.run("pull", "--ff-only");

    assertThat(notice).contains("could not get its name", fixture.ben.login());
    assertThat(colleague.listRemoteRefs("origin"))
        .containsEntry(REF, colleagueId)
        .containsEntry(STORED_REF, tipId);
    assertThat(listRefsAs(fixture.asha, fixture.primary)).containsEntry(REF, tipId);
    assertThat(listValues(api.get(fixture.project.legateApiPath("/aliases")), "/state"))
        .containsExactly("unclaimed");

    String laterId = colleague.commitFile("b.txt", "c\n", "Continue");
    assertThat(colleague.run("push").stderr())
        .contains(fixture.asha.login() + " also created", "bangalore/" + BRANCH);
    cluster.awaitConvergence();

    git.runInShell(
            notice
                .lines()
                .filter(line -> line.contains("git branch -m"))
                .findFirst()
                .orElseThrow()
                .replace("remote:", ""))
        .requireSuccess();
    WebSession pages = WebSession.signIn(fixture.replica.url(), fixture.asha.token());
    String branchesPath = "/" + fixture.project.fullName() + "/branches";
    assertThat(pages.get(branchesPath).body()).contains("could not get its name");
    pages.post(
        branchesPath + "/dismiss-alias",
        Map.of("_csrf", pages.readCsrfToken(branchesPath), "branch", BRANCH));
    git.run("pull", "--ff-only");
    assertThat(git.resolveRevision("HEAD")).isEqualTo(tipId);
    assertThat(git.resolveRevision("origin/" + BRANCH)).isEqualTo(laterId);
  }

  @Test
  void reviewsOfTheHiddenBranchDoNotLeadToTheCreatorsOwn() {
    cluster.awaitConvergence();
    StockGit colleague = cloneAs(fixture.ben, fixture.primary);
    cluster.cutLinkAndAwaitDetection();
    git.run("push", "origin", BRANCH);
    colleague.commitFile("b.txt", "b\n", "Other");
    colleague.run("push", "-o", "review.create", "origin", "HEAD:" + REF);
    colleague.commitFile("c.txt", "c\n", "Child");
    colleague.run(
        "push",
        "-o",
        "review.create",
        "-o",
        "review.target=" + BRANCH,
        "origin",
        "HEAD:refs/heads/child");
    healAndConverge();
    List<String> numbers =
        listValues(api.get(fixture.project.apiPath("/pulls?direction=asc")), "/number");

    assertThat(
            api.get(fixture.project.apiPath("/pulls/" + numbers.getFirst()))
                .at("/head/ref")
                .asText())
        .isEqualTo("refs/pull/%s/head", numbers.getFirst());
    String childPath = fixture.project.apiPath("/pulls/" + numbers.getLast());
    api.send("PATCH", childPath, Map.of("title", "Edited", "base", BRANCH)).requireSuccess();
    assertThat(fixture.replica.api(fixture.ben).get(childPath).at("/base/ref").asText())
        .isEqualTo(BRANCH);
  }

  @Test
  void creatorCanFetchAlthoughAColleagueHasABranchInThatDirectory() {
    cluster.cutLinkAndAwaitDetection();
    git.run("push", "--set-upstream", "origin", BRANCH);
    git.run("push", fixture.primary.remoteUrl(fixture.ben, fixture.project), "main:" + REF + "/y");
    healAndConverge();

    git.run("fetch");

    assertThat(git.resolveRevision("origin/" + BRANCH)).isEqualTo(git.resolveRevision("HEAD"));
    api.delete(fixture.project.legateApiPath("/aliases?name=" + BRANCH));
    assertThat(git.listRemoteRefs("origin"))
        .containsKeys(REF + "/y", STORED_REF)
        .doesNotContainKey(REF);
  }

  @Test
  void pruningPushKeepsTheBranchAndADeletionEndsTheClaim() {
    cluster.cutLinkAndAwaitDetection();
    git.run("push", "origin", BRANCH);

    git.run("push", "--prune", "origin", "refs/heads/*:refs/heads/*");
    assertThat(git.listRemoteRefs("origin")).containsKeys(REF, STORED_REF);

    git.run("push", "origin", "--delete", BRANCH);
    healAndConverge();
    assertThat(listRefsAs(fixture.ben, fixture.primary))
        .containsOnlyKeys("HEAD", "refs/heads/main");
  }

  @Test
  void renamingCarriesOpenReviewsOfBothSitesAndTheirVotes() {
    int parent = fixture.openReview(fixture.replica, "topic", "a.txt", "a\n");
    fixture.approveReview(fixture.replica, fixture.ben, parent);
    cluster.awaitConvergence();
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
        .containsKey("refs/heads/topic")
        .doesNotContainKey("refs/heads/bangalore/topic");
    assertThat(api.get(fixture.formatPullPath(parent, "")).at("/head/ref").asText())
        .isEqualTo("topic");
    assertThat(api.get(fixture.formatPullPath(child, "")).at("/base/ref").asText())
        .isEqualTo("topic");
    fixture.tryMerge(fixture.replica, parent, Map.of()).requireSuccess();
  }

  @Test
  void appliesEqualPushAgainAfterItsBranchIsResetOrDeleted() {
    cluster.cutLinkAndAwaitDetection();
    git.run("push", "origin", BRANCH);
    String secondId = git.commitFile("a.txt", "b\n", "Second");
    git.run("push", "origin", BRANCH);
    healAndConverge();

    git.run("push", "--force", "origin", "HEAD~:" + REF);
    git.run("push", "origin", BRANCH);
    assertThat(git.listRemoteRefs("origin")).containsEntry(REF, secondId);

    git.run("push", "origin", ":" + REF);
    git.run("push", "origin", "HEAD~:" + REF);
    assertThat(git.listRemoteRefs("origin")).containsEntry(REF, git.resolveRevision("HEAD~"));
  }

  @Test
  void pullDoesNotMergeAProtectedBranchThatTookTheName() {
    cluster.cutLinkAndAwaitDetection();
    git.run("push", "--set-upstream", "origin", BRANCH);
    String ownId = git.resolveRevision("HEAD");
    StockGit colleague = cloneAs(fixture.ben, fixture.primary);
    String otherId = colleague.commitFile("b.txt", "b\n", "Other");
    colleague.run("push", "origin", "HEAD:" + REF);
    fixture
        .primary
        .api(fixture.asha)
        .put(fixture.project.apiPath("/branches/" + BRANCH + "/protection"), Map.of());
    healAndConverge();

    assertThat(git.tryRun("pull", "--no-rebase", "--no-edit").stderr()).contains("no such ref");
    assertThat(git.resolveRevision("HEAD")).isEqualTo(ownId);
    assertThat(git.run("push", "origin", "HEAD:refs/heads/bangalore/other").stderr())
        .contains("a protected branch has", "bangalore/" + BRANCH);
    assertThat(api.get(fixture.project.apiPath("/branches/" + BRANCH)).at("/commit/sha").asText())
        .isEqualTo(otherId);

    api.delete(fixture.project.legateApiPath("/aliases?name=" + BRANCH));
    assertThat(git.listRemoteRefs("origin")).containsEntry(REF, otherId);
  }

  private int openReview(String head, String base) {
    return api.post(
            fixture.project.apiPath("/pulls"), Map.of("head", head, "base", base, "title", head))
        .path("number")
        .asInt();
  }

  private StockGit cloneAs(TestUser user, TestSite site) {
    return StockGit.clone(directory.resolve(user.login()), site.remoteUrl(user, fixture.project));
  }

  private Map<String, String> listRefsAs(TestUser user, TestSite site) {
    return git.listRemoteRefs(site.remoteUrl(user, fixture.project));
  }

  private void healAndConverge() {
    cluster.healLink();
    cluster.awaitConvergence();
  }
}
