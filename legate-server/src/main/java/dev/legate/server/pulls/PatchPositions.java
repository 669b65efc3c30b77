package dev.legate.server.pulls;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import dev.legate.core.proto.CommentAnchor;
import dev.legate.core.proto.CommentAnchor.Side;
import dev.legate.server.diff.CommitRange;
import dev.legate.server.diff.DiffService;
import dev.legate.server.diff.FileDiff;
import dev.legate.storage.pack.ReaderMemory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.ObjectReader;

/** Converts between line numbers and GitHub's "position": the index of a line in a file's patch. */
final class PatchPositions {
  private static final Pattern HUNK_HEADER = Pattern.compile("@@ -(\\d+)\\S* \\+(\\d+)");
  private static final int MAX_EXCERPT_LINE_COUNT = 100;
  private static final int MAX_EXCERPT_LINE_LENGTH = 500;
  private static final int MAX_CHANGED_LINE_COUNT = 100_000;
  private static final long HEAP_BYTES_PER_ROW = 80;

  /** A line number is 0 on a side that lacks the line. */
  private record Row(String text, int oldLine, int newLine, int headerPosition) {}

  private final List<Row> rows = new ArrayList<>();

  PatchPositions(String patch) {
    int oldLine = 0;
    int newLine = 0;
    int headerPosition = 0;
    for (String text : Splitter.on('\n').omitEmptyStrings().split(patch)) {
      Matcher header = HUNK_HEADER.matcher(text);
      if (header.lookingAt()) {
        oldLine = Integer.parseInt(header.group(1));
        newLine = Integer.parseInt(header.group(2));
        headerPosition = rows.size();
      }
      boolean inOld = text.startsWith(" ") || text.startsWith("-");
      boolean inNew = text.startsWith(" ") || text.startsWith("+");
      rows.add(new Row(text, inOld ? oldLine++ : 0, inNew ? newLine++ : 0, headerPosition));
    }
  }

  /**
   * Reads the patch of {@code path}, which is empty if the revision changes no text there, or too
   * much.
   */
  static PatchPositions read(ObjectReader reader, DiffService diffs, CommitRange range, String path)
      throws IOException {
    Optional<FileDiff> file =
        diffs
            .diffCommits(reader, range)
            .findFile(path)
            .filter(found -> found.content() == FileDiff.Content.TEXT)
            .filter(found -> found.additions() + found.deletions() <= MAX_CHANGED_LINE_COUNT);
    String patch = file.isEmpty() ? "" : diffs.readText(reader, file.get()).formatPatch();
    ReaderMemory.getWorkingSet(reader)
        .reserveResult(
            2L * patch.length() + HEAP_BYTES_PER_ROW * CharMatcher.is('\n').countIn(patch));
    return new PatchPositions(patch);
  }

  OptionalInt findPosition(Side side, int line) {
    return IntStream.range(0, line == 0 ? 0 : rows.size())
        .filter(index ->
            (side == Side.OLD ? rows.get(index).oldLine() : rows.get(index).newLine()) == line)
        .findFirst();
  }

  /**
   * Returns the side and the line at {@code position}, or empty if no line of the file is there.
   */
  Optional<CommentAnchor> findLine(int position) {
    if (position < 0 || position >= rows.size()) {
      return Optional.empty();
    }
    Row row = rows.get(position);
    CommentAnchor.Builder anchor =
        row.newLine() == 0
            ? CommentAnchor.newBuilder().setSide(Side.OLD).setLine(row.oldLine())
            : CommentAnchor.newBuilder().setLine(row.newLine());
    return Optional.of(anchor.build()).filter(found -> found.getLine() != 0);
  }

  /**
   * Returns GitHub's {@code diff_hunk}: the hunk's header and its last lines up to {@code
   * position}.
   */
  String formatExcerpt(int position) {
    int headerPosition = rows.get(position).headerPosition();
    int firstPosition = Math.max(headerPosition, position - MAX_EXCERPT_LINE_COUNT) + 1;
    return Stream.concat(
            Stream.of(rows.get(headerPosition)), rows.subList(firstPosition, position + 1).stream())
        .map(row -> Ascii.truncate(row.text(), MAX_EXCERPT_LINE_LENGTH, "..."))
        .collect(Collectors.joining("\n"));
  }
}
