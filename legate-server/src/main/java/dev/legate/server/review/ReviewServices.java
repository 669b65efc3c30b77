package dev.legate.server.review;

import dev.legate.federation.Federation;
import dev.legate.server.diff.DiffService;

/** The services of this package, for the adapters that use most of them. */
public record ReviewServices(
    ReviewStore store,
    ReviewUsers users,
    ReviewUploads uploads,
    RevisionRanges ranges,
    DiffService diffs,
    CommentAnchors anchors,
    ReviewService reviews,
    CommentService comments,
    DraftService drafts,
    SuggestionService suggestions,
    StatusService statuses) {

  public static ReviewServices create(
      ReviewStore store, Federation federation, ReviewUsers users, DiffService diffs) {
    RevisionRanges ranges = new RevisionRanges();
    CommentAnchors anchors = new CommentAnchors(ranges, diffs);
    BlockerDelivery delivery = new BlockerDelivery(store, federation);
    DraftService drafts = new DraftService(store, anchors);
    return new ReviewServices(
        store,
        users,
        new ReviewUploads(federation, users, diffs),
        ranges,
        diffs,
        anchors,
        new ReviewService(store, users, delivery),
        new CommentService(store, users, anchors, drafts, delivery),
        drafts,
        new SuggestionService(store, users, anchors),
        new StatusService(store));
  }
}
