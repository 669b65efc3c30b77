package dev.legate.server.merge;

import dev.legate.server.diff.DiffService;
import dev.legate.server.review.TreeEditor;
import dev.legate.server.review.TreeEditor.Entry;
import java.io.IOException;
import java.io.OutputStream;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.eclipse.jgit.diff.DiffEntry;
import org.eclipse.jgit.diff.DiffEntry.ChangeType;
import org.eclipse.jgit.diff.DiffFormatter;
import org.eclipse.jgit.lib.Config;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.treewalk.TreeWalk;

/** Where one side of a merge moved files. Paths are {@linkplain TreeEditor raw paths}. */
record Renames(Map<String, Destination> destinationsBySource) {
  /** Git's default, in percent. */
  private static final int MIN_SIMILARITY = 50;

  /** With more added or deleted files, only renames without edits are detected. */
  private static final int MAX_COMPARED_FILE_COUNT = 1000;

  record Destination(String path, Entry entry) {}

  /** Detects which of {@code missingPaths} were renamed. It reads nothing if there are none. */
  static Renames detect(
      ObjectReader reader, ObjectId oldTree, ObjectId newTree, Set<String> missingPaths)
      throws IOException {
    Map<String, Destination> destinations = new HashMap<>();
    if (missingPaths.isEmpty()) {
      return new Renames(destinations);
    }
    try (DiffFormatter scanner = new DiffFormatter(OutputStream.nullOutputStream())) {
      scanner.setReader(reader, new Config());
      scanner.setDetectRenames(true);
      scanner.getRenameDetector().setRenameScore(MIN_SIMILARITY);
      scanner.getRenameDetector().setRenameLimit(MAX_COMPARED_FILE_COUNT);
      scanner.getRenameDetector().setBigFileThreshold(DiffService.MAX_FILE_BYTES);
      for (DiffEntry change : scanner.scan(oldTree, newTree)) {
        String source = TreeEditor.toRawPath(change.getOldPath());
        // All empty files are equal, so Git takes none of them for a rename.
        if (change.getChangeType() == ChangeType.RENAME
            && missingPaths.contains(source)
            && !change.getOldId().toObjectId().equals(Constants.EMPTY_BLOB_ID)) {
          findDestination(reader, newTree, change.getNewPath())
              .ifPresent(destination -> destinations.put(source, destination));
        }
      }
    }
    return new Renames(destinations);
  }

  /**
   * Returns where the file that was at {@code path} is now; {@code entry} is what is at the path.
   */
  Destination follow(String path, Entry entry) {
    return destinationsBySource.getOrDefault(path, new Destination(path, entry));
  }

  /** Returns empty for a name that is not UTF-8, whose bytes a {@link DiffEntry} has lost. */
  private static Optional<Destination> findDestination(
      ObjectReader reader, ObjectId tree, String path) throws IOException {
    try (TreeWalk walk = TreeWalk.forPath(reader, path, tree)) {
      return Optional.ofNullable(walk)
          .map(found -> new Destination(TreeEditor.toRawPath(path), Entry.read(found, 0)));
    }
  }
}
