package dev.legate.testing.ruleset;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import com.google.common.collect.ObjectArrays;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.client.RestResponse;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Managing rulesets, and their merge conditions in present and future projects. */
class RulesetTest {
  private static final String REVIEW_RULESET =
      """
      {'name': 'Reviews', 'target': 'branch', 'enforcement': 'active',
       'conditions': {'ref_name': {'include': ['~DEFAULT_BRANCH', 'refs/heads/release/*'], 'exclude': ['refs/heads/release/beta']},
         'repository_name': {'include': ['~ALL'], 'exclude': ['sandbox-*'], 'protected': true}},
       'rules': [{'type': 'pull_request', 'parameters': {'required_approving_review_count': 1,
         'dismiss_stale_reviews_on_push': true, 'require_code_owner_review': false, 'require_last_push_approval': false,
         'required_review_thread_resolution': false, 'allowed_merge_methods': ['squash'], 'required_reviewers': []}}]}
      """;

  private final TestCluster cluster = TestCluster.shared();
  private final OrganizationFixture organization = new OrganizationFixture(cluster);
  private final TestUser owner = organization.owner;
  private final TestUser member = organization.member;
  private final RestClient ownerApi = cluster.primary().api(owner);

  @TempDir Path directory;

  @Test
  void mergeConditionsCoverPresentAndFutureProjectsUntilTheRulesetIsDisabled() throws IOException {
    TestProject present = organization.createProject("present");
    TestProject excluded = organization.createProject("sandbox-1");
    String path = organization.createRuleset(REVIEW_RULESET);
    TestProject future = organization.createProject("future");
    organization.awaitActivation(present);

    assertThat(isProtected(excluded)).isFalse();
    for (TestProject project : List.of(present, future)) {
      StockGit git =
          StockGit.clone(
              directory.resolve(project.name()), cluster.replica().remoteUrl(member, project));
      git.commitFile("a.txt", "a", "Add a");
      assertThat(
              git.tryRun("push", cluster.replica().remoteUrl(owner, project), "HEAD:main").output())
          .contains(
              "main changes only by merging a review (rule pull_request of the ruleset \"Reviews\")");
      git.run("push", "origin", "HEAD:refs/heads/release/beta");
      RestClient api = cluster.replica().api(member);
      String review =
          project.apiPath(
              "/pulls/"
                  + api.post(
                          project.apiPath("/pulls"),
                          Map.of("title", "A", "head", "release/beta", "base", "main"))
                      .path("number"));
      Map<String, String> squash = Map.of("merge_method", "squash");
      assertThat(api.send("PUT", review + "/merge", squash).errorMessage())
          .contains("0 of 1 required approvals");
      cluster.replica().api(owner).post(review + "/reviews", Map.of("event", "APPROVE"));
      assertThat(api.send("PUT", review + "/merge", Map.of("merge_method", "merge")).errorMessage())
          .contains("only the merge methods [squash]");
      api.put(review + "/merge", squash);
      assertThat(
              ownerApi.send("DELETE", project.apiPath("/branches/main/protection"), null).status())
          .isEqualTo(404);
    }

    ownerApi.patch(excluded.apiPath(""), Map.of("name", "promoted"));
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(() -> isProtected(new TestProject(organization.login, "promoted")));
    ownerApi.put(path, Map.of("enforcement", "disabled"));
    await().atMost(TestCluster.TIMEOUT).until(() -> !isProtected(present) && !isProtected(future));
  }

  @Test
  void rulesetOfACutIsPendingUntilThePrimaryOwnsItsBranches() throws IOException {
    TestProject project = organization.createProject("ledger");
    cluster
        .primary()
        .runCli(owner, "lease", "grant", project.fullName(), "refs/heads", "bangalore")
        .requireSuccess();
    StockGit git = StockGit.clone(directory, cluster.replica().remoteUrl(member, project));
    git.run("push", "origin", "HEAD:refs/heads/release/1");
    cluster.awaitConvergence();
    cluster.cutLinkAndAwaitDetection();

    RestResponse creation = organization.tryCreateRuleset(REVIEW_RULESET);

    assertThat(creation.status()).isEqualTo(202);
    assertThat(creation.json().path("lacking_sites")).hasToString("[\"bangalore\"]");
    assertThat(
            cluster
                .primary()
                .runCli(owner, "ruleset", "status", organization.login)
                .requireSuccess()
                .stdout())
        .contains(
            project.fullName(),
            "pending: bangalore has not received the ruleset",
            "bangalore still owns refs/heads/release/1");
    String lastId = git.commitFile("a.txt", "a", "Add a");
    git.run("push", "origin", "HEAD:release/1");

    cluster.healLink();
    organization.awaitDelivery();
    organization.awaitActivation(project);
    JsonNode branch = ownerApi.get(project.apiPath("/branches/release/1"));
    assertThat(branch.path("site").asText()).isEqualTo("frankfurt");
    assertThat(branch.at("/commit/sha").asText()).isEqualTo(lastId);
    assertThat(ownerApi.get(project.apiPath("/rules/branches/release/1")).findValuesAsText("type"))
        .containsExactly("pull_request");

    cluster.cutLinkAndAwaitDetection();
    git.commitFile("b.txt", "b", "Add b");
    assertThat(git.tryRun("push", "origin", "HEAD:release/1").output())
        .contains("rule pull_request");
    assertThat(git.tryRun("push", "origin", "HEAD:refs/heads/release/2").output())
        .contains("rule pull_request");
    git.run("push", "origin", "HEAD:refs/heads/topic");
  }

