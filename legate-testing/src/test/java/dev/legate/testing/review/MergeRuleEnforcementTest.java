package dev.legate.testing.review;

import static dev.legate.testing.review.ReviewFixture.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.client.RestResponse;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.client.WebSession;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The merge rules hold through renames and moving bases, and every report agrees. */
class MergeRuleEnforcementTest {
  private static final Map<String, ?> REQUIRE_OWNERS =
      Map.of("required_pull_request_reviews", Map.of("require_code_owner_reviews", true));
  private static final Map<String, ?> CI_CHECK = Map.of("contexts", List.of("ci"));

  private final ReviewFixture fixture;
  private final TestSite replica;
  private final StockGit git;
  private final RestClient api;

  MergeRuleEnforcementTest(@TempDir Path directory) {
    fixture = new ReviewFixture(directory);
    replica = fixture.replica;
    git = fixture.git;
    api = replica.api(fixture.asha);
  }

  @Test
  void approvalEndsWhenAMovedBaseAddsEditsToTheDiff() {
    int fix = openApprovedReview("fix", "app.txt", "fixed\n");
    int number = openRevertingReview();
    fixture.approveReview(replica, fixture.ben, number);
    tryMerge(fix).requireSuccess();

    assertRefused(tryMerge(number), 405, "0 of 1 required approvals");
    fixture.approveReview(replica, fixture.ben, number);
    tryMerge(number).requireSuccess();
  }

  @Test
  void approvalOnAPageRefersToTheDiffThatItShowed() {
    int fix = openApprovedReview("fix", "app.txt", "fixed\n");
    int number = openRevertingReview();
    WebSession browser = WebSession.signIn(replica.url(), fixture.ben.token());
    String path = "/%s/pull/%d".formatted(fixture.project.fullName(), number);
    String page = browser.get(path + "/files").body();
    Map<String, String> fields = new HashMap<>(Map.of("verdict", "approve"));
    Pattern.compile("type=\"hidden\" name=\"(_csrf|revision|target_tip)\" value=\"([^\"]*)\"")
        .matcher(page)
        .results()
        .forEach(field -> fields.put(field.group(1), field.group(2)));
    tryMerge(fix).requireSuccess();

    assertThat(browser.post(path + "/drafts/publish", fields).statusCode()).isEqualTo(303);
    assertThat(getValidity(number)).isEqualTo("outdated");
  }

  @Test
  void approvalHoldsWhenAMovedBaseOnlyShortensTheDiff() {
    int parent = openApprovedReview("parent", "a.txt", "a\n");
    git.run("switch", "--create", "bangalore/child");
    git.commitFile("b.txt", "b\n", "Add b");
    int child = fixture.push(replica, "-o", "review.create", "HEAD").getFirst();
    fixture.approveReview(replica, fixture.ben, child);
    tryMerge(parent).requireSuccess();

    assertThat(getValidity(child)).isEqualTo("current");
  }

  @Test
  void squashedPushDoesNotMakeAContributorToALaterReviewOfTheBranch() {
    int first = fixture.openReview(replica, "work", "a.txt", "a\n");
    git.commitFile("ben.txt", "text\n", "Add ben.txt");
    pushAs(fixture.ben, "bangalore/work");
    fixture.approveReview(replica, fixture.chen, first);
    fixture.tryMerge(replica, first, Map.of("merge_method", "squash")).requireSuccess();
    fixture.fetchAndRun("reset", "--hard", "origin/main");
    git.commitFile("later.txt", "text\n", "Continue");
    int number = fixture.push(replica, "-o", "review.create", "HEAD").getFirst();
    fixture.approveReview(replica, fixture.ben, number);

    assertThat(getValidity(number)).isEqualTo("current");
  }

