package dev.legate.testing.review;

import static dev.legate.testing.review.ReviewFixture.INITIAL_TEXT;
import static dev.legate.testing.review.ReviewFixture.assertRefused;
import static dev.legate.testing.review.ReviewFixture.replaceLine;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.client.RestResponse;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testsupport.ExpectedFailure;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A merge brings the change that its approvals saw, whichever parents the uploader chooses. */
class ApprovedChangeTest {
  private static final String LOWER_MESSAGE = "Lower\n\nChange-Id: Ia";
  private static final String UPPER_MESSAGE = "Upper\n\nChange-Id: Ib";
  private static final String EDITED_TEXT = replaceLine(INITIAL_TEXT, 5, "edited");

  private final ReviewFixture fixture;
  private final TestSite replica;
  private final StockGit git;
  private final RestClient api;

  ApprovedChangeTest(@TempDir Path directory) {
    fixture = new ReviewFixture(directory);
    replica = fixture.replica;
    git = fixture.git;
    api = replica.api(fixture.asha);
    git.run("switch", "--detach");
  }

  @Test
  void uploadersUnionAttributeCarriesNoApprovalOver() {
    git.commitFile("app.txt", INITIAL_TEXT + "unreviewed\nteh end\n", LOWER_MESSAGE);
    String approvedId =
        git.commitFile("app.txt", INITIAL_TEXT + "unreviewed\nthe end\n", UPPER_MESSAGE);
    int upper = uploadStack().getLast();
    fixture.approveReview(replica, fixture.ben, upper);

    git.run("switch", "--detach", "main");
    git.commitFile(".gitattributes", "* merge=union\n", LOWER_MESSAGE);
    git.run("cherry-pick", approvedId);
    uploadStack();

    assertThat(git.run("show", "HEAD:app.txt").stdout()).contains("unreviewed");
    assertThat(listValidities(upper)).containsExactly("outdated");
  }

  @Test
  void targetsUnionAttributeBringsNoLineOfADroppedParent() {
    commitToMain(".gitattributes", "* merge=union\n");
    git.commitFile("app.txt", INITIAL_TEXT + "unreviewed\nteh end\n", LOWER_MESSAGE);
    git.commitFile("app.txt", INITIAL_TEXT + "unreviewed\nthe end\n", UPPER_MESSAGE);
    List<Integer> numbers = uploadStack();
    fixture.approveReview(replica, fixture.ben, numbers.getLast());

    amendAndMergeLower(numbers.getFirst());

    assertRefused(tryMerge(numbers.getLast()), 405, "would not give the reviewed content");
  }

  @Test
  void parentThatMergedIntoAnotherBranchBlocksItsChild() {
    fixture.push(replica, "main:refs/heads/bangalore/scratch");
    git.commitFile("a.txt", "a\n", LOWER_MESSAGE);
    git.commitFile("b.txt", "b\n", UPPER_MESSAGE);
    List<Integer> numbers = uploadStack();
    fixture.approveReview(replica, fixture.ben, numbers.getLast());
    api.patch(fixture.formatPullPath(numbers.getFirst(), ""), Map.of("base", "bangalore/scratch"));
    tryMerge(numbers.getFirst()).requireSuccess();

    assertRefused(tryMerge(numbers.getLast()), 405, "was merged into bangalore/scratch");
  }

