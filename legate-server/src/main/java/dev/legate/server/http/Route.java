package dev.legate.server.http;

import static com.google.common.base.Strings.nullToEmpty;

import com.google.common.base.Splitter;
import com.google.common.collect.Comparators;
import dev.legate.storage.admission.RequestKind;
import io.javalin.http.HandlerType;
import jakarta.servlet.http.HttpServletRequest;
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

  RequestKind classifyRequest(HttpServletRequest request) {
    String service = path.endsWith("/info/refs") ? nullToEmpty(request.getQueryString()) : path;
    if (service.endsWith("git-receive-pack")) {
      return RequestKind.PUSH;
    }
    return service.endsWith("git-upload-pack") ? RequestKind.FETCH : RequestKind.OTHER;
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
