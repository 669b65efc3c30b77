package dev.legate.testing.review;

import static dev.legate.testing.federation.Conditions.waitUntil;
import static dev.legate.testing.review.ReviewFixture.listValues;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.cli.client.RestClient;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The refusals of pushes that Git sends by mistake, and how a user states the intent. */
class BranchPushGuardTest {
  private final TestCluster cluster = TestCluster.shared();
  private final TestUser asha = cluster.createUser("asha");
  private final TestUser ben = cluster.createUser("ben");
  private final TestProject project = cluster.createProjectWithMain(asha, ben);
  private final RestClient ashaApi = cluster.primary().api(asha);
  private final String benUrl = cluster.replica().remoteUrl(ben, project);
  private final StockGit git;

  BranchPushGuardTest(@TempDir Path directory) {
    git = StockGit.clone(directory, cluster.primary().remoteUrl(asha, project));
    cluster.awaitConvergence();
  }

  @ParameterizedTest
  @ValueSource(strings = {"release", "release/1.0"})
  void storedNameOfAnOverriddenAliasIsDeletedOnlyAfterItsDismissal(String protectedBranch) {
    RestClient benApi = cluster.replica().api(ben);
    String aliasesPath = project.legateApiPath("/aliases");
    cluster.cutLinkAndAwaitDetection();
    git.run("push", "origin", "HEAD:refs/heads/" + protectedBranch);
    ashaApi
        .send("PATCH", project.apiPath(""), Map.of("default_branch", protectedBranch))
        .requireSuccess();
    String commitId = git.commitFile("a.txt", "a\n", "Ben's work");
    git.run("push", benUrl, "HEAD:refs/heads/release");
    cluster.healLink();
    waitUntil(
        "the claim has failed",
        () -> listValues(benApi.get(aliasesPath), "/state").contains("unclaimed"));
    cluster.awaitConvergence();

    assertThat(git.tryRun("push", benUrl, ":refs/heads/bangalore/release").stderr())
        .contains("bangalore/release is your branch release");
    assertThat(git.listRemoteRefs(benUrl)).containsEntry("refs/heads/bangalore/release", commitId);

    benApi.send("DELETE", aliasesPath + "?name=release", null).requireSuccess();
    git.run("push", benUrl, ":refs/heads/bangalore/release");
  }

  @Test
  void formerNameOfARenamedBranchIsCreatedInACut() {
    git.run("push", "origin", "HEAD:refs/heads/fix");
    ashaApi.post(project.apiPath("/branches/fix/rename"), Map.of("new_name", "login"));
    cluster.awaitConvergence();
    cluster.cutLinkAndAwaitDetection();
    String commitId = git.commitFile("a.txt", "a\n", "Unrelated work");
    String refusal = git.tryRun("push", benUrl, "HEAD:refs/heads/fix").stderr();

    git.run("push", "-o", "new-branch", benUrl, "HEAD:refs/heads/fix");

    assertThat(refusal).contains("-o new-branch");
    cluster.healLink();
    waitUntil(
        "the branch has its name",
        () -> commitId.equals(git.listRemoteRefs("origin").get("refs/heads/fix")));
  }
}
