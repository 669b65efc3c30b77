package dev.legate.testing.transfer;

import static dev.legate.testing.transfer.ImportFixture.assertFailed;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.testing.client.ProcessResult;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ImportThroughCutTest {
  private final TestCluster cluster = TestCluster.shared();
  private final TestUser user = cluster.createUser("importer");

  @TempDir Path directory;

  @Test
  void failsUntilEverySiteHasSkippedTheReviewNumbers() throws IOException {
    Files.createDirectory(directory.resolve("sources"));
    StockGit source = StockGit.init(directory.resolve("sources/numbers"), "unused");
    source.commitFile("README", "text", "Start");
    source.run("update-ref", "refs/pull/7/head", "HEAD");
    runImport().requireSuccess();
    cluster.awaitConvergence();
    cluster.cutLinkAndAwaitDetection();
    try {
      assertThat(runImport().requireSuccess().stderr()).contains("numbered above 7");
      source.run("update-ref", "refs/pull/500/head", "HEAD");

      assertThat(runImport().output())
          .contains("1 failed", "not confirmed by bangalore")
          .doesNotContain("numbered above 500");
    } finally {
      cluster.healLink();
      cluster.awaitConvergence();
    }

    assertThat(runImport().requireSuccess().stderr()).contains("numbered above 500");
  }

  @Test
  void failsWhileABranchWouldBeProvisional() {
    ImportFixture fixture = new ImportFixture(directory);
    fixture.assertImportsExactly();
    cluster.awaitConvergence();
    fixture.source.run("branch", "topic");
    String[] arguments = {
      "project",
      "import",
      "--owner=" + fixture.user.login(),
      "--work-dir=" + directory.resolve("work"),
      fixture.source.directory().toString()
    };
    cluster.cutLinkAndAwaitDetection();

    assertFailed(cluster.replica().runCli(fixture.user, arguments), "refs/heads/topic");
    fixture.source.run("push", cluster.replica().remoteUrl(fixture.user, fixture.project), "topic");
    assertFailed(cluster.replica().runCli(fixture.user, arguments), "stored as", "bangalore/topic");
  }

  private ProcessResult runImport() {
    return cluster
        .primary()
        .runCli(
            user,
            "project",
            "import",
            "--owner=" + user.login(),
            "--last-number=0",
            "--work-dir=" + directory.resolve("work"),
            directory.resolve("sources").toString());
  }
}
