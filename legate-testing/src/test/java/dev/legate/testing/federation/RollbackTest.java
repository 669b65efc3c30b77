package dev.legate.testing.federation;

import static dev.legate.testing.federation.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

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
      cluster.startNode(site.node(0));
      cluster.awaitState(site, "detached");
      assertThat(site.node(0).isReady()).isFalse();
      cluster.recoverSite(site);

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
  void projectWithTwoHistoriesKeepsTheWorkOfBoth(String siteName) throws IOException {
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
      Rollbacks.rollBackUnnoticed(cluster, site);
      TrackedBranch second = main.fork(siteName + "/second");
      assertThat(openReview(site, admin, second)).isEqualTo(reusedNumber);
      Rollbacks.healAndRejoin(cluster, site);

      for (TestSite reader : cluster.sites()) {
        first.verifyContent(reader);
        second.verifyContent(reader);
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
            .containsOnlyKeys(first.ref(), second.ref())
            .containsEntry(first.ref(), reusedNumber);
      }
      cluster
          .sites()
          .forEach(writer -> openReview(writer, admin, main.fork(writer.name() + "/later")));
      cluster.awaitConvergence();
      assertThat(replica.api(admin).get(project.apiPath("/pulls"))).hasSize(4);
      replica.runCli(admin, "site", "verify").requireSuccess();
    }
  }

  @Test
  void rescuesARevisionWhoseTargetTipWasPurged() throws IOException {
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
      Rollbacks.rollBackUnnoticed(cluster, replica);
      work.push(replica);
      ObjectId headId = replica.smartHttp(admin, project).listRefs().get(work.ref());
      Rollbacks.healAndRejoin(cluster, replica);

      assertThat(
              cluster
                  .primary()
                  .api(admin)
                  .get(project.apiPath("/pulls?state=all"))
                  .at("/0/head/sha")
                  .asText())
          .isEqualTo(headId.name());
      assertThat(cluster.primary().smartHttp(admin, project).listRefs()).containsValue(headId);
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
      cluster.rejoinSite(replica);

      assertThat(replica.smartHttp(admin, branch.project()).listRefs()).containsKey(branch.ref());
      branch.push(replica);
    }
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