  @Test
  void mergeQueueOfARulesetTestsAndMergesAReview() throws IOException {
    TestProject project = organization.createProject("ledger");
    organization.createRuleset(
        """
        {'name': 'Queue', 'conditions': {'ref_name': {'include': ['main']}}, 'rules': [{'type': 'merge_queue'},
          {'type': 'required_status_checks', 'parameters': {'required_status_checks': [{'context': 'ci', 'integration_id': null}]}}]}
        """);
    organization.awaitActivation(project);
    StockGit git = StockGit.clone(directory, cluster.primary().remoteUrl(member, project));
    String headId = git.commitFile("a.txt", "a", "Add a");
    git.run(
        "push",
        "origin",
        "HEAD:refs/heads/topic",
        "-o",
        "review.create",
        "-o",
        "review.auto_merge");
    Map<String, String> success = Map.of("state", "success", "context", "ci");
    ownerApi.post(project.apiPath("/statuses/" + headId), success);

    String queuedId =
        await()
            .atMost(TestCluster.TIMEOUT)
            .until(
                () ->
                    ownerApi
                        .get(project.apiPath("/git/matching-refs/heads/gh-readonly-queue"))
                        .at("/0/object/sha")
                        .asText(),
                id -> !id.isEmpty());
    ownerApi.post(project.apiPath("/statuses/" + queuedId), success);

    await()
        .atMost(TestCluster.TIMEOUT)
        .until(() ->
            ownerApi
                .get(project.apiPath("/branches/main"))
                .at("/commit/sha")
                .asText()
                .equals(queuedId));
  }

  @Test
  void primaryRefusesAPushThatTheReplicaCheckedWithoutTheRuleset() throws Exception {
    TestProject project = organization.createProject("ledger");
    String commitId = ownerApi.get(project.apiPath("/branches/main")).at("/commit/sha").asText();
    RestClient api = cluster.replica().api(member);

    // The replica's request reaches the primary, while the ruleset cannot reach the replica.
    cluster.cutLinkOneWay(cluster.primary(), cluster.replica());
    Future<RestResponse> response;
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      var _ =
          executor.submit(() ->
              organization.tryCreateRuleset(
                  "{'name': 'Tags', 'target': 'tag', 'conditions': {'ref_name': {'include': ['~ALL']}}, 'rules': [{'type': 'creation'}]}"));
      await()
          .atMost(TestCluster.TIMEOUT)
          .pollInterval(Duration.ofMillis(5))
          .until(() ->
              cluster.primary().nodes().stream()
                  .allMatch(node ->
                      node.api(owner).get(organization.getApiPath("/rulesets")).size() == 1));
      response =
          executor.submit(() ->
              api.send(
                  "POST",
                  project.apiPath("/git/refs"),
                  Map.of("ref", "refs/tags/v1", "sha", commitId)));
      RestClient observer = cluster.replica().api(cluster.admin());
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(() ->
              observer
                  .get("/api/legate/v1/status")
                  .findValuesAsText("connected")
                  .contains("false"));
      cluster.healLink();
    }

