package dev.legate.server.search;

import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import java.util.List;

/**
 * One page of the reviews that match a query and that the user can read.
 *
 * @param incomplete whether no node could answer for some shard, so that matches may be missing
 * @param omittedProjects the names of the projects that were not searched, because this site does
 *     not serve them and the primary did not answer
 */
public record SearchResult(
    List<ReviewHit> hits, int totalCount, boolean incomplete, List<String> omittedProjects) {
  public static final SearchResult EMPTY = new SearchResult(List.of(), 0, false, List.of());

  private static final int MAX_NAMED_PROJECT_COUNT = 3;

  /** Refuses for a client that cannot be told that matches may be missing. */
  public void requireComplete() {
    if (!omittedProjects.isEmpty()) {
      throw new RefusedException(Code.SITE_DISCONNECTED, describeOmission());
    }
    if (incomplete) {
      throw new RefusedException(Code.UNAVAILABLE, "a part of the search index is unavailable");
    }
  }

  /** Names the first of {@link #omittedProjects}, which must not be empty. */
  public String describeOmission() {
    int namedCount = Math.min(omittedProjects.size(), MAX_NAMED_PROJECT_COUNT);
    int otherCount = omittedProjects.size() - namedCount;
    return "the primary is unreachable, and this site does not have %s%s"
        .formatted(
            String.join(", ", omittedProjects.subList(0, namedCount)),
            otherCount == 0 ? "" : " and %d more".formatted(otherCount));
  }
}
