package dev.legate.server.web.review;

import dev.legate.core.review.merge.MergeBlocker;
import dev.legate.server.merge.MergeCheck;
import dev.legate.server.web.page.Formats;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The content of the merge box.
 *
 * @param check null unless the review is open
 * @param shownRevision the revision that was current when the page was loaded
 */
public record MergeView(
    @Nullable MergeCheck check, List<Long> unresolvedThreadIds, int shownRevision) {
  /** Omits the advice to choose merge when ready if that has been {@code requested}. */
  public static String describeBlocker(MergeBlocker blocker, boolean requested) {
    return Formats.formatSentence(
        requested
            ? blocker.message().replaceFirst("; [^;]*choose \"merge when ready\".*", "")
            : blocker.message());
  }
}
