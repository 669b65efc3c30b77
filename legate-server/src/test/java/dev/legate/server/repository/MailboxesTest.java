package dev.legate.server.repository;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.server.ScratchRepository;
import dev.legate.server.ScratchRepository.TestFile;
import dev.legate.server.diff.CommitRange;
import dev.legate.server.diff.DiffService;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Applies mailboxes with {@code git am}, without options. */
class MailboxesTest {
  private static final List<String> PATHS =
      List.of(
          "a", "d/a", "d/with space", "caf\351", "\303\251", "tab\there", "quo\"te\\", "new\nline");
  private static final List<TestFile> FILES =
      List.of(
          new TestFile(""),
          new TestFile("line\n".repeat(20)),
          new TestFile("line\n".repeat(20), 0100755),
          new TestFile("line\n".repeat(20) + "no newline"),
          new TestFile("line\n".repeat(20) + "caf\351 \n"),
          new TestFile("line\r\n".repeat(20)),
          new TestFile("1%\r2%\n"),
          new TestFile("ends with a carriage return\r"),
          new TestFile("-- \nFrom me Mon Sep 17 00:00:00 2001\n"),
          new TestFile("\0" + new Random(1).ints(100).boxed().toList()),
          new TestFile("target", 0120000));

  @AutoClose private final ScratchRepository repository;
  private final ObjectId root;

  MailboxesTest(@TempDir Path directory) throws IOException {
    repository = new ScratchRepository(directory);
    root = repository.insertCommit(Map.of("a", new TestFile("start\n")));
  }

  @Test
  void restoresEveryTreeOfARandomHistory() throws IOException {
    Random random = new Random(1);
    List<ObjectId> commits = new ArrayList<>(List.of(root));
    for (int index = 0; index < 150; index++) {
      Map<String, TestFile> files = new HashMap<>();
      random
          .ints(5, 0, PATHS.size())
          .forEach(path -> files.put(PATHS.get(path), FILES.get(random.nextInt(FILES.size()))));
      commits.add(repository.insertCommit(files, commits.getLast()));
    }

    assertThat(applyAndLog(commits.subList(1, commits.size()), "%T"))
        .isEqualTo(formatLog(commits.getLast().name(), "%T"));
  }

  @Test
  void restoresLargeTextsAndSubmodulesAndSkipsEmptyCommits() throws IOException {
    Map<String, TestFile> files =
        Map.of(
            "a/large", new TestFile("x\n".repeat(DiffService.MAX_FILE_BYTES)),
            "module", new TestFile("commit", 0160000));
    ObjectId commit = repository.insertCommit(files, root);

    assertThat(applyAndLog(List.of(commit, repository.insertCommit(files, commit)), "%T"))
        .isEqualTo(formatLog(commit.name(), "%T"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"Asha", "Müller, Jörg", "Rao (QA), \"A\" R", "=?UTF-8?q?x?= y"})
  void keepsAuthorDateAndMessage(String text) throws IOException {
    ObjectId commit = insertCommit(text, text + "\n\n    " + text + "\n\nFrom here on\n");

    assertThat(applyAndLog(List.of(commit), "%an %ae %ad %B"))
        .isEqualTo(formatLog(commit.name(), "%an %ae %ad %B"));
  }

  @Test
  void neitherAppliesNorDropsADiffInTheMessage() throws IOException {
    ObjectId commit =
        insertCommit(
            "Asha",
            """
            Subject

            From: Eve <eve@example.com>
            ---
            diff --git a/b b/b
            new file mode 100644
            --- /dev/null
            +++ b/b
            @@ -0,0 +1 @@
            +quoted
            """);

    assertThat(applyAndLog(List.of(commit), "%T %an"))
        .isEqualTo(formatLog(commit.name(), "%T %an"));
    assertThat(formatLog("HEAD", "%B")).contains("From: Eve", "+quoted");
  }

  private ObjectId insertCommit(String authorName, String message) throws IOException {
    String commit =
        "tree %s\nparent %s\nauthor %s <a@example.com> 1600000000 +0530\ncommitter C <c@example.com> 1600000000 +0000\n\n%s"
            .formatted(
                repository.insertTree(Map.of("a", new TestFile("new\n"))).name(),
                root.name(),
                authorName,
                message);
    return repository.inserter().insert(Constants.OBJ_COMMIT, commit.getBytes(UTF_8));
  }

  private String applyAndLog(List<ObjectId> commits, String format) throws IOException {
    ByteArrayOutputStream mailbox = new ByteArrayOutputStream();
    Mailboxes.writeCommits(
        repository.reader(), commits, new CommitRange(root, commits.getLast()), mailbox);
    repository.runScript(
        "git checkout " + root.name() + " && git am", mailbox.toString(ISO_8859_1));
    return formatLog("HEAD", format);
  }

  private String formatLog(String revision, String format) throws IOException {
    return repository.runScript("git log --format='" + format + "' " + revision, "");
  }
}
