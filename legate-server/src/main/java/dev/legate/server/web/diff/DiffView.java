package dev.legate.server.web.diff;

import dev.legate.server.diff.FileDiff;
import dev.legate.server.web.page.Slice;

/** One page of a diff's files, and the tree of all of them. */
public record DiffView(DiffSource source, boolean split, Slice<FileView> files, FileTree tree) {
  /** Omits the marks of files that this diff does not have. */
  public long countViewedFiles() {
    return source.diff().files().stream()
        .map(FileDiff::path)
        .distinct()
        .filter(source.overlay().viewedPaths()::contains)
        .count();
  }
}
