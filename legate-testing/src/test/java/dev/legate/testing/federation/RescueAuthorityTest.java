package dev.legate.testing.federation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.cli.client.RestClient;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A partitioned primary takes writes, is replaced, and rejoins. Each test checks one orphan. */
class RescueAuthorityTest {
  private static final String ORPHANED_LOGIN = "carol";

  @TempDir private static Path directory;

  private static TestCluster cluster;
  private static TestSite bangalore;
  private static TestProject project;
  private static TestUser asha;
  private static TestUser ben;
  private static TestUser leaver;
  private static int replayedNumber;
  private static int detachedNumber;
  private static int leaversNumber;
  private static int carolsNumber;

  @BeforeAll
  static void rescueOrphans() {
    cluster = TestCluster.builder().nodesPerSite(1).start();
    TestSite frankfurt = cluster.primary();
    bangalore = cluster.replica();
    asha = cluster.createUser("asha");
    ben = cluster.createUser("ben");
    leaver = cluster.createUser("leaver");
    project = cluster.createProjectWithMain(cluster.admin(), asha, ben, leaver);
    cluster.awaitConvergence();
    cluster.cutLinkAndAwaitDetection();

    replayedNumber = openReview(frankfurt, ben, asha, "frankfurt/replayed");
    detachedNumber = openReview(frankfurt, ben, asha, "frankfurt/taken");
    leaversNumber = openReview(frankfurt, asha, asha, "frankfurt/own");
    carolsNumber = openReview(frankfurt, asha, createWriter(frankfurt), "frankfurt/carol");
    approveReview(frankfurt, ben, replayedNumber);
    approveReview(frankfurt, ben, detachedNumber);
    approveReview(frankfurt, leaver, leaversNumber);

    cluster.promoteSite(bangalore, frankfurt);
    cluster.awaitState(bangalore, "serving");
    pushBranch(bangalore, asha, "frankfurt/taken");
    bangalore
        .api(cluster.admin())
        .delete("/api/v3/admin/users/" + leaver.login() + "/authorizations");
    cluster.healLink();
    cluster.awaitState(frankfurt, "detached");
    cluster.rejoinSite(frankfurt);
    cluster.awaitState(frankfurt, "serving");
    cluster.awaitConvergence();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void pusherStaysAContributorWhetherOrNotThePushIsReplayed() {
    assertThat(listValidities(replayedNumber)).containsExactly("contributor");
    assertThat(listValidities(detachedNumber)).containsExactly("contributor");
  }

  @Test
  void approvalOfARevokedTokenIsOnlyAComment() {
    assertThat(listValidities(leaversNumber)).isEmpty();
    assertThat(bangalore.api(asha).get(project.apiPath("/issues/" + leaversNumber + "/comments")))
        .singleElement()
        .satisfies(comment -> assertThat(comment.path("body").asText()).startsWith("Approval of"));
  }

  @Test
  void auditLogFlagsOnlyTheWriteOfTheRevokedToken() {
    assertThat(bangalore.api(cluster.admin()).get(project.legateApiPath("/audit-log?flagged=true")))
        .singleElement()
        .satisfies(entry -> assertThat(entry.toString()).contains(leaver.login(), "token_revoked"));
  }

  @Test
  void approvalOfAnAuthorWhoseAccountWasCreatedAgainDoesNotCount() {
    approveReview(bangalore, createWriter(bangalore), carolsNumber);
    approveReview(bangalore, ben, carolsNumber);

    assertThat(listValidities(carolsNumber)).containsExactlyInAnyOrder("contributor", "current");
  }

  @Test
  void authorOfAnOrphanedBranchReachesNoOtherBranchOfThatName() {
    StockGit git = StockGit.init(directory.resolve("pull"), bangalore.remoteUrl(ben, project));
    git.commitFile("a.txt", "a", "Add a");

    assertThat(git.listRemoteRefs("origin"))
        .containsKey("refs/rescue/frankfurt/heads/frankfurt/taken")
        .doesNotContainKey("refs/heads/frankfurt/taken");
    assertThat(git.tryRun("push", "origin", "+HEAD:refs/heads/frankfurt/taken").isSuccessful())
        .isFalse();
  }

  private static TestUser createWriter(TestSite site) {
    RestClient api = site.api(cluster.admin());
    api.post("/api/v3/admin/users", Map.of("login", ORPHANED_LOGIN));
    api.put(project.apiPath("/collaborators/" + ORPHANED_LOGIN), Map.of("permission", "push"));
    String tokensPath = "/api/v3/admin/users/" + ORPHANED_LOGIN + "/authorizations";
    return new TestUser(
        ORPHANED_LOGIN,
        api.post(tokensPath, Map.of("scopes", List.of("repo"))).path("token").asText());
  }

  private static void pushBranch(TestSite site, TestUser user, String branch) {
    StockGit git =
        StockGit.clone(
            directory.resolve(site.name() + "-" + branch.replace('/', '-')),
            site.remoteUrl(user, project));
    git.commitFile(site.name() + ".txt", branch, "Change " + branch);
    git.run("push", "origin", "HEAD:refs/heads/" + branch);
  }

  private static int openReview(TestSite site, TestUser pusher, TestUser author, String branch) {
    pushBranch(site, pusher, branch);
    return site.api(author)
        .post(project.apiPath("/pulls"), Map.of("title", branch, "head", branch, "base", "main"))
        .path("number")
        .asInt();
  }

  private static void approveReview(TestSite site, TestUser user, int number) {
    site.api(user)
        .post(project.apiPath("/pulls/" + number + "/reviews"), Map.of("event", "APPROVE"));
  }

  private static List<String> listValidities(int number) {
    return bangalore
        .api(asha)
        .get(project.legateApiPath("/reviews/" + number))
        .path("votes")
        .valueStream()
        .map(vote -> vote.path("validity").asText())
        .toList();
  }
}
