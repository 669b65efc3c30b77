package dev.legate.testing.federation;

import static dev.legate.testing.federation.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RollbackTest {
  @ParameterizedTest
  @ValueSource(strings = {"frankfurt", "bangalore"})
  void rolledBackSiteIsNotReadyUntilItHasRecoveredItsRecords(String siteName) {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(1).start()) {
      TestSite site = cluster.site(siteName);
      TestUser user = cluster.createUser("asha");
      TestProject project = cluster.createProject(user);
      TrackedBranch main = new TrackedBranch(user, project, "main");
      main.push(cluster.primary());
      TrackedBranch branch = main.fork(siteName + "/topic");
      cluster.awaitConvergence();
      cluster.killSite(site);
      cluster.saveDisk(site.node(0));
      cluster.startSite(site);
      List<Integer> lostNumbers =
          branch.tryPush(site, 2 << 20, "review.create").requireAcknowledged().reviewNumbers();
      TrackedBranch inLaterProject =
          new TrackedBranch(user, cluster.createProject(user), siteName + "/topic");
      inLaterProject.push(site);
      cluster.awaitConvergence();

      cluster.rollBackDisk(site.node(0));
      cluster.startSite(site);

      branch.verifyContent(site);
      inLaterProject.verifyContent(site);
      branch.push(site);
      assertThat(main.fork(siteName + "/next").push(site, "review.create").reviewNumbers())
          .hasSize(1)
          .doesNotContainAnyElementsOf(lostNumbers);
      cluster.awaitConvergence();
      cluster.sites().forEach(branch::verifyContent);
      site.runCli(cluster.admin(), "site", "verify").requireSuccess();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"frankfurt", "bangalore"})
  void projectWithTwoHistoriesResumesAndKeepsTheWorkOfBoth(String siteName) throws IOException {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(1).start()) {
      TestSite site = cluster.site(siteName);
      TestSite replica = cluster.replica();
      TestUser admin = cluster.admin();
      TestProject project = cluster.createProject(admin);
      TrackedBranch main = new TrackedBranch(admin, project, "main");
      main.push(cluster.primary());
      cluster.awaitConvergence();
      cluster.killSite(site);
      cluster.saveDisk(site.node(0));
      cluster.startSite(site);
      TrackedBranch first = main.fork(siteName + "/first");
      int reusedNumber = openReview(site, admin, first);
      cluster.awaitConvergence();
      cluster.cutLink();
      cluster.rollBackDisk(site.node(0));
      cluster.startSite(site);
      TrackedBranch second = main.fork(siteName + "/second");
      assertThat(openReview(site, admin, second)).isEqualTo(reusedNumber);
      cluster.healLink();
      awaitRecovery(site, admin);
      TrackedBranch kept = site.equals(replica) ? first : second;
      TrackedBranch rescued = site.equals(replica) ? second : first;
      ObjectId rescuedId = replica.smartHttp(admin, project).listRefs().get(rescued.ref());

      awaitStoppedProject(site, admin, project);
      assertThat(main.fork(siteName + "/refused").tryPush(site, 1).rejections().toString())
          .contains("rolled back");
      assertThat(site.runCli(admin, "site", "verify").exitCode()).isEqualTo(1);

      for (int attempt = 0; attempt < 2; attempt++) {
        replica
            .runCli(admin, "site", "resume", project.fullName(), "--use-primary-history")
            .requireSuccess();
      }
      replica.runCli(admin, "site", "recover").requireSuccess();
      cluster.awaitConvergence();

      for (TestSite reader : cluster.sites()) {
        kept.verifyContent(reader);
        assertThat(reader.smartHttp(admin, project).listRefs()).doesNotContainKey(rescued.ref());
        assertThat(reader.smartHttp(admin, project).listRefs("refs/rescue/"))
            .containsExactly(
                entry(
                    "refs/rescue/bangalore/%s/%s"
                        .formatted(
                            rescuedId.name().substring(0, 12),
                            rescued.ref().substring("refs/".length())),
                    rescuedId));
        Map<String, Integer> numbersByComment = new HashMap<>();
        for (JsonNode review : reader.api(admin).get(project.apiPath("/pulls"))) {
          int number = review.path("number").asInt();
          JsonNode comments =
              reader.api(admin).get(project.apiPath("/issues/" + number + "/comments"));
          assertThat(comments).hasSize(1);
          assertThat(reader.api(admin).get(project.apiPath("/pulls/" + number + "/files")))
              .isNotEmpty();
          assertThat(numbersByComment.put(comments.get(0).path("body").asText(), number)).isNull();
        }
        assertThat(numbersByComment)
            .containsOnlyKeys(kept.ref(), rescued.ref())
            .containsEntry(kept.ref(), reusedNumber);
      }
      cluster
          .sites()
          .forEach(writer -> openReview(writer, admin, main.fork(writer.name() + "/later")));
      cluster.awaitConvergence();
      assertThat(replica.api(admin).get(project.apiPath("/pulls"))).hasSize(4);
      waitUntil(
          "the notice",
          () ->
              replica
                  .api(admin)
                  .get("/api/legate/v1/rescue-notices")
                  .toString()
                  .contains(rescued.ref()));
      cluster.awaitConvergence();
      replica.runCli(admin, "site", "verify").requireSuccess();
    }
  }

  @Test
  void resumeRescuesARevisionWhoseTargetTipWasPurged() throws IOException {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(1).start()) {
      TestSite replica = cluster.replica();
      TestUser admin = cluster.admin();
      TestProject project = cluster.createProject(admin);
      TrackedBranch main = new TrackedBranch(admin, project, "main");
      main.push(cluster.primary());
      TrackedBranch target = main.fork("bangalore/target");
      cluster.awaitConvergence();
      target.push(replica);
      TrackedBranch work = main.fork("bangalore/work");
      work.push(replica, "review.create", "review.target=bangalore/target");
      String targetId =
          replica
              .api(admin)
              .get(project.apiPath("/git/ref/heads/bangalore/target"))
              .at("/object/sha")
              .asText();
      replica
          .api(admin)
          .send("DELETE", project.apiPath("/git/" + target.ref()), null)
          .requireSuccess();
      cluster.awaitConvergence();
      String purgesPath = project.legateApiPath("/purges");
      cluster.primary().api(admin).put(purgesPath + "/" + targetId, Map.of());
      waitUntil(
          "the purge",
          () ->
              cluster
                  .primary()
                  .api(admin)
                  .get(purgesPath)
                  .at("/0/sites/bangalore")
                  .asText()
                  .equals("removed"));
      cluster.killSite(replica);
      cluster.saveDisk(replica.node(0));
      cluster.startSite(replica);
      main.fork("bangalore/lost").push(replica);
      cluster.awaitConvergence();
      cluster.cutLink();
      cluster.rollBackDisk(replica.node(0));
      cluster.startSite(replica);
      work.push(replica);
      ObjectId headId = replica.smartHttp(admin, project).listRefs().get(work.ref());
      cluster.healLink();
      awaitRecovery(replica, admin);
      awaitStoppedProject(replica, admin, project);

      replica
          .runCli(admin, "site", "resume", project.fullName(), "--use-primary-history")
          .requireSuccess();

      assertThat(cluster.primary().smartHttp(admin, project).listRefs("refs/rescue/"))
          .containsValue(headId);
    }
  }

  @Test
  void replicaRecoversWritesInAProjectThatIsNewerThanItsDisk() throws IOException {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(1).start()) {
      TestSite replica = cluster.replica();
      TestUser admin = cluster.admin();
      cluster.awaitConvergence();
      cluster.killSite(replica);
      cluster.saveDisk(replica.node(0));
      cluster.startSite(replica);
      TrackedBranch branch =
          new TrackedBranch(admin, cluster.createProject(admin), "bangalore/topic");
      branch.push(replica);
      cluster.awaitConvergence();

      cluster.rollBackDisk(replica.node(0));
      cluster.startSite(replica);

      assertThat(replica.smartHttp(admin, branch.project()).listRefs()).containsKey(branch.ref());
      branch.push(replica);
    }
  }

  private static void awaitRecovery(TestSite site, TestUser admin) {
    waitUntil(
        "the recovery that the handshake starts",
        () ->
            site.api(admin)
                    .get("/api/legate/v1/sites")
                    .findValuesAsText("incarnation")
                    .contains("1")
                && site.node(0).isReady());
  }

  private static void awaitStoppedProject(TestSite site, TestUser admin, TestProject project) {
    waitUntil(
        "the stopped project",
        () ->
            site.api(admin)
                .get("/api/legate/v1/status")
                .findValuesAsText("project")
                .contains(project.fullName()));
  }

  /** Adds a comment that names the branch. */
  @CanIgnoreReturnValue
  private static int openReview(TestSite site, TestUser user, TrackedBranch branch) {
    int number = branch.push(site, "review.create").reviewNumbers().getFirst();
    site.api(user)
        .post(
            branch.project().apiPath("/issues/" + number + "/comments"),
            Map.of("body", branch.ref()));
    return number;
  }
}
