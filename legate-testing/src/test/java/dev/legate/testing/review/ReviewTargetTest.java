package dev.legate.testing.review;

import static dev.legate.testing.review.ReviewFixture.assertRefused;
import static dev.legate.testing.review.ReviewFixture.listValues;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.client.RestException;
import dev.legate.cli.client.RestResponse;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestSite;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A review follows what happens to its target, at either site. */
class ReviewTargetTest {
  private final ReviewFixture fixture;
  private final TestSite replica;
  private final StockGit git;
  private final RestClient api;

  ReviewTargetTest(@TempDir Path directory) {
    fixture = new ReviewFixture(directory);
    replica = fixture.replica;
    git = fixture.git;
    api = replica.api(fixture.asha);
  }

  @Test
  void stackOfKeptBranchesMergesIntoMain() {
    int first = fixture.openReview(replica, "first", "a.txt", "a\n");
    int second = openChildReview(replica, "second", "bangalore/first");
    int third = openChildReview(replica, "third", "bangalore/second");
    fixture.approveReview(replica, fixture.ben, first);

    for (int number : List.of(first, second, third)) {
      fixture.tryMerge(replica, number, Map.of()).requireSuccess();
    }

    assertThat(fixture.fetchAndRun("ls-tree", "--name-only", "origin/main"))
        .contains("a.txt", "second.txt", "third.txt");
  }

  @Test
  void approvalSurvivesTwoAutomaticRetargets() {
    int first = fixture.openReview(replica, "first", "a.txt", "a\n");
    int second = openChildReview(replica, "second", "bangalore/first");
    int third = openChildReview(replica, "third", "bangalore/second");
    fixture.tryMerge(replica, second, Map.of("delete_branch", true)).requireSuccess();
    awaitField(third, "target", "bangalore/first");
    fixture.approveReview(replica, fixture.chen, first);
    fixture.tryMerge(replica, first, Map.of("delete_branch", true)).requireSuccess();
    awaitField(third, "target", "main");

    assertThat(fixture.getReview(third, "").at("/votes/0/validity").asText())
        .isEqualTo("carried_over");
  }

  @Test
  void targetChosenAfterItsMergeStaysUntilItIsDeleted() {
    int parent = fixture.openReview(replica, "parent", "a.txt", "a\n");
    fixture.approveReview(replica, fixture.ben, parent);
    fixture.tryMerge(replica, parent, Map.of()).requireSuccess();
    int child = openChildReview(replica, "child", "bangalore/parent");
    assertThat(fixture.getReview(child, "").required("blockers")).isEmpty();

    fixture.push(replica, ":bangalore/parent");

    awaitField(child, "target", "main");
  }

  @Test
  void longLivedBranchKeepsItsReviewsWhenItMerges() {
    int firstRelease = fixture.openReview(replica, "develop", "a.txt", "a\n");
    fixture.approveReview(replica, fixture.ben, firstRelease);
    fixture.tryMerge(replica, firstRelease, Map.of()).requireSuccess();
    git.commitFile("b.txt", "b\n", "Add b");
    int secondRelease = fixture.push(replica, "-o", "review.create", "HEAD").getFirst();
    int feature = openChildReview(replica, "feature", "bangalore/develop");
    fixture.approveReview(replica, fixture.ben, secondRelease);
    fixture.tryMerge(replica, secondRelease, Map.of()).requireSuccess();

    fixture.tryMerge(replica, feature, Map.of()).requireSuccess();
    assertThat(fixture.getReview(feature, "").path("target").asText())
        .isEqualTo("bangalore/develop");
  }

  @Test
  void childThatWasOpenedBeforeItsParentFollowsIt() {
    git.run("switch", "--create", "bangalore/parent");
    git.commitFile("a.txt", "a\n", "Add a");
    fixture.push(replica, "HEAD");
    int child = openChildReview(replica, "child", "bangalore/parent");

    mergeAnotherCommitOf("bangalore/parent");

    awaitField(child, "target", "main");
  }

