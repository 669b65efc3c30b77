package dev.legate.testing.ruleset;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.client.RestResponse;
import dev.legate.testing.client.OpenSsh;
import dev.legate.testing.client.ProcessResult;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.client.WebSession;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules for refs, commits and files, on every path that writes a ref. */
class PushRulesTest {
  private static final String TICKET_RULE =
      "{'type': 'commit_message_pattern', 'parameters': {'operator': 'regex', 'pattern': '^PAY-[0-9]+ .*$', 'name': 'Name a ticket'}}";

  private final TestCluster cluster = TestCluster.shared();
  private final OrganizationFixture organization = new OrganizationFixture(cluster);
  private final TestUser member = organization.member;
  private final TestProject project = organization.createProject("ledger");
  private final RestClient api = cluster.replica().api(member);

  @TempDir Path directory;
  private StockGit git;

  @BeforeEach
  void cloneProject() {
    git = StockGit.clone(directory.resolve("clone"), cluster.replica().remoteUrl(member, project));
  }

  @Test
  void disconnectedReplicaRefusesAMessageOnEveryKindOfPush() throws IOException {
    OpenSsh key = OpenSsh.create(directory.resolve("key"), "ed25519");
    key.register(cluster.replica(), member);
    organization.createRuleset(
        "{'name': 'Tickets', 'target': 'push', 'rules': [%s]}".formatted(TICKET_RULE));
    cluster.cutLinkAndAwaitDetection();
    String commitId = git.commitFile("a.txt", "a", "No ticket");
    git.commitFile("b.txt", "b", "PAY-1 Add b");

    String expected =
        "commit %s needs a message that matches \"^PAY-[0-9]+ .*$\": \"Name a ticket\" (rule commit_message_pattern of the ruleset \"Tickets\")"
            .formatted(commitId);
    for (String ref :
        List.of("refs/heads/bangalore/a", "refs/heads/provisional", "refs/for/main")) {
      assertRefused("HEAD:" + ref, expected);
    }
    assertThat(
            key.configure(git)
                .tryRun(
                    "push",
                    cluster.replica().node(0).sshRemoteUrl(project),
                    "HEAD:refs/heads/bangalore/a")
                .output())
        .contains(expected);
    assertThat(git.listRemoteRefs("origin")).containsOnlyKeys("HEAD", "refs/heads/main");

    // The commit "Start" is older than the rule.
    git.run("reset", "--hard", "origin/main");
    git.commitFile("a.txt", "a", "PAY-1 Add a");
    git.run("push", "origin", "HEAD:refs/heads/bangalore/a", "HEAD:refs/heads/provisional");
  }

  @Test
  void provisionalBranchWithAnExcludedNameExemptsNoCommit() throws IOException {
    organization.createRuleset(
        """
        {'name': 'Tickets', 'target': 'branch', 'rules': [%s],
         'conditions': {'ref_name': {'include': ['~ALL'], 'exclude': ['refs/heads/sandbox/**']}}}
        """
            .formatted(TICKET_RULE));
    cluster.cutLinkAndAwaitDetection();
    git.commitFile("a.txt", "a", "No ticket");
    git.run("push", "origin", "HEAD:refs/heads/sandbox/try");

    assertRefused("HEAD:refs/heads/topic", "Name a ticket");
  }

  @Test
  void refThatIsRefusedForAnotherReasonStoresNoUncheckedCommit() throws IOException {
    organization.createRuleset(
        "{'name': 'Tickets', 'target': 'push', 'rules': [%s]}".formatted(TICKET_RULE));
    git.commitFile("a.txt", "a", "PAY-1 Add a");
    String uncheckedId = git.commitFile("b.txt", "b", "No ticket");

    assertThat(
            git.tryRun("push", "origin", "HEAD~1:refs/heads/bangalore/a", "HEAD:refs/for/absent")
                .output())
        .contains("the target branch absent does not exist");

    assertThat(api.send("GET", project.apiPath("/git/commits/" + uncheckedId), null).status())
        .isEqualTo(404);
  }

