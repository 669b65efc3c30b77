package dev.legate.testing.federation;

import static dev.legate.testing.federation.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cli.client.RestClient;
import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.catalog.WebhookReceiver;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The primary is cut off and keeps writing, while the replica is promoted. It then rejoins. */
class PartitionedPrimaryTest {
  private static final String USERS_PATH = "/api/v3/admin/users";
  private static final String REPOS_PATH = "/api/v3/user/repos";
  private static final String EDITS_PATH = "/api/legate/v1/unapplied-edits";
  private static final String NOTICES_PATH = "/api/legate/v1/rescue-notices";

  @TempDir Path directory;

  @Test
  void keepsEveryPushReviewAndCommentAndMergesNothing() throws IOException {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(1).start();
        WebhookReceiver receiver = new WebhookReceiver()) {
      TestSite frankfurt = cluster.primary();
      TestSite bangalore = cluster.replica();
      TestUser asha = cluster.createUser("asha");
      TestProject project = cluster.createProjectWithMain(asha);
      RestClient lostApi = frankfurt.api(asha);
      StockGit lost = StockGit.clone(directory.resolve("lost"), frankfurt.remoteUrl(asha, project));
      lostApi.post(
          project.apiPath("/hooks"),
          Map.of("events", List.of("push"), "config", Map.of("url", receiver.getUrl())));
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
      String newBaseId = lost.resolveRevision("HEAD");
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
      RestClient voterApi = bangalore.api(cluster.admin());
      for (Map<String, ?> vote :
          List.of(
              Map.of("event", "APPROVE", "revision", 2),
              Map.of("revision", 2),
              Map.of("event", "APPROVE", "revision", 2, "commit_id", lostRevisionId))) {
        assertThat(voterApi.send("POST", contestedPath + "/reviews", vote).status())
            .as("status of the vote %s for the lost revision", vote)
            .isEqualTo(422);
      }
      voterApi.post(laterPath + "/reviews", Map.of("event", "APPROVE", "revision", 1));
      receiver.awaitBodyContaining(newHeadId);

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
                  .get(NOTICES_PATH)
                  .findValuesAsText("objectId")
                  .containsAll(List.of(lostMainId, lostRevisionId)));
      String lastId = lost.commitFile("c.txt", "text", "Continue after the rejoin");
      lost.run("push", "origin", "HEAD:frankfurt/new");
      receiver.awaitBodyContaining(lastId);
      assertThat(receiver.listPushedIds("refs/heads/frankfurt/new"))
          .as("push events with distinct delivery IDs")
          .containsExactly(newBaseId, newHeadId, lastId);
      voterApi.post(
          contestedPath + "/reviews",
          Map.of("event", "APPROVE", "revision", 2, "commit_id", keptRevisionId));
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
      lostApi.post("/api/v3/admin/organizations", Map.of("login", "bank", "admin", admin.login()));
      frankfurt.runCli(admin, "lease", "set-default", "bank", "team", "frankfurt").requireSuccess();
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
      TrackedBranch main = new TrackedBranch(admin, new TestProject("admin", "new"), "main");
      main.push(frankfurt);
      main.push(frankfurt);
      JsonNode lostRefs = lostApi.get("/api/v3/repos/admin/new/git/matching-refs/heads");
      TrackedBranch intrusion = new TrackedBranch(intruder, shared, "frankfurt/intrusion");
      intrusion.push(frankfurt);
      bangalore.api(admin).delete(shared.apiPath("/collaborators/" + intruder.login()));
      bangalore.api(admin).post("/api/v3/user/repos", Map.of("name", "new"));
      bangalore.api(admin).post("/api/v3/orgs/bank/repos", Map.of("name", "interim"));
      TestProject interim = new TestProject("bank", "interim");
      TrackedBranch first = new TrackedBranch(admin, interim, "frankfurt/first");
      first.push(bangalore);

      cluster.healLink();
      cluster.rejoinSite(frankfurt);
      waitUntil(
          "the lease default of the site that was sealed",
          () ->
              new TrackedBranch(admin, interim, "team/x").getOwner(frankfurt).equals("frankfurt"));
      cluster.awaitConvergence();