  @Test
  void approvalSurvivesTheMergeOfAParentThatWasOpenedLater() {
    git.run("switch", "--create", "bangalore/parent");
    git.commitFile("a.txt", "a\n", "Add a");
    fixture.push(replica, "HEAD");
    int child = openChildReview(replica, "child", "bangalore/parent");
    mergeAnotherCommitOf("bangalore/parent");
    awaitField(child, "target", "main");

    assertThat(fixture.getReview(child, "").at("/votes/0/validity").asText())
        .isEqualTo("carried_over");
  }

  @Test
  void approvalEndsIfOnlyAnEarlierBranchWithItsTargetsNameWasMerged() {
    git.run("branch", "bangalore/sandbox");
    mergeAnotherCommitOf("bangalore/sandbox");
    fixture.cluster.awaitConvergence();
    git.run("switch", "main");
    fixture.push(replica, "HEAD:refs/heads/bangalore/sandbox");
    int child = openChildReview(replica, "child", "bangalore/sandbox");

    replica.api(fixture.asha).patch(fixture.formatPullPath(child, ""), Map.of("base", "main"));

    assertThat(fixture.getReview(child, "").at("/votes/0/validity").asText()).isEqualTo("outdated");
  }

  @Test
  void integrationBranchKeepsItsReviewsAtItsFirstMerge() {
    fixture.push(replica, "main:refs/heads/bangalore/develop");
    fixture
        .tryMerge(replica, openChildReview(replica, "done", "bangalore/develop"), Map.of())
        .requireSuccess();
    int feature = openChildReview(replica, "feature", "bangalore/develop");
    git.run("fetch", "origin", "bangalore/develop:bangalore/develop");

    mergeAnotherCommitOf("bangalore/develop");

    JsonNode review = fixture.getReview(feature, "");
    assertThat(review.path("target").asText()).isEqualTo("bangalore/develop");
    assertThat(review.required("blockers")).isEmpty();
  }

  @Test
  void childOfASquashedParentShowsOnlyItsOwnFiles() {
    int parent = fixture.openReview(replica, "parent", "a.txt", "a\n");
    int child = openChildReview(replica, "child", "bangalore/parent");
    fixture.approveReview(replica, fixture.ben, parent);
    fixture
        .tryMerge(replica, parent, Map.of("merge_method", "squash", "delete_branch", true))
        .requireSuccess();
    awaitField(child, "target", "main");

    assertThat(listValues(api.get(fixture.formatPullPath(child, "/files")), "/filename"))
        .containsExactly("child.txt");
  }

  @Test
  void followsAMergeAndARenameThatHappenedInACut() {
    int parent = fixture.openReview(fixture.primary, "parent", "a.txt", "a\n");
    fixture.push(
        fixture.primary, "HEAD:refs/heads/frankfurt/base", "main:refs/heads/frankfurt/next");
    fixture
        .primary
        .api(fixture.asha)
        .send("PATCH", fixture.formatPullPath(parent, ""), Map.of("base", "frankfurt/next"))
        .requireSuccess();
    fixture.cluster.awaitConvergence();
    fixture.cluster.cutLinkAndAwaitDetection();
    int stacked = openChildReview(replica, "stacked", "frankfurt/parent");
    int orphan = openChildReview(replica, "orphan", "frankfurt/base");
    fixture.tryMerge(fixture.primary, parent, Map.of("delete_branch", true)).requireSuccess();
    tryRename(fixture.primary, "base", "temporary").requireSuccess();
    tryRename(fixture.primary, "temporary", "renamed").requireSuccess();
    fixture.cluster.healLink();

    awaitField(stacked, "target", "frankfurt/next");
    awaitField(orphan, "target", "frankfurt/renamed");
    assertThat(fixture.getReview(orphan, "").at("/votes/0/validity").asText()).isEqualTo("current");
  }

  @Test
  void renameCannotMakeAReviewTargetItsSource() {
    fixture.push(replica, "main:refs/heads/bangalore/parent");
    int number = openChildReview(replica, "child", "bangalore/parent");
    fixture.push(replica, ":bangalore/parent");

    assertRefused(tryRename(replica, "child", "parent"), 422, "retarget or close");
    assertThat(fixture.getReview(number, "").path("target").asText()).isEqualTo("bangalore/parent");
    tryRename(replica, "child", "other").requireSuccess();
  }

