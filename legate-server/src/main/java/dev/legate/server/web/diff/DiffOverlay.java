package dev.legate.server.web.diff;

import gg.jte.Content;
import java.util.Map;
import java.util.Set;

/**
 * What a review adds to a diff: rendered threads and the user's viewed marks.
 *
 * @param viewedUrl the route that stores a viewed mark; empty outside a review
 */
public record DiffOverlay(
    Map<String, Map<Position, Content>> annotationsByPath,
    Set<String> viewedPaths,
    String viewedUrl) {
  public static final DiffOverlay NONE = new DiffOverlay(Map.of(), Set.of(), "");

  /** A line on one side of a file's diff. */
  public record Position(boolean oldSide, int line) {
    public static final Position WHOLE_FILE = new Position(false, 0);
  }

  public boolean isReview() {
    return !viewedUrl.isEmpty();
  }

  Map<Position, Content> getAnnotations(String path) {
    return annotationsByPath.getOrDefault(path, Map.of());
  }
}
