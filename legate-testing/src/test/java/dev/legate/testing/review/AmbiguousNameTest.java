package dev.legate.testing.review;

import static dev.legate.testing.federation.Conditions.waitUntil;
import static dev.legate.testing.review.ReviewFixture.assertRefused;
import static dev.legate.testing.review.ReviewFixture.listValues;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.legate.cli.client.RestClient;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.client.WebSession;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Requests with a name that means another ref to another user or site. */
class AmbiguousNameTest {
  private static final String REF = "refs/heads/fix";
  private static final String STORED_REF = "refs/heads/bangalore/fix";

  private final Path directory;
  private final ReviewFixture fixture;
  private final TestCluster cluster;
  private final StockGit git;
  private final RestClient api;

  AmbiguousNameTest(@TempDir Path directory) {
    this.directory = directory;
    fixture = new ReviewFixture(directory.resolve("asha"));
    cluster = fixture.cluster;
    git = fixture.git;
    api = fixture.replica.api(fixture.asha);
    cluster.awaitConvergence();
  }

  @Test
  void exportHasBothCollidingBranchesUnderTheirStoredNames() throws IOException {
    String ownId = pushOwnBranchInCut();
    String colleagueId = pushColleaguesBranchAndHeal();
    Path export = directory.resolve("export");

    fixture
        .replica
        .runCli(fixture.asha, "project", "export", fixture.project.fullName(), export.toString())
        .requireSuccess();

    assertThat(git.listRemoteRefs(export.resolve("repository.git").toString()))
        .containsEntry(REF, colleagueId)
        .containsEntry(STORED_REF, ownId);
    assertThat(
            listValues(
                new JsonMapper().readTree(export.resolve("reviews.json").toFile()), "/head/ref"))
        .containsExactly("bangalore/fix", "fix");
  }

  @Test
  void pushesThatSynchronizeAllRefsNeitherDeleteNorRevertACollidedBranch() {
    pushOwnBranchInCut();
    pushColleaguesBranchAndHeal();

    assertThat(git.tryRun("push", "--prune", "origin", "refs/heads/*:refs/heads/*").stderr())
        .contains("bangalore/fix is your branch fix");
    git.run("fetch", "origin", STORED_REF + ":" + STORED_REF);
    String laterId = git.commitFile("a.txt", "later\n", "Continue");
    git.run("push", "origin", "+refs/heads/*:refs/heads/*");
    assertThat(git.tryRun("push", "origin", "+refs/heads/*:refs/heads/*").stderr())
        .contains("bangalore/fix is your branch fix");
    assertThat(git.listRemoteRefs("origin")).containsEntry(STORED_REF, laterId);

    git.run("commit", "--amend", "--message", "Rewritten");
    git.run("push", "--force", "origin", "HEAD:" + STORED_REF);
    git.run("switch", "--detach");
    git.run("branch", "--move", "--force", "fix", "bangalore/fix");
    assertThat(git.tryRun("push", "--prune", "origin", "refs/heads/*:refs/heads/*").stderr())
        .contains("bangalore/fix is your branch fix");
    api.delete(fixture.project.apiPath("/git/" + REF));
    assertThat(git.listRemoteRefs("origin")).doesNotContainKeys(REF, STORED_REF);
  }

  @Test
  void uploadToAProvisionalTargetIsComparedWithAColleaguesRevision() {
    String message = "Add a library\n\nChange-Id: I" + "1".repeat(40);
    pushOwnBranchInCut();
    git.run("switch", "--create", "work");
    git.commitFile("library.txt", "bug\n", message);
    int number = fixture.push(fixture.replica, "HEAD:refs/for/fix").getFirst();
    String headRef = "refs/pull/" + number + "/head";
    StockGit colleague = cloneAs(fixture.ben, fixture.replica);
    colleague.run("switch", "bangalore/fix");
    String colleagueId = colleague.commitFile("library.txt", "fixed\n", message);
    colleague.run("push", "origin", "HEAD:refs/for/bangalore/fix");
    git.run("switch", "fix");
    git.commitFile("other.txt", "text\n", "Advance the target");
    git.run("push", "origin", "fix");
    git.run("rebase", "fix", "work");

    assertThat(fixture.tryPush(fixture.replica, "HEAD:refs/for/fix").stderr())
        .contains("would replace revision 2", fixture.ben.login());

    git.run("fetch", "origin", headRef);
    assertThat(git.resolveRevision("FETCH_HEAD")).isEqualTo(colleagueId);
    git.run("reset", "--hard", "FETCH_HEAD");
    git.run("commit", "--amend", "--message", "Reworded. " + message);
    assertThat(fixture.push(fixture.replica, "HEAD:refs/for/fix")).containsExactly(number);
  }

