package dev.legate.server.diff;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.legate.server.diff.DiffLine.Kind;
import dev.legate.server.diff.DiffLine.Span;
import dev.legate.server.diff.DiffLine.Terminator;
import dev.legate.server.diff.FileDiff.Content;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.eclipse.jgit.diff.DiffEntry.ChangeType;
import org.eclipse.jgit.errors.MissingObjectException;
import org.eclipse.jgit.lib.ObjectReader;
import org.junit.jupiter.api.Test;

class DiffServiceTest {
  private static final int SUBSET_LINE_COUNT = 30;
  private static final String TEXT =
      IntStream.rangeClosed(1, 40).mapToObj("line %d;\n"::formatted).collect(joining());

  private final MemoryRepository repository = new MemoryRepository();
  private final ObjectReader reader = repository.newObjectReader();
  private final DiffService diffs = new DiffService();

  @Test
  void classifiesChangedFiles() throws IOException {
    CommitRange range =
        createRange(
            Map.of("old.txt", TEXT, "deleted", "x\n", "logo.png", "\0a"),
            Map.of(
                "ಕನ್ನಡ.txt",
                TEXT + "end\n",
                "logo.png",
                "\0b",
                "large",
                "y".repeat(DiffService.MAX_FILE_BYTES + 1)));

    assertThat(diffs.diffCommits(reader, range).files())
        .extracting(
            FileDiff::path, file -> file.change().type(), FileDiff::content, FileDiff::additions)
        .containsExactly(
            tuple("deleted", ChangeType.DELETE, Content.TEXT, 0),
            tuple("large", ChangeType.ADD, Content.TOO_LARGE, 0),
            tuple("logo.png", ChangeType.MODIFY, Content.BINARY, 0),
            tuple("ಕನ್ನಡ.txt", ChangeType.RENAME, Content.TEXT, 1));
  }

  @Test
  void marksChangedWordsAndSeparatesTerminators() throws IOException {
    TextDiff text = diffText("int retryCount = 3;\r\n", "int retryCount = 50;");

    assertThat(text.readRows(0, 2))
        .extracting(DiffLine::text, DiffLine::terminator, DiffLine::changedSpans)
        .containsExactly(
            tuple("int retryCount = 3;", Terminator.CRLF, List.of(new Span(17, 18))),
            tuple("int retryCount = 50;", Terminator.NONE, List.of(new Span(17, 19))));
  }

  @Test
  void addsHunkAroundExtraRow() throws IOException {
    TextDiff text = diffText(TEXT, TEXT.replace("line 2;", "changed"));

    assertThat(text.computeHunks(100, List.of(text.findNewRow(30))))
        .containsExactly(new Hunk(0, 6), new Hunk(27, 34));
    assertThat(text.hasAuthoredEdit(6, 27)).isFalse();
  }

  @Test
  void reportsEditsPastRowLimit() throws IOException {
    TextDiff text = diffText("", TEXT);

    assertThat(text.computeHunks(10, List.of())).containsExactly(new Hunk(0, 13));
    assertThat(text.hasAuthoredEdit(13, 40)).isTrue();
  }

  @Property(tries = 200)
  void rowsReproduceBothFiles(
      @ForAll @Size(max = 30) List<@IntRange(max = 5) Integer> oldLines,
      @ForAll @Size(max = 30) List<@IntRange(max = 5) Integer> newLines)
      throws IOException {
    String oldText = oldLines.stream().map(line -> line + "\n").collect(joining());
    String newText = newLines.stream().map(line -> line + "\n").collect(joining()) + "end\n";
    TextDiff text = diffText(oldText, newText);
    List<DiffLine> rows = text.readRows(0, text.rowCount());

    assertThat(joinRowsExcept(rows, Kind.ADDED)).isEqualTo(oldText);
    assertThat(joinRowsExcept(rows, Kind.DELETED)).isEqualTo(newText);
    for (int row = 0; row < rows.size(); row++) {
      DiffLine line = rows.get(row);
      assertThat(text.readRows(row, row + 1)).containsExactly(line);
      if (line.oldNumber() > 0) {
        assertThat(text.findOldRow(line.oldNumber())).isEqualTo(row);
      }
      if (line.newNumber() > 0) {
        assertThat(text.findNewRow(line.newNumber())).isEqualTo(row);
      }
    }
  }

