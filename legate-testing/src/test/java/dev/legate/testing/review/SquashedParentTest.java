package dev.legate.testing.review;

import static dev.legate.testing.federation.Conditions.waitUntil;
import static dev.legate.testing.review.ReviewFixture.INITIAL_TEXT;
import static dev.legate.testing.review.ReviewFixture.assertRefused;
import static dev.legate.testing.review.ReviewFixture.listValues;
import static dev.legate.testing.review.ReviewFixture.replaceLine;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.cli.client.RestClient;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestSite;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A stacked branch shows and merges only its own change after its parent's commits were copied. */
class SquashedParentTest {
  private static final String PARENT_TEXT =
      replaceLine(replaceLine(INITIAL_TEXT, 5, "parent"), 20, "temporary");

  /** Edits one of the parent's lines, and reverts the other. */
  private static final String CHILD_TEXT = replaceLine(INITIAL_TEXT, 5, "child");

  private final ReviewFixture fixture;
  private final TestSite replica;
  private final StockGit git;
  private final RestClient api;
  private final int parent;
  private final int child;

  SquashedParentTest(@TempDir Path directory) {
    fixture = new ReviewFixture(directory);
    replica = fixture.replica;
    git = fixture.git;
    api = replica.api(fixture.asha);
    parent = fixture.openReview(replica, "parent", "parent.txt", "text\n");
    git.commitFile("app.txt", PARENT_TEXT, "Edit in parent");
    fixture.push(replica, "HEAD");
    child = openStackedReview("child", "parent", "app.txt", CHILD_TEXT);
  }

  @ParameterizedTest
  @CsvSource({"squash, merge, 4", "squash, rebase, 1", "rebase, squash, 1"})
  void childKeepsItsApprovalAndMergesOnlyItsOwnChange(
      String parentMethod, String childMethod, int expectedCommitCount) {
    fixture.advanceMain("main.txt", "text\n");
    mergeParent(parentMethod);
    String oldTipId = fixture.fetchAndRun("rev-parse", "origin/main").strip();

    assertThat(listFiles(child)).containsExactly("app.txt");
    assertThat(api.get(fixture.formatPullPath(child, "/commits"))).hasSize(1);
    mergeReview(child, childMethod);

    assertThat(fixture.fetchAndRun("show", "origin/main:app.txt")).isEqualTo(CHILD_TEXT);
    assertThat(fixture.fetchAndRun("rev-list", oldTipId + "..origin/main"))
        .hasLineCount(expectedCommitCount);
    // The method merge also brings the parent's two original commits.
    assertThat(listSubjectsSince(oldTipId))
        .hasSize(childMethod.equals("merge") ? 3 : 1)
        .filteredOn(subject -> subject.startsWith("Change child"))
        .hasSize(1);
    assertThat(listFiles(child)).containsExactly("app.txt");
  }

  @Test
  void stackOfThreeMergesAfterLaterPushesToParentAndChild() {
    int grandchild = openStackedReview("grandchild", "child", "grandchild.txt", "text\n");
    git.run("switch", "bangalore/parent");
    git.commitFile("parent.txt", "later\n", "Revise the parent");
    fixture.push(replica, "HEAD");
    mergeParent("squash");
    git.run("switch", "bangalore/child");
    git.commitFile("child.txt", "text\n", "Revise the child");
    fixture.push(replica, "HEAD");

    assertThat(listFiles(child)).containsExactly("app.txt", "child.txt");
    assertRefused(fixture.tryMerge(replica, child, Map.of()), 405, "0 of 1");
    fixture.approveReview(replica, fixture.ben, child);
    mergeReview(child, "squash");
    fixture.awaitText(grandchild, "target", "main");
    assertThat(listFiles(grandchild)).containsExactly("grandchild.txt");
    mergeReview(grandchild, "squash");

    assertThat(fixture.fetchAndRun("show", "origin/main:app.txt", "origin/main:parent.txt"))
        .isEqualTo(CHILD_TEXT + "later\n");
  }

