package dev.legate.server.merge;

import static java.util.Objects.requireNonNull;

import dev.legate.core.review.merge.MergeBlocker;
import java.util.List;

/** Two changes cannot be combined. The message is shown to users. */
public final class MergeConflictException extends Exception {
  private static final long serialVersionUID = 1L;
  private static final int MAX_LISTED_PATH_COUNT = 10;

  private final transient List<String> paths;

  MergeConflictException(String message, List<String> paths) {
    super(paths.isEmpty() ? message : message + " in " + formatPaths(paths), null, false, false);
    this.paths = paths;
  }

  List<String> getPaths() {
    return paths;
  }

  MergeBlocker toBlocker() {
    return new MergeBlocker(MergeBlocker.Kind.CONFLICT, requireNonNull(getMessage()));
  }

  private static String formatPaths(List<String> paths) {
    int omittedCount = paths.size() - MAX_LISTED_PATH_COUNT;
    return omittedCount <= 0
        ? String.join(", ", paths)
        : "%s and %d more"
            .formatted(String.join(", ", paths.subList(0, MAX_LISTED_PATH_COUNT)), omittedCount);
  }
}
