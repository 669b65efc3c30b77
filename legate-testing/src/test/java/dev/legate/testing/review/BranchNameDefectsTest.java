package dev.legate.testing.review;

import static dev.legate.testing.federation.Conditions.waitUntil;
import static dev.legate.testing.review.ReviewFixture.listValues;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.cli.client.RestClient;
import dev.legate.cli.client.RestResponse;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.client.WebSession;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A request whose branch name could mean another branch is refused. */
class BranchNameDefectsTest {
  private final TestCluster cluster = TestCluster.shared();
  private final TestUser asha = cluster.createUser("asha");
  private final TestUser ben = cluster.createUser("ben");
  private final TestProject project = cluster.createProjectWithMain(asha, ben);
  private final RestClient api = cluster.primary().api(asha);
  private final StockGit git;

  BranchNameDefectsTest(@TempDir Path directory) {
    git = StockGit.clone(directory, cluster.primary().remoteUrl(asha, project));
    cluster.awaitConvergence();
  }

  @Test
  void defaultBranchIsTheOneThatTheAdministratorSees() {
    cluster.cutLinkAndAwaitDetection();
    git.commitFile("a.txt", "a\n", "Asha's work");
    git.run("push", cluster.replica().remoteUrl(asha, project), "HEAD:refs/heads/develop");
    git.run("reset", "--hard", "HEAD~");
    git.commitFile("b.txt", "b\n", "Ben's work");
    git.run("push", cluster.primary().remoteUrl(ben, project), "HEAD:refs/heads/develop");
    cluster.healLink();
    waitUntil(
        "the claim has failed",
        () ->
            listValues(api.get(project.legateApiPath("/aliases")), "/state").contains("unclaimed"));
    cluster.awaitConvergence();
    assertThat(getSubject(api, "develop")).isEqualTo("Asha's work");

    RestResponse response =
        api.send("PATCH", project.apiPath(""), Map.of("default_branch", "develop"));

    if (response.status() / 100 != 4) {
      String branch = response.requireSuccess().json().path("default_branch").asText();
      assertThat(getSubject(cluster.primary().api(ben), branch))
          .as("subject of the default branch")
          .isEqualTo("Asha's work");
    }
  }

  @Test
  void refusesBranchWhoseNameIsAnotherBranchesRef() {
    var _ = git.tryRun("push", "origin", "HEAD:refs/heads/refs/heads/main");

    assertThat(git.listRemoteRefs("origin"))
        .as("advertised refs")
        .doesNotContainKey("refs/heads/refs/heads/main");
  }

  @Test
  void refusesRenameToHead() {
    git.run("push", "origin", "HEAD:refs/heads/topic");

    var _ = api.send("POST", project.apiPath("/branches/topic/rename"), Map.of("new_name", "HEAD"));

    assertThat(git.listRemoteRefs("origin"))
        .as("advertised refs")
        .doesNotContainKey("refs/heads/HEAD");
  }

  @Test
  void pushToABranchThatAColleagueRenamedNamesTheNewBranch() {
    git.commitFile("a.txt", "a\n", "Start a fix");
    git.run("push", "-o", "review.create", "origin", "HEAD:refs/heads/fix");
    cluster
        .primary()
        .api(ben)
        .post(project.apiPath("/branches/fix/rename"), Map.of("new_name", "login-form"));
    git.commitFile("a.txt", "b\n", "Continue the fix");

    String output = git.tryRun("push", "origin", "HEAD:refs/heads/fix").stderr();

    assertThat(output).as("output of the push").contains("login-form");
    assertThat(git.listRemoteRefs("origin")).doesNotContainKey("refs/heads/fix");
    git.run("push", "-o", "exclusive", "origin", "HEAD:refs/heads/fix");
  }

  @Test
  void cloneHasTheDefaultBranchThatIsADirectoryOfAnAlias(@TempDir Path directory) {
    cluster.cutLinkAndAwaitDetection();
    git.run("push", cluster.replica().remoteUrl(ben, project), "HEAD:refs/heads/stable/fix");
    git.run("push", "origin", "HEAD:refs/heads/stable");
    api.send("PATCH", project.apiPath(""), Map.of("default_branch", "stable")).requireSuccess();
    cluster.healLink();
    cluster.awaitConvergence();

    StockGit clone = StockGit.clone(directory, cluster.primary().remoteUrl(ben, project));

    assertThat(clone.listRemoteRefs("origin"))
        .containsKeys("refs/heads/stable", "refs/heads/bangalore/stable/fix")
        .doesNotContainKey("refs/heads/stable/fix");
  }

  @Test
  void branchesPageListsAProvisionalBranchOnce() {
    cluster.cutLinkAndAwaitDetection();
    git.run("push", cluster.replica().remoteUrl(asha, project), "HEAD:refs/heads/fix");
    String path = "/" + project.fullName() + "/branches";
    String storedField = "name=\"branch\" value=\"bangalore/fix\"";

    assertThat(WebSession.signIn(cluster.replica().url(), asha.token()).get(path).body())
        .contains("name=\"branch\" value=\"fix\"")
        .doesNotContain(storedField);
    assertThat(WebSession.signIn(cluster.replica().url(), ben.token()).get(path).body())
        .contains(storedField);
  }

  private String getSubject(RestClient client, String branch) {
    return client.get(project.apiPath("/commits/" + branch)).at("/commit/message").asText().strip();
  }
}