  @Test
  void updateByTheApproverKeepsTheApproval() {
    mergeParent("squash");

    replica.api(fixture.ben).put(fixture.formatPullPath(child, "/update-branch"), Map.of());

    assertThat(listFiles(child)).containsExactly("app.txt");
    mergeReview(child, "squash");
    assertThat(fixture.fetchAndRun("show", "origin/main:app.txt")).isEqualTo(CHILD_TEXT);
  }

  @Test
  void childShowsItsParentAgainstATargetThatLacksTheSquash() {
    fixture.push(replica, "main:refs/heads/bangalore/release");
    mergeParent("squash");

    api.patch(fixture.formatPullPath(child, ""), Map.of("base", "bangalore/release"));

    assertThat(listFiles(child)).containsExactly("app.txt", "parent.txt");
    assertThat(fixture.getReview(child, "").findValuesAsText("validity"))
        .containsExactly("outdated");
  }

  @Test
  void queueAppliesTheChildsDeletionOfAFileOfThePreviousEntry() {
    int side = fixture.openReview(replica, "side", "side.txt", "text\n");
    mergeIntoChild("bangalore/side");
    git.run("rm", "side.txt");
    git.run("commit", "--message", "Delete side.txt");
    git.commitFile("app.txt", PARENT_TEXT, "Avoid a conflict with the squash");
    fixture.push(replica, "HEAD");
    mergeParent("squash");
    fixture.protectMain(
        Map.of(
            "merge_queue",
            true,
            "required_status_checks",
            Map.of("strict", false, "contexts", List.of("ci"))));

    String sideCommitId = enqueueReview(side, "bangalore/side");
    String childCommitId = enqueueReview(child, "bangalore/child");
    git.run("fetch", "origin");
    assertThat(git.run("ls-tree", "--name-only", childCommitId).stdout().lines())
        .containsExactly("app.txt", "parent.txt");

    reportSuccess(sideCommitId);
    reportSuccess(childCommitId);
    waitUntil(
        "main is at the child's queue commit",
        () -> childCommitId.equals(git.listRemoteRefs("origin").get("refs/heads/main")));
  }

  @Test
  void childThatMergedMainKeepsItsApprovalAndShowsOnlyItsOwnChange() {
    fixture.advanceMain("main.txt", "text\n");
    mergeIntoChild("main");
    fixture.approveReview(replica, fixture.ben, child);
    assertThat(listFiles(child)).containsExactly("app.txt", "main.txt");

    mergeParent("squash");

    assertThat(listFiles(child)).containsExactly("app.txt");
    mergeReview(child, "squash");
    assertThat(fixture.fetchAndRun("show", "origin/main:app.txt", "origin/main:main.txt"))
        .isEqualTo(CHILD_TEXT + "text\n");
  }

  @Test
  void childKeepsItsApprovalWhenABranchThatItContainsMerges() {
    int side = fixture.openReview(replica, "side", "side.txt", "text\n");
    fixture.approveReview(replica, fixture.ben, side);
    mergeIntoChild("bangalore/side");
    mergeParent("squash");
    fixture.approveReview(replica, fixture.ben, child);

    mergeReview(side, "merge");
    mergeReview(child, "merge");

    assertThat(fixture.fetchAndRun("show", "origin/main:app.txt", "origin/main:side.txt"))
        .isEqualTo(CHILD_TEXT + "text\n");
  }

  @Test
  void childOmitsItsParentAfterMainEditsAFileThatTheChildMerged() {
    fixture.advanceMain("main.txt", "text\n");
    mergeIntoChild("main");
    fixture.approveReview(replica, fixture.ben, child);
    fixture.advanceMain("main.txt", "later\n");

    mergeParent("squash");

    assertThat(listFiles(child)).doesNotContain("parent.txt");
    mergeReview(child, "squash");
    assertThat(fixture.fetchAndRun("show", "origin/main:app.txt", "origin/main:main.txt"))
        .isEqualTo(CHILD_TEXT + "later\n");
  }