  @Test
  void cleanRebaseOntoAnAmendedParentDoesNotMakeAContributor() {
    int parent = fixture.openReview(replica, "parent", "a.txt", "a\n");
    int child = openChildReview();
    git.run("switch", "--detach", "main");
    git.commitFile("a.txt", "amended\n", "Change parent");
    git.run(
        "push",
        "--force",
        replica.remoteUrl(fixture.ben, fixture.project),
        "HEAD:bangalore/parent");
    git.run("cherry-pick", "bangalore/child");
    git.run(
        "push", "--force", replica.remoteUrl(fixture.ben, fixture.project), "HEAD:bangalore/child");
    assertThat(getValidity(child).equals("carried_over")).as("before the merge").isTrue();
    fixture.approveReview(replica, fixture.chen, parent);

    tryMerge(parent).requireSuccess();
    fixture.awaitText(child, "target", "main");

    assertThat(getValidity(child)).isEqualTo("carried_over");
  }

  @Test
  void pusherStaysAContributorThroughRenames() {
    fixture.protectMain(Map.of("required_status_checks", CI_CHECK));
    git.commitFile("a.txt", "a\n", "Add a");
    pushAs(fixture.ben, "refs/heads/bangalore/first");
    int number = openReviewOfBranch(fixture.asha, "first");
    reportStatus(fixture.chen, "failure");
    tryRename(fixture.asha, "first", "second").requireSuccess();
    tryRename(fixture.asha, "second", "third").requireSuccess();
    reportStatus(fixture.ben, "success");
    fixture.approveReview(replica, fixture.ben, number);

    assertThat(getValidity(number)).isEqualTo("contributor");
    assertRefused(tryMerge(number), 405, "ci reports failure");
  }

  @Test
  void renameBeforeTheReviewOpensKeepsItsContributors() {
    git.commitFile("a.txt", "a\n", "Add a");
    pushAs(fixture.ben, "refs/heads/bangalore/first");
    tryRename(fixture.chen, "first", "second").requireSuccess();
    int number = openReviewOfBranch(fixture.asha, "second");
    fixture.approveReview(replica, fixture.ben, number);
    fixture.approveReview(replica, fixture.chen, number);

    assertThat(fixture.getReview(number, "").findValuesAsText("validity"))
        .containsExactly("contributor", "current");
  }

  @Test
  void restoringTheSourceKeepsItsContributors() {
    git.commitFile("a.txt", "a\n", "Add a");
    pushAs(fixture.ben, "refs/heads/bangalore/first");
    int number = openReviewOfBranch(fixture.asha, "first");
    fixture.push(replica, ":bangalore/first");
    pushAs(fixture.chen, "refs/heads/bangalore/first");
    api.send("PATCH", fixture.formatPullPath(number, ""), Map.of("state", "open")).requireSuccess();
    fixture.approveReview(replica, fixture.ben, number);
    fixture.approveReview(replica, fixture.chen, number);

    assertThat(fixture.getReview(number, "").findValuesAsText("validity"))
        .containsExactly("contributor", "current");
  }

  @Test
  void pusherToAnEarlierBranchOfTheSameNameIsNoContributor() {
    git.commitFile("a.txt", "a\n", "Add a");
    pushAs(fixture.ben, "refs/heads/bangalore/first");
    fixture.push(replica, ":bangalore/first");
    git.commitFile("b.txt", "b\n", "Add b");
    pushAs(fixture.asha, "refs/heads/bangalore/first");
    int number = openReviewOfBranch(fixture.asha, "first");
    fixture.approveReview(replica, fixture.ben, number);

    assertThat(getValidity(number)).isEqualTo("current");
  }

  @Test
  void retargetingAfterARenameEndsAnApproval() {
    fixture.push(replica, "main:refs/heads/bangalore/parent");
    int number = openChildReview();
    tryRename(fixture.asha, "parent", "next").requireSuccess();
    api.send("PATCH", fixture.formatPullPath(number, ""), Map.of("base", "main")).requireSuccess();

    assertThat(getValidity(number)).isEqualTo("outdated");
  }

  @Test
  void renamingTheSourceMakesNobodyAContributor() {
    int number = openApprovedReview("first", "a.txt", "a\n");
    tryRename(fixture.chen, "first", "second").requireSuccess();
    fixture.approveReview(replica, fixture.chen, number);

    assertThat(fixture.getReview(number, "").findValuesAsText("validity"))
        .containsExactly("current", "current");
  }

