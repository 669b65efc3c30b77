package dev.legate.testing.git;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.testing.client.OpenSsh;
import dev.legate.testing.client.ProcessResult;
import dev.legate.testing.client.PushReport;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.client.WebSession;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Pastes the commands that refusals and pages print into a shell. */
class PrintedCommandTest {
  private static final String ODD_NAME = "it's-$x";

  private final TestCluster cluster = TestCluster.shared();
  private final TestSite replica = cluster.replica();
  private final TestUser user = cluster.createUser("asha");
  private final TestUser colleague = cluster.createUser("ravi");
  private final TestProject project = cluster.createProject(user, colleague);
  private final String url = replica.remoteUrl(user, project);
  private final Path directory;
  private final StockGit git;
  private final String rootId;

  PrintedCommandTest(@TempDir Path directory) throws IOException {
    this.directory = directory;
    OpenSsh ssh = OpenSsh.create(directory.resolve("ssh"), "ed25519");
    ssh.register(replica, user);
    git =
        ssh.configure(StockGit.init(directory.resolve("work"), url))
            .withEnvironment(
                "GIT_CONFIG_PARAMETERS",
                "'credential.helper=!echo username=%s; echo password=%s; :'"
                    .formatted(user.login(), user.token()));
    rootId = git.commitFile("file", "0", "Start");
    git.run("push", "origin", "main");
  }

  @Test
  void refusalsDuringACutPrintCommandsThatPushTheRefusedCommit() {
    for (String branch :
        List.of("frankfurt/login", "fix-logout", "feature/x", ODD_NAME, "taken", "tunnel")) {
      git.run("push", cluster.primary().remoteUrl(user, project), "HEAD:refs/heads/" + branch);
    }
    cluster.awaitConvergence();
    cluster.cutLinkAndAwaitDetection();

    checkRenameOfBranchThatIsNotCheckedOut();
    checkOutdatedLocalBranch();
    checkDetachedHead();
    checkOtherRemotes();
    checkProtectedBranch();
  }

  @Test
  void emptyProjectPageWorksInANewRepositoryAndInACloneOfAnotherProject() {
    String commitId = git.commitFile("file", "1", "Not for the old project");
    for (String preparation : List.of("true", "git remote remove origin")) {
      TestProject empty = cluster.createProject(user);
      git.runInShell(preparation);

      listPageCommands("/" + empty.fullName()).forEach(git::runInShell);

      assertThat(git.listRemoteRefs(replica.remoteUrl(user, empty)))
          .containsEntry("refs/heads/main", commitId);
      assertThat(git.resolveRevision("@{upstream}")).isEqualTo(commitId);
      assertBranch("main", rootId);
    }
  }

  @Test
  void plainPushWorksAfterTheCommandsOfAnEmptyProjectOnAnotherBranch() {
    TestProject empty = cluster.createProject(user);
    git.run("branch", "--move", "master");
    listPageCommands("/" + empty.fullName()).forEach(git::runInShell);
    String commitId = git.commitFile("file", "1", "Change");

    git.run("push");

    assertThat(git.listRemoteRefs("origin")).containsEntry("refs/heads/main", commitId);
  }

  @Test
  void codePageAndReviewPageCloneOpenAndCheckOutAReview() {
    List<String> commands = listPageCommands("/" + project.fullName());
    for (String cloneCommand : commands.subList(0, 2)) {
      git.runInShell("cd \"$(mktemp -d '%s/cloneXXX')\" && %s".formatted(directory, cloneCommand));
    }
    git.run("switch", "--create", "topic");
    String commitId = git.commitFile("file", "1", "Change");
    int number = PushReport.parseReviewNumbers(git.runInShell(commands.get(2)).stderr()).getFirst();
    git.run("switch", "main");

    listPageCommands("/" + project.fullName() + "/pull/" + number).forEach(git::runInShell);

    assertThat(git.resolveRevision("HEAD")).isEqualTo(commitId);
  }

  private void checkRenameOfBranchThatIsNotCheckedOut() {
    String title = "Don't expand $HOME or `id`";
    git.run("switch", "--create", "fix-logout");
    String commitId = git.commitFile("file", "1", "Fix");
    git.run("switch", "main");

    ProcessResult retry =
        git.runInShell(
            listPrintedCommands(
                    "-o", "review.create", "-o", "review.title=" + title, "origin", "fix-logout")
                .getFirst());

    assertBranch("bangalore/fix-logout", commitId);
    assertThat(retry.stderr()).contains("saved in bangalore and waiting for the link to frankfurt");
    assertThat(getReviewField(retry, "/title")).isEqualTo(title);
    git.run("switch", "--no-guess", "bangalore/fix-logout");
    git.run("pull");
    git.run("commit", "--amend", "--message=Reworded");
    git.run("push", "--force-with-lease");
  }