    assertThat(response.get().isSuccessful()).isFalse();
    cluster.awaitConvergence();
    assertThat(ownerApi.get(project.apiPath("/tags"))).isEmpty();
  }

  @Test
  void bypassActorPushesToABranchThatNeedsReviews() throws IOException {
    TestProject project = organization.createProject("ledger");
    String path = organization.createRuleset(REVIEW_RULESET);
    ownerApi.put(
        path,
        Map.of("bypass_actors", List.of(Map.of("actor_type", "OrganizationAdmin", "actor_id", 1))));
    organization.awaitDelivery();
    organization.awaitActivation(project);
    StockGit git = StockGit.clone(directory, cluster.replica().remoteUrl(member, project));
    git.commitFile("a.txt", "a", "Add a");

    assertThat(git.tryRun("push", "origin", "HEAD:main").isSuccessful()).isFalse();
    git.run("push", cluster.replica().remoteUrl(owner, project), "HEAD:main");
  }

  @Test
  void projectAdministratorCannotLeaveARuleset() throws IOException {
    TestProject project = organization.createProject("ledger");
    ownerApi.put(
        project.apiPath("/collaborators/" + member.login()), Map.of("permission", "admin"));
    String path = organization.createRuleset(REVIEW_RULESET);
    RestClient api = cluster.primary().api(member);

    assertThat(
            List.of(
                api.send("PATCH", project.apiPath(""), Map.of("name", "sandbox-ledger")),
                api.send("PATCH", project.apiPath(""), Map.of("default_branch", "other")),
                api.send("POST", project.apiPath("/transfer"), Map.of("new_owner", member.login())),
                api.send("DELETE", path, null)))
        .allSatisfy(response -> {
          assertThat(response.errorMessage()).contains("an owner of");
          assertThat(response.status()).isEqualTo(403);
        });
    api.patch(project.apiPath(""), Map.of("name", "books"));
  }

  @Test
  void refusesWhatItWouldNotEnforce() throws IOException {
    String onMain = "{'name': 'A', 'conditions': {'ref_name': {'include': ['main']}}, %s}";
    String regex =
        "'rules': [{'type': 'commit_message_pattern', 'parameters': {'operator': 'regex', 'pattern': '%s'}}]";
    Map<String, String> messagesByBody =
        ImmutableMap.<String, String>builder()
            .put(
                onMain.formatted("'rules': [{'type': 'workflows'}]"),
                "the rule \"workflows\" is not supported")
            .put(onMain.formatted("'enforcement': 'evaluate'"), "\"evaluate\" is not supported")
            .put(
                onMain.formatted("'rules': [{'type': 'max_file_size', 'max_file_size': 1}]"),
                "rules[0].max_file_size")
            .put(
                onMain.formatted(
                    "'rules': [{'type': 'pull_request', 'parameters': {'required_reviewers': [{}]}}]"),
                "required_reviewers")
            .put(
                onMain.formatted("'bypass_actors': [{'actor_type': 'Integration', 'actor_id': 1}]"),
                "Integration")
            .put(onMain.formatted(regex.formatted("(?=a)")), "RE2 syntax")
            .put(onMain.formatted(regex.formatted("((a{1000}){1000}){1000}")), "too large")
            .put("{'name': 'A'}", "ref_name.include is empty")
            .put(
                "{'name': 'A', 'target': 'push', 'rules': [{'type': 'deletion'}]}",
                "does not apply to the target push")
            .put(
                "{'name': 'A', 'conditions': {'ref_name': {'include': ['~ALL']}}, 'rules': [{'type': 'pull_request'}]}",
                "must stay with that site")
            .buildOrThrow();

    for (Map.Entry<String, String> entry : messagesByBody.entrySet()) {
      RestResponse response = organization.tryCreateRuleset(entry.getKey());
      assertThat(response.errorMessage()).contains(entry.getValue());
      assertThat(response.status()).isEqualTo(422);
    }
    assertThat(ownerApi.get(organization.getApiPath("/rulesets"))).isEmpty();
  }

  @Test
  void commandSetsExportsAndImportsARulesetAtAReplica() throws IOException {
    runCli(
        "set",
        "Main",
        "--branch",
        "~DEFAULT_BRANCH",
        "--approvals",
        "2",
        "--status",
        "ci/build",
        "--rule",
        "required_signatures",
        "--bypass",
        "owners");
    assertThat(runCli("list"))
        .containsPattern(
            "Main +branch +active +required_signatures,pull_request,required_status_checks");
    Path file = Files.writeString(directory.resolve("main.json"), runCli("show", "main"));

    runCli("set", "Main", "--max-file-size", "5");
    assertThat(runCli("list")).containsPattern("Main +push +active +max_file_size\\s*$");

    assertThat(runCli("import", file.toString())).contains("Replaced the ruleset Main");
    JsonNode ruleset = ownerApi.get(organization.getApiPath("/rulesets")).get(0);
    assertThat(ruleset.path("rules"))
        .isEqualTo(new ObjectMapper().readTree(file.toFile()).path("rules"));
    runCli("delete", "Main");
    assertThat(ownerApi.get(organization.getApiPath("/rulesets"))).isEmpty();
  }

  private String runCli(String subcommand, String... arguments) {
    String[] command =
        Lists.asList("ruleset", subcommand, ObjectArrays.concat(organization.login, arguments))
            .toArray(String[]::new);
    return cluster.replica().runCli(owner, command).requireSuccess().stdout();
  }

  private boolean isProtected(TestProject project) {
    return ownerApi.get(project.apiPath("/branches/main")).path("protected").asBoolean();
  }
}