  @Test
  void editDoesNotFollowADroppedMoveBackward() {
    git.run("mv", "app.txt", "example.txt");
    git.run("commit", "--message", LOWER_MESSAGE);
    git.commitFile("example.txt", EDITED_TEXT, UPPER_MESSAGE);
    List<Integer> numbers = uploadStack();
    int upper = numbers.getLast();
    fixture.approveReview(replica, fixture.ben, upper);

    amendAndMergeLower(numbers.getFirst());

    assertRefused(tryMerge(upper), 405, "would not give the reviewed content");
    api.put(fixture.formatPullPath(upper, "/update-branch"), Map.of());
    assertThat(listValidities(upper)).containsExactly("outdated");
    assertRefused(tryMerge(upper), 405, "0 of 1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"app.txt", "added.txt"})
  void editFollowsTheTargetsRenameAfterItsParentWasSquashed(String path) {
    String lowerText = replaceLine(INITIAL_TEXT, 5, "lower");
    git.commitFile(path, lowerText, LOWER_MESSAGE);
    git.commitFile(path, EDITED_TEXT, UPPER_MESSAGE);
    List<Integer> numbers = uploadStack();
    int upper = numbers.getLast();
    numbers.forEach(number -> fixture.approveReview(replica, fixture.ben, number));
    commitToMain("other.txt", "text\n");
    fixture
        .tryMerge(replica, numbers.getFirst(), Map.of("merge_method", "squash"))
        .requireSuccess();
    fixture.fetchAndRun("switch", "--detach", "origin/main");
    git.run("mv", path, "renamed.txt");
    git.run("commit", "--message", "Rename");
    git.run("push", "origin", "HEAD:main");
    assertThat(fixture.getReview(upper, "").path("blockers")).isEmpty();

    api.put(fixture.formatPullPath(upper, "/update-branch"), Map.of());

    assertThat(listValidities(upper)).containsExactly("carried_over");
    tryMerge(upper).requireSuccess();
    assertThat(fixture.fetchAndRun("show", "origin/main:renamed.txt")).isEqualTo(EDITED_TEXT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void approvalOfTwoEditsDoesNotMergeOne(boolean asStack) {
    git.commitFile("check.txt", "check\n", UPPER_MESSAGE);
    git.commitFile("app.txt", EDITED_TEXT, "Edit");
    git.run("reset", "--soft", "main");
    git.run("commit", "--message", UPPER_MESSAGE);
    int upper = uploadStack().getFirst();
    fixture.approveReview(replica, fixture.ben, upper);
    git.run("switch", "--detach", "main");
    git.commitFile("check.txt", "check\n", LOWER_MESSAGE);
    git.commitFile("app.txt", EDITED_TEXT, UPPER_MESSAGE);
    int lower = uploadStack().getFirst();

    if (asStack) {
      amendAndApproveLower(lower);
      assertRefused(
          api.send("POST", fixture.formatReviewPath(upper, "/stack/merge"), Map.of()),
          405,
          "0 of 1");
    } else {
      amendAndMergeLower(lower);
      assertRefused(tryMerge(upper), 405, "0 of 1");
      assertThat(listValidities(upper)).containsExactly("outdated");
    }
  }

  @Test
  void pusherOfACommitOfTheFormerTargetIsAContributorAfterARetarget() {
    git.run("switch", "--create", "bangalore/work");
    git.commitFile("ben.txt", "text\n", "Add ben.txt");
    pushAsBen("HEAD", "HEAD:refs/heads/bangalore/staging");
    git.commitFile("a.txt", "a\n", "Add a");
    int number = openReviewOfHead("bangalore/staging");

    api.patch(fixture.formatPullPath(number, ""), Map.of("base", "main"));
    fixture.approveReview(replica, fixture.ben, number);

    assertThat(listValidities(number)).containsExactly("contributor");
  }

  @Test
  void pusherOfLinesInAUnionFileIsAContributor() {
    commitToMain(".gitattributes", "* merge=union\n");
    int number = fixture.openReview(replica, "work", "a.txt", "a\n");
    git.commitFile("app.txt", INITIAL_TEXT + "ben\n", "Add a line");
    pushAsBen("HEAD");
    git.commitFile("app.txt", INITIAL_TEXT + "ben\nasha\n", "Add another line");
    fixture.push(replica, "HEAD");

    fixture.approveReview(replica, fixture.ben, number);

    assertThat(listValidities(number)).containsExactly("contributor");
  }

  @ParameterizedTest
  @CsvSource({"push, contributor", "earlier merge, contributor", "approved merge, current"})
  void protectedSourceExemptsOnlyItsApprovedMerges(String update, String expectedValidity) {
    int number = fixture.openReview(replica, "develop", "a.txt", "a\n");
    git.run("switch", "--create", "bangalore/feature");
    git.commitFile("b.txt", "b\n", "Add b");
    switch (update) {
      case "push" -> pushAsBen("HEAD:bangalore/develop");
      case "earlier merge" -> tryMerge(openReviewOfHead("bangalore/develop")).requireSuccess();
      default -> {}
    }
    api.put(
        fixture.project.apiPath("/branches/bangalore/develop/protection"),
        Map.of("required_pull_request_reviews", Map.of("required_approving_review_count", 1)));
    if (update.equals("approved merge")) {
      int feature = openReviewOfHead("bangalore/develop");
      fixture.approveReview(replica, fixture.chen, feature);
      tryMerge(feature).requireSuccess();
    }
    fixture.cluster.awaitConvergence();

    fixture.approveReview(replica, fixture.ben, number);

    assertThat(listValidities(number)).containsExactly(expectedValidity);
  }

  @Test
  void parentsMergeKeepsTheBlockerOfItsDroppedCommit() {
    int parent = fixture.openReview(replica, "parent", "secret.txt", "secret\n");
    git.run("switch", "--create", "bangalore/child");
    git.commitFile("b.txt", "b\n", "Add b");
    int child = openReviewOfHead("bangalore/parent");
    git.run("switch", "--detach", "main");
    git.commitFile("a.txt", "a\n", "Add a");
    fixture.push(replica, "HEAD:bangalore/parent");
    fixture.approveReview(replica, fixture.ben, parent);

    fixture
        .tryMerge(replica, parent, Map.of("merge_method", "squash", "delete_branch", true))
        .requireSuccess();
    fixture.awaitText(child, "target", "main");
    fixture.approveReview(replica, fixture.ben, child);

    assertRefused(tryMerge(child), 405, "main no longer contains");
  }

  @Test
  void childThatWasPushedBeforeItsParentDoesNotRestoreItsDroppedCommit() {
    int parent = fixture.openReview(replica, "parent", "secret.txt", "secret\n");
    String parentId = git.resolveRevision("HEAD");
    git.run("switch", "--create", "bangalore/child");
    String childId = git.commitFile("b.txt", "b\n", "Add b");
    int child = openReviewOfHead("bangalore/parent");
    commitToMain("other.txt", "text\n");
    git.run("cherry-pick", parentId, childId);
    fixture.push(replica, "HEAD:bangalore/child");
    fixture.push(replica, "HEAD~:bangalore/parent");
    assertThat(fixture.getReview(child, "").path("blockers").toString())
        .doesNotContain("no longer contains");

    git.run("switch", "--detach", "main");
    git.commitFile("a.txt", "a\n", "Add a");
    fixture.push(replica, "HEAD:bangalore/parent");

    assertRefused(tryMerge(child), 405, "bangalore/parent no longer contains");
    fixture.approveReview(replica, fixture.ben, parent);
    fixture
        .tryMerge(replica, parent, Map.of("merge_method", "squash", "delete_branch", true))
        .requireSuccess();
    fixture.awaitText(child, "target", "main");
    fixture.approveReview(replica, fixture.ben, child);
    assertRefused(tryMerge(child), 405, "main no longer contains");
  }

  @ParameterizedTest
  @ValueSource(strings = {"merge", "squash"})
  @ExpectedFailure(
      journal = "bugs/rebased-parent-blocks-child.md",
      message = "main no longer contains")
  void cleanlyRebasedParentDoesNotBlockItsChildAfterItsMerge(String method) {
    int parent = fixture.openReview(replica, "parent", "a.txt", "a\n");
    String parentId = git.resolveRevision("HEAD");
    git.run("switch", "--create", "bangalore/child");
    git.commitFile("b.txt", "b\n", "Add b");
    int child = openReviewOfHead("bangalore/parent");
    fixture.approveReview(replica, fixture.ben, child);
    commitToMain("other.txt", "text\n");
    git.run("cherry-pick", parentId);
    fixture.push(replica, "HEAD:bangalore/parent");
    fixture.approveReview(replica, fixture.ben, parent);
    fixture
        .tryMerge(replica, parent, Map.of("merge_method", method, "delete_branch", true))
        .requireSuccess();
    fixture.awaitText(child, "target", "main");

    api.put(fixture.formatPullPath(child, "/update-branch"), Map.of());

    assertThat(listValidities(child)).containsExactly("carried_over");
    tryMerge(child).requireSuccess();
  }

  @Test
  void childOfARebasedParentIsNotUpdatedWithoutItsDeletion() {
    int parent = fixture.openReview(replica, "parent", "a.txt", "a\n");
    String parentId = git.resolveRevision("HEAD");
    git.run("switch", "--create", "bangalore/child");
    git.run("rm", "a.txt");
    git.commitFile("b.txt", "b\n", "Replace a with b");
    int child = openReviewOfHead("bangalore/parent");
    commitToMain("other.txt", "text\n");
    git.run("cherry-pick", parentId);
    fixture.push(replica, "HEAD:bangalore/parent");
    fixture.approveReview(replica, fixture.ben, parent);
    fixture.tryMerge(replica, parent, Map.of("delete_branch", true)).requireSuccess();
    fixture.awaitText(child, "target", "main");

    assertRefused(
        api.send("PUT", fixture.formatPullPath(child, "/update-branch"), Map.of()),
        422,
        "main no longer contains");
  }

  @Test
  void amendedParentBlocksItsChildAfterItsMerge() {
    int parent = fixture.openReview(replica, "parent", "a.txt", "secret\n");
    git.run("switch", "--create", "bangalore/child");
    git.commitFile("b.txt", "b\n", "Add b");
    int child = openReviewOfHead("bangalore/parent");
    git.run("switch", "--detach", "main");
    git.commitFile("c.txt", "c\n", "Change parent");
    fixture.push(replica, "HEAD:bangalore/parent");
    fixture.approveReview(replica, fixture.ben, parent);

    fixture.tryMerge(replica, parent, Map.of("delete_branch", true)).requireSuccess();
    fixture.awaitText(child, "target", "main");

    assertRefused(tryMerge(child), 405, "main no longer contains");
  }

  @ParameterizedTest
  @ValueSource(strings = {"merge", "rebase"})
  void approvalEndsWhenAnotherReviewBringsOneOfItsCommitsWithoutItsContent(String method) {
    int number = fixture.openReview(replica, "work", "check.txt", "check\n");
    String firstId = git.resolveRevision("HEAD");
    git.commitFile("app.txt", EDITED_TEXT, "Edit");
    fixture.push(replica, "HEAD");
    fixture.approveReview(replica, fixture.ben, number);
    git.run("switch", "--create", "bangalore/other", firstId);
    git.run("rm", "check.txt");
    git.commitFile("notes.txt", "notes\n", "Add notes");
    int other = openReviewOfHead("main");
    fixture.approveReview(replica, fixture.chen, other);

    fixture.tryMerge(replica, other, Map.of("merge_method", method)).requireSuccess();

    assertRefused(tryMerge(number), 405, "0 of 1");
    assertThat(listValidities(number)).containsExactly("outdated");
  }

  @ParameterizedTest
  @CsvSource({
    "rename, true, outdated",
    "rename, false, current",
    "creation, true, outdated",
    "creation, false, current"
  })
  void newBranchInheritsTheHistoryOfItsCommits(
      String origin, boolean isHidden, String expectedValidity) {
    fixture.push(replica, "main:refs/heads/release");
    git.run("switch", "--create", "bangalore/work");
    String firstId = git.commitFile("check.txt", "check\n", "Add a check");
    git.commitFile("app.txt", EDITED_TEXT, "Edit");
    String target = origin.equals("rename") ? "release" : "next";
    if (origin.equals("creation")) {
      api.put(fixture.project.apiPath("/branches/release/protection"), Map.of());
      fixture.push(replica, "main:refs/heads/next");
    }
    int number = openReviewOfHead(target);
    fixture.approveReview(replica, fixture.ben, number);
    git.run("switch", "--detach", "main");
    git.run("merge", "--no-ff", "--strategy", isHidden ? "ours" : "ort", "-m", "Merge", firstId);
    git.run("push", "origin", "HEAD:release");
    git.run("rm", "--ignore-unmatch", "check.txt");
    git.commitFile("notes.txt", "notes\n", "Replace the check with notes");
    git.run("push", "origin", "HEAD:release");

    if (origin.equals("rename")) {
      api.post(fixture.project.apiPath("/branches/release/rename"), Map.of("new_name", "next"));
    } else {
      git.run("push", "origin", ":next");
      git.run("push", "origin", "HEAD:refs/heads/next");
    }
    fixture.cluster.awaitConvergence();

    assertThat(listValidities(number)).containsExactly(expectedValidity);
  }

  private void commitToMain(String path, String content) {
    git.run("switch", "main");
    git.commitFile(path, content, "Advance main");
    git.run("push", "origin", "main");
    git.run("switch", "--detach");
  }

  private void amendAndApproveLower(int number) {
    git.run("switch", "--detach", "main");
    git.commitFile("notes.txt", "notes\n", LOWER_MESSAGE);
    uploadStack();
    fixture.approveReview(replica, fixture.chen, number);
  }

  private void amendAndMergeLower(int number) {
    amendAndApproveLower(number);
    tryMerge(number).requireSuccess();
  }

  @CanIgnoreReturnValue
  private List<Integer> uploadStack() {
    return fixture.push(replica, "HEAD:refs/for/main");
  }

  private int openReviewOfHead(String target) {
    return fixture
        .push(replica, "-o", "review.create", "-o", "review.target=" + target, "HEAD")
        .getFirst();
  }

  private void pushAsBen(String... refspecs) {
    for (String refspec : refspecs) {
      git.run("push", replica.remoteUrl(fixture.ben, fixture.project), refspec);
    }
  }

  private RestResponse tryMerge(int number) {
    return fixture.tryMerge(replica, number, Map.of());
  }

  private List<String> listValidities(int number) {
    return fixture.getReview(number, "").findValuesAsText("validity");
  }
}
