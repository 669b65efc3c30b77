package dev.legate.testing.review;

import static dev.legate.testing.review.ReviewFixture.replaceLine;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cli.client.RestClient;
import dev.legate.testing.client.PushReport;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestSite;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An upload of a stack keeps what colleagues uploaded since it was fetched. */
class StackUploadTest {
  private final ReviewFixture fixture;
  private final TestSite replica;
  private final StockGit git;
  private final RestClient api;

  StackUploadTest(@TempDir Path directory) {
    fixture = new ReviewFixture(directory);
    replica = fixture.replica;
    git = fixture.git;
    api = replica.api(fixture.asha);
  }

  @Test
  void rebasedStackKeepsAColleaguesNewerRevision() {
    int number = uploadTwoRevisionsAsBen();
    git.run("rebase", "main", "work");

    assertThat(fixture.push(replica, "HEAD:refs/for/main%auto_merge")).hasSize(2);
    assertThat(fixture.getReview(number, "/events").toString()).doesNotContain("auto_merge");
    assertThat(fixture.tryPush(replica, "HEAD^:refs/for/main").stderr())
        .contains("would replace revision 2");
    assertThat(fixture.getReview(number, "").path("revision").asInt()).isEqualTo(2);

    git.run("rebase", "--onto", "fix", "HEAD^");
    git.run("rebase", "main");
    assertThat(fixture.push(replica, "HEAD:refs/for/main%wip")).hasSize(2);
    assertThat(fixture.getReview(number, "").path("revision").asInt()).isEqualTo(3);
    assertThat(fixture.getReview(number, "").required("draft").asBoolean()).isFalse();

    // A plain rebase by a colleague does not restrict the author.
    git.run("switch", "--create", "again", "main");
    git.commitFile("a.txt", "improved\n", "Add a\n\nChange-Id: Ia");
    git.commitFile("d.txt", "d\n", "Add d\n\nChange-Id: Id");
    pushAsBen();
    assertThat(fixture.getReview(number, "").path("revision").asInt()).isEqualTo(4);
  }

  @Test
  void editedCommitReplacesAColleaguesRevisionOnlyAsTheTip() {
    int number = uploadTwoRevisionsAsBen();
    git.run("switch", "--create", "edited", "main");
    git.commitFile("a.txt", "bug\nresolved\n", "Add a\n\nChange-Id: Ia");
    git.run("cherry-pick", "work");

    assertThat(fixture.tryPush(replica, "HEAD:refs/for/main").stderr())
        .contains("would replace revision 2");
    assertThat(fixture.push(replica, "HEAD^:refs/for/main")).containsExactly(number);
    assertThat(fixture.push(replica, "HEAD:refs/for/main")).hasSize(2);
  }

  @Test
  void ownLaterEditDoesNotExposeAColleaguesRevision() {
    int number = uploadTwoRevisionsAsBen();
    git.run("switch", "--create", "edited", "main");
    git.commitFile("a.txt", "fixed\nedited\n", "Add a\n\nChange-Id: Ia");
    fixture.push(replica, "HEAD:refs/for/main");
    git.run("rebase", "main", "work");

    assertThat(fixture.push(replica, "HEAD:refs/for/main")).hasSize(2);
    assertThat(fixture.getReview(number, "").path("revision").asInt()).isEqualTo(3);
  }

  @Test
  void acceptsRebaseOntoATargetThatHasPartOfAColleaguesEdit() {
    int number = uploadTwoRevisionsAsBen();
    String sharedText = replaceLine(ReviewFixture.INITIAL_TEXT, 5, "shared");
    git.commitFile("app.txt", replaceLine(sharedText, 20, "own"), "Edit two lines");
    git.run("reset", "--soft", "HEAD^");
    git.run("commit", "--amend", "--no-edit");
    pushAsBen();
    git.run("cherry-pick", "work");
    fixture.advanceMain("app.txt", sharedText);

    git.run("rebase", "main");

    assertThat(fixture.push(replica, "HEAD:refs/for/main")).hasSize(2);
    assertThat(fixture.getReview(number, "").path("revision").asInt()).isEqualTo(4);
  }

