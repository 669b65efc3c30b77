package dev.legate.server.http;

import static com.google.common.html.HtmlEscapers.htmlEscaper;

import java.net.URI;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Tells the Go command which repository holds an import path. The command sends no credentials at
 * first, so the response depends only on the URL, and not on whether the project exists.
 */
final class GoImports {
  private static final Pattern IMPORT_PATH = Pattern.compile("(/[\\w.-]+/[\\w.-]+)(/.*)?");

  private GoImports() {}

  /** Returns whether {@code request} has {@code ?go-get=1} and is answered. */
  static boolean respondIfRequested(RequestContext request) {
    if (!"go-get=1".equals(request.http().queryString())) {
      return false;
    }
    Matcher path = IMPORT_PATH.matcher(request.http().path());
    if (!path.matches()) {
      return false;
    }
    String project = path.group(1);
    request
        .http()
        .html(
            "<meta name=\"go-import\" content=\"%s git %s.git\">\n"
                .formatted(
                    htmlEscaper().escape(URI.create(request.baseUrl()).getHost() + project),
                    htmlEscaper().escape(request.baseUrl() + project)));
    return true;
  }
}
