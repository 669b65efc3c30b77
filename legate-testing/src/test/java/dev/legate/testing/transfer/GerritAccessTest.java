package dev.legate.testing.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ObjectArrays;
import dev.legate.cli.client.RestClient;
import dev.legate.testing.client.ProcessResult;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Imports the directory of a Gerrit installation, with its accounts, groups and inherited rules.
 */
class GerritAccessTest {
  private static final String DEVELOPERS = "a".repeat(40);
  private static final String MAINTAINERS = "b".repeat(40);
  private static final String BUILDERS = "c".repeat(40);
  private static final String GROUPS =
      "# UUID\tGroup Name\n%s\tDevelopers\n%s\tRelease Maintainers\n%s\tBuilders\nldap:cn=qa\tldap/QA\n"
          .formatted(DEVELOPERS, MAINTAINERS, BUILDERS);

  private final TestCluster cluster = TestCluster.shared();
  private final TestSite site = cluster.primary();
  private final RestClient api = site.api(cluster.admin());
  private final TestUser developer = cluster.createUser("developer");
  private final TestUser maintainer = cluster.createUser("maintainer");
  private final TestUser builder = cluster.createUser("builder");
  private final String organization = developer.login() + "-org";

  @TempDir Path directory;

  private NoteDbWriter allUsers;

  @BeforeEach
  void createSite() {
    allUsers = new NoteDbWriter(createRepository("All-Users"));
    List<TestUser> users = List.of(developer, maintainer, builder);
    for (int id = 1; id <= users.size(); id++) {
      allUsers.writeFiles(
          "refs/users/0%d/%<d".formatted(id),
          Map.of(
              "account.config",
              "[account]\npreferredEmail = %s@example.com\n".formatted(users.get(id - 1).login())));
    }
    allUsers.writeFiles(
        "refs/users/04/4", Map.of("account.config", "[account]\nfullName = Zoë Left\n"));
    allUsers.writeFiles(
        "refs/groups/aa/" + DEVELOPERS, Map.of("members", "1\n4\n", "subgroups", MAINTAINERS));
    allUsers.writeFiles("refs/groups/bb/" + MAINTAINERS, Map.of("members", "2\n"));
    allUsers.writeFiles("refs/groups/cc/" + BUILDERS, Map.of("members", "3\n"));
    writeConfig(
        createRepository("All-Projects"),
        """
        [access "refs/*"]
          read = group Developers
          read = group Release Maintainers
          read = group Builders
          read = group ldap/QA
        [access "refs/for/refs/*"]
          push = group Developers
        [access "refs/heads/*"]
          label-Code-Review = -2..+2 group Developers
          label-Verified = -1..+1 group Builders
          submit = group Developers
        [label "Verified"]
          value = +1 Verified
        """);
  }