  @Test
  void refusesRebaseOfACommitThatAColleagueHasSplit() {
    git.run("switch", "--create", "work");
    git.commitFile("a.txt", "a\n", "Add a\n\nChange-Id: Ia");
    git.commitFile("b.txt", "b\n", "Add b");
    git.run("reset", "--soft", "HEAD^");
    git.run("commit", "--amend", "--no-edit");
    fixture.push(replica, "HEAD:refs/for/main");
    git.run("switch", "--create", "split", "main");
    git.commitFile("b.txt", "b\n", "Add b\n\nChange-Id: Ib");
    git.commitFile("a.txt", "a\n", "Add a\n\nChange-Id: Ia");
    pushAsBen();
    fixture.advanceMain("c.txt", "c\n");
    git.run("rebase", "main", "work");

    assertThat(fixture.tryPush(replica, "HEAD:refs/for/main").stderr())
        .contains("would replace revision 2");
    git.commitFile("d.txt", "d\n", "Add d\n\nChange-Id: Id");
    assertThat(fixture.tryPush(replica, "HEAD:refs/for/main").stderr())
        .contains("would replace revision 2");

    git.run("switch", "--create", "reworded", "HEAD^");
    git.run("commit", "--amend", "--message", "Add a and b\n\nChange-Id: Ia");
    assertThat(fixture.push(replica, "HEAD:refs/for/main")).hasSize(1);
  }

  @Test
  void acceptsRebaseThatOmitsAParentWhichAColleagueInserted() {
    git.run("switch", "--create", "work");
    git.commitFile("a.txt", "a\n", "Add a\n\nChange-Id: Ia");
    int number = fixture.push(replica, "HEAD:refs/for/main").getFirst();
    git.run("switch", "--create", "stacked", "main");
    git.commitFile("b.txt", "b\n", "Add b\n\nChange-Id: Ib");
    git.run("cherry-pick", "work");
    pushAsBen();
    fixture.advanceMain("c.txt", "c\n");
    git.run("rebase", "main", "work");

    fixture.push(replica, "HEAD:refs/for/main");

    assertThat(fixture.getReview(number, "").path("revision").asInt()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"moved.txt", "app.txt"})
  void refusesStackThatWouldDropAChangeThatAColleagueMovedUp(String movedPath) {
    String movedText = replaceLine(ReviewFixture.INITIAL_TEXT, 20, "moved");
    String secondText =
        replaceLine(
            movedPath.equals("app.txt") ? movedText : ReviewFixture.INITIAL_TEXT, 5, "second");
    git.run("switch", "--create", "work");
    git.commitFile("a.txt", "a\n", "First\n\nChange-Id: Ia");
    amendFile(movedPath, movedText);
    git.commitFile("app.txt", secondText, "Second\n\nChange-Id: Ib");
    fixture.push(replica, "HEAD:refs/for/main");
    git.run("switch", "--create", "moved", "main");
    git.commitFile("a.txt", "a\n", "First\n\nChange-Id: Ia");
    git.commitFile(movedPath, movedText, "Second\n\nChange-Id: Ib");
    amendFile("app.txt", secondText);
    pushAsBen();
    fixture.advanceMain("c.txt", "c\n");

    git.run("switch", "--create", "reworded", "work");
    git.run("commit", "--amend", "--message", "Reworded\n\nChange-Id: Ib");
    assertThat(fixture.tryPush(replica, "HEAD:refs/for/main").stderr()).contains("would drop");
    git.run("rebase", "main", "work");
    assertThat(fixture.tryPush(replica, "HEAD:refs/for/main").stderr()).contains("would drop");

    git.run("rebase", "main", "moved");
    assertThat(fixture.push(replica, "HEAD:refs/for/main")).hasSize(2);
  }

