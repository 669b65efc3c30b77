package dev.legate.testing.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.legate.cli.client.RestClient;
import dev.legate.cli.client.RestResponse;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.kohsuke.github.GHDirection;
import org.kohsuke.github.GHRepository;
import org.kohsuke.github.GHRepositorySearchBuilder;
import org.kohsuke.github.GitHub;
import org.kohsuke.github.GitHubBuilder;

/** The statistics, order and filters of projects in the REST API. */
class ProjectListTest {
  private final TestCluster cluster = TestCluster.shared();
  private final TestUser owner = cluster.createUser("owner");
  private final TestProject first = cluster.createProject(owner);
  private final RestClient api = cluster.replica().api(owner);

  @Test
  void reportsAndSortsByThePushesOfAllSites(@TempDir Path directory) throws IOException {
    TestProject second = cluster.createProject(owner);
    TestProject third = cluster.createProject(owner);
    GitHub github =
        new GitHubBuilder()
            .withEndpoint(cluster.replica().url() + "/api/v3")
            .withOAuthToken(owner.token())
            .build();
    StockGit git = StockGit.init(directory, cluster.primary().remoteUrl(owner, second));
    byte[] content = new byte[100 << 10];
    new Random(1).nextBytes(content);
    git.commitFile("random.bin", content, "Add incompressible data");
    api.patch(first.apiPath(""), Map.of("description", "Changed"));
    // Times have a resolution of one second.
    Instant pushStart = Instant.now().truncatedTo(ChronoUnit.SECONDS).plusSeconds(1);
    await().until(() -> Instant.now().isAfter(pushStart));

    git.run("push", "origin", "main");
    git.run("push", cluster.replica().remoteUrl(owner, first), "main:bangalore/topic");
    cluster.awaitConvergence();

    assertThat(github.getRepository(first.fullName()).getSize()).isBetween(100, 105);
    assertThat(github.getRepository(third.fullName()).getSize()).isZero();
    String list = "/api/v3/users/" + owner.login() + "/repos";
    for (TestNode node : cluster.nodes()) {
      assertThat(Instant.parse(node.api(owner).get(first.apiPath("")).path("pushed_at").asText()))
          .isAfterOrEqualTo(pushStart);
      assertThat(listProjects(node.api(owner), list + "?sort=pushed&per_page=2"))
          .containsExactly(first, second, third);
    }
    assertThat(listProjects(api, list + "?sort=created")).containsExactly(third, second, first);
    assertThat(listProjects(api, list + "?sort=updated&direction=asc"))
        .containsExactly(second, third, first);
    assertThat(listProjects(api, list + "?direction=desc"))
        .isEqualTo(listProjects(api, list).reversed());
    assertThat(
            github
                .searchRepositories()
                .user(owner.login())
                .sort(GHRepositorySearchBuilder.Sort.UPDATED)
                .order(GHDirection.DESC)
                .list())
        .map(GHRepository::getName)
        .containsExactly(first.name(), third.name(), second.name());

    git.commitFile("proposal.txt", "Proposal", "Propose a change");
    git.run("push", cluster.replica().remoteUrl(owner, second), "HEAD:refs/for/main");

    assertThat(listProjects(api, list + "?sort=pushed")).containsExactly(second, first, third);
    assertThat(api.get(second.apiPath("/pulls")).at("/0/base/repo/size").asInt())
        .isBetween(100, 105);
  }

  @Test
  void filtersByAffiliationTimeAndPermission() {
    TestUser other = cluster.createUser("other");
    TestProject granted = cluster.createProject(other, owner);
    String list = "/api/v3/user/repos?affiliation=";

    assertThat(listProjects(api, list + "owner")).containsExactly(first);
    assertThat(listProjects(api, list + "collaborator,organization_member"))
        .containsExactly(granted);
    assertThat(listProjects(api, list + "owner&since=2000-01-01&before=2200-01-01T00:00:00Z"))
        .containsExactly(first);
    assertThat(listProjects(api, list + "owner&since=2200-01-01T00:00:00-05:00")).isEmpty();
    assertThat(listProjects(api, list + "owner&before=2000-01-01T00:00:00.000Z")).isEmpty();
    assertThat(
            listProjects(
                cluster.replica().api(other),
                "/api/v3/users/" + owner.login() + "/repos?type=member"))
        .containsExactly(granted);
    assertThat(
            api.get(granted.apiPath("/collaborators?permission=admin")).findValuesAsText("login"))
        .containsExactly(other.login());
  }

  @Test
  void refusesValuesThatItCannotHonor() {
    Map.of(
            "/api/v3/user/repos?sort=size",
            "sort",
            "/api/v3/user/repos?direction=up",
            "direction",
            "/api/v3/user/repos?affiliation=owner,friend",
            "affiliation",
            "/api/v3/user/repos?since=2030-02-30",
            "since",
            "/api/v3/repositories?since=first",
            "since",
            "/api/v3/search/repositories?q=a&sort=stars",
            "sort",
            "/api/v3/search/repositories?q=is:template",
            "is:",
            first.apiPath("/branches?protected=maybe"),
            "protected")
        .forEach((path, name) -> assertInvalid(api.send("GET", path, null), name));
    Map.of("license_template", "mit", "team_id", 7, "web_commit_signoff_required", true)
        .forEach((name, value) ->
            assertInvalid(
                api.send("POST", "/api/v3/user/repos", Map.of("name", "new", name, value)), name));

    api.post(
        "/api/v3/user/repos",
        Map.of("name", "new", "license_template", "", "is_template", false, "has_wiki", true));
  }

  private static void assertInvalid(RestResponse response, String parameterName) {
    assertThat(response.status()).as("%s", response.uri()).isEqualTo(422);
    assertThat(response.errorMessage()).contains(parameterName);
  }

  private static List<TestProject> listProjects(RestClient client, String path) {
    return client
        .getAllPages(path)
        .valueStream()
        .map(project ->
            new TestProject(project.at("/owner/login").asText(), project.path("name").asText()))
        .toList();
  }
}
