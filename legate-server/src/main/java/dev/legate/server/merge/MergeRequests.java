package dev.legate.server.merge;

import dev.legate.core.lease.Scopes;
import dev.legate.core.proto.LowerReview;
import dev.legate.core.proto.MergeRequest;
import java.util.List;
import java.util.stream.Stream;

/** Names the reviews that one request merges. */
final class MergeRequests {
  private MergeRequests() {}

  /** Returns the review numbers in the order of their merges. */
  static List<Integer> listNumbers(MergeRequest request) {
    return Stream.concat(
            request.getLowerReviewsList().stream().map(LowerReview::getNumber),
            Stream.of(request.getNumber()))
        .toList();
  }

  static String[] listScopes(MergeRequest request) {
    return listNumbers(request).stream().map(Scopes::ofReview).toArray(String[]::new);
  }
}
