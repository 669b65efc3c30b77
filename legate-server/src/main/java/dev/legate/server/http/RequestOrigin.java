package dev.legate.server.http;

import com.google.common.base.CharMatcher;
import dev.legate.server.proto.ProxyAttempt;
import dev.legate.server.proto.RelayedUser;
import jakarta.servlet.http.HttpServletRequest;
import java.util.List;
import java.util.Optional;
import org.eclipse.jetty.ee10.servlet.ServletContextRequest;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.server.Request;

/**
 * What the node that accepted a request's connection knows about it.
 *
 * @param baseUrl the URL under which the client reaches this site
 * @param proxied another node accepted the connection
 * @param fromOtherSite a replica has passed the request to this node
 * @param relayedUser whom that site has authenticated, also after a further hop in this site
 */
record RequestOrigin(
    String traceId,
    String clientAddress,
    String baseUrl,
    boolean proxied,
    ProxyAttempt attempt,
    boolean fromOtherSite,
    Optional<RelayedUser> relayedUser) {
  /** Returns whether a node of this site may yet have to pass the request to a holder. */
  boolean needsHolder() {
    return !proxied || fromOtherSite;
  }

  static RequestOrigin of(HttpServletRequest request, HttpConfig config) {
    return new RequestOrigin(
        RequestIds.generate(),
        resolveAddress(ServletContextRequest.getServletContextRequest(request), config),
        resolveBaseUrl(request, config),
        /* proxied= */ false,
        ProxyAttempt.ONLY_ATTEMPT,
        /* fromOtherSite= */ false,
        Optional.empty());
  }

  static String resolveAddress(Request request, HttpConfig config) {
    if (config.behindTlsProxy()) {
      List<String> headers = request.getHeaders().getValuesList(HttpHeader.X_FORWARDED_FOR);
      if (!headers.isEmpty()) {
        // The proxy appends the last entry. The client controls all earlier ones.
        String header = headers.getLast();
        return header.substring(header.lastIndexOf(',') + 1).strip();
      }
    }
    return Request.getRemoteAddr(request);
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