  @Test
  void updateKeepsTheApprovalAfterMainEditsAFileThatTheChildMerged() {
    fixture.advanceMain("main.txt", "text\n");
    mergeIntoChild("main");
    fixture.approveReview(replica, fixture.ben, child);
    fixture.advanceMain("main.txt", "later\n");
    mergeParent("squash");
    assertThat(listValidities(child)).containsExactly("carried_over");

    api.put(fixture.formatPullPath(child, "/update-branch"), Map.of());

    assertThat(listValidities(child)).containsExactly("carried_over");
  }

  @Test
  void updateKeepsTheApprovalAfterMainEditsAFileOfAContainedBranch() {
    int side = fixture.openReview(replica, "side", "side.txt", "text\n");
    int work = openStackedReview("work", "side", "work.txt", "text\n");
    api.patch(fixture.formatPullPath(work, ""), Map.of("base", "main"));
    fixture.approveReview(replica, fixture.ben, work);
    fixture.approveReview(replica, fixture.ben, side);
    mergeReview(side, "merge");
    git.run("fetch", "origin", "main:main");
    fixture.advanceMain("side.txt", "later\n");
    assertThat(listValidities(work)).containsExactly("current");

    api.put(fixture.formatPullPath(work, "/update-branch"), Map.of());

    assertThat(listValidities(work)).containsExactly("carried_over");
  }

  @Test
  void childOmitsItsParentAfterEditingAFileThatItMerged() {
    fixture.advanceMain("main.txt", "text\n");
    mergeIntoChild("main");
    git.commitFile("main.txt", "later\n", "Edit main.txt");
    fixture.push(replica, "HEAD");

    mergeParent("squash");

    assertThat(listFiles(child)).doesNotContain("parent.txt");
  }

  @Test
  void childThatMergedMainOmitsAParentWithAMergeCommit() {
    // The newer merge base is the diff's, and commit times have a resolution of one second.
    git.run("switch", "main");
    git.withEnvironment(
            "GIT_COMMITTER_DATE", Instant.now().plusSeconds(60).getEpochSecond() + " +0000")
        .commitFile("main.txt", "text\n", "Advance main");
    git.run("push", "origin", "main");
    mergeIntoChild("main");

    mergeParent("merge");

    assertThat(listFiles(child)).doesNotContain("parent.txt");
  }

  @Test
  void mergeKeepsTheTargetsRevertInAFileThatTheParentRenamed() {
    squashRenamingParent();
    git.run("fetch", "origin", "main:main");
    fixture.advanceMain("new.txt", INITIAL_TEXT);

    mergeReview(child, "squash");

    assertThat(fixture.fetchAndRun("show", "origin/main:new.txt", "origin/main:app.txt"))
        .isEqualTo(INITIAL_TEXT + CHILD_TEXT);
  }

  @Test
  void showsAndMergesTheChildsRevertOfTheTargetsEdit() {
    squashRenamingParent();
    git.run("switch", "bangalore/child");
    git.commitFile("new.txt", INITIAL_TEXT, "Revert the target's edit");
    fixture.push(replica, "HEAD");

    assertThat(listFiles(child)).containsExactly("app.txt", "new.txt");
    assertThat(listValidities(child)).containsExactly("outdated");

    fixture.approveReview(replica, fixture.ben, child);
    mergeReview(child, "squash");

    assertThat(fixture.fetchAndRun("diff", "--name-only", "origin/main^", "origin/main").lines())
        .containsExactly("app.txt", "new.txt");
    assertThat(listFiles(child)).containsExactly("app.txt", "new.txt");
  }

  @Test
  void cachedTrialOfAnotherReviewDoesNotHideTheChildsRevert() {
    fixture.advanceMain("main.txt", "text\n");
    mergeIntoChild("main");
    git.commitFile("main.txt", "later\n", "Edit main.txt");
    git.commitFile("app.txt", INITIAL_TEXT, "Revert the parent's edit");
    fixture.push(replica, "HEAD");
    mergeParent("squash");
    fixture.approveReview(replica, fixture.ben, child);
    int copy =
        fixture.push(replica, "-o", "review.create", "HEAD:refs/heads/bangalore/copy").getFirst();
    git.run("fetch", "origin", "main:main");
    fixture.advanceMain("other.txt", "text\n");
    fixture.cluster.awaitConvergence();

    assertRefused(fixture.tryMerge(fixture.primary, copy, Map.of()), 405, "0 of 1");

    assertThat(listFiles(child)).containsExactly("app.txt", "main.txt");
    fixture.tryMerge(fixture.primary, child, Map.of()).requireSuccess();
    fixture.cluster.awaitConvergence();
    assertThat(fixture.fetchAndRun("diff", "--name-only", "origin/main^", "origin/main").lines())
        .containsExactly("app.txt", "main.txt");
    assertThat(fixture.fetchAndRun("show", "origin/main:app.txt")).isEqualTo(INITIAL_TEXT);
  }