  private void checkOutdatedLocalBranch() {
    git.run("branch", "feature/x", "main");
    String commitId = git.resolveRevision("HEAD");
    List<String> commands = listPrintedCommands("origin", "HEAD:refs/heads/feature/x");

    assertThat(commands.getFirst())
        .isEqualTo(
            "git branch -m feature/x bangalore/feature/x && git push -u origin bangalore/feature/x -o expect=%.10s",
            commitId);
    assertThat(git.runInShell(commands.getFirst() + " || true").stderr())
        .contains("contradicts -o expect");
    assertThat(git.listRemoteRefs(url)).doesNotContainKey("refs/heads/bangalore/feature/x");
    git.runInShell(commands.getLast());
    assertBranch("bangalore/feature/x", commitId);
    ProcessResult upload = git.runInShell(listPrintedCommands("origin", "HEAD:main").getFirst());
    assertThat(getReviewField(upload, "/head/sha")).isEqualTo(commitId);
  }

  private void checkDetachedHead() {
    String name = ODD_NAME;
    git.run("branch", name, "main");
    git.run("switch", "--detach", "main");
    for (String content : List.of("first", "second")) {
      String commitId = git.commitFile("file", content, content);
      pushAndPaste("origin", "HEAD:refs/heads/" + name);
      assertBranch("bangalore/" + name, commitId);
    }
    assertThat(git.resolveRevision(name)).isEqualTo(rootId);
  }

  private void checkOtherRemotes() {
    String commitId = git.resolveRevision("HEAD");
    git.run("push", replica.remoteUrl(colleague, project), "main:bangalore/taken");
    git.run("remote", "remove", "origin");
    pushAndPaste(url, "HEAD:refs/heads/taken");
    assertBranch("bangalore/taken", rootId);
    assertBranch("bangalore/taken-2", commitId);

    git.run("remote", "add", "secure", replica.node(0).sshRemoteUrl(project));
    assertThat(pushAndPaste("secure", "HEAD:refs/heads/tunnel").stderr()).contains("To ssh://");
    assertBranch("bangalore/tunnel", commitId);

    git.run("remote", "add", "origin", cluster.primary().remoteUrl(user, project));
    git.run("remote", "add", "upstream", url);
    pushAndPaste("upstream", "HEAD:frankfurt/login");
    assertBranch("bangalore/frankfurt/login", commitId);
  }

  private void checkProtectedBranch() {
    ProcessResult retry = pushAndPaste("-o", "review.draft", "upstream", "HEAD^:main");

    assertThat(getReviewField(retry, "/head/sha")).isEqualTo(git.resolveRevision("HEAD^"));
    assertThat(getReviewField(retry, "/draft")).isEqualTo("true");
    assertBranch("main", rootId);
  }

  @CanIgnoreReturnValue
  private ProcessResult pushAndPaste(String... arguments) {
    return git.runInShell(listPrintedCommands(arguments).getLast());
  }

  /** Returns the short command, and the one that assumes no local names. */
  private List<String> listPrintedCommands(String... arguments) {
    ProcessResult refusal = git.tryRun(ObjectArrays.concat("push", arguments));
    assertThat(refusal.stderr()).contains("remote rejected", "frankfurt");
    return Pattern.compile("remote: +(git .*)")
        .matcher(refusal.stderr())
        .results()
        .map(match -> match.group(1).strip())
        .toList();
  }

  private List<String> listPageCommands(String path) {
    return Pattern.compile(">(git [^<]*)</code>")
        .matcher(WebSession.signIn(replica.url(), user.token()).get(path).body())
        .results()
        .map(match -> match.group(1).replace("&#39;", "'").replace("&amp;", "&"))
        .toList();
  }

  private String getReviewField(ProcessResult push, String jsonPointer) {
    int number = PushReport.parseReviewNumbers(push.stderr()).getFirst();
    return replica.api(user).get(project.apiPath("/pulls/" + number)).at(jsonPointer).asText();
  }

  private void assertBranch(String branch, String expectedId) {
    assertThat(git.listRemoteRefs(url)).containsEntry("refs/heads/" + branch, expectedId);
  }
}
