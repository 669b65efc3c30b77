package dev.legate.server.gerrit;

import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.server.auth.Principal;
import dev.legate.server.search.ReviewSearch;
import dev.legate.server.search.SearchResult;

/** Runs Gerrit queries on the site's search index. */
record ChangeFinder(ReviewSearch search) {
  SearchResult findChanges(Principal principal, ChangeQuery query, int offset) {
    SearchResult result = search.search(principal, query.searchText(), offset, query.limit());
    result.requireComplete();
    // The client expects one change, and would take the first.
    if (query.hasGlobalNumber() && result.totalCount() > 1) {
      throw new RefusedException(
          Code.CONFLICT,
          "%d projects have a change with that number; name the project, or use the Change-Id or OWNER/REPO~NUMBER"
              .formatted(result.totalCount()));
    }
    return result;
  }
}
