package dev.legate.server.http;

import io.javalin.http.Context;
import java.util.regex.Pattern;

/**
 * Without a {@code .gitreview} file, {@code git review} queries {@code /OWNER/changes/}. A route
 * for that path would hide the pages of a project that is named "changes".
 */
final class GitReviewRedirects {
  private static final Pattern QUERY_PATH = Pattern.compile("/[\\w.-]+/changes/");

  private GitReviewRedirects() {}

  /** Returns whether {@code request} is such a query and is answered. */
  static boolean redirectIfQuery(RequestContext request) {
    Context http = request.http();
    String query = http.queryString();
    if (query == null || !query.startsWith("q=") || !QUERY_PATH.matcher(http.path()).matches()) {
      return false;
    }
    http.status(307).header("Location", "/changes/?" + query);
    return true;
  }
}