  @Test
  void findsEvenlySpacedEditsInLongFile() throws IOException {
    String oldText = IntStream.range(0, 90_000).mapToObj(line -> line + "\n").collect(joining());
    String newText =
        IntStream.range(0, 90_000)
            .mapToObj(line -> line + (line % 3 == 0 ? "x\n" : "\n"))
            .collect(joining());

    TreeDiff diff =
        diffs.diffCommits(reader, createRange(Map.of("a", oldText), Map.of("a", newText)));

    assertThat(diff)
        .extracting(TreeDiff::additions, TreeDiff::deletions)
        .containsExactly(30_000, 30_000);
  }

  @Property(tries = 20)
  void rowsReproduceBothLongFiles(
      @ForAll Random random, @ForAll @IntRange(min = 1, max = 20_000) int distinctLineCount)
      throws IOException {
    String oldText =
        random.ints(6000, 0, distinctLineCount).mapToObj(line -> line + "\n").collect(joining());
    String newText =
        oldText.lines().map(line -> (line + "\n").repeat(random.nextInt(3))).collect(joining())
            + "end\n";
    TextDiff text = diffText(oldText, newText);
    List<DiffLine> rows = text.readRows(0, text.rowCount());

    assertThat(joinRowsExcept(rows, Kind.ADDED)).isEqualTo(oldText);
    assertThat(joinRowsExcept(rows, Kind.DELETED)).isEqualTo(newText);
  }

  @Test
  void showsNothingBetweenRevisionsOfTrivialRebase() throws IOException {
    String upstream = "header\n" + TEXT.replace("line 35;", "upstream");
    CommitRange first =
        createRange(Map.of("a", TEXT), Map.of("a", TEXT.replace("line 9;", "x\ny")));
    CommitRange second =
        createRange(
            Map.of("a", upstream, "b", "new\n"),
            Map.of("a", upstream.replace("line 9;", "x\ny"), "b", "new\n"));

    assertThat(diffs.diffRevisions(reader, first, second).files()).isEmpty();
  }

  @Test
  void showsOnlyAuthoredEditsBetweenRebasedRevisions() throws IOException {
    String upstream = "header\n" + TEXT.replace("line 35;", "upstream");
    CommitRange first =
        createRange(Map.of("a", TEXT), Map.of("a", TEXT.replace("line 9;", "first")));
    CommitRange second =
        createRange(Map.of("a", upstream), Map.of("a", upstream.replace("line 9;", "second")));

    assertThat(listChangedLines(first, second)).containsExactly("first", "second");
  }

  @Test
  void showsConflictResolutionBetweenRevisions() throws IOException {
    CommitRange first =
        createRange(Map.of("a", TEXT), Map.of("a", TEXT.replace("line 9;", "ours")));
    CommitRange second =
        createRange(
            Map.of("a", TEXT.replace("line 9;", "theirs")),
            Map.of("a", TEXT.replace("line 9;", "both")));

    assertThat(listChangedLines(first, second)).containsExactly("ours", "both", "theirs", "both");
  }

  @Test
  void showsFixOfTheTargetThatRebasedRevisionReverts() throws IOException {
    Map<String, String> head = Map.of("a", TEXT.replace("line 9;", "ours"));
    String upstream = TEXT.replace("line 9;", "theirs").replace("line 35;", "fix");

    assertThat(
            listChangedLines(
                createRange(Map.of("a", TEXT), head), createRange(Map.of("a", upstream), head)))
        .containsExactly("theirs", "ours", "fix", "line 35;");
  }

