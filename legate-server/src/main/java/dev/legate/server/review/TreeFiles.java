package dev.legate.server.review;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.legate.server.diff.DiffService;
import java.io.IOException;
import java.util.Optional;
import org.eclipse.jgit.diff.RawText;
import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectLoader;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.revwalk.RevWalk;
import org.eclipse.jgit.treewalk.TreeWalk;
import org.jspecify.annotations.Nullable;

/** Reads single files of a commit, touching only the trees on their paths. */
public final class TreeFiles {
  private TreeFiles() {}

  /** Returns the lines that a diff shows: one for a submodule, and none for too large a file. */
  static Optional<RawText> readText(ObjectReader reader, ObjectId commitId, String path)
      throws IOException {
    try (TreeWalk entry = findEntry(reader, commitId, path)) {
      if (entry == null || entry.isSubtree()) {
        return Optional.empty();
      }
      if (FileMode.GITLINK.equals(entry.getRawMode(0))) {
        return Optional.of(new RawText(entry.getObjectId(0).name().getBytes(UTF_8)));
      }
      ObjectLoader blob = reader.open(entry.getObjectId(0));
      return Optional.of(
          blob.getSize() > DiffService.MAX_FILE_BYTES
              ? RawText.EMPTY_TEXT
              : new RawText(blob.getCachedBytes(DiffService.MAX_FILE_BYTES)));
    }
  }

  /** Takes a commit or its tree as {@code commitId}. */
  public static @Nullable TreeWalk findEntry(ObjectReader reader, ObjectId commitId, String path)
      throws IOException {
    if (path.isEmpty() || path.endsWith("/")) {
      return null;
    }
    try (RevWalk walk = new RevWalk(reader)) {
      return TreeWalk.forPath(reader, path, walk.parseTree(commitId));
    }
  }
}