  @Test
  void approvalCarriesOverAfterTheTargetIsRenamed() {
    fixture.push(replica, "main:refs/heads/bangalore/parent");
    int number = openChildReview();
    fixture.advanceMain("c.txt", "c\n");
    fixture.push(replica, "main:refs/heads/bangalore/parent");
    tryRename(fixture.asha, "parent", "next").requireSuccess();
    api.put(fixture.formatPullPath(number, "/update-branch"), Map.of());

    assertThat(getValidity(number)).isEqualTo("carried_over");
  }

  @Test
  void symbolicLinkAsCodeOwnersBlocksMerges() throws IOException {
    Files.createSymbolicLink(
        Files.createDirectory(git.directory().resolve(".github")).resolve("CODEOWNERS"),
        Path.of("../CODEOWNERS"));
    git.run("add", ".github");
    git.commitFile("CODEOWNERS", "* @" + fixture.chen.login(), "Add owners");
    fixture.push(replica, "main");
    fixture.protectMain(REQUIRE_OWNERS);

    assertRefused(tryMerge(openApprovedReview("work", "a.txt", "a\n")), 405, "symbolic link");
  }

  @Test
  void reviewCannotMakeCodeOwnersInvalid() {
    fixture.protectMain(REQUIRE_OWNERS);

    assertRefused(
        tryMerge(openApprovedReview("owners", "CODEOWNERS", "!docs/ @ben\n")),
        405,
        "CODEOWNERS line 1");
  }

  @Test
  void invalidCodeOwnersBlocksEveryReviewButItsRepair() {
    String validLine = "* @" + fixture.ben.login() + "\n";
    git.commitFile("CODEOWNERS", validLine + "!docs/ @ben\n", "Add owners");
    fixture.push(replica, "main");
    fixture.protectMain(REQUIRE_OWNERS);
    int other = openApprovedReview("other", "a.txt", "a\n");
    assertRefused(tryMerge(other), 405, "CODEOWNERS line 2");

    tryMerge(openApprovedReview("repair", "CODEOWNERS", validLine)).requireSuccess();
    tryMerge(other).requireSuccess();
  }

  @Test
  void repairNeedsAnAdministratorIfAnInvalidLineMayOwnTheFile() {
    String validLine = "* @" + fixture.ben.login() + "\n";
    git.commitFile("CODEOWNERS", validLine + "/CODEOWNERS chen\n", "Add owners");
    fixture.push(replica, "main");
    fixture.protectMain(REQUIRE_OWNERS);
    git.commitFile("CODEOWNERS", validLine, "Repair owners");
    pushAs(fixture.chen, "refs/heads/bangalore/repair");
    int number = openReviewOfBranch(fixture.chen, "repair");
    fixture.approveReview(replica, fixture.ben, number);
    assertRefused(tryMerge(number), 405, "needs the approval of a project administrator");

    fixture.approveReview(replica, fixture.asha, number);
    tryMerge(number).requireSuccess();
  }

  @Test
  void unknownProtectionOptionsAreRefusedUnlessDisabled() {
    Map<String, ?> users = Map.of("users", List.of(fixture.ben.login()));
    RestResponse response =
        api.send(
            "PUT",
            fixture.project.apiPath("/branches/main/protection"),
            Map.of(
                "require_linear_history",
                true,
                "required_pull_request_reviews",
                Map.of("dismissal_restrictions", users, "bypass_pull_request_allowances", users)));
    for (String option :
        List.of(
            "require_linear_history", "dismissal_restrictions", "bypass_pull_request_allowances")) {
      assertRefused(response, 422, option);
    }

    fixture.protectMain(
        Map.of(
            "allow_fork_syncing",
            false,
            "required_pull_request_reviews",
            Map.of(
                "url",
                "https://example.com",
                "dismiss_stale_reviews",
                true,
                "dismissal_restrictions",
                Map.of("users", List.of()))));
  }

