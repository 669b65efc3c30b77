package dev.legate.server.web.review;

import dev.legate.server.diff.CommitRange;
import dev.legate.server.diff.DiffService;
import dev.legate.server.diff.FileDiff;
import dev.legate.server.diff.TreeDiff;
import dev.legate.server.http.HttpError;
import dev.legate.server.review.RevisionRanges;
import java.io.IOException;
import org.eclipse.jgit.lib.ObjectReader;

/** Finds the commits and the diff that a {@link RevisionSelection} names. */
public record ReviewDiffs(RevisionRanges ranges, DiffService diffs) {
  TreeDiff getDiff(ReviewContext context, RevisionSelection selection) throws IOException {
    ObjectReader reader = context.snapshot().reader();
    CommitRange newRange = getRange(context, selection.to());
    return selection.startsAtBase()
        ? diffs.diffCommits(reader, newRange)
        : diffs.diffRevisions(reader, getRange(context, selection.from()), newRange);
  }

  FileDiff getFile(ReviewContext context, RevisionSelection selection, String path)
      throws IOException {
    return getDiff(context, selection)
        .findFile(path)
        .orElseThrow(() -> HttpError.notFound("This diff has no file " + path));
  }

  /** Returns the commits whose files are on the old and the new side. */
  CommitRange getCommits(ReviewContext context, RevisionSelection selection) throws IOException {
    CommitRange newRange = getRange(context, selection.to());
    return selection.startsAtBase()
        ? newRange
        : new CommitRange(getRange(context, selection.from()).head(), newRange.head());
  }

  CommitRange getRange(ReviewContext context, int revision) throws IOException {
    return ranges.getRange(
        context.snapshot(),
        context.review(),
        context.reviews().getRevision(context.review(), revision));
  }
}