  @Test
  void refusesEachFileRuleAlsoInACommitThatALaterOneReverts() throws IOException {
    organization.createRuleset(
        """
        {'name': 'Files', 'target': 'push', 'rules': [
          {'type': 'file_path_restriction', 'parameters': {'restricted_file_paths': ['.ci/**/*']}},
          {'type': 'file_extension_restriction', 'parameters': {'restricted_file_extensions': ['*.exe']}},
          {'type': 'max_file_path_length', 'parameters': {'max_file_path_length': 30}},
          {'type': 'max_file_size', 'parameters': {'max_file_size': 1}},
          {'type': 'private_key_restriction', 'parameters': {'ignored_file_paths': ['fixtures']}}]}
        """);
    OpenSsh.create(directory.resolve("key"), "ed25519");
    String privateKey = Files.readString(directory.resolve("key/key"));

    assertFileRefused(".CI/run", "x", "file_path_restriction");
    assertFileRefused("tools/a.EXE", "x", "file_extension_restriction");
    assertFileRefused("d".repeat(29) + "/f", "x", "max_file_path_length");
    assertFileRefused("large", "x".repeat((1 << 20) + 1), "max_file_size");
    assertFileRefused("notes.txt", "My key:\n" + privateKey, "private_key_restriction");

    git.commitFile("d".repeat(28) + "/f", "x".repeat(1 << 20), "Stay within the limits");
    git.commitFile("fixtures/id", privateKey, "Add a fixture");
    git.run("push", "origin", "HEAD:refs/heads/topic");
  }

  @Test
  void restRoutesObeyTheRules() throws IOException {
    String oldId = git.commitFile("a.txt", "a", "No ticket");
    git.run("push", "origin", "HEAD:refs/heads/bangalore/old");
    organization.createRuleset(
        """
        {'name': 'Releases', 'conditions': {'ref_name': {'include': ['refs/heads/release/*', '~DEFAULT_BRANCH']}},
         'rules': [{'type': 'deletion'}, %s]}
        """
            .formatted(TICKET_RULE));
    organization.createRuleset(
        "{'name': 'Tags', 'target': 'tag', 'conditions': {'ref_name': {'include': ['~ALL']}}, 'rules': [{'type': 'creation'}]}");

    assertForbidden(
        "PUT",
        "/contents/b.txt",
        Map.of("message", "No ticket", "content", "SGk="),
        "commit_message_pattern");
    assertForbidden("PATCH", "/git/refs/heads/main", Map.of("sha", oldId), oldId);
    assertForbidden(
        "POST", "/git/refs", Map.of("ref", "refs/heads/release/1", "sha", oldId), oldId);
    assertForbidden(
        "POST", "/branches/bangalore/old/rename", Map.of("new_name", "release/1"), oldId);
    assertForbidden("DELETE", "/git/refs/heads/main", null, "main cannot be deleted");
    assertForbidden("POST", "/releases", Map.of("tag_name", "v1"), "v1 cannot be created");
    api.put(
        project.apiPath("/contents/b.txt"), Map.of("message", "PAY-2 Add b", "content", "SGk="));
  }

  @Test
  void mergeChecksTheCommitsThatItBringsAndCreates() throws IOException {
    String commitId = git.commitFile("a.txt", "a", "No ticket");
    git.run("push", "origin", "HEAD:refs/heads/bangalore/a");
    String number =
        api.post(
                project.apiPath("/pulls"),
                Map.of("title", "A", "head", "bangalore/a", "base", "main"))
            .path("number")
            .asText();
    organization.createRuleset(
        "{'name': 'Tickets', 'conditions': {'ref_name': {'include': ['main']}}, 'rules': [%s]}"
            .formatted(TICKET_RULE));
    String path = "/pulls/" + number + "/merge";

    JsonNode review = api.get(project.legateApiPath("/reviews/" + number));
    assertThat(review.path("mergeable").asBoolean()).isTrue();
    assertThat(review.path("notices").valueStream().map(JsonNode::asText))
        .satisfiesExactly(
            notice -> assertThat(notice).startsWith("with the method merge, commit " + commitId),
            notice ->
                assertThat(notice).startsWith("with the method squash, the new commit \"A (#"),
            notice -> assertThat(notice).startsWith("with the method rebase, commit " + commitId));
    assertForbidden("PUT", path, Map.of("merge_method", "rebase"), commitId);
    assertForbidden(
        "PUT",
        path,
        Map.of("merge_method", "squash", "commit_title", "None"),
        "commit_message_pattern");
    api.put(
        project.apiPath(path),
        Map.of("merge_method", "squash", "commit_title", "PAY-3 Add a", "commit_message", ""));
  }