  @Test
  void updatedChildOmitsItsParentsCommits() {
    mergeParent("squash");
    String oldTipId = fixture.fetchAndRun("rev-parse", "origin/main").strip();

    api.put(fixture.formatPullPath(child, "/update-branch"), Map.of());

    assertThat(api.get(fixture.formatPullPath(child, "/commits"))).hasSize(2);
    mergeReview(child, "rebase");
    assertThat(listSubjectsSince(oldTipId)).containsExactly("Change child");
  }

  /** The parent renames old.txt to new.txt, and the child merges main's edit of that file. */
  private void squashRenamingParent() {
    fixture.advanceMain("old.txt", INITIAL_TEXT);
    git.run("switch", "bangalore/parent");
    git.run("merge", "--no-edit", "main");
    git.run("mv", "old.txt", "new.txt");
    git.run("commit", "--message", "Rename old.txt");
    fixture.push(replica, "HEAD");
    mergeIntoChild("bangalore/parent");
    fixture.advanceMain("old.txt", replaceLine(INITIAL_TEXT, 5, "main"));
    mergeIntoChild("main");
    fixture.approveReview(replica, fixture.ben, child);
    mergeParent("squash");
  }

  private List<String> listSubjectsSince(String oldTipId) {
    return fixture
        .fetchAndRun("log", "--no-merges", "--format=%s", oldTipId + "..origin/main")
        .lines()
        .toList();
  }

  private void mergeIntoChild(String branch) {
    git.run("switch", "bangalore/child");
    git.run("merge", "--no-edit", branch);
    fixture.push(replica, "HEAD");
  }

  /** Returns the ID of the commit that the merge queue builds for review {@code number}. */
  private String enqueueReview(int number, String sourceBranch) {
    reportSuccess(git.resolveRevision(sourceBranch));
    api.put(fixture.formatReviewPath(number, "/auto-merge"), Map.of("merge_method", "merge"));
    String pattern = "refs/heads/gh-readonly-queue/main/pr-%d-*".formatted(number);
    waitUntil(pattern, () -> !git.run("ls-remote", "origin", pattern).stdout().isEmpty());
    String line = git.run("ls-remote", "origin", pattern).stdout();
    return line.substring(0, line.indexOf('\t'));
  }

  private void reportSuccess(String commitId) {
    replica
        .api(fixture.ben)
        .post(
            fixture.project.apiPath("/statuses/" + commitId),
            Map.of("context", "ci", "state", "success"));
  }

  /** Opens an approved review of one more commit on top of HEAD. */
  private int openStackedReview(String name, String target, String path, String content) {
    git.run("switch", "--create", "bangalore/" + name);
    git.commitFile(path, content, "Change " + name);
    int number =
        fixture
            .push(replica, "-o", "review.create", "-o", "review.target=bangalore/" + target, "HEAD")
            .getFirst();
    fixture.approveReview(replica, fixture.ben, number);
    return number;
  }

  private void mergeParent(String method) {
    fixture.approveReview(replica, fixture.ben, parent);
    mergeReview(parent, method);
    fixture.awaitText(child, "target", "main");
  }

  private void mergeReview(int number, String method) {
    fixture
        .tryMerge(replica, number, Map.of("merge_method", method, "delete_branch", true))
        .requireSuccess();
  }

  private List<String> listValidities(int number) {
    return fixture.getReview(number, "").findValuesAsText("validity");
  }

  private List<String> listFiles(int number) {
    return listValues(api.get(fixture.formatPullPath(number, "/files")), "/filename");
  }
}
