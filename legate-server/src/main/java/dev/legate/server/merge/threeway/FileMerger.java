package dev.legate.server.merge.threeway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.primitives.Ints;
import dev.legate.server.review.TreeEditor;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectInserter;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.util.RawParseUtils;

/**
 * Merges the modes and the contents of one file.
 *
 * @param depth see {@link ThreeWayMerge#ThreeWayMerge}
 * @param inexactUnionHandler gets the path of each union that fails {@link TextMerge#isUnionExact}
 */
record FileMerger(
    ObjectReader reader,
    ObjectInserter inserter,
    Attributes attributes,
    DiffVariant variant,
    MergeBudget budget,
    int depth,
    Consumer<String> inexactUnionHandler) {
  private static final int MAX_TEXT_BYTES = 16 << 20;
  private static final int MAX_LINE_COUNT = 500_000;

  // For all versions and the result together, by the size of the largest version.
  private static final long HEAP_BYTES_PER_LINE = 300;
  private static final long HEAP_BYTES_PER_BYTE = 7;

  private static final int DEFAULT_MARKER_LENGTH = 7;
  private static final int MAX_MARKER_LENGTH = 1000;

  private static final Set<String> TEXT_DRIVERS =
      Set.of(Attributes.UNSPECIFIED, Attributes.SET, "text", "union");

  /** After a conflict, {@code entry} is what a virtual base holds, and has no other use. */
  record Result(TreeEntry entry, boolean isClean) {}

  /**
   * Merges {@code files}, of which at least one side is present.
   *
   * @param path selects the attributes
   * @param paths where each of {@code files} is, for the labels of conflict markers
   */
  Result mergeFile(String path, Versions<TreeEntry> files, Versions<String> paths)
      throws IOException {
    if (files.ours().getType() != files.theirs().getType()) {
      Optional<TreeEntry> added = files.chooseChanged().filter(_ -> !files.base().isPresent());
      return new Result(added.orElse(files.base()), added.isPresent());
    }
    Optional<Integer> mergedMode = files.map(TreeEntry::mode).chooseChanged();
    int mode = mergedMode.orElse(files.ours().mode());
    Optional<ObjectId> changedId = files.map(TreeEntry::id).chooseChanged();
    if (changedId.isPresent()) {
      return new Result(new TreeEntry(mode, changedId.get()), mergedMode.isPresent());
    }
    if (!files.ours().isRegularFile()) {
      return new Result(files.base(), false);
    }
    TreeEntry base = files.base().isRegularFile() ? files.base() : insertFile(mode, "");
    try {
      Result content = mergeContent(path, files.withBase(base), paths, mode);
      return new Result(content.entry(), content.isClean() && mergedMode.isPresent());
    } catch (MergeLimitException e) {
      throw new MergeLimitException(TreeEditor.fromRawPath(path) + ": " + e.getMessage());
    }
  }

  /** A custom driver is a program in a user's configuration, so its result is unknown here. */
  private Result mergeContent(
      String path, Versions<TreeEntry> files, Versions<String> paths, int mode) throws IOException {
    String driver = attributes.getValue(path, "merge");
    Result unmerged = new Result(new TreeEntry(mode, files.base().id()), false);
    if (!TEXT_DRIVERS.contains(driver) || isAnyBinary(files)) {
      return unmerged;
    }
    TextMerge text =
        new TextMerge(
            new Versions<>(
                readLines(files.base()), readLines(files.ours()), readLines(files.theirs())),
            variant,
            budget);
    if (!text.hasConflict() || driver.equals("union")) {
      if (!text.isUnionExact()) {
        inexactUnionHandler.accept(path);
      }
      return new Result(insertFile(mode, text.formatText(Optional.empty())), true);
    }
    return depth == 0
        ? unmerged
        : new Result(
            insertFile(mode, text.formatText(Optional.of(createMarkers(path, paths)))), false);
  }

  private boolean isAnyBinary(Versions<TreeEntry> files) throws IOException {
    return files.base().isBinary(reader)
        || files.ours().isBinary(reader)
        || files.theirs().isBinary(reader);
  }

  private TextMerge.Markers createMarkers(String path, Versions<String> paths) throws IOException {
    int length =
        Optional.ofNullable(Ints.tryParse(attributes.getValue(path, "conflict-marker-size")))
                .filter(size -> size > 0 && size <= MAX_MARKER_LENGTH)
                .orElse(DEFAULT_MARKER_LENGTH)
            + 2 * depth;
    boolean isRenamed = !paths.equals(Versions.repeat(paths.base()));
    Versions<String> suffixes = paths.map(name -> isRenamed ? ":" + name : "");
    return new TextMerge.Markers(
        "<".repeat(length) + " " + Side.OURS.getLabel() + suffixes.ours(),
        "=".repeat(length),
        ">".repeat(length) + " " + Side.THEIRS.getLabel() + suffixes.theirs());
  }

  /** Returns the lines with their terminators, each byte as one character. */
  private List<String> readLines(TreeEntry file) throws IOException {
    if (reader.getObjectSize(file.id(), Constants.OBJ_BLOB) > MAX_TEXT_BYTES) {
      throw new MergeLimitException("the file is over %d MiB".formatted(MAX_TEXT_BYTES >> 20));
    }
    byte[] content = reader.open(file.id()).getCachedBytes(MAX_TEXT_BYTES);
    budget.addSteps(4L * content.length);
    long lineCount =
        IntStream.range(0, content.length).filter(index -> content[index] == '\n').count();
    if (lineCount > MAX_LINE_COUNT) {
      throw new MergeLimitException("the file has over %d lines".formatted(MAX_LINE_COUNT));
    }
    budget.recordTransientBytes(
        HEAP_BYTES_PER_LINE * lineCount + HEAP_BYTES_PER_BYTE * content.length);
    List<String> lines = new ArrayList<>();
    for (int start = 0; start < content.length; start += lines.getLast().length()) {
      int end = RawParseUtils.nextLF(content, start);
      lines.add(new String(content, start, end - start, ISO_8859_1));
    }
    return lines;
  }

  private TreeEntry insertFile(int mode, String content) throws IOException {
    return new TreeEntry(mode, inserter.insert(Constants.OBJ_BLOB, content.getBytes(ISO_8859_1)));
  }
}