  @Test
  void reviewIsMergedWhenItsCommitsArePushedToTheTarget() {
    int lower = fixture.openReview(replica, "lower", "a.txt", "a\n");
    String pushedId = git.commitFile("b.txt", "b\n", "Add b");
    int upper = openChildReview(replica, "upper", "main");
    fixture.push(replica, "HEAD^:main");

    awaitField(lower, "state", "merged");
    assertThat(api.get(fixture.formatPullPath(lower, "")).path("merge_commit_sha").asText())
        .isEqualTo(pushedId);
    assertThat(listValues(api.get(fixture.formatPullPath(lower, "/files")), "/filename"))
        .containsExactly("a.txt");
    assertThat(fixture.getReview(upper, "").path("state").asText()).isEqualTo("open");
  }

  @Test
  void reviewIsMergedIfOnePushMergesAndDeletesItsBranch() {
    int number = fixture.openReview(replica, "work", "a.txt", "a\n");
    fixture.push(replica, "HEAD:main", ":bangalore/work");

    await()
        .untilAsserted(() ->
            assertThat(fixture.getReview(number, "").path("state").asText()).isEqualTo("merged"));
  }

  @Test
  void onePushOfTargetAndSourceMarksTheReviewAsMerged() {
    git.run("switch", "--create", "topic");
    git.commitFile("a.txt", "a\n", "Add a");
    int number = fixture.push(fixture.primary, "-o", "review.create", "HEAD").getFirst();
    git.commitFile("b.txt", "b\n", "Add b");

    fixture.push(fixture.primary, "--atomic", "HEAD:main", "HEAD:topic");

    awaitField(number, "state", "merged");
  }

  @Test
  void onePushMergesARebasedReviewButNotOneThatItResets() {
    git.run("switch", "--create", "reset");
    git.commitFile("a.txt", "a\n", "Add a");
    int reset = fixture.push(fixture.primary, "-o", "review.create", "HEAD").getFirst();
    git.run("switch", "--create", "topic", "main");
    git.commitFile("b.txt", "b\n", "Add b");
    int rebased = fixture.push(fixture.primary, "-o", "review.create", "HEAD").getFirst();
    git.run("switch", "main");
    git.commitFile("c.txt", "c\n", "Add c");
    git.commitFile("a.txt", "other\n", "Add another a");
    git.run("rebase", "main", "topic");

    fixture.push(fixture.primary, "--atomic", "topic:main", "topic", "main:reset");

    awaitField(rebased, "state", "merged");
    fixture.cluster.awaitConvergence();
    assertThat(fixture.getReview(reset, "").path("state").asText()).isEqualTo("open");
  }

  @Test
  void revisionRecordsTheTargetTipOfItsOwnPush() {
    fixture.openReview(replica, "parent", "a.txt", "a\n");
    int child = openChildReview(replica, "child", "bangalore/parent");
    git.run("switch", "bangalore/parent");
    git.commitFile("secret.txt", "text\n", "Add a secret");
    git.run("rebase", "bangalore/parent", "bangalore/child");
    fixture.push(replica, "bangalore/child", "bangalore/parent");

    fixture.push(replica, "bangalore/parent^:refs/heads/bangalore/parent");

    assertRefused(fixture.tryMerge(replica, child, Map.of()), 405, "no longer contains");
  }

  @Test
  void directPushMergesOnlyTheClosedReviewThatADeletionClosed() {
    int closed = fixture.openReview(replica, "closed", "a.txt", "a\n");
    int deleted = openChildReview(replica, "deleted", "main");
    api.send("PATCH", fixture.formatPullPath(closed, ""), Map.of("state", "closed"))
        .requireSuccess();
    fixture.push(replica, ":bangalore/closed", ":bangalore/deleted");
    fixture.push(replica, "HEAD:main");

    awaitField(deleted, "state", "merged");
    fixture.cluster.awaitConvergence();
    assertThat(fixture.getReview(closed, "").path("state").asText()).isEqualTo("closed");
  }

