package dev.legate.server.http;

import com.google.common.base.CharMatcher;
import dev.legate.server.proto.ProxyAttempt;
import jakarta.servlet.http.HttpServletRequest;
import java.util.Collections;
import java.util.List;

/**
 * What the node that accepted a request's connection knows about it.
 *
 * @param baseUrl the URL under which the client reaches this site
 * @param proxied another node of this site accepted the connection
 */
record RequestOrigin(
    String traceId, String clientAddress, String baseUrl, boolean proxied, ProxyAttempt attempt) {

  static RequestOrigin of(HttpServletRequest request, HttpConfig config) {
    return new RequestOrigin(
        RequestIds.generate(),
        resolveAddress(request, config),
        resolveBaseUrl(request, config),
        /* proxied= */ false,
        ProxyAttempt.ONLY_ATTEMPT);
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
