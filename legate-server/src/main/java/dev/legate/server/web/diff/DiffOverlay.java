package dev.legate.server.web.diff;

import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * What a review adds to a diff: rendered threads and the user's viewed marks.
 *
 * @param threadVersions a hash of the threads of each path that has any
 * @param viewedUrl the route that stores a viewed mark; empty outside a review
 */
public record DiffOverlay(
    Map<String, String> threadVersions,
    Function<String, FileAnnotations> annotationLoader,
    Set<String> viewedPaths,
    String viewedUrl) {
  public static final DiffOverlay NONE =
      new DiffOverlay(Map.of(), _ -> FileAnnotations.NONE, Set.of(), "");

  /** A line on one side of a file's diff. */
  public record Position(boolean oldSide, int line) {
    public static final Position WHOLE_FILE = new Position(false, 0);

    /** Returns the ID of the element that holds the threads at this position of {@code path}. */
    public String formatRegionId(String path) {
      return FileView.computeId(path) + (oldSide ? "-old-" : "-new-") + line;
    }
  }

  public boolean isReview() {
    return !viewedUrl.isEmpty();
  }
}