  @Test
  void importsTeamsGrantsAndProtectionAndFollowsRevocations() {
    StockGit source =
        createProject(
            """
            [access "refs/heads/release/*"]
              exclusiveGroupPermissions = submit
              submit = group Release Maintainers
              push = +force group Release Maintainers
            """);
    new NoteDbWriter(source).createChange(5, 1, source.resolveRevision("main"));
    TestProject project = new TestProject(organization, "app");

    assertThat(runImport().requireSuccess().output())
        .contains(
            "1 imported, 0 unchanged",
            "release/1: no equivalent of letting Release Maintainers push directly",
            "members of ldap/QA",
            "such as Zoë Left");

    assertThat(api.get(project.apiPath("/pulls/5")).at("/user/login").asText())
        .isEqualTo(developer.login());
    assertThat(
            api.get(project.apiPath("/teams"))
                .valueStream()
                .map(team -> team.path("slug").asText() + " " + team.path("permission").asText()))
        .containsExactlyInAnyOrder(
            "developers push", "release-maintainers push", "builders push", "ldap-qa pull");
    JsonNode rule = api.get(project.apiPath("/branches/release%2F1/protection"));
    assertThat(rule.at("/restrictions/teams").findValuesAsText("slug"))
        .containsExactly("release-maintainers");
    assertThat(rule.at("/required_status_checks/checks/0/context").asText()).isEqualTo("Verified");
    assertThat(rule.at("/required_status_checks/checks/0/reporters/0").asText())
        .isEqualTo(builder.login());
    source.run("commit", "--amend", "--message=Rewritten");
    assertThat(
            source
                .tryRun("push", "--force", site.remoteUrl(developer, project), "HEAD:release/1")
                .stderr())
        .contains("protected");
    source.run("reset", "--hard", "release/1");

    api.delete(
        "/api/v3/orgs/%s/teams/builders/repos/%s".formatted(organization, project.fullName()));
    allUsers.writeFiles("refs/groups/aa/" + DEVELOPERS, Map.of("members", "4\n"));
    runImport().requireSuccess();

    assertThat(site.api(maintainer).isAvailable(project.apiPath(""))).isTrue();
    assertThat(site.api(developer).isAvailable(project.apiPath(""))).isFalse();
    assertThat(site.api(builder).isAvailable(project.apiPath(""))).isFalse();
  }

  @Test
  void protectsLaterBranchesOfASeriesOrASection() {
    StockGit source =
        createProject(
            """
            [access "refs/heads/hotfix/*"]
              exclusiveGroupPermissions = submit
              submit = group Release Maintainers
            [access "refs/heads/sandbox/*"]
              push = +force group Registered Users
            """);
    source.run("branch", "stable-3.1");
    source.run("branch", "sandbox/try-1.0");
    TestProject project = new TestProject(organization, "app");

    assertThat(runImport().requireSuccess().output()).contains("protecting refs/heads/*");

    String url = site.remoteUrl(developer, project);
    for (String branch : List.of("stable-3.2", "release/2", "hotfix/login")) {
      assertThat(source.tryRun("push", url, "HEAD:refs/heads/" + branch).stderr())
          .contains("protected");
    }
    source.run("push", url, "HEAD:refs/heads/sandbox/try-2.0", "HEAD:refs/heads/stable-sort");
    JsonNode rule = api.get(project.apiPath("/branches/hotfix%2F**/protection"));
    assertThat(rule.at("/restrictions/teams").findValuesAsText("slug"))
        .containsExactly("release-maintainers");
    assertThat(rule.at("/required_status_checks/checks/0/context").asText()).isEqualTo("Verified");
  }

  @Test
  void renewsTheRuleOfABranchThatTheSourceHasCreatedAgain() {
    StockGit source = createProject("");
    runImport("--mirror").requireSuccess();
    source.run("branch", "--delete", "release/1");
    assertThat(runImport("--mirror").requireSuccess().output()).contains("kept the rule at");
    source.run("branch", "release/1");

    assertThat(runImport("--mirror").requireSuccess().output()).doesNotContain("kept the rule");
  }

  @Test
  void grantsNothingToAGroupThatCouldNotReadEveryBranch() {
    createProject(
        """
        [access "refs/heads/release/*"]
          exclusiveGroupPermissions = read
          read = group Release Maintainers
        """);

    assertThat(runImport().requireSuccess().stderr()).contains("granted nothing to Developers");

    String path = new TestProject(organization, "app").apiPath("");
    assertThat(site.api(maintainer).isAvailable(path)).isTrue();
    assertThat(site.api(developer).isAvailable(path)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "[project]\nstate = hidden",
        "[access \"refs/heads/main\"]\nexclusiveGroupPermissions = read\nread = group Builders",
        "[access \"refs/secret/*\"]\nexclusiveGroupPermissions = read\nread = group Builders"
      })
  void grantsNothingOnAHiddenProjectRefOrDeletedTarget(String config) {
    StockGit source = createProject(config);
    new NoteDbWriter(source).createChange(5, 1, source.resolveRevision("main"));
    source.run("update-ref", "refs/secret/fix", "main");
    source.run("branch", "--move", "main", "trunk");

    runImport().requireSuccess();

    assertThat(site.api(developer).isAvailable(new TestProject(organization, "app").apiPath("")))
        .isFalse();
  }

