package dev.legate.server.web.diff;

import dev.legate.server.web.diff.DiffOverlay.Position;
import dev.legate.server.web.page.Slice;
import gg.jte.Content;
import java.util.List;
import java.util.Map;

/**
 * One page of the threads of a file.
 *
 * @param weight the estimated characters of their HTML
 */
public record FileAnnotations(Map<Position, Content> byPosition, Slice<?> page, long weight) {
  static final FileAnnotations NONE =
      new FileAnnotations(Map.of(), new Slice<>(List.of(), 1, false, ""), 0);
}
