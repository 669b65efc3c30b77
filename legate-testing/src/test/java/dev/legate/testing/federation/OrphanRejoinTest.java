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
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OrphanRejoinTest {
  /** The rename of their target is one record above the limit for a command. */
  private static final int REVIEW_COUNT = 70;

  @Test
  void rescuesAnOrphanAboveTheCommandLimitAndThoseAfterIt(@TempDir Path directory)
      throws IOException {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(1).start()) {
      TestSite frankfurt = cluster.primary();
      TestSite bangalore = cluster.replica();
      TestUser user = cluster.createUser("asha");
      TestProject project = cluster.createProjectWithMain(user);
      RestClient api = frankfurt.api(user);
      StockGit git = StockGit.clone(directory, frankfurt.remoteUrl(user, project));
      git.run("push", "origin", "HEAD:refs/heads/develop");
      git.commitFile("file", "update", "Update");
      git.run(
          Stream.concat(
                  Stream.of("push", "origin"),
                  IntStream.range(0, REVIEW_COUNT).mapToObj("HEAD:refs/heads/update-%d"::formatted))
              .toArray(String[]::new));
      for (int index = 0; index < REVIEW_COUNT; index++) {
        api.post(
            project.apiPath("/pulls"),
            Map.of(
                "title",
                "Update",
                "head",
                "update-" + index,
                "base",
                "develop",
                "body",
                "x".repeat(64_000)));
      }
      cluster.awaitConvergence();
      cluster.cutLinkAndAwaitDetection();
      api.post(project.apiPath("/branches/develop/rename"), Map.of("new_name", "next"));
      String laterId = git.commitFile("file", "later", "Later");
      git.run("push", "origin", "HEAD:refs/heads/later");
      cluster.promoteSite(bangalore, frankfurt);

      cluster.healLink();
      cluster.rejoinSite(frankfurt);

      assertThat(git.listRemoteRefs(bangalore.remoteUrl(user, project)))
          .containsEntry("refs/heads/later", laterId)
          .containsKey("refs/heads/next")
          .doesNotContainKey("refs/heads/develop");
    }
  }

  /** The rescue of a protection rule needs the branch's lease, which a third site holds. */
  @Test
  void primaryReportsWhyOneProjectsRescueFailsWhileTheOthersFinish() {
    try (TestCluster cluster =
        TestCluster.builder().sites("frankfurt", "bangalore", "austin").nodesPerSite(1).start()) {
      TestSite frankfurt = cluster.primary();
      TestSite bangalore = cluster.site("bangalore");
      TestSite austin = cluster.site("austin");
      TestUser user = cluster.createUser("asha");
      TestProject project = cluster.createProjectWithMain(user);
      cluster.createProjectWithMain(user);
      TrackedBranch branch = new TrackedBranch(user, project, "release");
      branch.push(frankfurt);
      cluster.awaitConvergence();
      cluster.isolateSite(frankfurt);
      frankfurt.api(user).put(project.apiPath("/branches/release/protection"), Map.of());
      cluster.promoteSite(bangalore, frankfurt);
      branch.moveLease(bangalore, austin);
      cluster.killSite(austin);
      cluster.healLink();

      waitUntil(
          "the start of the rejoin",
          () ->
              bangalore
                  .runCli(cluster.admin(), "site", "rejoin", "frankfurt", "--replace", "--no-wait")
                  .isSuccessful());

      waitUntil(
          "the reason of the failed rescue",
          () -> {
            JsonNode site = getListedSite(bangalore.api(cluster.admin()), frankfurt);
            return site.path("completedProjects").asInt() == 1
                && site.path("reason").asText().contains("the rescue of " + project.fullName());
          });
      assertThat(getListedSite(bangalore.api(user), frankfurt).has("reason")).isFalse();
      cluster.startSite(austin);
      cluster.awaitState(frankfurt, "serving");
    }
  }

  /** The primary has yet to detect the cut, so it sends its request and gets no answer. */
  @Test
  void rejoinInACutIsUnknownOrRefusedAndNoInternalError() {
    TestCluster cluster = TestCluster.shared();
    cluster.cutLink();

    int status =
        cluster
            .primary()
            .api(cluster.admin())
            .send("POST", "/api/legate/v1/sites/bangalore/rejoin", Map.of("replace", false))
            .status();

    assertThat(status).isIn(503, 504);
  }

  private static JsonNode getListedSite(RestClient api, TestSite site) {
    return api.get("/api/legate/v1/sites")
        .path("sites")
        .valueStream()
        .filter(entry -> entry.path("site").asText().equals(site.name()))
        .findAny()
        .orElseThrow();
  }
}
