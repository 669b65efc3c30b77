package dev.legate.server.web.review;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.legate.core.review.ReviewFeed;
import dev.legate.core.review.Reviews;
import java.util.List;
import java.util.stream.Stream;

/** Hashes what an open page displays, so that its script reloads a part only after a change. */
public final class ChangeTokens {
  private ChangeTokens() {}

  /** Covers the review with its comments and votes, its statuses, and the user's draft. */
  public static String hashReview(ReviewContext context) {
    Hasher hasher =
        createHasher()
            .putLong(
                ReviewFeed.getPosition(context.snapshot().project().tables(), context.number()))
            .putBytes(context.draft().toByteArray());
    Stream.concat(
            Stream.of(Reviews.getHeadId(context.review())), context.findQueuedCommitId().stream())
        .flatMap(commitId -> context.reviews().listLatestStatuses(commitId).stream())
        .forEach(status -> hasher.putBytes(status.getCreated().toByteArray()));
    return hasher.hash().toString();
  }

  /** A comment's header has the stamp of its last edit. */
  static String hashThreads(List<ThreadView> threads) {
    Hasher hasher = createHasher();
    for (ThreadView thread : threads) {
      hasher.putBoolean(thread.resolved());
      thread.comments().forEach(header -> hasher.putBytes(header.toByteArray()));
      thread.drafts().forEach(draft -> hasher.putBytes(draft.toByteArray()));
    }
    return hasher.hash().toString();
  }

  private static Hasher createHasher() {
    return Hashing.murmur3_128().newHasher();
  }
}
