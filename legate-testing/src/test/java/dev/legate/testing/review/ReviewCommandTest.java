package dev.legate.testing.review;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.legate.testing.client.ProcessResult;
import dev.legate.testing.client.PushReport;
import dev.legate.testing.cluster.ClusterClient;
import dev.legate.testing.cluster.TestUser;
import java.nio.file.Path;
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

  private ProcessResult runCommand(TestUser user, String... arguments) {
    ProcessBuilder process =
        fixture.replica.prepareCli(user, Lists.asList("review", arguments).toArray(String[]::new));
    process.environment().put("no_proxy", "*");
    return ProcessResult.run(
        process.directory(fixture.git.directory().toFile()), ClusterClient.TIMEOUT);
  }
}
