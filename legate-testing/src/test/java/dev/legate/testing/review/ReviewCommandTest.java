package dev.legate.testing.review;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.legate.testing.client.ProcessResult;
import dev.legate.testing.client.PushReport;
import dev.legate.testing.cluster.ClusterClient;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReviewCommandTest {
  private final ReviewFixture fixture;

  ReviewCommandTest(@TempDir Path directory) {
    fixture = new ReviewFixture(directory);
  }

  @Test
  void reviewGoesFromCreationToMergeInsideAClone() {
    fixture.git.run("switch", "--create", "login");
    String head = fixture.git.commitFile("a.txt", "a\n", "Fix login");
    String url =
        runCommand(fixture.asha, "create", "--reviewer", fixture.ben.login())
            .requireSuccess()
            .stdout();
    String number = PushReport.parseReviewNumbers(url).getFirst().toString();
    assertThat(runCommand(fixture.ben, "list", "attention:@me").output()).contains("Fix login");

    fixture.git.run("switch", "main");
    runCommand(fixture.ben, "checkout", number).requireSuccess();
    assertThat(fixture.git.resolveRevision("HEAD")).isEqualTo(head);
    runCommand(
            fixture.ben, "comment", number, "--file", "a.txt", "--line", "1", "-m", "Why\033[2J?")
        .requireSuccess();
    assertThat(runCommand(fixture.asha, "show", number).output())
        .contains("0 of 1 required approvals", "a.txt:1", "Why[2J?");

    ProcessResult refused = runCommand(fixture.asha, "merge", number);
    assertThat(refused.exitCode()).isEqualTo(1);
    assertThat(refused.stderr()).contains("0 of 1 required approvals");
    runCommand(fixture.ben, "approve", number).requireSuccess();
    assertThat(runCommand(fixture.asha, "merge", number, "--method", "rebase").output())
        .contains("Merged review #" + number + " as " + head);
  }

  @Test
  void escapesControlCharactersInJson() {
    int number = fixture.openReview(fixture.replica, "json", "a.txt", "a");
    fixture
        .replica
        .api(fixture.asha)
        .patch(fixture.project.apiPath("/pulls/" + number), Map.of("body", "\u009b2J"));

    assertThat(runCommand(fixture.asha, "show", Integer.toString(number), "--json").stdout())
        .contains("\\u009B2J")
        .doesNotContain("\u009b");
  }

  @Test
  void reportsRefusalOfBranchNameWithControlCharacter() throws IOException {
    // The configuration file keeps the name independent of the locale.
    Files.writeString(
        fixture.git.directory().resolve(".git/config"),
        "[remote \"origin\"]\npush = HEAD:refs/heads/a\u009bb\n",
        StandardOpenOption.APPEND);

    assertThat(fixture.git.tryRun("push", "origin").stderr())
        .doesNotContain("failed to report status")
        .contains("[remote rejected]");
  }

  @Test
  void approvesCurrentRevisionDespiteOlderDraft() {
    int number = fixture.openReview(fixture.replica, "draft", "a.txt", "a\n");
    fixture
        .replica
        .api(fixture.ben)
        .post(
            fixture.formatReviewPath(number, "/draft/comments"),
            Map.of("path", "a.txt", "line", 1, "body", "Rename this"));
    fixture.git.commitFile("b.txt", "b\n", "Add b");
    fixture.push(fixture.replica, "HEAD");

    runCommand(fixture.ben, "approve", Integer.toString(number)).requireSuccess();

    assertThat(fixture.getReview(number, "").findValuesAsText("validity"))
        .containsExactly("current");
  }

  private ProcessResult runCommand(TestUser user, String... arguments) {
    ProcessBuilder process =
        fixture.replica.prepareCli(user, Lists.asList("review", arguments).toArray(String[]::new));
    process.environment().put("no_proxy", "*");
    return ProcessResult.run(
        process.directory(fixture.git.directory().toFile()), ClusterClient.TIMEOUT);
  }
}