  @Test
  void lastPushApprovalNeedsARequiredApproval() {
    Map<String, ?> reviews =
        Map.of("require_last_push_approval", true, "required_approving_review_count", 0);

    assertRefused(
        api.send(
            "PUT",
            fixture.project.apiPath("/branches/main/protection"),
            Map.of("required_pull_request_reviews", reviews)),
        422,
        "require_last_push_approval");
  }

  @Test
  void rebaseAddsNoMergeCommitToALinearBranch() {
    fixture.protectMain(Map.of("required_linear_history", true));
    git.run("switch", "--create", "side");
    git.commitFile("a.txt", "a\n", "Add a");
    git.run("switch", "main");
    git.run("merge", "--no-ff", "-m", "Merge\n\nChange-Id: Ia", "side");
    int number = fixture.push(replica, "HEAD:refs/for/main").getFirst();

    assertRefused(
        fixture.tryMerge(replica, number, Map.of("merge_method", "rebase")), 422, "linear history");
    fixture.tryMerge(replica, number, Map.of("merge_method", "squash")).requireSuccess();
  }

  @Test
  void siteAdministratorsNarrowTokenIsSubjectToRestrictions() {
    RestClient narrowApi = createNarrowAdminClient();
    fixture.protectMain(Map.of("restrictions", Map.of("users", List.of(fixture.ben.login()))));
    int number = openApprovedReview("work", "a.txt", "a\n");

    assertRefused(
        narrowApi.send("PUT", fixture.formatPullPath(number, "/merge"), Map.of()),
        403,
        "is not among those");
    narrowApi.put(fixture.formatReviewPath(number, "/auto-merge"), Map.of());
    fixture.awaitText(number, "attention", "is not among those");
    api.put(fixture.formatReviewPath(number, "/auto-merge"), Map.of());
    fixture.awaitText(number, "state", "merged");
  }

  @Test
  void siteAdministratorsNarrowTokenCannotApproveAsAWriter() {
    RestClient narrowApi = createNarrowAdminClient();
    api.put(
        fixture.project.apiPath("/collaborators/" + fixture.chen.login()),
        Map.of("permission", "pull"));
    int number = fixture.openReview(replica, "work", "a.txt", "a\n");

    assertRefused(
        narrowApi.send(
            "POST", fixture.formatPullPath(number, "/reviews"), Map.of("event", "APPROVE")),
        403,
        "site_admin");
    assertRefused(tryMerge(number), 405, "0 of 1 required approvals");
  }

  @Test
  void earlierReviewCannotMergeIntoAQueueBranch() {
    fixture.push(replica, "main:refs/heads/gh-readonly-queue/main/x");
    git.run("switch", "--create", "bangalore/work");
    git.commitFile("b.txt", "b\n", "Add b");
    int number =
        fixture
            .push(
                replica,
                "-o",
                "review.create",
                "-o",
                "review.target=gh-readonly-queue/main/x",
                "HEAD")
            .getFirst();
    fixture.protectMain(Map.of("merge_queue", true));

    assertRefused(tryMerge(number), 405, "only the merge queue");
  }

  @Test
  void reviewCannotTargetAQueueBranch() {
    enqueueReview("queued");
    String branch = awaitQueueBranch("pr-");
    git.commitFile("b.txt", "b\n", "Add b");
    fixture.push(replica, "HEAD:refs/heads/bangalore/other");

    assertRefused(
        api.send(
            "POST",
            fixture.project.apiPath("/pulls"),
            Map.of("title", "Add b", "head", "bangalore/other", "base", branch)),
        422,
        "only the merge queue");
  }

  @Test
  void rollupIgnoresTheAuthorsSuccessAfterAFailure() {
    fixture.protectMain(Map.of("required_status_checks", CI_CHECK));
    int number = openApprovedReview("work", "a.txt", "a\n");
    reportStatus(fixture.chen, "failure");
    reportStatus(fixture.asha, "success");
    String query =
        "{node(id: %s) {... on PullRequest {commits(last: 1) {nodes {commit {statusCheckRollup {state}}}}}}}"
            .formatted(api.get(fixture.formatPullPath(number, "")).path("node_id"));

    assertThat(api.post("/api/graphql", Map.of("query", query)).findValuesAsText("state"))
        .containsExactly("FAILURE");
  }