  @Test
  void refRulesRefuseOnlyTheirRefAndSpareBypassActors() throws IOException {
    RestClient ownerApi = cluster.primary().api(organization.owner);
    JsonNode team = ownerApi.post(organization.getApiPath("/teams"), Map.of("name", "release"));
    organization.createRuleset(
        """
        {'name': 'History', 'bypass_actors': [{'actor_type': 'Team', 'actor_id': %s}],
         'conditions': {'ref_name': {'include': ['~ALL'], 'exclude': ['refs/heads/bangalore/wip/**']}},
         'rules': [{'type': 'non_fast_forward'}, {'type': 'deletion'},
           {'type': 'branch_name_pattern', 'parameters': {'operator': 'contains', 'pattern': 'tmp', 'negate': true}}]}
        """
            .formatted(team.path("id")));
    git.commitFile("a.txt", "a", "Add a");
    git.run("push", "origin", "HEAD:refs/heads/bangalore/a", "HEAD:refs/heads/bangalore/wip/a");

    ProcessResult result =
        git.tryRun(
            "push", "origin", "+HEAD~:refs/heads/bangalore/a", "+HEAD~:refs/heads/bangalore/wip/a");

    assertThat(result.output())
        .contains("bangalore/a cannot be force-pushed (rule non_fast_forward");
    assertThat(git.listRemoteRefs("origin"))
        .containsEntry("refs/heads/bangalore/a", git.resolveRevision("HEAD"))
        .containsEntry("refs/heads/bangalore/wip/a", git.resolveRevision("HEAD~"));
    assertRefused(":bangalore/a", "bangalore/a cannot be deleted");
    assertRefused("HEAD:refs/heads/tmp-1", "tmp-1 needs a name that does not contain \"tmp\"");

    ownerApi.put(organization.getApiPath("/teams/release/memberships/" + member.login()), Map.of());
    organization.awaitDelivery();
    git.run("push", "origin", ":bangalore/a");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ed25519", "ecdsa", "rsa"})
  void acceptsOnlyACommitThatItsCommitterHasSigned(String keyType) throws IOException {
    OpenSsh.create(directory.resolve("key"), keyType).register(cluster.replica(), member);
    organization.createRuleset(
        "{'name': 'Signed', 'conditions': {'ref_name': {'include': ['~ALL']}}, 'rules': [{'type': 'required_signatures'}]}");
    git.run("config", "gpg.format", "ssh");
    git.run("config", "user.signingKey", directory.resolve("key/key").toString());
    git.commitFile("a.txt", "a", "Add a");
    assertRefused("HEAD:refs/heads/bangalore/a", "is not signed");

    git.withEnvironment("GIT_COMMITTER_EMAIL", organization.owner.login() + "@example.com")
        .run("commit", "--amend", "--no-edit", "-S");
    assertRefused(
        "HEAD:refs/heads/bangalore/a", "does not belong to the one active user with the address");

    git.withEnvironment("GIT_COMMITTER_EMAIL", member.login() + "@example.com")
        .run("commit", "--amend", "--no-edit", "-S");
    Path edited =
        Files.writeString(
            directory.resolve("commit"),
            git.run("cat-file", "commit", "HEAD").stdout() + "Edited\n");
    String editedId =
        git.run("hash-object", "-w", "-t", "commit", edited.toString()).stdout().strip();
    assertRefused(editedId + ":refs/heads/bangalore/a", "has an invalid signature");
    git.run("push", "origin", "HEAD:refs/heads/bangalore/a");
  }

  @Test
  void longHistoryIsCheckedToItsFirstNewCommitAndOlderBranchesAreExempt() throws IOException {
    git.commitFile("old.txt", "old", "Older than the rule");
    git.run("push", "origin", "HEAD:refs/heads/bangalore/old");
    organization.createRuleset(
        """
        {'name': 'Addresses', 'target': 'push', 'rules': [
          {'type': 'committer_email_pattern', 'parameters': {'operator': 'ends_with', 'pattern': '@cindral.example'}}]}
        """);
    String commitId = git.commitFile("a.txt", "a", "From a private address");
    StockGit employee = git.withEnvironment("GIT_COMMITTER_EMAIL", "asha@cindral.example");
    employee
        .runInShell("for count in $(seq 70); do git commit -q --allow-empty -m $count; done")
        .requireSuccess();

    assertRefused(
        "HEAD:refs/heads/bangalore/new", "commit %s has the committer address".formatted(commitId));

    employee.run("rebase", "--force-rebase", commitId + "~");
    git.run("push", "origin", "HEAD:refs/heads/bangalore/new");
  }

  @Test
  void reviewAnnouncesARefusalToTheUsersWhomItBinds() throws IOException {
    git.commitFile("a.exe", "a", "Add a");
    git.run("push", "origin", "HEAD:refs/heads/bangalore/a", "-o", "review.create");
    String number = api.get(project.apiPath("/pulls")).at("/0/number").asText();
    String path = project.apiPath("/pulls/" + number);
    assertThat(api.get(path).path("mergeable_state").asText()).isEqualTo("clean");

    for (Map.Entry<String, String> rule :
        List.of(
            Map.entry(
                "file_extension_restriction",
                ", 'parameters': {'restricted_file_extensions': ['exe']}"),
            Map.entry("update", ""))) {
      organization.createRuleset(
          """
          {'name': '%s', 'conditions': {'ref_name': {'include': ['main']}}, 'rules': [{'type': '%1$s'%s}],
           'bypass_actors': [{'actor_type': 'OrganizationAdmin'}]}\
          """
              .formatted(rule.getKey(), rule.getValue()));

      assertThat(api.get(path).path("mergeable_state").asText()).isEqualTo("blocked");
      assertThat(
              WebSession.signIn(cluster.replica().url(), member.token())
                  .get("/" + project.fullName() + "/pull/" + number)
                  .body())
          .contains("Cannot merge yet", "rule " + rule.getKey());
      assertThat(
              cluster.replica().api(organization.owner).get(path).path("mergeable_state").asText())
          .isEqualTo("clean");
    }
  }

  @Test
  void mergeCommitMayBringARestrictedChangeButNotDropOne() throws IOException {
    git.run("branch", "topic");
    git.commitFile(".ci/run", "strict", "Add the pipeline");
    git.run("push", "origin", "HEAD:main");
    organization.createRuleset(
        "{'name': 'CI', 'target': 'push', 'rules': [{'type': 'file_path_restriction', 'parameters': {'restricted_file_paths': ['.ci']}}]}");
    git.run("switch", "topic");
    git.commitFile("a.txt", "a", "Add a");

    git.run("merge", "--no-edit", "--strategy=ours", "main");
    assertRefused("HEAD:refs/heads/bangalore/a", "changes \".ci/run\"");

    git.run("reset", "--hard", "HEAD~");
    git.run("merge", "--no-edit", "main");
    git.run("push", "origin", "HEAD:refs/heads/bangalore/a");
  }

  @Test
  void suggestionAndUpdateOfAReviewObeyTheRules() throws IOException {
    String headId = git.commitFile("a.txt", "a\n", "Add a");
    git.run("push", "origin", "HEAD:refs/heads/bangalore/a", "-o", "review.create");
    String path = "/pulls/" + api.get(project.apiPath("/pulls")).at("/0/number");
    api.put(project.apiPath("/contents/b.txt"), Map.of("message", "Add b", "content", "SGk="));
    JsonNode comment =
        api.post(
            project.apiPath(path + "/comments"),
            Map.of(
                "body", "```suggestion\nb\n```", "commit_id", headId, "path", "a.txt", "line", 1));
    organization.createRuleset(
        "{'name': 'Tickets', 'target': 'push', 'rules': [%s]}".formatted(TICKET_RULE));

    assertForbidden("PUT", path + "/update-branch", Map.of(), "commit_message_pattern");
    String suggestionPath =
        project.legateApiPath(path.replace("pulls", "reviews") + "/suggestions");
    List<JsonNode> ids = List.of(comment.path("id"));
    assertThat(api.send("POST", suggestionPath, Map.of("comment_ids", ids)).errorMessage())
        .contains("commit_message_pattern");
    api.post(suggestionPath, Map.of("comment_ids", ids, "message", "PAY-4 Use b"));
  }

  @Test
  void provisionalBranchObeysTheRulesOfItsFutureNameUnderItsStoredName() throws IOException {
    organization.createRuleset(
        "{'name': 'Tickets', 'conditions': {'ref_name': {'include': ['feature/*']}}, 'rules': [%s]}"
            .formatted(TICKET_RULE));
    cluster.cutLinkAndAwaitDetection();
    git.commitFile("a.txt", "a", "PAY-1 Add a");
    git.run("push", "origin", "HEAD:refs/heads/feature/a");
    git.commitFile("b.txt", "b", "No ticket");

    assertThat(
            git.tryRun(
                    "push",
                    cluster.replica().remoteUrl(organization.owner, project),
                    "HEAD:bangalore/feature/a")
                .output())
        .contains("commit_message_pattern");
  }

  @Test
  void firstPushOfAnotherDefaultBranchObeysTheRulesOfTheDefaultBranch() throws IOException {
    TestProject empty = new TestProject(organization.login, "empty");
    cluster
        .primary()
        .api(organization.owner)
        .post(organization.getApiPath("/repos"), Map.of("name", empty.name()));
    organization.createRuleset(
        "{'name': 'Tickets', 'conditions': {'ref_name': {'include': ['~DEFAULT_BRANCH']}}, 'rules': [%s]}"
            .formatted(TICKET_RULE));
    git.run("remote", "set-url", "origin", cluster.primary().remoteUrl(organization.owner, empty));

    assertRefused("HEAD:refs/heads/master", "commit_message_pattern");

    git.run("commit", "--amend", "--message", "PAY-1 Start");
    assertThat(git.run("push", "origin", "HEAD:refs/heads/master").output())
        .contains("master is now the default branch");
  }

  private void assertFileRefused(String path, String content, String ruleType) {
    String commitId = git.commitFile(path, content, "Add a file");
    git.run("revert", "--no-edit", "HEAD");
    ProcessResult result = git.tryRun("push", "origin", "HEAD:refs/heads/topic");
    // A restricted path cannot be deleted either, so the revert can be the one that is named.
    assertThat(result.output())
        .contains("changes \"%s\"".formatted(path), "rule " + ruleType)
        .containsAnyOf(commitId, git.resolveRevision("HEAD"));
    git.run("reset", "--hard", "origin/main");
  }

  private void assertRefused(String refSpec, String expectedMessage) {
    ProcessResult result = git.tryRun("push", "origin", refSpec);
    assertThat(result.output()).contains("[remote rejected]", expectedMessage);
  }

  private void assertForbidden(String method, String suffix, Object body, String expectedMessage) {
    RestResponse response = api.send(method, project.apiPath(suffix), body);
    assertThat(response.errorMessage()).contains(expectedMessage);
    assertThat(response.status()).isEqualTo(403);
  }
}