  @Test
  void refusesApprovalOfACommitThatARetargetMadeAmbiguous() {
    fixture.openReview(replica, "parent", "a.txt", "a\n");
    int child = openChildReview(replica, "child", "bangalore/parent");
    String headId = git.run("rev-parse", "HEAD").stdout().strip();
    api.patch(fixture.formatPullPath(child, ""), Map.of("base", "main"));
    RestClient chen = replica.api(fixture.chen);
    String votesPath = fixture.formatPullPath(child, "/reviews");
    String draftPath = fixture.formatReviewPath(child, "/draft/publish");

    Map<String, ?> approval = Map.of("event", "APPROVE", "commit_id", headId);
    assertRefused(chen.send("POST", votesPath, approval), 422, "revisions 1 and 2");
    assertRefused(chen.send("POST", draftPath, approval), 422, "revisions 1 and 2");
    chen.post(votesPath, Map.of("commit_id", headId));
    assertRefused(chen.send("POST", draftPath, approval), 422, "revisions 1 and 2");
    Map<String, ?> lateApproval = Map.of("event", "APPROVE", "commit_id", headId, "revision", 1);
    replica.api(fixture.ben).post(votesPath, lateApproval);
    assertRefused(fixture.tryMerge(replica, child, Map.of()), 405, "0 of 1");
    chen.post(votesPath, Map.of("event", "REQUEST_CHANGES", "commit_id", headId));
    assertRefused(chen.send("POST", votesPath, lateApproval), 409, "your vote on revision 2");

    chen.post(draftPath, Map.of("event", "APPROVE", "commit_id", headId, "revision", 2));
    fixture.tryMerge(replica, child, Map.of()).requireSuccess();
  }

  @Test
  void acceptsPendingCommentOnACommitThatARetargetMadeAmbiguous() {
    int child = openRetargetedReview();
    RestClient chen = replica.api(fixture.chen);
    String votesPath = fixture.formatPullPath(child, "/reviews");
    Map<String, ?> pending = Map.of("commit_id", git.resolveRevision("HEAD"), "body", "A question");

    String eventsPath = votesPath + "/" + chen.post(votesPath, pending).path("id") + "/events";

    assertRefused(chen.send("POST", eventsPath, Map.of("event", "APPROVE")), 422, "revisions 1");
    assertThat(chen.post(eventsPath, Map.of("event", "COMMENT")).path("body").asText())
        .isEqualTo("A question");
  }

  @Test
  void ambiguousPendingReviewCannotApproveAfterAPushOrASeparateVote() {
    int child = openRetargetedReview();
    RestClient chen = replica.api(fixture.chen);
    String votesPath = fixture.formatPullPath(child, "/reviews");
    String headId = git.resolveRevision("HEAD");
    Map<String, ?> comment = Map.of("path", "a.txt", "line", 1, "body", "Why?");
    Map<String, ?> approval = Map.of("event", "APPROVE");
    Map<String, ?> objection = Map.of("event", "REQUEST_CHANGES", "commit_id", headId);
    String eventsPath =
        votesPath + "/" + chen.post(votesPath, Map.of("commit_id", headId)).path("id") + "/events";

    chen.post(votesPath, objection);
    assertRefused(chen.send("POST", eventsPath, approval), 422, "no pending review");

    chen.post(votesPath, Map.of("commit_id", headId, "comments", List.of(comment)));
    chen.post(votesPath, objection);
    assertRefused(chen.send("POST", eventsPath, approval), 422, "revisions 1 and 2");
    git.commitFile("later.txt", "text\n", "Add later");
    fixture.push(replica, "HEAD");
    assertRefused(chen.send("POST", eventsPath, approval), 422, "revisions 1 and 2");

    git.run("reset", "--hard", headId);
    fixture.push(replica, "HEAD");
    chen.post(votesPath, Map.of("commit_id", headId, "revision", 2));
    chen.post(eventsPath, approval);
    fixture.tryMerge(replica, child, Map.of()).requireSuccess();
  }

