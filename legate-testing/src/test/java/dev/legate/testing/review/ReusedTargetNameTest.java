package dev.legate.testing.review;

import static dev.legate.testing.review.ReviewFixture.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestSite;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A review and its approvals belong to a branch, and not to other branches with that name. */
class ReusedTargetNameTest {
  private static final String TARGET = "bangalore/sandbox";

  private final ReviewFixture fixture;
  private final TestSite replica;
  private final StockGit git;

  ReusedTargetNameTest(@TempDir Path directory) {
    fixture = new ReviewFixture(directory);
    replica = fixture.replica;
    git = fixture.git;
  }

  @Test
  void reviewIgnoresTheMergeOfALaterBranch() {
    assertLaterMergeIsIgnored(openReviewOfDeletedTarget());
  }

  @Test
  void reviewIgnoresTheMergeOfALaterBranchFromTheSameCommit() {
    int number = openReviewOfDeletedTarget();
    fixture.push(replica, "main:refs/heads/" + TARGET);

    assertLaterMergeIsIgnored(number);
  }

  @Test
  void approvalIgnoresTheFastForwardOfAnEarlierBranch() {
    mergeUnrelatedBranch();
    fixture.push(replica, "HEAD:refs/heads/" + TARGET);
    int number = openApprovedReview(TARGET);

    setTarget(number, "main");

    assertThat(getField(number, "/votes/0/validity")).isEqualTo("outdated");
  }

  @Test
  void laterBranchMustBeChosenAndApproved() {
    int number = openReviewOfDeletedTarget();
    commitUnrelatedFile();
    fixture.push(replica, "HEAD:refs/heads/" + TARGET);
    assertRefused(fixture.tryMerge(replica, number, Map.of()), 405, "another branch");

    setTarget(number, TARGET);

    assertThat(getField(number, "/votes/0/validity")).isEqualTo("outdated");
    fixture.tryMerge(replica, number, Map.of()).requireSuccess();
  }

  @Test
  void reviewIgnoresTheRenameOfALaterBranch() {
    int number = openReviewOfDeletedTarget();
    commitUnrelatedFile();
    fixture.push(replica, "HEAD:refs/heads/" + TARGET);

    renameBranch(replica, TARGET, "bangalore/release");

    assertThat(getField(number, "/target")).isEqualTo(TARGET);
  }

  @Test
  void restoredTargetKeepsItsReviewAndApproval() {
    int number = openReviewOfDeletedTarget();
    git.run("commit", "--amend", "--message", "Reword");
    fixture.push(replica, "--force", "HEAD");

    fixture.push(replica, "main:refs/heads/" + TARGET);
    renameBranch(replica, TARGET, "bangalore/release");

    assertThat(getField(number, "/target")).isEqualTo("bangalore/release");
    assertThat(getField(number, "/votes/0/validity")).isEqualTo("carried_over");
    fixture.tryMerge(replica, number, Map.of()).requireSuccess();
  }

  @Test
  void reviewFollowsARenameInACutAfterWhichTheNameWasReused() {
    fixture.push(fixture.primary, "main:refs/heads/frankfurt/next");
    fixture.cluster.awaitConvergence();
    fixture.cluster.cutLinkAndAwaitDetection();
    renameBranch(fixture.primary, "frankfurt/next", "frankfurt/v1");
    fixture.push(fixture.primary, "main:refs/heads/frankfurt/next");
    int number = openApprovedReview("frankfurt/next");
    replica.api(fixture.asha).put(fixture.formatReviewPath(number, "/auto-merge"), null);
    fixture.cluster.healLink();

    await().atMost(TestCluster.TIMEOUT).until(() -> getField(number, "/state").equals("merged"));
    assertThat(getField(number, "/target")).isEqualTo("frankfurt/v1");
  }

  @Test
  void approvalIgnoresTheMergeOfAForcePushedTarget() {
    pushParentCommit();
    git.run("switch", "main");
    int number = openApprovedReview(TARGET);
    fixture.push(replica, "--force", "main:refs/heads/" + TARGET);

    mergeUnrelatedBranch();

    awaitTarget(number, "main");
    assertThat(getField(number, "/votes/0/validity")).isEqualTo("outdated");
  }

  @Test
  void approvalIgnoresTheMergeOfAReviewWhoseChangeWasReplaced() {
    pushParentCommit();
    int parentNumber = openParentReview();
    git.run("switch", "main");
    int number = openApprovedReview(TARGET);
    commitUnrelatedFile();
    fixture.push(replica, "--force", "HEAD:refs/heads/" + TARGET);

    mergeAndKeepBranch(parentNumber);

    awaitTarget(number, "main");
    assertThat(getField(number, "/votes/0/validity")).isEqualTo("outdated");
  }

  @Test
  void approvalFollowsAnAmendedParentOnlyWithoutItsReplacedCommit() {
    pushParentCommit();
    int parentNumber = openParentReview();
    int number = openApprovedReview(TARGET);
    git.run("switch", "--create", "amended", "main");
    git.commitFile("parent.txt", "amended\n", "Add the parent's file");
    fixture.push(replica, "--force", "HEAD:refs/heads/" + TARGET);
    mergeAndKeepBranch(parentNumber);
    awaitTarget(number, "main");
    assertThat(getField(number, "/votes/0/validity")).isEqualTo("outdated");

    git.run("rebase", "--onto", "amended", "parent", "bangalore/work");
    fixture.push(replica, "--force", "HEAD");

    assertThat(getField(number, "/votes/0/validity")).isEqualTo("carried_over");
  }