  @Test
  void reviewIsMergedWhenItsCommitsArePushedToTheTarget() {
    int number = openApprovedReview("work", "a.txt", "a\n");
    fixture.push(replica, "HEAD:main");

    await()
        .untilAsserted(() ->
            assertThat(fixture.getReview(number, "").path("state").asText()).isEqualTo("merged"));
  }

  private int openReviewOfBranch(TestUser author, String name) {
    return replica
        .api(author)
        .post(
            fixture.project.apiPath("/pulls"),
            Map.of("title", name, "head", "bangalore/" + name, "base", "main"))
        .path("number")
        .asInt();
  }

  /** Opens a review that contains the current commit and its revert. */
  private int openRevertingReview() {
    git.run("switch", "--create", "bangalore/docs");
    git.run("revert", "--no-edit", "HEAD");
    git.commitFile("docs.txt", "docs\n", "Add docs");
    return fixture.push(replica, "-o", "review.create", "HEAD").getFirst();
  }

  /** Makes Chen a site administrator, and returns a client without the scope for that. */
  private RestClient createNarrowAdminClient() {
    RestClient admin = replica.api(fixture.cluster.admin());
    admin.put("/api/v3/users/" + fixture.chen.login() + "/site_admin", null);
    String token =
        admin
            .post(
                "/api/v3/admin/users/" + fixture.chen.login() + "/authorizations",
                Map.of("scopes", List.of("repo")))
            .path("token")
            .asText();
    return new RestClient(replica.url(), token);
  }

  private int openApprovedReview(String name, String path, String content) {
    int number = fixture.openReview(replica, name, path, content);
    fixture.approveReview(replica, fixture.ben, number);
    return number;
  }

  @CanIgnoreReturnValue
  private int openChildReview() {
    git.run("switch", "--create", "bangalore/child");
    git.commitFile("b.txt", "b\n", "Add b");
    int number =
        fixture
            .push(replica, "-o", "review.create", "-o", "review.target=bangalore/parent", "HEAD")
            .getFirst();
    fixture.approveReview(replica, fixture.ben, number);
    return number;
  }

  @CanIgnoreReturnValue
  private int enqueueReview(String name) {
    fixture.protectMain(Map.of("merge_queue", true, "required_status_checks", CI_CHECK));
    int number = openApprovedReview(name, name + ".txt", "text\n");
    reportStatus(fixture.chen, "success");
    api.put(fixture.formatReviewPath(number, "/auto-merge"), Map.of());
    return number;
  }

  private String awaitQueueBranch(String namePrefix) {
    String path =
        fixture.project.apiPath("/git/matching-refs/heads/gh-readonly-queue/main/" + namePrefix);
    return await()
        .atMost(TestCluster.TIMEOUT)
        .until(() -> api.get(path), refs -> !refs.isEmpty())
        .at("/0/ref")
        .asText()
        .substring("refs/heads/".length());
  }

  private RestResponse tryMerge(int number) {
    return fixture.tryMerge(replica, number, Map.of());
  }

  private RestResponse tryRename(TestUser user, String oldName, String newName) {
    return replica
        .api(user)
        .send(
            "POST",
            fixture.project.apiPath("/branches/bangalore/" + oldName + "/rename"),
            Map.of("new_name", "bangalore/" + newName));
  }

  private void pushAs(TestUser user, String ref) {
    git.run("push", replica.remoteUrl(user, fixture.project), "HEAD:" + ref);
  }

  private void reportStatus(TestUser user, String state) {
    replica
        .api(user)
        .post(
            fixture.project.apiPath("/statuses/" + git.resolveRevision("HEAD")),
            Map.of("context", "ci", "state", state));
  }

  private String getValidity(int number) {
    return fixture.getReview(number, "").at("/votes/0/validity").asText();
  }
}
