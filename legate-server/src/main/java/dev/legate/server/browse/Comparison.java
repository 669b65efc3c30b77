package dev.legate.server.browse;

import java.util.List;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/**
 * How a head commit relates to a base commit.
 *
 * @param mergeBase null if the histories are unrelated
 * @param commits a selection of the commits that only the head has, oldest first; by default the
 *     newest {@link BrowseService#MAX_COMPARE_COMMITS}
 */
public record Comparison(
    @Nullable ObjectId mergeBase, int aheadCount, int behindCount, List<CommitInfo> commits) {
  public String describeStatus() {
    if (aheadCount == 0) {
      return behindCount == 0 ? "identical" : "behind";
    }
    return behindCount == 0 ? "ahead" : "diverged";
  }
}
