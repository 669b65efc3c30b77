package dev.legate.server.browse;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import dev.legate.server.diff.DiffService;
import dev.legate.storage.pack.ReaderMemory;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.lib.Repository;
import org.eclipse.jgit.treewalk.TreeWalk;

/** Searches the paths or the text of one commit's files, without an index and ignoring case. */
public record TreeSearch(Repository repository, ObjectId treeId) {
  public static final int MAX_PATH_COUNT = 50;
  private static final int MAX_LINE_COUNT = 500;
  private static final int MAX_EXCERPT_LENGTH = 300;
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** {@code complete} is false if the search stopped at its timeout or its limit of matches. */
  public record Result<T>(List<T> matches, boolean complete) {}

  public record FileMatch(String path, List<LineMatch> lines) {}

  public record LineMatch(int number, String excerpt) {}

  private interface FileVisitor {
    /** Returns whether the walk continues. */
    boolean visitFile(TreeWalk walk) throws IOException;
  }

  /**
   * Returns the paths that contain each word of {@code query}, matching file names first. One more
   * than {@link #MAX_PATH_COUNT} means that there are further ones.
   */
  public Result<String> findPaths(String query) throws IOException {
    List<String> words = Splitter.on(' ').omitEmptyStrings().splitToList(foldCase(query));
    NavigableSet<String> best =
        new TreeSet<>(
            Comparator.comparing(
                    (String path) -> !containsAll(path.substring(path.lastIndexOf('/') + 1), words))
                .thenComparingInt(String::length)
                .thenComparing(Comparator.naturalOrder()));
    boolean complete =
        visitFiles(walk -> {
          if (containsAll(walk.getPathString(), words)) {
            ReaderMemory.getWorkingSet(walk.getObjectReader())
                .reserveTemporary(MAX_PATH_COUNT * ReaderMemory.estimateHeapBytes(walk));
            best.add(walk.getPathString());
          }
          if (best.size() > MAX_PATH_COUNT + 1) {
            best.pollLast();
          }
          return true;
        });
    return new Result<>(List.copyOf(best), complete);
  }

  /** Returns the lines that contain {@code query}, in the text files that can be displayed. */
  public Result<FileMatch> findText(String query) throws IOException {
    String foldedQuery = foldCase(query);
    List<FileMatch> files = new ArrayList<>();
    List<LineMatch> lines = new ArrayList<>();
    boolean complete =
        query.isEmpty()
            || visitFiles(walk -> {
              List<LineMatch> found =
                  findLines(readText(walk), foldedQuery, MAX_LINE_COUNT - lines.size());
              if (lines.addAll(found)) {
                ReaderMemory.getWorkingSet(walk.getObjectReader())
                    .reserveResult(found.size() * ReaderMemory.estimateHeapBytes(walk));
                files.add(new FileMatch(walk.getPathString(), found));
              }
              return lines.size() < MAX_LINE_COUNT;
            });
    return new Result<>(files, complete);
  }

  /** Returns whether it visited every file. */
  private boolean visitFiles(FileVisitor visitor) throws IOException {
    try (TreeWalk walk = new TreeWalk(repository)) {
      walk.addTree(treeId);
      walk.setRecursive(true);
      walk.setFilter(new DeadlineFilter(TIMEOUT));
      while (walk.next()) {
        if (walk.getFileMode().getObjectType() == Constants.OBJ_BLOB && !visitor.visitFile(walk)) {
          return false;
        }
      }
      return true;
    } catch (HistoryTimeoutException _) {
      return false;
    }
  }

  /** Returns "" for a file that is binary or too large. */
  private static String readText(TreeWalk walk) throws IOException {
    ObjectReader reader = walk.getObjectReader();
    ObjectId id = walk.getObjectId(0);
    if (reader.getObjectSize(id, Constants.OBJ_BLOB) > BrowseService.MAX_TEXT_BYTES) {
      return "";
    }
    byte[] bytes = reader.open(id).getCachedBytes(BrowseService.MAX_TEXT_BYTES);
    return DiffService.isBinary(bytes) ? "" : new String(bytes, UTF_8);
  }

  private static List<LineMatch> findLines(String text, String foldedQuery, int maxCount) {
    List<LineMatch> matches = new ArrayList<>();
    if (!foldCase(text).contains(foldedQuery)) {
      return matches;
    }
    int number = 0;
    for (String line : Splitter.on('\n').split(text)) {
      number++;
      int index = foldCase(line).indexOf(foldedQuery);
      if (index >= 0 && matches.size() < maxCount) {
        int end =
            Math.min(line.length(), Math.max(MAX_EXCERPT_LENGTH, index + MAX_EXCERPT_LENGTH / 2));
        String excerpt = line.substring(Math.max(0, end - MAX_EXCERPT_LENGTH), end);
        matches.add(new LineMatch(number, excerpt.stripTrailing()));
      }
    }
    return matches;
  }

  private static boolean containsAll(String text, List<String> foldedWords) {
    return foldedWords.stream().allMatch(foldCase(text)::contains);
  }

  private static String foldCase(String text) {
    return text.toLowerCase(Locale.ROOT);
  }
}
