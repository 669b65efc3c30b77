package dev.legate.server.http;

import com.google.common.base.Strings;
import dev.legate.core.catalog.CatalogNames;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpURI;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.Request;

/**
 * Serves Git and LFS requests for a nested path, such as {@code /platform/tools/lint.git}, from the
 * project that an import made of it. Manifests and submodules in old commits name such paths.
 */
final class NestedGitPaths implements HttpConfiguration.Customizer {
  private static final Pattern GIT_PATH =
      Pattern.compile(
          "/(?<project>[^/]++/[^/]++/.+?)(?<rest>(?:\\.git)?/(?:info/refs|git-(?:upload|receive)-pack))");
  private static final Pattern LFS_PATH =
      Pattern.compile("/(?<project>[^/]++/.+?)(?<rest>\\.git/info/lfs/.*)");

  @Override
  public Request customize(Request request, HttpFields.Mutable responseHeaders) {
    HttpURI uri = request.getHttpURI();
    return selectPattern(request)
        .map(pattern -> pattern.matcher(Strings.nullToEmpty(uri.getPath())))
        .filter(Matcher::matches)
        .map(path -> "/" + CatalogNames.flattenPath(path.group("project")) + path.group("rest"))
        .map(path -> Request.serveAs(request, HttpURI.build(uri, path, null, uri.getQuery())))
        .orElse(request);
  }

  /** The path alone is ambiguous, because a page or the API can name a file {@code info/refs}. */
  private static Optional<Pattern> selectPattern(Request request) {
    HttpFields headers = request.getHeaders();
    if (Strings.nullToEmpty(request.getHttpURI().getQuery()).startsWith("service=git-")
        || Strings.nullToEmpty(headers.get(HttpHeader.CONTENT_TYPE))
            .startsWith("application/x-git-")) {
      return Optional.of(GIT_PATH);
    }
    return Optional.of(LFS_PATH)
        .filter(_ ->
            Strings.nullToEmpty(headers.get(HttpHeader.ACCEPT))
                .startsWith("application/vnd.git-lfs"));
  }
}