  @Test
  void showsEveryKindOfTargetChangeThatRebasedRevisionReverts() throws IOException {
    Map<String, String> base = Map.of("a", TEXT, "binary", "\0old");
    Map<String, String> head = Map.of("a", TEXT, "binary", "\0old", "own", "own\n");
    for (Map<String, String> upstream :
        List.of(
            Map.of("a", TEXT, "binary", "\0new"),
            Map.of("a", TEXT, "binary", "\0old", "added", "fix\n"),
            Map.of("a", TEXT, "binary", "\0old", "empty", ""),
            Map.of("a", TEXT.replace("line 9;\n", ""), "binary", "\0old"),
            Map.of("renamed", TEXT, "binary", "\0old"),
            Map.of("binary", "\0old"))) {
      CommitRange second = createRange(upstream, head);

      assertThat(diffs.diffRevisions(reader, createRange(base, head), second).files())
          .as("target=%s", upstream.keySet())
          .containsExactly(
              diffs
                  .diffCommits(reader, createRange(upstream, base))
                  .files()
                  .getFirst()
                  .markAgainstBase());
    }
  }

  @Test
  void omitsFileThatOnlyTheTargetRenamed() throws IOException {
    String edited = TEXT.replace("line 9;", "ours");
    CommitRange first = createRange(Map.of("a", TEXT), Map.of("a", edited));
    CommitRange second = createRange(Map.of("b", TEXT), Map.of("b", edited));

    assertThat(diffs.diffRevisions(reader, first, second).files()).isEmpty();
  }

  /** Each version sets three distant lines, so the expected edits follow from the values. */
  @Property(seed = "1", tries = 200)
  void showsEveryEditThatTheOldRevisionDidNotMake(@ForAll Random random) throws IOException {
    List<List<String>> versions =
        Stream.generate(
                () -> Stream.of(5, 15, 25).map(line -> line + "=" + random.nextInt(3)).toList())
            .limit(4)
            .toList();
    List<Map<String, String>> trees =
        versions.stream()
            .map(lines ->
                Map.of(
                    "a",
                    TEXT.replace("line 5;", lines.get(0))
                        .replace("line 15;", lines.get(1))
                        .replace("line 25;", lines.get(2))))
            .toList();
    for (int index = 0; index < 3; index++) {
      List<String> oldEdit = List.of(versions.get(0).get(index), versions.get(1).get(index));
      List<String> newEdit = List.of(versions.get(2).get(index), versions.get(3).get(index));
      if (!newEdit.equals(oldEdit) && !newEdit.getFirst().equals(newEdit.getLast())) {
        assertThat(
                listChangedLines(
                    createRange(trees.get(0), trees.get(1)),
                    createRange(trees.get(2), trees.get(3))))
            .contains(newEdit.getLast());
      }
    }
  }

  @Test
  void separatesAuthoredEditFromAdjacentEditOfTheTarget() throws IOException {
    String upstream = "import sys\n" + TEXT;
    CommitRange first = createRange(Map.of("a", TEXT), Map.of("a", TEXT + "check\nlog\n"));
    CommitRange second =
        createRange(
            Map.of("a", upstream), Map.of("a", "import sys\nimport time\n" + TEXT + "log\n"));

    assertThat(listAuthoredLines(diffs.diffRevisions(reader, first, second).files()))
        .containsExactly("+import time", "-check");
  }

  /** Each version is a subset of the same unique lines, so membership gives the expected edits. */
  @Property(seed = "1", tries = 1000)
  void showsEveryDifferenceBetweenRevisionsThatTheTargetDidNotMake(@ForAll Random random)
      throws IOException {
    BitSet oldBase = flipBits(new BitSet(), 0.7, random);
    BitSet oldHead = flipBits(oldBase, 0.1, random);
    BitSet newBase = flipBits(oldBase, 0.1, random);
    BitSet rebased = (BitSet) oldHead.clone();
    rebased.xor(oldBase);
    rebased.xor(newBase);
    BitSet newHead = flipBits(rebased, 0.05, random);
    List<FileDiff> files =
        diffs
            .diffRevisions(
                reader,
                createRange(toTree(oldBase), toTree(oldHead)),
                createRange(toTree(newBase), toTree(newHead)))
            .files();

    List<String> shownLines = listAuthoredLines(files);
    for (int line = 0; line < SUBSET_LINE_COUNT; line++) {
      BitSet reference = oldBase.get(line) == newBase.get(line) ? oldHead : newBase;
      if (newHead.get(line) != reference.get(line)) {
        assertThat(shownLines).contains((newHead.get(line) ? "+" : "-") + line);
      }
    }
    for (FileDiff file : files) {
      TextDiff text = diffs.readText(reader, file);
      List<DiffLine> rows = text.readRows(0, text.rowCount());
      assertThat(joinRowsExcept(rows, Kind.DELETED)).isEqualTo(toTree(newHead).get("a"));
      assertThat(joinRowsExcept(rows, Kind.ADDED))
          .isEqualTo(toTree(file.againstBase() ? newBase : oldHead).get("a"));
    }
  }

