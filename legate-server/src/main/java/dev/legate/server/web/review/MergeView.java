package dev.legate.server.web.review;

import dev.legate.server.merge.MergeCheck;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The content of the merge box.
 *
 * @param check null unless the review is open
 * @param shownRevision the revision that was current when the page was loaded
 */
public record MergeView(
    @Nullable MergeCheck check, List<Long> unresolvedThreadIds, int shownRevision) {}
