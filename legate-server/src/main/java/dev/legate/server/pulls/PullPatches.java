package dev.legate.server.pulls;

import dev.legate.core.proto.Review;
import dev.legate.server.diff.CommitRange;
import dev.legate.server.http.RequestContext;
import dev.legate.server.repository.PatchResponses;
import dev.legate.server.review.RevisionRanges;
import java.io.IOException;
import org.eclipse.jgit.lib.ObjectReader;

/** Streams a review's current revision as text, for {@code git apply} and {@code git am}. */
final class PullPatches {
  private PullPatches() {}

  static void respondWithDiff(RequestContext request, RenderContext context) throws IOException {
    Review review = context.getReview(request);
    CommitRange range = context.getRange(review, review.getCurrentRevision());
    PatchResponses.respondWithDiff(request, context.snapshot().reader(), range);
  }

  static void respondWithMailbox(RequestContext request, RenderContext context) throws IOException {
    ObjectReader reader = context.snapshot().reader();
    Review review = context.getReview(request);
    PatchResponses.respondWithMailbox(
        request,
        reader,
        RevisionRanges.listCommits(context.snapshot(), review),
        context.getRange(review, review.getCurrentRevision()));
  }
}
