package dev.legate.testing.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.testing.client.ProcessResult;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.kohsuke.github.GHCommitState;
import org.kohsuke.github.GHContent;
import org.kohsuke.github.GHIssueState;
import org.kohsuke.github.GHPermissionType;
import org.kohsuke.github.GHPullRequest;
import org.kohsuke.github.GHRef;
import org.kohsuke.github.GHRepository;
import org.kohsuke.github.GitHub;
import org.kohsuke.github.GitHubBuilder;

/** Runs unmodified GitHub clients against the replica. */
class GitHubClientsTest {
  private final TestCluster cluster = TestCluster.shared();
  private final TestUser owner = cluster.createUser("owner");
  private final TestUser writer = cluster.createUser("writer");
  private final TestProject project = cluster.createProject(owner, writer);
  private final String apiUrl = cluster.replica().url() + "/api/v3";
  private StockGit git;
  private String mainId;
  private String featureId;

  @TempDir Path directory;

  @BeforeEach
  void pushBranchesTagAndReview() {
    git = StockGit.init(directory.resolve("work"), cluster.replica().remoteUrl(owner, project));
    mainId = git.commitFile("ci/Jenkinsfile", "pipeline {}\n", "Add the pipeline");
    git.run("tag", "-a", "-m", "Release", "v1.0");
    git.run("push", "origin", "main", "v1.0");
    featureId = git.commitFile("ci/Jenkinsfile", "pipeline { agent any }\n", "Add an agent");
    git.run("push", "-o", "review.create", "origin", "HEAD:refs/heads/feature/agent");
  }

  @Test
  void servesCallsOfJenkinsBranchSource() throws IOException {
    GitHub github = connectJavaClient();
    github.checkApiUrlValidity();
    assertThat(github.isCredentialValid()).isTrue();
    assertThat(github.getRateLimit().getRemaining()).isPositive();
    assertThat(github.getMeta().isVerifiablePasswordAuthentication()).isFalse();
    assertThat(github.getUser(owner.login()).listRepositories())
        .map(GHRepository::getFullName)
        .containsExactly(project.fullName());

    GHRepository repository = github.getRepository(project.fullName());
    assertThat(repository.getBranches()).containsOnlyKeys("main", "feature/agent");
    assertThat(repository.getBranch("feature/agent").getSHA1()).isEqualTo(featureId);
    assertThat(repository.getBranch("main").isProtected()).isTrue();
    assertThat(repository.getRef("heads/feature/agent").getObject().getSha()).isEqualTo(featureId);
    GHRef tag = Iterables.getOnlyElement(repository.listRefs("tags"));
    assertThat(repository.getTagObject(tag.getObject().getSha()).getObject().getSha())
        .isEqualTo(mainId);
    assertThat(repository.getCommit(featureId).getParentSHA1s()).containsExactly(mainId);
    assertThat(repository.getDirectoryContent("ci", "refs/heads/main"))
        .map(GHContent::getName)
        .containsExactly("Jenkinsfile");
    GHPullRequest pull = Iterables.getOnlyElement(repository.getPullRequests(GHIssueState.OPEN));
    assertThat(pull.getHead().getRepository().getId()).isEqualTo(repository.getId());
    assertThat(pull.getMergeable()).isTrue();
    assertThat(
            repository
                .getFileContent("ci/Jenkinsfile", "refs/pull/" + pull.getNumber() + "/head")
                .read())
        .hasContent("pipeline { agent any }\n");
    assertThat(repository.getCollaboratorNames()).containsOnly(owner.login(), writer.login());
    assertThat(repository.getPermission(writer.login())).isEqualTo(GHPermissionType.WRITE);

    repository.createCommitStatus(featureId, GHCommitState.SUCCESS, null, "Built", "jenkins");
    assertThat(repository.getLastCommitStatus(featureId).getContext()).isEqualTo("jenkins");
  }

  @Test
  void writesBranchesAndFilesThatStockGitReads() throws IOException {
    GHRepository repository = connectJavaClient().getRepository(project.fullName());
    repository.createRef("refs/heads/bot/update", mainId);
    repository
        .createContent()
        .branch("bot/update")
        .path("docs/a b.md")
        .content("one")
        .message("Add")
        .commit();
    repository.getFileContent("docs/a b.md", "bot/update").update("two", "Update", "bot/update");
    repository.getFileContent("ci/Jenkinsfile", "bot/update").delete("Remove", "bot/update");

    git.run("fetch", "origin");
    git.run("fsck", "--strict");
    assertThat(git.run("ls-tree", "-r", "--name-only", "origin/bot/update").stdout())
        .isEqualTo("docs/a b.md\n");
    assertThat(git.run("show", "origin/bot/update:docs/a b.md").stdout()).isEqualTo("two");
    assertThat(repository.getCompare("main", "bot/update").getAheadBy()).isEqualTo(3);
  }

  @Test
  void pagesAndWritesWithGh() {
    runGh(
        "-X",
        "PATCH",
        "-f",
        "description=Set by gh",
        cluster.replica().url() + project.apiPath(""));

    assertThat(runGh("--jq", ".description", cluster.replica().url() + project.apiPath("")))
        .isEqualTo("Set by gh\n");
    assertThat(
            runGh(
                "--paginate",
                "--jq",
                ".[].name",
                cluster.replica().url() + project.apiPath("/branches?per_page=1")))
        .isEqualTo("feature/agent\nmain\n");
  }

  @Test
  void satisfiesGitHubSchemasForOctokit() {
    ProcessBuilder node =
        new ProcessBuilder("node", "--test-reporter=spec", "src/test/node/octokit.test.js");
    node.environment()
        .putAll(
            Map.of(
                "API_URL",
                apiUrl,
                "ADMIN_TOKEN",
                cluster.admin().token(),
                "OWNER_TOKEN",
                owner.token(),
                "WRITER_TOKEN",
                writer.token(),
                "PROJECT",
                project.fullName()));

    ProcessResult.run(node, TestCluster.TIMEOUT).requireSuccess();
  }

  private GitHub connectJavaClient() throws IOException {
    return new GitHubBuilder().withEndpoint(apiUrl).withOAuthToken(owner.token()).build();
  }

  @CanIgnoreReturnValue
  private String runGh(String... arguments) {
    ProcessBuilder gh = new ProcessBuilder(Lists.asList("gh", "api", arguments));
    gh.environment()
        .putAll(
            Map.of(
                "GH_HOST",
                cluster.replica().url().getAuthority(),
                "GH_ENTERPRISE_TOKEN",
                owner.token(),
                "GH_CONFIG_DIR",
                directory.resolve("gh").toString(),
                "GH_NO_UPDATE_NOTIFIER",
                "1"));
    return ProcessResult.run(gh, TestCluster.TIMEOUT).requireSuccess().stdout();
  }
}