  @Test
  void draftReleaseIsTaggedAtTheBranchThatItsAuthorMeant() {
    String ownId = pushOwnBranchInCut();
    String ownDraft = createDraft(api, "v1");
    String colleagueId = pushColleaguesBranchAndHeal();
    String colleagueDraft = createDraft(fixture.replica.api(fixture.ben), "v2");
    String orphanedDraft = createDraft(api, "v3");

    fixture.replica.api(fixture.chen).send("PATCH", ownDraft, Map.of("draft", false));
    api.send("PATCH", colleagueDraft, Map.of("draft", false, "target_commitish", "fix"));

    assertThat(git.listRemoteRefs("origin"))
        .containsEntry("refs/tags/v1", ownId)
        .containsEntry("refs/tags/v2", colleagueId);
    api.delete(fixture.project.apiPath("/git/" + REF));
    assertRefused(
        fixture.replica.api(fixture.chen).send("PATCH", orphanedDraft, Map.of("draft", false)),
        409,
        "bangalore/fix was deleted");
  }

  @Test
  void draftReleaseIsRefusedWhileItsTargetNamesAnotherBranch() {
    git.commitFile("a.txt", "a\n", "Start a fix");
    git.run("push", "-o", "exclusive", "origin", "HEAD:" + REF);
    String draft = createDraft(api, "v1");
    api.post(fixture.project.apiPath("/branches/fix/rename"), Map.of("new_name", "abandoned"));
    String laterId = git.commitFile("a.txt", "b\n", "Start again");
    git.run("push", "-o", "exclusive", "origin", "HEAD:" + REF);

    assertRefused(
        api.send("PATCH", draft, Map.of("draft", false, "target_commitish", "fix")),
        409,
        "is now abandoned");

    api.patch(draft, Map.of("draft", false, "target_commitish", REF));
    assertThat(getCommitId("v1")).isEqualTo(laterId);
  }

  @Test
  void nameOfBothATagAndABranchIsRefusedUnlessItIsQualified() {
    String taggedId = git.resolveRevision("HEAD");
    git.run("tag", "--annotate", "--message=Release", "v1");
    git.run(
        "push", "origin", "v1", "HEAD:refs/heads/bangalore/same", "v1:refs/tags/bangalore/same");
    String branchId = git.commitFile("app.txt", "unreviewed\n", "Replace the release");
    git.run("push", "-o", "exclusive", "origin", "HEAD:refs/heads/v1", "HEAD:refs/tags/main");

    for (String path : new String[] {"/tarball/v1", "/contents/app.txt?ref=v1", "/commits/v1"}) {
      assertRefused(
          api.send("GET", fixture.project.apiPath(path), null),
          409,
          "refs/tags/v1 and refs/heads/v1");
    }
    assertThat(getCommitId("refs/tags/v1")).isEqualTo(taggedId);
    assertThat(getCommitId("heads/v1")).isEqualTo(branchId);
    assertThat(getCommitId("bangalore/same")).isEqualTo(taggedId);
    WebSession pages = WebSession.signIn(fixture.replica.url(), fixture.asha.token());
    String projectPath = "/" + fixture.project.fullName();
    assertThat(pages.get(projectPath).body()).contains("app.txt").doesNotContain(branchId);
    assertThat(pages.get(projectPath + "/branches").body()).contains("/tree/refs/heads/v1");
    api.post(fixture.project.apiPath("/releases"), Map.of("tag_name", "v2"));
    assertThat(getCommitId("v2")).isEqualTo(taggedId);
    assertRefused(
        api.send(
            "POST",
            fixture.project.apiPath("/releases"),
            Map.of("tag_name", "v3", "target_commitish", "v1")),
        409,
        "refs/tags/v1 and refs/heads/v1");
  }

  private String pushOwnBranchInCut() {
    cluster.cutLinkAndAwaitDetection();
    git.run("switch", "--create", "fix");
    String commitId = git.commitFile("a.txt", "a\n", "Asha's fix");
    git.run("push", "-o", "review.create", "origin", "fix");
    return commitId;
  }

  private String pushColleaguesBranchAndHeal() {
    StockGit colleague = cloneAs(fixture.ben, fixture.primary);
    String commitId = colleague.commitFile("b.txt", "b\n", "Ben's fix");
    colleague.run("push", "-o", "review.create", "origin", "HEAD:" + REF);
    cluster.healLink();
    waitUntil(
        "the claim has failed",
        () ->
            listValues(api.get(fixture.project.legateApiPath("/aliases")), "/state")
                .contains("unclaimed"));
    cluster.awaitConvergence();
    return commitId;
  }

  /** Returns the path of a new draft release of the branch "fix". */
  private String createDraft(RestClient author, String tag) {
    String path = fixture.project.apiPath("/releases");
    return path
        + "/"
        + author
            .post(path, Map.of("tag_name", tag, "target_commitish", "fix", "draft", true))
            .path("id")
            .asLong();
  }

  private String getCommitId(String revision) {
    return api.get(fixture.project.apiPath("/commits/" + revision)).path("sha").asText();
  }

  private StockGit cloneAs(TestUser user, TestSite site) {
    return StockGit.clone(directory.resolve(user.login()), site.remoteUrl(user, fixture.project));
  }
}