  @Test
  void grantsOnlyReadInAReadOnlyProject() {
    createProject("[project]\nstate = read only");

    runImport().requireSuccess();

    assertThat(
            api.get(new TestProject(organization, "app").apiPath("/teams"))
                .findValuesAsText("permission"))
        .containsOnly("pull");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Release Maintainers", "ldap/QA"})
  void blockedMembersOfAnAllowedGroupDoNotMerge(String blockedGroup) {
    createProject("[access \"refs/heads/main\"]\nsubmit = block group " + blockedGroup);

    String messages = runImport().requireSuccess().stderr();

    JsonNode restrictions = getMainRule().required("restrictions");
    assertThat(restrictions.path("teams")).isEmpty();
    assertThat(restrictions.path("users").findValuesAsText("login"))
        .isEqualTo(blockedGroup.equals("ldap/QA") ? List.of() : List.of(developer.login()));
    assertThat(messages).contains("blocking " + blockedGroup + " from submit");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "function = AnyWithBlock",
        "function = NoBlock\n[submit-requirement \"Legal\"]\nsubmittableIf = -label:Legal=MIN"
      })
  void labelThatOnlyBlocksIsRequired(String config) {
    createProject("[label \"Legal\"]\nvalue = -1 Do not ship\nvalue = 0 No score\n" + config);

    String messages = runImport().requireSuccess().stderr();

    assertThat(getMainRule().at("/required_status_checks/checks").findValuesAsText("context"))
        .containsExactlyInAnyOrder("Legal", "Verified");
    assertThat(messages).contains("the label Legal, which only blocks");
  }

  @Test
  void voteOnAnEarlierPatchSetLiftsNoVeto() {
    StockGit source = createProject("");
    NoteDbWriter changes = new NoteDbWriter(source);
    source.run("switch", "--detach");
    changes.createChange(5, 1, changes.commitChange(5, "one"));
    changes.addPatchSet(5, 1, 2, changes.commitChange(5, "two"));
    source.run("switch", "main");
    changes.addUpdate(5, 2, 2, "Patch Set 2: Code-Review-2", Map.of(), "Label: Code-Review=-2");
    changes.addUpdate(5, 2, 1, "Patch Set 1: Code-Review+1", Map.of(), "Label: Code-Review=+1");

    runImport().requireSuccess();

    JsonNode review = api.get(new TestProject(organization, "app").legateApiPath("/reviews/5"));
    assertThat(review.path("votes")).hasSize(1);
  }

  private JsonNode getMainRule() {
    return api.get(new TestProject(organization, "app").apiPath("/branches/main/protection"));
  }

  private StockGit createProject(String config) {
    StockGit git = StockGit.inDirectory(directory.resolve("git", organization, "app"));
    git.run("init", "--initial-branch=main");
    git.commitFile("README", "text", "Start");
    git.run("branch", "release/1");
    writeConfig(git, config);
    return git;
  }

  private StockGit createRepository(String name) {
    StockGit git = StockGit.inDirectory(directory.resolve("git", name + ".git"));
    git.run("init", "--bare");
    return git;
  }

  private static void writeConfig(StockGit git, String config) {
    new NoteDbWriter(git)
        .writeFiles("refs/meta/config", Map.of("project.config", config, "groups", GROUPS));
  }

  private ProcessResult runImport(String... options) {
    String[] command = {
      "project",
      "import",
      "--create-owners",
      "--work-dir=" + directory.resolve("work-" + UUID.randomUUID()),
      directory.resolve("git").toString()
    };
    return site.runCli(cluster.admin(), ObjectArrays.concat(command, options, String.class));
  }
}