      assertThat(lostApi.get(interim.apiPath("")).path("default_branch").asText())
          .isEqualTo("main");
      assertThat(first.getOwner(frankfurt)).isEqualTo("frankfurt");
      assertThat(
              new TrackedBranch(admin, new TestProject("admin", "new-rescued-1"), "frankfurt/work")
                  .getOwner(frankfurt))
          .isEqualTo("frankfurt");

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
        JsonNode refs = api.get(recreatedPath + "/git/matching-refs/heads");
        assertThat(refs.findValuesAsText("ref"))
            .containsExactly("refs/heads/frankfurt/work", "refs/heads/main");
        assertThat(refs.findValuesAsText("sha")).isEqualTo(lostRefs.findValuesAsText("sha"));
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
      waitUntil("the notice", () -> lostApi.get(NOTICES_PATH).toString().contains("new-rescued-1"));
      TrackedBranch stray = new TrackedBranch(admin, new TestProject("admin", "new"), "stray");
      assertThat(stray.tryPush(frankfurt, 100).rejections().toString())
          .as("push from a clone of the orphan to the project that has its name")
          .contains("is now admin/new-rescued-1");
      lostApi.delete(NOTICES_PATH);
      stray.push(frankfurt);
      lostApi.delete(EDITS_PATH);
      assertThat(lostApi.get(EDITS_PATH)).isEmpty();
      cluster.awaitConvergence();
      bangalore.runCli(admin, "site", "verify").requireSuccess();
    }
  }

  @Test
  void repeatsNoRequestAndKeepsTheClonesOfAnOrphanFromItsNamesake() {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(1).start()) {
      TestSite frankfurt = cluster.primary();
      TestSite bangalore = cluster.replica();
      TestUser admin = cluster.admin();
      TestUser reader = cluster.createUser("reader");
      TestUser leaver = cluster.createUser("leaver");
      TestProject project = cluster.createProjectWithMain(admin);
      TestProject namesake = new TestProject("admin", "namesake");
      StockGit git = StockGit.clone(directory.resolve("git"), frankfurt.remoteUrl(admin, project));
      git.commitFile("a.txt", "text", "Add a file");
      git.run("push", "origin", "HEAD:refs/heads/frankfurt/topic");
      cluster.awaitConvergence();
      cluster.cutLinkAndAwaitDetection();
      cluster.promoteSite(bangalore, frankfurt);
      bangalore.api(admin).delete(USERS_PATH + "/" + leaver.login() + "/authorizations");

      Map<String, ?> review = Map.of("title", "Once", "head", "frankfurt/topic", "base", "main");
      for (TestSite site : List.of(frankfurt, bangalore)) {
        RestClient api = site.api(admin);
        postWithKey(api, project.apiPath("/pulls"), review, "review");
        for (String name : List.of("empty", namesake.name())) {
          postWithKey(api, REPOS_PATH, Map.of("name", name), name);
        }
        api.put(namesake.apiPath("/collaborators/" + reader.login()), Map.of("permission", "push"));
        StockGit first =
            StockGit.init(directory.resolve(site.name()), site.remoteUrl(admin, namesake));
        first.commitFile("README", site.name(), "Start");
        first.run("push", "origin", "HEAD:refs/heads/main");
      }
      Map<String, ?> orphan = Map.of("name", "orphan");
      JsonNode orphanId = postWithKey(frankfurt.api(admin), REPOS_PATH, orphan, "orphan").get("id");
      StockGit clone =
          StockGit.clone(directory.resolve("clone"), frankfurt.remoteUrl(reader, namesake));

      cluster.healLink();
      cluster.awaitState(frankfurt, "detached");
      assertThat(frankfurt.api(leaver).send("GET", "/api/v3/user", null).status()).isEqualTo(503);
      JsonNode status = frankfurt.api(admin).get("/api/legate/v1/status");
      assertThat(status.path("primary").asText()).isEqualTo("bangalore");
      assertThat(status.findValuesAsText("role")).containsExactly("replica", "primary");
      assertThat(frankfurt.runCli(admin, "site", "promote", "--confirm=frankfurt").stderr())
          .contains("run `legate site rejoin frankfurt` there");
      cluster.rejoinSite(frankfurt);
      cluster.awaitConvergence();

      for (TestSite site : cluster.sites()) {
        RestClient api = site.api(admin);
        assertThat(postWithKey(api, REPOS_PATH, orphan, "orphan").get("id")).isEqualTo(orphanId);
        assertThat(api.get(project.apiPath("/pulls?state=all"))).hasSize(1);
        await()
            .atMost(TestCluster.TIMEOUT)
            .untilAsserted(() ->
                assertThat(
                        api.get(REPOS_PATH).valueStream().map(found -> found.path("name").asText()))
                    .containsExactlyInAnyOrder(
                        project.name(), "empty", "namesake", "namesake-rescued-1", "orphan"));
      }
      clone.commitFile("secret", "text", "Continue the orphan");
      assertThat(clone.tryRun("push", "origin", "HEAD:refs/heads/topic").stderr())
          .contains("is now admin/namesake-rescued-1");
      StockGit other = StockGit.inDirectory(directory.resolve(bangalore.name()));
      other.commitFile("b.txt", "text", "Continue the surviving project");
      other.run("push", frankfurt.remoteUrl(reader, namesake), "HEAD:refs/heads/related");
      clone.run("push", "-o", "unrelated-history", "origin", "HEAD:refs/heads/topic");
      cluster.awaitConvergence();
      bangalore.runCli(admin, "site", "verify").requireSuccess();
    }
  }

  @CanIgnoreReturnValue
  private static JsonNode postWithKey(RestClient api, String path, Object body, String key) {
    return api.send("POST", path, body, Map.of("Idempotency-Key", key)).requireSuccess().json();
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
