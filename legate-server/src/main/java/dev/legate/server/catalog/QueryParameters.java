package dev.legate.server.catalog;

import com.google.common.primitives.Longs;
import dev.legate.server.http.RequestContext;

/** Parses the parameters that several of GitHub's routes share. */
final class QueryParameters {
  private QueryParameters() {}

  /** Returns the ID after which a list starts, or 0. */
  static long readSince(RequestContext request) {
    return Math.clamp(
        request.queryParam("since").map(Longs::tryParse).orElse(0L), 0, Long.MAX_VALUE - 1);
  }
}
