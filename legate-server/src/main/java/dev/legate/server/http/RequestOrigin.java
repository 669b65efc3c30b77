package dev.legate.server.http;

import com.google.common.base.CharMatcher;
import jakarta.servlet.http.HttpServletRequest;
import java.util.Collections;
import java.util.List;
import org.eclipse.jetty.ee10.servlet.ServletContextRequest;

/**
 * What the node that accepted a request's connection knows about it.
 *
 * @param baseUrl the URL under which the client reaches this site
 * @param startsConnection the request is known to be the first on the client's connection
 * @param proxied another node of this site accepted the connection
 */
record RequestOrigin(
    String traceId,
    String clientAddress,
    String baseUrl,
    boolean startsConnection,
    boolean proxied) {
  /** An HTTP proxy sets this to 1 for the first request on a client's connection. */
  private static final String FIRST_REQUEST_HEADER = "X-First-Request";

  static RequestOrigin of(HttpServletRequest request, HttpConfig config) {
    return new RequestOrigin(
        RequestIds.generate(),
        resolveAddress(request, config),
        resolveBaseUrl(request, config),
        isFirstOnConnection(request, config),
        /* proxied= */ false);
  }

  private static boolean isFirstOnConnection(HttpServletRequest request, HttpConfig config) {
    if (config.behindTlsProxy() || isFromProxy(request)) {
      return "1".equals(request.getHeader(FIRST_REQUEST_HEADER));
    }
    return ServletContextRequest.getServletContextRequest(request)
            .getConnectionMetaData()
            .getConnection()
            .getMessagesIn()
        == 1;
  }

  /** Git keeps its connection open, whereas a proxy may open one for each request. */
  private static boolean isFromProxy(HttpServletRequest request) {
    return request.getHeader(FIRST_REQUEST_HEADER) != null
        || request.getHeader("X-Forwarded-For") != null
        || "close".equalsIgnoreCase(request.getHeader("Connection"));
  }

  private static String resolveAddress(HttpServletRequest request, HttpConfig config) {
    if (config.behindTlsProxy()) {
      List<String> headers = Collections.list(request.getHeaders("X-Forwarded-For"));
      if (!headers.isEmpty()) {
        // The proxy appends the last entry. The client controls all earlier ones.
        String header = headers.getLast();
        return header.substring(header.lastIndexOf(',') + 1).strip();
      }
    }
    return request.getRemoteAddr();
  }

  private static String resolveBaseUrl(HttpServletRequest request, HttpConfig config) {
    if (config.publicUrl() != null) {
      return CharMatcher.is('/').trimTrailingFrom(config.publicUrl().toString());
    }
    String host = request.getHeader("Host");
    return (request.isSecure() || config.behindTlsProxy() ? "https://" : "http://")
        + (host == null ? request.getServerName() + ":" + request.getServerPort() : host);
  }
}
