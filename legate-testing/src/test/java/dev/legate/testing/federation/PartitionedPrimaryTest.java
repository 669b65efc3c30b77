package dev.legate.testing.federation;

import static dev.legate.testing.federation.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.client.RestClient;
import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The primary is cut off and keeps writing, while the replica is promoted. It then rejoins. */
class PartitionedPrimaryTest {
  private static final String USERS_PATH = "/api/v3/admin/users";
  private static final String EDITS_PATH = "/api/legate/v1/unapplied-edits";

  @TempDir Path directory;

  @Test
  void keepsEveryPushReviewAndCommentAndMergesNothing() {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(1).start()) {
      TestSite frankfurt = cluster.primary();
      TestSite bangalore = cluster.replica();
      TestUser asha = cluster.createUser("asha");
      TestProject project = cluster.createProjectWithMain(asha);
      RestClient lostApi = frankfurt.api(asha);
      StockGit lost = StockGit.clone(directory.resolve("lost"), frankfurt.remoteUrl(asha, project));
      String mainId = lost.resolveRevision("HEAD");
      String mergedPath = openReview(lostApi, project, lost, "frankfurt/merged");
      String contestedPath = openReview(lostApi, project, lost, "frankfurt/contested");
      cluster.awaitConvergence();
      cluster.cutLinkAndAwaitDetection();
      cluster.promoteSite(bangalore, frankfurt);

      String lostRevisionId = lost.commitFile("b.txt", "lost", "Revise at the old primary");
      lost.run("push", "origin", "HEAD:frankfurt/contested");
      approveReview(frankfurt, cluster.admin(), contestedPath);
      String newPath = openReview(lostApi, project, lost, "frankfurt/new");
      lost.run("lfs", "install", "--local");
      lost.run("lfs", "track", "data");
      lost.run("add", ".gitattributes");
      String newHeadId = lost.commitFile("data", "large", "Add data");
      lost.run("push", "origin", "HEAD:frankfurt/new");
      JsonNode comment =
          lostApi.post(
              newPath + "/comments",
              Map.of("body", "Why?", "path", "data", "line", 1, "commit_id", newHeadId));
      approveReview(frankfurt, cluster.admin(), newPath);
      lost.run("push", "origin", "origin/frankfurt/merged:refs/heads/main");
      String lostMainId = lost.resolveRevision("origin/frankfurt/merged");
      waitUntil("the direct merge", () -> lostApi.get(mergedPath).path("merged").asBoolean());

      StockGit kept = StockGit.clone(directory.resolve("kept"), bangalore.remoteUrl(asha, project));
      kept.run("checkout", "frankfurt/contested");
      String keptRevisionId = kept.commitFile("b.txt", "kept", "Revise at the new primary");
      kept.run("push");
      String laterPath = openReview(bangalore.api(asha), project, kept, "bangalore/later");

      cluster.healLink();
      cluster.rejoinSite(frankfurt);
      cluster.awaitConvergence();

      assertThat(laterPath).isNotIn(mergedPath, contestedPath, newPath);
      for (TestSite site : cluster.sites()) {
        RestClient api = site.api(asha);
        StockGit git =
            StockGit.clone(directory.resolve(site.name()), site.remoteUrl(asha, project));
        assertThat(git.listRemoteRefs("origin"))
            .containsEntry("refs/heads/main", mainId)
            .containsEntry("refs/rescue/frankfurt/heads/main", lostMainId)
            .containsEntry("refs/heads/frankfurt/contested", keptRevisionId)
            .containsEntry("refs/rescue/frankfurt/heads/frankfurt/contested", lostRevisionId)
            .containsEntry("refs/heads/frankfurt/new", newHeadId);
        git.run("fetch", "origin", "refs/rescue/*:refs/rescue/*");
        git.run("lfs", "install", "--local");
        git.run("checkout", "frankfurt/new");
        git.run("fsck", "--strict");
        assertThat(git.directory().resolve("data")).hasContent("large");
        assertThat(api.get(mergedPath).path("state").asText()).isEqualTo("open");
        assertThat(api.get(contestedPath + "/reviews").findValuesAsText("state"))
            .as("votes on the revision that has the lost one's number")
            .doesNotContain("APPROVED");
        assertThat(api.get(newPath + "/reviews").findValuesAsText("state")).contains("APPROVED");
        assertThat(api.get(newPath + "/comments").get(0).path("id")).isEqualTo(comment.path("id"));
        assertThat(api.get(newPath + "/files").findValuesAsText("filename")).contains("data");
      }
      waitUntil(
          "the notices",
          () ->
              lostApi
                  .get("/api/legate/v1/rescue-notices")
                  .findValuesAsText("objectId")
                  .containsAll(List.of(lostMainId, lostRevisionId)));
      lost.commitFile("c.txt", "text", "Continue after the rejoin");
      lost.run("push", "origin", "HEAD:frankfurt/new");
      approveReview(frankfurt, cluster.admin(), newPath);
      assertThat(lostApi.put(newPath + "/merge", Map.of()).path("merged").asBoolean()).isTrue();
      cluster.awaitConvergence();
      bangalore.runCli(cluster.admin(), "site", "verify").requireSuccess();
    }
  }

  @Test
  void replaysRevocationsRecreatesProjectsAndListsOtherEdits() {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(1).start()) {
      TestSite frankfurt = cluster.primary();
      TestSite bangalore = cluster.replica();
      TestUser admin = cluster.admin();
      RestClient lostApi = frankfurt.api(admin);
      TestProject shared = cluster.createProjectWithMain(admin);
      TestProject archived = cluster.createProject(admin);
      TestProject deleted = cluster.createProject(admin);
      TestUser revoked = cluster.createUser("revoked");
      TestUser suspended = cluster.createUser("suspended");
      TestUser removed = cluster.createUser("removed");
      TestUser intruder = cluster.createUser("intruder");
      for (TestUser user : List.of(removed, intruder)) {
        lostApi.put(shared.apiPath("/collaborators/" + user.login()), Map.of("permission", "push"));
      }
      Map<String, ?> hook =
          Map.of(
              "config",
              Map.of("url", frankfurt.url().toString()),
              "events",
              List.of("issue_comment"));
      String hookPath =
          shared.apiPath("/hooks/") + lostApi.post(shared.apiPath("/hooks"), hook).path("id");
      cluster.awaitConvergence();
      cluster.cutLinkAndAwaitDetection();
      cluster.promoteSite(bangalore, frankfurt);

      lostApi.delete(USERS_PATH + "/" + revoked.login() + "/authorizations");
      lostApi.put("/api/legate/v1/local-suspensions/" + suspended.login(), null);
      lostApi.delete(shared.apiPath("/collaborators/" + removed.login()));
      lostApi.patch(hookPath, Map.of("active", false));
      lostApi.put(shared.apiPath("/branches/release/protection"), Map.of());
      lostApi.post(USERS_PATH, Map.of("login", "newcomer"));
      // Both wait for the replica's confirmation.
      var _ = lostApi.send("PATCH", archived.apiPath(""), Map.of("archived", true));
      var _ = lostApi.send("DELETE", deleted.apiPath(""), null);
      long createdId =
          lostApi.post("/api/v3/user/repos", Map.of("name", "new")).path("id").asLong();
      TrackedBranch work =
          new TrackedBranch(admin, new TestProject("admin", "new"), "frankfurt/work");
      work.push(frankfurt);
      TrackedBranch intrusion = new TrackedBranch(intruder, shared, "frankfurt/intrusion");
      intrusion.push(frankfurt);
      bangalore.api(admin).delete(shared.apiPath("/collaborators/" + intruder.login()));
      bangalore.api(admin).post("/api/v3/user/repos", Map.of("name", "new"));

      cluster.healLink();
      cluster.rejoinSite(frankfurt);
      cluster.awaitConvergence();

      assertThat(frankfurt.api(suspended).send("GET", "/api/v3/user", null).status())
          .isIn(401, 403);
      assertThat(lostApi.get(hookPath).path("active").asBoolean(true)).isFalse();
      for (TestSite site : cluster.sites()) {
        RestClient api = site.api(admin);
        assertThat(site.api(revoked).send("GET", "/api/v3/user", null).status()).isEqualTo(401);
        for (TestUser user : List.of(removed, intruder)) {
          assertThat(site.api(user).send("GET", shared.apiPath(""), null).status()).isEqualTo(404);
        }
        assertThat(api.send("GET", "/api/v3/users/newcomer", null).status()).isEqualTo(404);
        assertThat(api.send("GET", shared.apiPath("/branches/release/protection"), null).status())
            .isEqualTo(200);
        assertThat(api.get(shared.apiPath("/git/matching-refs/rescue")).findValuesAsText("ref"))
            .containsExactly("refs/rescue/frankfurt/heads/frankfurt/intrusion");
        assertThat(api.get(shared.apiPath("/branches")).findValuesAsText("name"))
            .containsExactly("main");
        String recreatedPath = "/api/v3/repos/admin/new-rescued-1";
        assertThat(api.get(recreatedPath).path("id").asLong()).isEqualTo(createdId);
        assertThat(api.get(recreatedPath + "/branches").findValuesAsText("name"))
            .containsExactly("frankfurt/work");
        assertThat(api.get("/api/v3/repos/admin/new/branches")).isEmpty();
        for (TestProject project : List.of(archived, deleted)) {
          waitUntil(
              "the archiving of " + project.fullName(),
              () -> api.get(project.apiPath("")).path("lifecycle").asText().equals("archived"));
        }
      }
      waitUntil(
          "the list of unapplied edits",
          () -> lostApi.get(EDITS_PATH).toString().contains("new-rescued-1"));
      assertThat(lostApi.get(EDITS_PATH).findValuesAsText("description"))
          .contains("account login=newcomer");
      lostApi.delete(EDITS_PATH);
      assertThat(lostApi.get(EDITS_PATH)).isEmpty();
      cluster.awaitConvergence();
      bangalore.runCli(admin, "site", "verify").requireSuccess();
    }
  }

  /** Pushes a new branch with one commit on top of main, and returns the path of its review. */
  private static String openReview(
      RestClient api, TestProject project, StockGit git, String branch) {
    git.run("checkout", "--detach", "origin/main");
    git.commitFile(branch.replace('/', '-'), branch, "Add a file");
    git.run("push", "origin", "HEAD:refs/heads/" + branch);
    JsonNode review =
        api.post(
            project.apiPath("/pulls"), Map.of("title", branch, "head", branch, "base", "main"));
    return project.apiPath("/pulls/" + review.path("number"));
  }

  private static void approveReview(TestSite site, TestUser user, String reviewPath) {
    site.api(user).post(reviewPath + "/reviews", Map.of("event", "APPROVE"));
  }
}
