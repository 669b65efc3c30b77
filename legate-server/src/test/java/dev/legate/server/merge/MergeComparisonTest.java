package dev.legate.server.merge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.server.ScratchRepository;
import dev.legate.server.ScratchRepository.TestFile;
import dev.legate.server.merge.threeway.DiffVariant;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Requires the tree of {@code git merge-tree}, or a conflict exactly where it reports one, on
 * seeded random histories. The installed Git must be 2.38 or later. A failure keeps the repository.
 *
 * <p>Git 2.54 changed its diff. The variant of the installed version must give Git's result, and
 * the server may refuse that result only if the other variant gives another.
 */
class MergeComparisonTest {
  private static final int MERGE_COUNT = Integer.getInteger("legate.randomMergeCount", 600);

  private static final String CONFLICT = "conflict";

  /** Git fails an assertion on a few inputs, which therefore have no expected result. */
  private static final String ABORTED = "aborted";

  /** After some rename collisions, Git reports a conflict and still exits with 0. */
  private static final String MERGE_SCRIPT =
      """
      ulimit -c 0
      while read -r ours theirs; do
        output=$(git merge-tree --write-tree --messages "$ours" "$theirs")
        case $?:$output in
          1:* | 0:*CONFLICT*rename*) echo conflict ;;
          0:*) printf '%.40s\\n' "$output" ;;
          134:*) echo aborted ;;
          *) exit 1 ;;
        esac
      done
      """;

  private record Heads(ObjectId ours, ObjectId theirs) {
    String formatLine() {
      return ours.name() + " " + theirs.name() + "\n";
    }
  }

  private interface HistoryGenerator {
    Heads insertHistory(RandomChanges changes) throws IOException;
  }

  private final Path directory;
  @AutoClose private final ScratchRepository repository;

  MergeComparisonTest(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws IOException {
    this.directory = directory;
    repository = new ScratchRepository(directory);
    repository.writeWorkingFile(".gitattributes", RandomChanges.ATTRIBUTES);
  }

  @Test
  void mergesTextsWithRepeatedLines() throws IOException {
    compareMerges(changes -> insertBranches(changes.createTextFile(), changes::changeLines));
  }

  @Test
  void mergesRenamesCopiesModesAndTypeChanges() throws IOException {
    compareMerges(changes -> insertBranches(changes.createTree(), changes::changeTree));
  }

  @Test
  void mergesTextsWithSeveralMergeBases() throws IOException {
    compareMerges(
        changes -> insertCrissCross(changes, changes.createTextFile(), changes::changeLines));
  }

  @Test
  void mergesTreesWithSeveralMergeBases() throws IOException {
    compareMerges(changes -> insertCrissCross(changes, changes.createTree(), changes::changeTree));
  }

  private Heads insertBranches(
      Map<String, TestFile> files, UnaryOperator<Map<String, TestFile>> change) throws IOException {
    ObjectId base = insertCommit(files);
    return new Heads(
        insertCommit(change.apply(files), base), insertCommit(change.apply(files), base));
  }

  /**
   * Each commit of a level merges all of the previous level, and edits the files of one of them.
   */
  private Heads insertCrissCross(
      RandomChanges changes,
      Map<String, TestFile> rootFiles,
      UnaryOperator<Map<String, TestFile>> change)
      throws IOException {
    List<Integer> widths =
        changes.selectOne(List.of(List.of(2, 2), List.of(3, 2), List.of(2, 2, 2)));
    ObjectId[] parents = {insertCommit(rootFiles)};
    Map<String, TestFile> files = rootFiles;
    for (int width : widths) {
      ObjectId[] level = new ObjectId[width];
      List<Map<String, TestFile>> versions = new ArrayList<>();
      for (int index = 0; index < width; index++) {
        versions.add(change.apply(files));
        level[index] = insertCommit(versions.getLast(), parents);
      }
      parents = level;
      files = changes.selectOne(versions);
    }
    return new Heads(parents[0], parents[1]);
  }

  private ObjectId insertCommit(Map<String, TestFile> files, ObjectId... parents)
      throws IOException {
    Map<String, TestFile> allFiles = new HashMap<>(files);
    allFiles.put(".gitattributes", new TestFile(RandomChanges.ATTRIBUTES));
    return repository.insertCommit(allFiles, parents);
  }

  private void compareMerges(HistoryGenerator generator) throws IOException {
    List<Heads> merges = new ArrayList<>();
    for (int seed = 0; seed < MERGE_COUNT; seed++) {
      merges.add(generator.insertHistory(new RandomChanges(seed)));
    }
    String input = merges.stream().map(Heads::formatLine).collect(Collectors.joining());
    List<String> expectedResults = repository.runScript(MERGE_SCRIPT, input).lines().toList();
    boolean refinesShiftedEdits = hasRefiningGit();
    List<String> differences = new ArrayList<>();
    for (int seed = 0; seed < MERGE_COUNT; seed++) {
      String expected = expectedResults.get(seed);
      Heads heads = merges.get(seed);
      String actual = mergeHeads(heads, Optional.of(new DiffVariant(refinesShiftedEdits)));
      String other = mergeHeads(heads, Optional.of(new DiffVariant(!refinesShiftedEdits)));
      assertThat(mergeHeads(heads, Optional.empty()))
          .as("the server's result for seed=%d", seed)
          .startsWith(actual.equals(other) ? actual : CONFLICT);
      if (!expected.equals(ABORTED) && !actual.startsWith(expected)) {
        differences.add(
            "seed=%d expected=%s actual=%s heads=%s"
                .formatted(seed, expected, actual, merges.get(seed).formatLine()));
      }
    }
    assertThat(differences).as("differences in %s", directory).isEmpty();
    assertThat(expectedResults)
        .filteredOn(ObjectId::isId)
        .hasSizeBetween(MERGE_COUNT / 4, MERGE_COUNT * 9 / 10);
  }

  private boolean hasRefiningGit() throws IOException {
    String version =
        repository.runScript("git version | grep -Eo '[0-9]+[.][0-9]+' | head -n 1", "");
    return Runtime.Version.parse(version.strip() + ".1").compareTo(Runtime.Version.parse("2.54"))
        > 0;
  }

  private String mergeHeads(Heads heads, Optional<DiffVariant> variant) throws IOException {
    TreeMerger merger = new TreeMerger(repository.reader(), repository.inserter());
    try {
      return variant.isEmpty()
          ? merger.mergeCommits(heads.ours(), heads.theirs()).name()
          : merger.mergeCommits(heads.ours(), heads.theirs(), variant.get()).name();
    } catch (MergeConflictException e) {
      return CONFLICT + ": " + e.getMessage();
    }
  }
}
