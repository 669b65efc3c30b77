package dev.legate.testing.transfer;

import static dev.legate.testing.transfer.ImportFixture.assertFailed;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.testing.client.StockGit;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MirrorTest {
  @TempDir Path directory;

  private ImportFixture fixture;
  private StockGit source;

  @BeforeEach
  void createSource() {
    fixture = new ImportFixture(directory);
    source = fixture.source;
  }

  @Test
  void staysReadOnlyAndEqualUntilItIsFinished() {
    source.run("branch", "old");
    source.run("tag", "v1");
    source.commitFile("README", "second", "Second");
    fixture.assertImportsExactly("--mirror");
    fixture.cluster.awaitConvergence();
    String replicaUrl = fixture.cluster.replica().remoteUrl(fixture.user, fixture.project);
    for (String url : List.of(fixture.url, replicaUrl)) {
      assertThat(source.tryRun("push", url, "HEAD:refs/heads/bangalore/work").stderr())
          .contains("read-only mirror");
    }

    source.run("commit", "--amend", "--message=Rewrite the protected branch");
    source.run("branch", "--delete", "old");
    source.run("tag", "--force", "v1");
    fixture.assertImportsExactly("--mirror");
    source.run("branch", "--move", "main", "trunk");
    fixture.assertImportsExactly("--finish");

    fixture.cluster.awaitConvergence();
    source.run("push", replicaUrl, "HEAD:refs/heads/bangalore/work");
    fixture.runImport("--finish").requireSuccess();
    assertFailed(fixture.runImport("--mirror"), "was finished");
    assertThat(source.listRemoteRefs(replicaUrl)).containsKey("refs/heads/bangalore/work");
  }

  @Test
  void doesNotOverwriteAProjectWithWorkOfItsOwn() {
    fixture.assertImportsExactly();
    source.run("push", fixture.url, "HEAD:refs/heads/work");

    assertFailed(fixture.runImport("--mirror"), "refs/heads/work is not in the source");
    assertFailed(fixture.runImport("--mirror"), "refs/heads/work is not in the source");

    source.run("push", fixture.url, ":refs/heads/work");
    fixture.assertImportsExactly("--mirror");
    assertThat(fixture.api.get(fixture.project.legateApiPath("/mirror")).path("state").asText())
        .isEqualTo("active");
  }
}