  @Test
  void acceptsAnotherPartitionOfAColleaguesSplit() {
    git.run("switch", "--create", "work");
    git.commitFile("a.txt", "a\n", "Middle\n\nChange-Id: Ia");
    amendFile("b.txt", "b\n");
    amendFile("c.txt", "c\n");
    int number = fixture.push(replica, "HEAD:refs/for/main").getFirst();
    git.run("switch", "--create", "split", "main");
    git.commitFile("b.txt", "b\n", "Lower\n\nChange-Id: Ib");
    amendFile("c.txt", "c\n");
    git.commitFile("a.txt", "a\n", "Middle\n\nChange-Id: Ia");
    pushAsBen();
    git.run("switch", "--create", "again", "main");
    git.commitFile("b.txt", "b\n", "Lower\n\nChange-Id: Ib");
    git.commitFile("a.txt", "a\n", "Middle\n\nChange-Id: Ia");
    amendFile("c.txt", "c\n");
    git.commitFile("d.txt", "d\n", "Tip\n\nChange-Id: Id");

    fixture.push(replica, "HEAD:refs/for/main");

    assertThat(api.get(fixture.formatPullPath(number, "/files")).findValuesAsText("filename"))
        .containsExactly("a.txt", "c.txt");
  }

  @ParameterizedTest
  @ValueSource(strings = {"moved.txt", "renamed.txt"})
  void refusesAmendedTipThatWouldDropAMovedChange(String newPath) {
    git.run("switch", "--create", "work");
    git.commitFile("a.txt", "a\n", "First\n\nChange-Id: Ia");
    amendFile("moved.txt", "moved\n");
    git.commitFile("b.txt", "b\n", "Second\n\nChange-Id: Ib");
    fixture.push(replica, "HEAD:refs/for/main");
    git.run("switch", "--create", "moved", "main");
    git.commitFile("a.txt", "a\n", "First\n\nChange-Id: Ia");
    git.commitFile("b.txt", "b\n", "Second\n\nChange-Id: Ib");
    amendFile(newPath, "moved\n");
    pushAsBen();

    git.run("switch", "work");
    amendFile("b.txt", "amended\n");

    assertThat(fixture.tryPush(replica, "HEAD:refs/for/main").stderr()).contains("would drop");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesAmendedTipThatWouldDropAMovedLine(boolean parentMerged) {
    String firstText = replaceLine(ReviewFixture.INITIAL_TEXT, 5, "first");
    String movedText = replaceLine(firstText, 20, "moved");
    String secondText = replaceLine(movedText, 21, "second");
    int parent = uploadStack("work", movedText, secondText);
    uploadStack("moved", firstText, secondText);
    if (parentMerged) {
      fixture.approveReview(replica, fixture.chen, parent);
      fixture.tryMerge(replica, parent, Map.of()).requireSuccess();
    }

    git.run("switch", "work");
    amendFile("app.txt", replaceLine(movedText, 21, "amended"));
    assertThat(fixture.tryPush(replica, "HEAD:refs/for/main").stderr()).contains("would drop");

    git.run("switch", "moved");
    amendFile("app.txt", replaceLine(movedText, 21, "amended"));
    assertThat(fixture.push(replica, "HEAD:refs/for/main")).isNotEmpty();
  }

  @Test
  void acceptsRemovalOfALineThatAnOutdatedParentAlsoAdded() {
    String firstText = replaceLine(ReviewFixture.INITIAL_TEXT, 5, "first\nprint(state)");
    uploadStack("work", firstText, replaceLine(firstText, 20, "second\nprint(state)"));
    git.run("switch", "--detach", "HEAD^");
    amendFile("app.txt", replaceLine(ReviewFixture.INITIAL_TEXT, 5, "first"));
    pushAsBen();

    git.run("switch", "work");
    amendFile("app.txt", replaceLine(firstText, 20, "second"));

    assertThat(pushAsBen()).hasSize(2);
  }

  @Test
  void acceptsSplitAboveAParentThatMergedAfterARebase() {
    git.run("switch", "--create", "work");
    git.commitFile("a.txt", "a\n", "Parent\n\nChange-Id: Ia");
    git.commitFile("b.txt", "b\n", "Child\n\nChange-Id: Ib");
    amendFile("part.txt", "part\n");
    int parent = fixture.push(replica, "HEAD:refs/for/main").getFirst();
    fixture.advanceMain("c.txt", "c\n");
    api.put(fixture.formatPullPath(parent, "/update-branch"), Map.of());
    fixture.approveReview(replica, fixture.ben, parent);
    fixture.tryMerge(replica, parent, Map.of()).requireSuccess();

    git.run("reset", "--hard", "HEAD^");
    git.commitFile("part.txt", "part\n", "Part\n\nChange-Id: Ic");
    git.commitFile("b.txt", "b\n", "Child\n\nChange-Id: Ib");

    assertThat(fixture.push(replica, "HEAD:refs/for/main")).hasSize(3);
  }

  @Test
  void refusesAmendedTipAboveAnOutdatedCommitThatItsReviewHasLeft() {
    String firstText = replaceLine(ReviewFixture.INITIAL_TEXT, 5, "bug\n}");
    String fixedText = replaceLine(ReviewFixture.INITIAL_TEXT, 5, "fixed");
    int parent = uploadStack("work", firstText, replaceLine(firstText, 20, "second\n}"));
    uploadStack("fix", fixedText, replaceLine(fixedText, 20, "second\n}"));

    git.run("switch", "work");
    amendFile("app.txt", replaceLine(firstText, 20, "amended"));

    assertThat(fixture.tryPush(replica, "HEAD:refs/for/main").stderr())
        .contains("outdated commit of #" + parent);

    git.run("switch", "fix");
    amendFile("app.txt", replaceLine(fixedText, 20, "amended"));
    assertThat(fixture.push(replica, "HEAD:refs/for/main")).hasSize(2);
    assertThat(fixture.getReview(parent, "").path("revision").asInt()).isEqualTo(2);
  }

  @Test
  void refusesRebaseOfAStackThatAColleagueHasUpdated() {
    int number = uploadTwoRevisionsAsBen();
    git.run("cherry-pick", "work");
    pushAsBen();
    git.run("rebase", "main", "work");

    assertThat(fixture.tryPush(replica, "HEAD:refs/for/main").stderr())
        .contains("outdated commit of #" + number);
    assertThat(fixture.getReview(number, "").path("revision").asInt()).isEqualTo(2);
  }

  /** Uploads two versions of app.txt as Ben, and returns the number of the first one's review. */
  private int uploadStack(String branch, String firstText, String secondText) {
    git.run("switch", "--create", branch, "main");
    git.commitFile("app.txt", firstText, "First\n\nChange-Id: Ia");
    git.commitFile("app.txt", secondText, "Second\n\nChange-Id: Ib");
    return pushAsBen().getFirst();
  }

  private void amendFile(String path, String content) {
    git.commitFile(path, content, "Amend");
    git.run("reset", "--soft", "HEAD^");
    git.run("commit", "--amend", "--no-edit");
  }

  /** Leaves the branch "work" on revision 1 and "fix" at revision 2, both behind main. */
  private int uploadTwoRevisionsAsBen() {
    git.run("switch", "--create", "work");
    git.commitFile("a.txt", "bug\n", "Add a\n\nChange-Id: Ia");
    pushAsBen();
    git.commitFile("b.txt", "b\n", "Add b\n\nChange-Id: Ib");
    git.run("switch", "--create", "fix", "main");
    git.commitFile("a.txt", "fixed\n", "Add a\n\nChange-Id: Ia");
    pushAsBen();
    fixture.advanceMain("c.txt", "c\n");
    return api.get(fixture.project.apiPath("/pulls")).at("/0/number").asInt();
  }

  @CanIgnoreReturnValue
  private List<Integer> pushAsBen() {
    return PushReport.parseReviewNumbers(
        git.run("push", replica.remoteUrl(fixture.ben, fixture.project), "HEAD:refs/for/main")
            .stderr());
  }
}