  @Test
  void approvalFollowsAParentThatWasRebasedOverARename() {
    git.run("switch", "--create", "parent");
    git.commitFile("app.txt", ReviewFixture.INITIAL_TEXT + "parent\n", "Edit app.txt");
    fixture.push(replica, "HEAD:refs/heads/" + TARGET);
    int parentNumber = openParentReview();
    int number = openApprovedReview(TARGET);
    git.run("switch", "main");
    git.run("mv", "app.txt", "renamed.txt");
    git.run("commit", "--message", "Rename app.txt");
    git.run("push", "origin", "main");
    git.run("rebase", "main", "bangalore/work");
    fixture.push(replica, "--force", "HEAD^:refs/heads/" + TARGET, "HEAD");

    mergeAndKeepBranch(parentNumber);

    awaitTarget(number, "main");
    assertThat(getField(number, "/votes/0/validity")).isEqualTo("carried_over");
  }

  @Test
  void reviewFollowsANewReviewOfItsRestoredTarget() {
    pushParentCommit();
    int number = openApprovedReview(TARGET);
    fixture.push(replica, ":" + TARGET);
    fixture.push(replica, "parent:refs/heads/" + TARGET);

    mergeAndKeepBranch(openParentReview());

    awaitTarget(number, "main");
    assertThat(getField(number, "/votes/0/validity")).isEqualTo("carried_over");
  }

  @Test
  void restoredTargetThatMergedAnotherHeadBlocksTheMerge() {
    pushParentCommit();
    int number = openApprovedReview(TARGET);
    fixture.push(replica, ":" + TARGET);
    fixture.push(replica, "parent:refs/heads/" + TARGET);
    pushLaterParentCommit();

    mergeAndKeepBranch(openParentReview());

    assertRefused(fixture.tryMerge(replica, number, Map.of()), 405, "created again and merged");
    setTarget(number, "main");
    fixture.approveReview(replica, fixture.ben, number);
    fixture.tryMerge(replica, number, Map.of()).requireSuccess();
  }

  @Test
  void reviewFollowsTheReopenedReviewOfItsRecreatedTarget() {
    pushParentCommit();
    int parentNumber = openParentReview();
    int number = openApprovedReview(TARGET);
    fixture.push(replica, ":" + TARGET);
    pushLaterParentCommit();
    replica
        .api(fixture.asha)
        .patch(fixture.formatPullPath(parentNumber, ""), Map.of("state", "open"));
    assertThat(fixture.getReview(number, "").toString()).doesNotContain("another branch");

    mergeAndKeepBranch(parentNumber);

    awaitTarget(number, "main");
    assertThat(getField(number, "/votes/0/validity")).isEqualTo("carried_over");
  }

  private void pushParentCommit() {
    git.run("switch", "--create", "parent");
    git.commitFile("parent.txt", "text\n", "Add the parent's file");
    fixture.push(replica, "HEAD:refs/heads/" + TARGET);
  }

  private void pushLaterParentCommit() {
    git.run("switch", "parent");
    git.commitFile("later.txt", "text\n", "Add a later file");
    fixture.push(replica, "HEAD:refs/heads/" + TARGET);
  }

  private int openParentReview() {
    return replica
        .api(fixture.asha)
        .post(
            fixture.project.apiPath("/pulls"),
            Map.of("title", "Parent", "head", TARGET, "base", "main"))
        .path("number")
        .asInt();
  }

  private void mergeAndKeepBranch(int number) {
    fixture.approveReview(replica, fixture.chen, number);
    fixture.tryMerge(replica, number, Map.of("delete_branch", false)).requireSuccess();
    fixture.cluster.awaitConvergence();
  }

  private void awaitTarget(int number, String branch) {
    await().atMost(TestCluster.TIMEOUT).until(() -> getField(number, "/target").equals(branch));
  }

  private void assertLaterMergeIsIgnored(int number) {
    mergeUnrelatedBranch();
    assertThat(getField(number, "/target")).isEqualTo(TARGET);
    setTarget(number, "main");
    assertThat(getField(number, "/votes/0/validity")).isEqualTo("outdated");
  }

  private int openReviewOfDeletedTarget() {
    fixture.push(replica, "main:refs/heads/" + TARGET);
    int number = openApprovedReview(TARGET);
    fixture.push(replica, ":" + TARGET);
    return number;
  }

  private int openApprovedReview(String target) {
    git.run("switch", "--create", "bangalore/work");
    git.commitFile("work.txt", "text\n", "Add work");
    int number =
        fixture
            .push(replica, "-o", "review.create", "-o", "review.target=" + target, "HEAD")
            .getFirst();
    fixture.approveReview(replica, fixture.ben, number);
    return number;
  }

  private void commitUnrelatedFile() {
    git.run("switch", "--create", "unrelated", "main");
    git.commitFile("unrelated.txt", "text\n", "Add an unrelated file");
  }

  private void mergeUnrelatedBranch() {
    commitUnrelatedFile();
    int number =
        fixture.push(replica, "-o", "review.create", "HEAD:refs/heads/" + TARGET).getFirst();
    fixture.approveReview(replica, fixture.chen, number);
    fixture
        .tryMerge(replica, number, Map.of("merge_method", "rebase", "delete_branch", true))
        .requireSuccess();
    fixture.cluster.awaitConvergence();
  }

  private void renameBranch(TestSite site, String oldName, String newName) {
    site.api(fixture.asha)
        .post(
            fixture.project.apiPath("/branches/%s/rename".formatted(oldName)),
            Map.of("new_name", newName));
  }

  private void setTarget(int number, String branch) {
    replica.api(fixture.asha).patch(fixture.formatPullPath(number, ""), Map.of("base", branch));
  }

  private String getField(int number, String pointer) {
    return fixture.getReview(number, "").at(pointer).asText();
  }
}