  @Test
  void showsLineThatRevisionWithoutBaseRemoved() throws IOException {
    CommitRange first = createRange(Map.of("a", TEXT), Map.of("a", TEXT + "check\n"));
    CommitRange second = new CommitRange(null, repository.createCommit(Map.of("a", TEXT)));

    assertThat(listAuthoredLines(diffs.diffRevisions(reader, first, second).files()))
        .contains("-check", "+line 1;");
  }

  @Test
  void showsEditThatRebasedRevisionDropped() throws IOException {
    CommitRange first = createRange(Map.of("a", TEXT), Map.of("a", TEXT + "check\n"));
    CommitRange second = createRange(Map.of("a", TEXT, "b", "1\n"), Map.of("a", TEXT, "b", "1\n"));

    assertThat(listChangedLines(first, second)).containsExactly("check");
  }

  @Test
  void withholdsCachedDiffFromOtherRepository() throws IOException {
    CommitRange range = createRange(Map.of(), Map.of("secret", "value\n"));
    assertThat(diffs.diffCommits(reader, range).files()).hasSize(1);

    assertThatThrownBy(() -> diffs.diffCommits(new MemoryRepository().newObjectReader(), range))
        .isInstanceOf(MissingObjectException.class);
  }

  private List<String> listChangedLines(CommitRange first, CommitRange second) throws IOException {
    List<FileDiff> files = diffs.diffRevisions(reader, first, second).files();
    assertThat(files.stream().map(FileDiff::path).distinct()).hasSize(1);
    return listVisibleChanges(files).stream().map(DiffLine::text).toList();
  }

  private List<String> listAuthoredLines(List<FileDiff> files) throws IOException {
    return listVisibleChanges(files).stream()
        .filter(line -> !line.fromRebase())
        .map(line -> (line.kind() == Kind.ADDED ? "+" : "-") + line.text())
        .toList();
  }

  private List<DiffLine> listVisibleChanges(List<FileDiff> files) throws IOException {
    List<DiffLine> lines = new ArrayList<>();
    for (FileDiff file : files) {
      TextDiff text = diffs.readText(reader, file);
      for (Hunk hunk : text.computeHunks(100, List.of())) {
        lines.addAll(text.readRows(hunk.startRow(), hunk.endRow()));
      }
    }
    lines.removeIf(line -> line.kind() == Kind.CONTEXT);
    return lines;
  }

  private static BitSet flipBits(BitSet original, double probability, Random random) {
    BitSet flipped = (BitSet) original.clone();
    IntStream.range(0, SUBSET_LINE_COUNT)
        .filter(_ -> random.nextDouble() < probability)
        .forEach(flipped::flip);
    return flipped;
  }

  private static Map<String, String> toTree(BitSet lines) {
    return Map.of("a", lines.stream().mapToObj(line -> line + "\n").collect(joining()));
  }

  private TextDiff diffText(String oldText, String newText) throws IOException {
    CommitRange range = createRange(Map.of("a", oldText), Map.of("a", newText));
    return diffs.readText(reader, diffs.diffCommits(reader, range).files().getFirst());
  }

  private CommitRange createRange(Map<String, String> base, Map<String, String> head)
      throws IOException {
    return new CommitRange(repository.createCommit(base), repository.createCommit(head));
  }

  private static String joinRowsExcept(List<DiffLine> rows, Kind excluded) {
    return rows.stream()
        .filter(row -> row.kind() != excluded)
        .map(row -> row.text() + "\n")
        .collect(joining());
  }
}
