package dev.legate.server.http;

import com.google.common.base.Splitter;
import com.google.common.collect.Comparators;
import io.javalin.http.HandlerType;
import java.util.Comparator;
import java.util.List;

/** One registered endpoint. */
public record Route(
    HandlerType method,
    String path,
    AccessRule rule,
    Client client,
    CredentialScheme credentialScheme,
    ErrorRenderer errorRenderer,
    RouteHandler handler) {
  /** Literal segments before {@code {parameters}} before {@code <wildcards>}, from the left. */
  private static final Comparator<Route> MOST_SPECIFIC_FIRST =
      Comparator.comparing(
          Route::rankSegments,
          Comparators.lexicographical(Comparator.<Integer>naturalOrder()).reversed());

  /** Javalin tries each route in turn, and most requests are Git's. */
  static final Comparator<Route> MATCH_ORDER =
      Comparator.comparing((Route route) -> !route.path().contains(".git/"))
          .thenComparing(MOST_SPECIFIC_FIRST);

  /** The kind of client, which determines the accepted credentials. */
  public enum Client {
    /** The {@code Authorization} header. */
    API,
    /** The {@code Authorization} header, requested with a Basic challenge. */
    GIT,
    /** The session cookie, and a CSRF token for writes. */
    BROWSER
  }

  /** Returns whether a request changes nothing, although a fetch uses POST. */
  boolean isDownload() {
    return !isWrite() || path.endsWith("git-upload-pack");
  }

  boolean isWrite() {
    return !method.equals(HandlerType.GET);
  }

  private List<Integer> rankSegments() {
    return Splitter.on('/').omitEmptyStrings().splitToStream(path).map(Route::rankSegment).toList();
  }

  private static int rankSegment(String segment) {
    if (segment.contains("<") || segment.contains("*")) {
      return 0;
    }
    if (segment.startsWith("{") && segment.endsWith("}")) {
      return 1;
    }
    return segment.contains("{") ? 2 : 3;
  }
}
