package dev.legate.server.web.diff;

import com.google.common.hash.Hashing;
import dev.legate.server.diff.FileDiff;
import dev.legate.server.web.diff.DiffOverlay.Position;
import dev.legate.server.web.page.Urls;
import gg.jte.Content;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One file of a diff.
 *
 * @param lazy whether the browser loads the body later, in which case there are no blocks and no
 *     annotations
 */
public record FileView(
    DiffSource source,
    FileDiff diff,
    boolean split,
    boolean lazy,
    List<DiffBlock> blocks,
    FileAnnotations annotations) {
  /** Returns the element ID of a file, which is the same in every diff. */
  public static String computeId(String path) {
    return "file-" + Hashing.farmHashFingerprint64().hashUnencodedChars(path);
  }

  public String id() {
    return computeId(diff.path()) + (diff.isSupplement() ? "-base" : "");
  }

  public String fragmentUrl() {
    return Urls.addParameter(source.fileUrl(), "path", diff.path())
        + "&page="
        + annotations.page().number();
  }

  public String pageUrl() {
    return Urls.addParameter(source.pageUrl(), "path", diff.path()) + "#" + id();
  }

  public boolean isViewed() {
    return source.overlay().viewedPaths().contains(diff.path());
  }

  /** Returns a hash of the file's threads, or "" if it has none. */
  public String getThreadsVersion() {
    return source.overlay().threadVersions().getOrDefault(diff.path(), "");
  }

  public @Nullable Content findFileAnnotation() {
    return annotations.byPosition().get(Position.WHOLE_FILE);
  }

  public @Nullable Content findLineAnnotation(boolean oldSide, int line) {
    return line == 0 ? null : annotations.byPosition().get(new Position(oldSide, line));
  }

  public String formatRegionId(boolean oldSide, int line) {
    return new Position(oldSide, line).formatRegionId(diff.path())
        + (diff.isSupplement() ? "-base" : "");
  }
}
