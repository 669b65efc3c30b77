package dev.legate.testing.transfer;

import static dev.legate.testing.transfer.ImportFixture.assertFailed;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.testing.client.ProcessResult;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GitHubImportTest {
  private static final String REPOSITORY = "/repos/team/app";

  @TempDir Path directory;
  @AutoClose private GitHubMock github;

  private ImportFixture fixture;
  private StockGit source;
  private TestUser reviewer;
  private String baseId;
  private final SortedMap<Integer, String> pulls = new TreeMap<>();

  @BeforeEach
  void createSource() throws IOException {
    fixture = new ImportFixture(directory);
    fixture.environment.put("LEGATE_SOURCE_TOKEN", GitHubMock.TOKEN);
    source = fixture.source;
    baseId = source.resolveRevision("HEAD");
    reviewer = fixture.cluster.createUser("reviewer");
    github = new GitHubMock();
    github.putBody(
        "/users/octo", "{'login': 'octo', 'email': '%s@example.com'}".formatted(reviewer.login()));
    github.putBody(REPOSITORY + "/pulls", "[]");
    github.putBody(REPOSITORY + "/issues", "[{'number': 90}]");
  }

  @Test
  void importsPullRequestsThroughPagesAndRateLimits() throws IOException {
    String firstId = pushPull(1, "topic", "one\ntwo\n");
    putPull(1, "topic", pushPull(1, "topic", "zero\none\ntwo\n"), "team/app", "'state': 'open'");
    String mergedId = pushPull(2, "done", "done\n");
    source.run("merge", "--no-ff", "--message=Merge", "done");
    source.run("branch", "--delete", "done");
    putPull(
        2,
        "done",
        mergedId,
        "team/app",
        "'state': 'closed', 'closed_at': '2021-01-03T00:00:00Z', 'merged_at': '2021-01-03T00:00:00Z', 'merge_commit_sha': '%s'"
            .formatted(source.resolveRevision("HEAD")));
    putPull(
        3,
        "main",
        "3".repeat(40),
        "fork/app",
        "'state': 'closed', 'closed_at': '2021-01-03T00:00:00Z'");
    github.putBody(
        REPOSITORY + "/issues/2/events",
        "[{'event': 'merged', 'actor': {'login': 'octo'}, 'created_at': '2021-01-03T00:00:00Z'}, {'event': 'closed', 'actor': {'login': 'octo'}, 'created_at': '2021-01-03T00:00:00Z'}]");
    String review =
        "{'id': %d, 'user': {'login': 'octo'}, 'body': '', 'state': '%s', 'commit_id': '%s', 'submitted_at': '2021-01-02T00:00:00Z'}";
    github.putBody(
        REPOSITORY + "/pulls/1/reviews",
        "[%s, %s]"
            .formatted(
                review.formatted(11, "APPROVED", firstId),
                review.formatted(12, "PENDING", firstId)));
    String inline =
        "{'id': %d, 'pull_request_review_id': %d, %s 'user': null, 'body': 'Inline %1$d', 'path': 'topic', 'original_line': 2, 'side': 'RIGHT', 'original_commit_id': '%s', 'created_at': '2021-01-02T00:00:00Z'}";
    github.putBody(
        REPOSITORY + "/pulls/1/comments",
        "[%s, %s, %s]"
            .formatted(
                inline.formatted(21, 11, "", firstId),
                inline.formatted(22, 12, "", firstId),
                inline.formatted(23, 11, "'in_reply_to_id': 21,", firstId)));
    github.failOnce(
        REPOSITORY + "/pulls", 403, Map.of("X-RateLimit-Remaining", "0", "X-RateLimit-Reset", "1"));
    github.failOnce(REPOSITORY + "/pulls/1/reviews", 429, Map.of("Retry-After", "1"));
    github.failOnce(REPOSITORY + "/pulls/1/comments", 502, Map.of());

    assertThat(runImport().requireSuccess().stderr())
        .contains("rate limit", "3 reviews written", "above 90");

    JsonNode merged = fixture.api.get(fixture.project.apiPath("/pulls/2"));
    assertThat(merged.at("/merged_by/login").asText()).isEqualTo(reviewer.login());
    assertThat(merged.at("/user/login").asText()).isEqualTo("admin (old host)");
    assertThat(getReview(2, "/events").findValuesAsText("kind"))
        .containsExactly("opened", "merged");
    assertThat(
            fixture.api.get(fixture.project.apiPath("/pulls/2/files")).findValuesAsText("filename"))
        .containsExactly("done");
    assertThat(getReview(3, "").path("source").asText()).isEqualTo("fork:main");
    assertThat(getReview(3, "/revisions").at("/0/imported/commit_missing").asBoolean()).isTrue();
    assertThat(getReview(1, "").path("votes")).isEmpty();
    JsonNode threads = getReview(1, "/threads");
    assertThat(threads.findValuesAsText("body")).containsExactly("Inline 21", "Inline 23");
    assertThat(threads.findValuesAsText("line")).containsExactly("3");

    github.getRequestedPaths().clear();
    putPull(1, "topic", pushPull(1, "topic", "at the old host\n"), "team/app", "'state': 'open'");
    assertThat(runImport().requireSuccess().stderr()).contains("1 reviews written");
    assertThat(github.getRequestedPaths()).noneMatch(path -> path.contains("/2/"));
    pushPull(1, "topic", "in Legate\n");
    source.run("push", fixture.url, "topic");
    assertThat(
            getReview(1, "/revisions")
                .valueStream()
                .map(revision -> revision.path("user").asText()))
        .containsExactly(
            "admin (old host)", "admin (old host)", "admin (old host)", fixture.user.login());
  }

  @Test
  void reportsABadPullRequestAndResumes() throws IOException {
    for (int number = 1; number <= 3; number++) {
      putPull(
          number,
          "b" + number,
          pushPull(number, "b" + number, "text"),
          "team/app",
          "'state': 'open'");
    }
    github.putBody(
        REPOSITORY + "/issues/1/comments",
        "[{'id': 1, 'body': 'Text', 'created_at': 'yesterday'}]");
    github.failOnce(REPOSITORY + "/pulls/2/reviews", 404, Map.of());

    assertFailed(
        runImport(),
        "review 1: GitHub's answer is malformed",
        "review 2: Failure (HTTP 404",
        "1 reviews written");

    github.putBody(REPOSITORY + "/issues/1/comments", "[]");
    assertThat(runImport().requireSuccess().stderr()).contains("2 reviews written");
    fixture.environment.put("LEGATE_SOURCE_TOKEN", "expired");
    assertFailed(runImport(), "Bad credentials");
  }

  @Test
  void importsGrantsAndProtectionAndReportsWhatHasNoEquivalent() throws IOException {
    source.run("branch", "release/1");
    source.run("branch", "hidden");
    github.putBody(REPOSITORY, "{'default_branch': 'main', 'visibility': 'private'}");
    github.putBody(REPOSITORY + "/teams", "[{'slug': 'core', 'permission': 'push'}]");
    github.putBody(
        "/orgs/team/teams/core/members",
        "[{'login': 'stranger'}, {'login': 'other'}, {'login': 'octo'}]");
    github.putBody(
        REPOSITORY + "/branches", "[{'name': 'main'}, {'name': 'release/1'}, {'name': 'hidden'}]");
    github.putBody(
        REPOSITORY + "/branches/main/protection",
        """
        {'required_status_checks': {'strict': true, 'contexts': ['ci'], 'checks': [{'context': 'ci', 'app_id': null}]},
         'required_pull_request_reviews': {'required_approving_review_count': 2}, 'enforce_admins': {'enabled': true},
         'required_signatures': {'enabled': true}}\
        """);
    github.putBody(
        REPOSITORY + "/rulesets", "[{'id': 4, 'name': 'Releases', 'enforcement': 'active'}]");
    github.putBody(
        REPOSITORY + "/rulesets/4",
        """
        {'name': 'Releases', 'target': 'branch', 'conditions': {'ref_name': {'include': ['refs/heads/release/*']}},
         'rules': [{'type': 'required_linear_history'}, {'type': 'commit_message_pattern'}]}\
        """);

    assertThat(runImport().requireSuccess().stderr())
        .contains(
            "main: no equivalent of required_signatures",
            "no equivalent of commit_message_pattern",
            "protection of hidden cannot be read",
            "other, stranger");

    assertThat(
            fixture
                .api
                .get(fixture.project.legateApiPath("/protection-rules"))
                .findValuesAsText("pattern"))
        .containsExactlyInAnyOrder("main", "release/*", "hidden");
    JsonNode rule = fixture.api.get(fixture.project.apiPath("/branches/main/protection"));
    assertThat(rule.findValue("required_approving_review_count").asInt()).isEqualTo(2);
    assertThat(rule.at("/required_status_checks/contexts/0").asText()).isEqualTo("ci");
    String url = fixture.site.remoteUrl(reviewer, fixture.project);
    String tipId = source.commitFile("README", "more", "Continue");
    source.run("push", url, "HEAD:refs/heads/topic");
    assertThat(source.tryRun("push", url, "HEAD:release/1").stderr()).contains("protected");

    // The imported rule excludes administrators, but not the import.
    source.run("branch", "topic");
    fixture.api.put(
        fixture.project.apiPath("/branches/topic/protection"), Map.of("enforce_admins", true));
    github.putBody(REPOSITORY + "/branches", "[{'name': 'topic'}]");
    assertThat(runImport().requireSuccess().stderr())
        .contains("kept the rule that the project already has for topic");
    assertThat(source.listRemoteRefs(url)).containsEntry("refs/heads/main", tipId);
  }

  @Test
  void laterImportKeepsTheEditsInLegateAndAddsTheConditionsOfItsSource() throws IOException {
    putWriterAndProtection("{'required_pull_request_reviews': {}}");
    runImport().requireSuccess();
    fixture.api.put(
        fixture.project.apiPath("/branches/main/protection"),
        Map.of(
            "required_status_checks", Map.of("contexts", List.of("ci")),
            "required_pull_request_reviews", Map.of("required_approving_review_count", 3)));
    fixture.api.delete(fixture.project.apiPath("/collaborators/" + reviewer.login()));
    putWriterAndProtection(
        "{'required_pull_request_reviews': {}, 'required_linear_history': {'enabled': true}}");
    github.putBody(REPOSITORY + "/collaborators", "[{'login': 'octo', 'permission': 'pull'}]");

    String messages = runImport().requireSuccess().stderr();

    JsonNode rule = getMainRule();
    assertThat(rule.findValue("required_approving_review_count").asInt()).isEqualTo(3);
    assertThat(rule.at("/required_status_checks/contexts/0").asText()).isEqualTo("ci");
    assertThat(rule.at("/required_linear_history/enabled").asBoolean()).isTrue();
    assertThat(canReviewerRead()).isFalse();
    assertThat(messages).contains("kept the conditions in Legate", "kept the removal");
  }

  @Test
  void laterImportFollowsItsSourceWhereLegateHasNoEdit() throws IOException {
    putWriterAndProtection(
        """
        {'required_status_checks': {'strict': true, 'checks': [{'context': 'ci', 'app_id': 7}]},
         'required_pull_request_reviews': {'required_approving_review_count': 2},
         'restrictions': {'users': [{'login': 'octo'}]}, 'enforce_admins': {'enabled': true}}\
        """);
    runImport().requireSuccess();
    putWriterAndProtection("{'required_pull_request_reviews': {}}");
    github.putBody(REPOSITORY + "/collaborators", "[{'login': 'octo', 'permission': 'admin'}]");

    assertThat(runImport().requireSuccess().stderr()).doesNotContain("kept the");

    assertThat(getMainRule().findValue("required_approving_review_count").asInt()).isEqualTo(1);
    String path = fixture.project.apiPath("/collaborators/" + reviewer.login() + "/permission");
    assertThat(fixture.api.get(path).path("permission").asText()).isEqualTo("admin");
  }

  @Test
  void deniedReadFailsALaterImportAndChangesNothing() throws IOException {
    putWriterAndProtection(
        "{'required_pull_request_reviews': {'required_approving_review_count': 2}}");
    runImport().requireSuccess();
    github.failOnce(REPOSITORY + "/branches/main/protection", 404, Map.of());
    github.failOnce(REPOSITORY + "/collaborators", 403, Map.of());

    assertFailed(runImport(), "could read the collaborators, protection of main");

    assertThat(getMainRule().findValue("required_approving_review_count").asInt()).isEqualTo(2);
    assertThat(canReviewerRead()).isTrue();
  }

  @Test
  void protectionLiftsNoConditionOfARuleset() throws IOException {
    putWriterAndProtection(
        "{'required_status_checks': {'contexts': ['ci']}, 'restrictions': {'users': [{'login': 'octo'}]}}");
    github.putBody(
        REPOSITORY + "/rulesets", "[{'id': 1, 'name': 'Freeze', 'enforcement': 'active'}]");
    github.putBody(
        REPOSITORY + "/rulesets/1",
        """
        {'name': 'Freeze', 'conditions': {'ref_name': {'include': ['~DEFAULT_BRANCH']}},
         'rules': [{'type': 'update'}, {'type': 'pull_request', 'parameters': {'allowed_merge_methods': ['squash']}},
           {'type': 'required_status_checks', 'parameters': {'required_status_checks': [{'context': 'ci', 'integration_id': 7}]}}]}\
        """);

    String messages = runImport().requireSuccess().stderr();

    JsonNode rule = getMainRule();
    assertThat(rule.at("/restrictions/users").toString()).isEqualTo("[]");
    assertThat(rule.at("/required_status_checks/checks/0/reporters/0").asText())
        .isEqualTo(fixture.user.login());
    assertThat(messages).contains("no equivalent of allowed_merge_methods [squash]");
  }

  private void putWriterAndProtection(String protection) throws IOException {
    github.putBody(REPOSITORY + "/collaborators", "[{'login': 'octo', 'permission': 'push'}]");
    github.putBody(REPOSITORY + "/branches", "[{'name': 'main'}]");
    github.putBody(REPOSITORY + "/branches/main/protection", protection);
  }

  private JsonNode getMainRule() {
    return fixture.api.get(fixture.project.apiPath("/branches/main/protection"));
  }

  private boolean canReviewerRead() {
    return fixture.site.api(reviewer).isAvailable(fixture.project.apiPath(""));
  }

  private ProcessResult runImport() {
    return fixture.runImport("--reviews-from=" + github.getUrl());
  }

  /** Commits a file with the name of {@code branch}, and returns the new head. */
  @CanIgnoreReturnValue
  private String pushPull(int number, String branch, String content) {
    source.tryRun("branch", branch, baseId);
    source.run("switch", branch);
    String headId = source.commitFile(branch, content, "Change " + branch);
    source.run("update-ref", "refs/pull/%d/head".formatted(number), headId);
    source.run("switch", "main");
    return headId;
  }

  private void putPull(int number, String branch, String headId, String repository, String fields)
      throws IOException {
    pulls.put(
        number,
        """
        {'number': %d, 'title': 'Title', 'body': null, 'user': {'login': 'admin'}, %s,
         'created_at': '2021-01-01T00:00:00Z', 'updated_at': '2021-01-04T00:00:00Z',
         'head': {'ref': '%s', 'label': 'fork:%<s', 'sha': '%s', 'repo': {'full_name': '%s'}},
         'base': {'ref': 'main', 'sha': '%s', 'repo': {'full_name': 'team/app'}}}\
        """
            .formatted(number, fields, branch, headId, repository, baseId));
    github.putBody(REPOSITORY + "/pulls", pulls.values().toString());
  }

  private JsonNode getReview(int number, String suffix) {
    return fixture.api.get(fixture.project.legateApiPath("/reviews/" + number + suffix));
  }
}