  @Test
  void draftOfOnlyCommentsIsAPendingReview() {
    int number = fixture.openReview(replica, "work", "a.txt", "a\n");
    RestClient chen = replica.api(fixture.chen);
    chen.post(
        fixture.formatReviewPath(number, "/draft/comments"),
        Map.of("path", "a.txt", "line", 1, "body", "Fine"));
    String pendingId = chen.get(fixture.formatPullPath(number, "")).path("id").asText();

    chen.post(
        fixture.formatPullPath(number, "/reviews/" + pendingId + "/events"),
        Map.of("event", "APPROVE"));

    assertThat(fixture.getReview(number, "").findValuesAsText("validity"))
        .containsExactly("current");
  }

  @Test
  void refusesAmbiguousApprovalWhileALaterPushOutdatesItsCommit() {
    int child = openRetargetedReview();
    Map<String, ?> approval = Map.of("event", "APPROVE", "commit_id", git.resolveRevision("HEAD"));
    git.commitFile("later.txt", "text\n", "Add later");
    fixture.push(replica, "HEAD");

    assertRefused(
        replica.api(fixture.chen).send("POST", fixture.formatPullPath(child, "/reviews"), approval),
        422,
        "revisions 1 and 2");
  }

  @Test
  void acceptsApprovalOfACommitWhoseRetargetKeptItsChange() {
    int parent = fixture.openReview(replica, "parent", "a.txt", "a\n");
    int child = openChildReview(replica, "child", "bangalore/parent");
    String headId = git.run("rev-parse", "HEAD").stdout().strip();
    fixture.approveReview(replica, fixture.ben, parent);
    fixture.tryMerge(replica, parent, Map.of()).requireSuccess();
    awaitField(child, "target", "main");

    replica
        .api(fixture.chen)
        .post(
            fixture.formatPullPath(child, "/reviews"),
            Map.of("event", "APPROVE", "commit_id", headId));

    assertThat(fixture.getReview(child, "").findValuesAsText("validity"))
        .containsExactlyInAnyOrder("carried_over", "current");
  }

  /** Returns a review whose revision 2 has the head of revision 1, and a larger diff. */
  private int openRetargetedReview() {
    fixture.openReview(replica, "parent", "a.txt", "a\n");
    int child = openChildReview(replica, "child", "bangalore/parent");
    api.patch(fixture.formatPullPath(child, ""), Map.of("base", "main"));
    return child;
  }

  private void mergeAnotherCommitOf(String branch) {
    git.run("switch", branch);
    git.commitFile("last.txt", "text\n", "Add the last file");
    int number = fixture.push(replica, "-o", "review.create", "HEAD").getFirst();
    fixture.approveReview(replica, fixture.chen, number);
    fixture.tryMerge(replica, number, Map.of()).requireSuccess();
  }

  /** Opens an approved review of one more commit on top of HEAD. */
  private int openChildReview(TestSite site, String name, String target) {
    git.run("switch", "--create", site.name() + "/" + name);
    git.commitFile(name + ".txt", "text\n", "Add " + name);
    int number =
        fixture
            .push(site, "-o", "review.create", "-o", "review.target=" + target, "HEAD")
            .getFirst();
    fixture.approveReview(site, fixture.ben, number);
    return number;
  }

  private RestResponse tryRename(TestSite site, String oldName, String newName) {
    return site.api(fixture.asha)
        .send(
            "POST",
            fixture.project.apiPath("/branches/%s/%s/rename".formatted(site.name(), oldName)),
            Map.of("new_name", site.name() + "/" + newName));
  }

  private void awaitField(int number, String field, String expected) {
    await()
        // A review that was opened at the primary may not have reached the replica yet.
        .ignoreExceptionsMatching(e -> e instanceof RestException rest && rest.status() == 404)
        .atMost(TestCluster.TIMEOUT)
        .untilAsserted(() ->
            assertThat(fixture.getReview(number, "").path(field).asText()).isEqualTo(expected));
  }
}
