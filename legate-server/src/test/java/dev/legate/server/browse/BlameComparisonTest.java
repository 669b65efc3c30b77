package dev.legate.server.browse;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.server.ScratchRepository;
import dev.legate.server.ScratchRepository.TestFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares blame with the installed Git's on files with many equal lines. */
class BlameComparisonTest {
  private static final List<String> LINES =
      List.of(
          "",
          "",
          " ",
          "}",
          "  }",
          "\t}",
          "  @Test",
          "    return;",
          "f# {",
          "  if (#) {",
          "    g#;");

  @ParameterizedTest
  @CsvSource({"60, 3", "30, 30", "6, 600"})
  void agreesWithGit(int historyCount, int editsPerCommit, @TempDir Path directory)
      throws IOException {
    try (ScratchRepository repository = new ScratchRepository(directory)) {
      for (int seed = 0; seed < historyCount; seed++) {
        SplittableRandom random = new SplittableRandom(seed);
        List<String> lines = new ArrayList<>();
        ObjectId commitId = repository.insertCommit(Map.of());
        for (int commitIndex = 0; commitIndex < 8; commitIndex++) {
          for (int editIndex = 0; editIndex < editsPerCommit; editIndex++) {
            editLines(lines, random);
          }
          String text = String.join("\n", lines) + (random.nextInt(5) == 0 ? "" : "\n");
          commitId = repository.insertCommit(Map.of("file", new TestFile(text)), commitId);
        }
        assertSameAsGit(repository, commitId, "seed " + seed);
      }
    }
  }

  @Test
  void agreesWithGitOnMovedLine(@TempDir Path directory) throws IOException {
    try (ScratchRepository repository = new ScratchRepository(directory)) {
      assertSameAsGit(repository, insertMovedLine(repository, 32_000), "after 32000 lines");
    }
  }

  /** Either the line or the three braces have moved. Git blames the line. */
  @Test
  void blamesOneSideOfAMoveInLargeFile(@TempDir Path directory) throws IOException {
    try (ScratchRepository repository = new ScratchRepository(directory)) {
      ObjectId commitId = insertMovedLine(repository, 33_000);
      repository.inserter().flush();

      assertThat(new BrowseService().blameFile(repository.repository(), commitId, "file"))
          .filteredOn(range -> range.commit().id().equals(commitId))
          .map(range -> List.of(range.startIndex(), range.endIndex()))
          .singleElement()
          .isIn(List.of(33_000, 33_003), List.of(33_003, 33_004));
    }
  }

  private static ObjectId insertMovedLine(ScratchRepository repository, int prefixLineCount)
      throws IOException {
    String prefix = "line\n".repeat(prefixLineCount);
    ObjectId commitId = repository.insertCommit(Map.of());
    for (String suffix : List.of("a\n}\n}\n}\n", "}\n}\n}\na\n")) {
      commitId = repository.insertCommit(Map.of("file", new TestFile(prefix + suffix)), commitId);
    }
    return commitId;
  }

  private static void assertSameAsGit(
      ScratchRepository repository, ObjectId commitId, String description) throws IOException {
    String expected =
        repository.runScript("git blame -ls " + commitId.name() + " -- file | cut -c-40", "");

    assertThat(new BrowseService().blameFile(repository.repository(), commitId, "file"))
        .as(description)
        .flatMap(range ->
            Collections.nCopies(range.endIndex() - range.startIndex(), range.commit().id().name()))
        .isEqualTo(expected.lines().toList());
  }

  /** Deletes, repeats or inserts a few lines. */
  private static void editLines(List<String> lines, SplittableRandom random) {
    int start = random.nextInt(lines.size() + 1);
    int lineCount = 1 + random.nextInt(8);
    List<String> range = lines.subList(start, Math.min(lines.size(), start + lineCount));
    switch (random.nextInt(4)) {
      case 0 -> range.clear();
      case 1 -> range.addAll(List.copyOf(range));
      default ->
          range.addAll(
              random
                  .ints(lineCount, 0, LINES.size())
                  .mapToObj(index ->
                      LINES.get(index).replace("#", Integer.toString(random.nextInt(1000))))
                  .toList());
    }
  }
}
