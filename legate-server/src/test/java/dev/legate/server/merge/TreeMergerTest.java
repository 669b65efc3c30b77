package dev.legate.server.merge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import dev.legate.server.ScratchRepository;
import dev.legate.server.ScratchRepository.TestFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Readable examples, and the limits. {@link MergeComparisonTest} has the variety. */
class TreeMergerTest {
  private static final String TEXT = joinLines(40, index -> "statement <" + index + ">");

  @AutoClose private final ScratchRepository repository;

  TreeMergerTest(@TempDir Path directory) throws IOException {
    repository = new ScratchRepository(directory);
  }

  @Test
  void editFollowsTheFileOfTheSameNameRatherThanACloserCopy() throws Exception {
    String moved = TEXT.replace("<1>", "<moved>").replace("<2>", "<moved too>");
    String copy = TEXT.replace("<1>", "<copied>");

    ObjectId merged =
        mergeFiles(
            Map.of("old/Service.java", TEXT),
            Map.of("new/Service.java", moved, "old/ServiceV2.java", copy),
            Map.of("old/Service.java", TEXT.replace("<30>", "<fix>")));

    assertFiles(
        merged,
        Map.of("new/Service.java", moved.replace("<30>", "<fix>"), "old/ServiceV2.java", copy));
  }

  @Test
  void editOfADeletedFileDoesNotFollowAnIdenticalMovedOne() {
    assertThatThrownBy(() ->
            mergeFiles(
                Map.of("config/dev.yml", TEXT, "other/prod.yml", TEXT),
                Map.of("config/prod.yml", TEXT),
                Map.of("config/dev.yml", TEXT + "debug\n", "other/prod.yml", TEXT)))
        .hasMessage("the review conflicts with its target in config/dev.yml");
  }

  @Test
  void newFileInAMovedDirectoryConflicts() {
    assertThatThrownBy(() ->
            mergeFiles(
                Map.of("old/a", TEXT), Map.of("new/a", TEXT), Map.of("old/a", TEXT, "old/b", "b")))
        .hasMessage("the review conflicts with its target in old/b");
  }

  @Test
  void fileWithUnsetMergeAttributeConflicts() {
    assertThatThrownBy(() -> mergeTexts("-merge", TEXT, "first\n" + TEXT, TEXT + "last\n"))
        .hasMessage("the review conflicts with its target in file");
  }

  @Test
  void fileWithACustomDriverConflicts() {
    assertThatThrownBy(() -> mergeTexts("merge=ours", TEXT, "first\n" + TEXT, TEXT + "last\n"))
        .hasMessage("the review conflicts with its target in file");
  }

  @Test
  void fileWithACustomDriverTakesTheChangeOfOneSide() throws Exception {
    assertFiles(mergeTexts("merge=ours", TEXT, TEXT, "b\n"), createFiles("merge=ours", "b\n"));
  }

  @Test
  void unionKeepsTheLinesOfBothSides() throws Exception {
    assertFiles(
        mergeTexts("merge=union", "a\n", "a\nours\n", "a\ntheirs\n"),
        createFiles("merge=union", "a\nours\ntheirs\n"));
  }

  @Test
  void mergesALongGeneratedFileWithEvenlySpacedEdits() throws Exception {
    String base = joinLines(40_000, index -> index + " <" + index % 20 + ">");

    assertFiles(
        mergeTexts("", base, base.replace("<3>", "ours"), base.replace("<13>", "theirs")),
        createFiles("", base.replace("<3>", "ours").replace("<13>", "theirs")));
  }

  @Test
  void followsOneOfThousandsOfEditedAndRenamedFiles() throws Exception {
    Map<String, String> theirs = createManyFiles(3000, "old");
    theirs.merge("old/old7", "fix\n", String::concat);
    Map<String, String> expected = createManyFiles(3000, "new");
    expected.merge("new/new7", "fix\n", String::concat);

    assertFiles(
        mergeFiles(createManyFiles(3000, "old"), createManyFiles(3000, "new"), theirs), expected);
  }

  @Test
  void refusesToSkipRenameDetection() {
    assertThatThrownBy(
            () -> mergeFiles(createManyFiles(7001, "old"), createManyFiles(7001, "new"), Map.of()))
        .hasMessageContaining("7001 deleted and 7001 added files may be renames");
  }

  @Test
  void refusesToApproximateADiff() {
    String base = "a\n".repeat(600) + "b\n".repeat(600);

    assertThatThrownBy(
            () -> mergeTexts("", base, "b\n".repeat(600) + "a\n".repeat(600), base + "c\n"))
        .hasMessageContaining("file: a passage of repeated lines has more than 512 edits");
  }

  private ObjectId mergeTexts(String attributes, String base, String ours, String theirs)
      throws Exception {
    return mergeFiles(
        createFiles(attributes, base),
        createFiles(attributes, ours),
        createFiles(attributes, theirs));
  }

  private ObjectId mergeFiles(
      Map<String, String> base, Map<String, String> ours, Map<String, String> theirs)
      throws Exception {
    ObjectId baseId = repository.insertCommit(toFiles(base));
    return new TreeMerger(repository.reader(), repository.inserter())
        .mergeCommits(
            repository.insertCommit(toFiles(ours), baseId),
            repository.insertCommit(toFiles(theirs), baseId));
  }

  private void assertFiles(ObjectId treeId, Map<String, String> expected) throws IOException {
    assertThat(treeId).isEqualTo(repository.insertTree(toFiles(expected)));
  }

  private static Map<String, TestFile> toFiles(Map<String, String> contents) {
    return Maps.transformValues(contents, TestFile::new);
  }

  private static Map<String, String> createFiles(String attributes, String content) {
    return Map.of(".gitattributes", "file " + attributes, "file", content);
  }

  private static Map<String, String> createManyFiles(int count, String name) {
    return IntStream.range(0, count)
        .boxed()
        .collect(
            Collectors.toMap(
                number -> name + "/" + name + number,
                number -> name + "\n" + joinLines(5, index -> number + " line " + index)));
  }

  private static String joinLines(int count, IntFunction<String> line) {
    return IntStream.range(0, count).mapToObj(line).collect(Collectors.joining("\n", "", "\n"));
  }
}
