package dev.legate.server.diff;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.legate.server.diff.FileDiff.Content;
import dev.legate.storage.pack.ReaderMemory;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.eclipse.jgit.diff.DiffEntry.ChangeType;
import org.eclipse.jgit.diff.RawText;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.revwalk.RevWalk;
import org.eclipse.jgit.treewalk.EmptyTreeIterator;
import org.eclipse.jgit.treewalk.TreeWalk;
import org.eclipse.jgit.treewalk.filter.TreeFilter;
import org.jspecify.annotations.Nullable;

/**
 * Computes and caches differences between commits. One instance serves all projects of a node.
 *
 * <p>Methods take an {@link ObjectReader}, so they also work on a push that is still in quarantine.
 * The cache is keyed by tree ID, and every method first parses the commits with the caller's
 * reader: a commit of another project fails with {@code MissingObjectException}, cached or not.
 */
public final class DiffService {
  /** Files past this count are omitted from a {@link TreeDiff}. */
  public static final int MAX_FILE_COUNT = 30_000;

  /** A larger file is {@link Content#TOO_LARGE}. */
  public static final int MAX_FILE_BYTES = 4 << 20;

  /** Once a diff has read this many bytes, its remaining files are {@link Content#TOO_LARGE}. */
  public static final long MAX_TOTAL_BYTES = 512L << 20;

  /** Once a diff has taken this long, its remaining files are {@link Content#TOO_LARGE}. */
  public static final Duration TIMEOUT = Duration.ofSeconds(30);

  private static final long CACHE_BYTES = Runtime.getRuntime().maxMemory() / 20;
  private static final int BINARY_PROBE_BYTES = 8000;

  private final Cache<CacheKey, TreeDiff> cache =
      Caffeine.newBuilder()
          .maximumWeight(CACHE_BYTES)
          .weigher((CacheKey key, TreeDiff diff) -> estimateBytes(diff))
          .build();

  /** Returns whether Git would treat {@code content} as binary: it has a NUL near its start. */
  public static boolean isBinary(byte[] content) {
    for (int index = 0; index < Math.min(content.length, BINARY_PROBE_BYTES); index++) {
      if (content[index] == 0) {
        return true;
      }
    }
    return false;
  }

  /** Returns the files that {@code range} changes, with renames detected. */
  public TreeDiff diffCommits(ObjectReader reader, CommitRange range) throws IOException {
    return diffTrees(reader, parseTrees(reader, range));
  }

  /**
   * Returns what the author changed between two revisions of a review. Line numbers are those of
   * the two heads. Edits that a rebase brought in are {@linkplain LineEdit#fromRebase marked}, and
   * files that have no other change are omitted. A file in which {@code newRevision} overrides a
   * change of the target is {@linkplain FileDiff#againstBase compared with its base} too.
   */
  public TreeDiff diffRevisions(
      ObjectReader reader, CommitRange oldRevision, CommitRange newRevision) throws IOException {
    Trees oldTrees = parseTrees(reader, oldRevision);
    Trees newTrees = parseTrees(reader, newRevision);
    Trees heads = new Trees(oldTrees.head(), newTrees.head());
    ObjectId newBase = newTrees.base();
    if (Objects.equals(oldTrees.base(), newBase)) {
      return diffTrees(reader, heads);
    }
    TreeDiff oldDiff = diffTrees(reader, oldTrees);
    TreeDiff newDiff = diffTrees(reader, newTrees);
    if (newBase == null || oldDiff.truncated() || newDiff.truncated()) {
      TreeDiff headDiff = diffTrees(reader, heads);
      return new TreeDiff(
          RebaseFilter.combineDiffs(headDiff.files(), newDiff.files()),
          Math.max(headDiff.omittedFileCount(), newDiff.omittedFileCount()));
    }
    return computeIfAbsent(
        new RevisionPair(oldTrees, newTrees),
        () -> {
          RebaseFilter filter = new RebaseFilter(oldDiff, newDiff);
          if (filter.touchedPaths().isEmpty()) {
            return new TreeDiff(List.of(), 0);
          }
          TreeFilter paths = new DecodedPathFilter(filter.touchedPaths());
          TreeDiff headDiff = new TreeDiffer(reader).diffTrees(heads.base(), heads.head(), paths);
          TreeDiff baseDiff = new TreeDiffer(reader).diffTrees(oldTrees.base(), newBase, paths);
          return new TreeDiff(
              filter.apply(headDiff, baseDiff),
              Math.max(headDiff.omittedFileCount(), baseDiff.omittedFileCount()));
        });
  }

  /** Returns every path that {@code range} adds, changes or deletes, with no limit on the count. */
  public List<String> listChangedPaths(ObjectReader reader, CommitRange range) throws IOException {
    Trees trees = parseTrees(reader, range);
    return listChangedPaths(reader, trees.base(), trees.head());
  }

