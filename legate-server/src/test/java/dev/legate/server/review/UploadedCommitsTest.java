package dev.legate.server.review;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import dev.legate.server.ScratchRepository;
import java.io.IOException;
import java.nio.file.Path;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The server reads the Change-Id that its hook has added in the installed Git. */
class UploadedCommitsTest {
  private static final String COMMIT =
      "git -c user.name=Asha -c user.email=asha@example.com commit --quiet --allow-empty ";

  @AutoClose private final ScratchRepository repository;

  UploadedCommitsTest(@TempDir Path directory) throws IOException {
    repository = new ScratchRepository(directory);
    repository.runScript(COMMIT + "--message Start", "");
    repository.runScript(
        "mkdir -p .git/hooks && cat > .git/hooks/commit-msg && chmod +x .git/hooks/commit-msg",
        Resources.toString(Resources.getResource(CommitMessageHook.class, "commit-msg"), UTF_8));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Fix login",
        "Fix login\n\n#123",
        "Fix login\n\nText\n#123\n\n#456",
        "Fix login\n\nConflicts:\n\ta.txt\n\tb.txt",
        "Fix login\n\nChange: 12",
        "#123 fix",
        "Fix login\n\n# ------------------------ >8 ------------------------\nText",
        "Fix login\n\nChange-Id: Iquoted\n\nText\n\n#123"
      })
  void readsChangeIdOfTheHookAlsoAfterAnAmendment(String message) throws IOException {
    String changeId = commitAndReadChangeId("--file -", message);

    assertThat(changeId).matches("I\\p{XDigit}{40}");
    assertThat(commitAndReadChangeId("--amend --no-edit", "")).isEqualTo(changeId);
  }

  @Test
  void editedMessageOfOnlyCommentLinesStillAbortsTheCommit() throws IOException {
    assertThat(
            repository.runScript(
                "GIT_EDITOR=true " + COMMIT + "--edit --file - 2>&1 || true", "#123 fix"))
        .contains("empty commit message");
  }

  private String commitAndReadChangeId(String options, String message) throws IOException {
    repository.runScript(COMMIT + options, message);
    ObjectId tipId = repository.repository().resolve("HEAD");
    ObjectId targetId = repository.repository().resolve("HEAD^");
    try (ObjectReader reader = repository.repository().newObjectReader()) {
      return UploadedCommits.readStack(reader, tipId, targetId).getFirst().getChangeId();
    }
  }
}
