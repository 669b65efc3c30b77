package dev.legate.server.web.diff;

import com.google.common.hash.Hashing;
import dev.legate.server.diff.FileDiff;
import dev.legate.server.web.diff.DiffOverlay.Position;
import dev.legate.server.web.page.Urls;
import gg.jte.Content;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One file of a diff.
 *
 * @param lazy whether the browser loads the body later, in which case there are no blocks
 */
public record FileView(
    DiffSource source, FileDiff diff, boolean split, boolean lazy, List<DiffBlock> blocks) {
  /** Returns the element ID of a file, which is the same in every diff. */
  public static String computeId(String path) {
    return "file-" + Hashing.farmHashFingerprint64().hashUnencodedChars(path);
  }

  public String id() {
    return computeId(diff.path());
  }

  public String fragmentUrl() {
    return Urls.addParameter(source.fileUrl(), "path", diff.path());
  }

  public String pageUrl() {
    return Urls.addParameter(source.pageUrl(), "path", diff.path()) + "#" + id();
  }

  public boolean isViewed() {
    return source.overlay().viewedPaths().contains(diff.path());
  }

  public boolean hasAnnotations() {
    return !getAnnotations().isEmpty();
  }

  public @Nullable Content findFileAnnotation() {
    return getAnnotations().get(Position.WHOLE_FILE);
  }

  public @Nullable Content findLineAnnotation(boolean oldSide, int line) {
    return line == 0 ? null : getAnnotations().get(new Position(oldSide, line));
  }

  private Map<Position, Content> getAnnotations() {
    return source.overlay().getAnnotations(diff.path());
  }
}