  /** Returns every path in which two trees differ. A null {@code oldTree} is the empty tree. */
  public static List<String> listChangedPaths(
      ObjectReader reader, @Nullable ObjectId oldTree, ObjectId newTree) throws IOException {
    try (TreeWalk walk = walkChangedFiles(reader, oldTree, newTree)) {
      List<String> paths = new ArrayList<>();
      while (walk.next()) {
        paths.add(walk.getPathString());
      }
      return paths;
    }
  }

  static TreeWalk walkChangedFiles(
      ObjectReader reader, @Nullable ObjectId oldTree, ObjectId newTree) throws IOException {
    TreeWalk walk = new TreeWalk(reader);
    if (oldTree == null) {
      walk.addTree(new EmptyTreeIterator());
    } else {
      walk.addTree(oldTree);
    }
    walk.addTree(newTree);
    walk.setRecursive(true);
    walk.setFilter(ReaderMemory.newChangeFilter());
    return walk;
  }

  /** Loads the lines of {@code file}, whose content must be {@link Content#TEXT}. */
  public TextDiff readText(ObjectReader reader, FileDiff file) throws IOException {
    if (file.content() != Content.TEXT) {
      throw new IllegalArgumentException(
          "File has no text diff: path=%s, content=%s".formatted(file.path(), file.content()));
    }
    FileChange change = file.change();
    return new TextDiff(
        new RawText(TreeDiffer.readContent(reader, change.oldId(), change.oldMode())),
        new RawText(TreeDiffer.readContent(reader, change.newId(), change.newMode())),
        file.edits());
  }

  /**
   * Returns where line {@code line} of {@code path} in {@code fromCommit} is in {@code toCommit},
   * following a rename, or empty if the file was deleted.
   */
  public Optional<LinePosition> mapLine(
      ObjectReader reader, ObjectId fromCommit, ObjectId toCommit, String path, int line)
      throws IOException {
    Trees trees = parseTrees(reader, new CommitRange(fromCommit, toCommit));
    // After a rebase the whole diff can be large, and only a missing file needs it.
    TreeDiff pathDiff =
        computeIfAbsent(
            new SinglePath(trees, path),
            () ->
                new TreeDiffer(reader)
                    .diffTrees(trees.base(), trees.head(), new DecodedPathFilter(List.of(path))));
    Optional<FileDiff> file = pathDiff.findFile(path);
    if (file.isEmpty()) {
      return Optional.of(new LinePosition(path, line, false));
    }
    if (file.get().change().type() == ChangeType.DELETE) {
      file =
          diffTrees(reader, trees).files().stream()
              .filter(other -> other.change().type() == ChangeType.RENAME)
              .filter(other -> other.change().oldPath().equals(path))
              .findFirst();
    }
    return file.map(found -> mapThroughEdits(found, line));
  }

  private static LinePosition mapThroughEdits(FileDiff file, int line) {
    int offset = 0;
    for (LineEdit edit : file.edits()) {
      if (line <= edit.oldStart()) {
        break;
      }
      if (line <= edit.oldEnd()) {
        int nearest = Math.min(edit.newStart() + line - edit.oldStart(), edit.newEnd());
        return new LinePosition(file.path(), Math.max(1, nearest), true);
      }
      offset = edit.newEnd() - edit.oldEnd();
    }
    return new LinePosition(file.path(), line + offset, file.content() != Content.TEXT);
  }

  private TreeDiff diffTrees(ObjectReader reader, Trees trees) throws IOException {
    return computeIfAbsent(
        trees, () -> new TreeDiffer(reader).diffTrees(trees.base(), trees.head(), TreeFilter.ALL));
  }

  // Computes outside the cache's lock, which would make unrelated keys wait for a large diff.
  private TreeDiff computeIfAbsent(CacheKey key, DiffComputation computation) throws IOException {
    TreeDiff diff = cache.getIfPresent(key);
    if (diff == null) {
      long startNanos = System.nanoTime();
      diff = computation.compute();
      // A timeout may be due to passing load, so its result is not kept.
      if (System.nanoTime() - startNanos < TIMEOUT.toNanos()) {
        cache.put(key, diff);
      }
    }
    return diff;
  }

  private static Trees parseTrees(ObjectReader reader, CommitRange range) throws IOException {
    try (RevWalk walk = new RevWalk(reader)) {
      return new Trees(
          range.base() == null ? null : walk.parseCommit(range.base()).getTree().copy(),
          walk.parseCommit(range.head()).getTree().copy());
    }
  }

  private static int estimateBytes(TreeDiff diff) {
    return 200
        + diff.files().stream()
            .mapToInt(file ->
                300
                    + 2 * file.path().length()
                    + TreeDiffer.HEAP_BYTES_PER_EDIT * file.edits().size())
            .sum();
  }

  private interface DiffComputation {
    TreeDiff compute() throws IOException;
  }

  private sealed interface CacheKey {}

  private record Trees(@Nullable ObjectId base, ObjectId head) implements CacheKey {}

  private record RevisionPair(Trees oldTrees, Trees newTrees) implements CacheKey {}

  private record SinglePath(Trees trees, String path) implements CacheKey {}
}
