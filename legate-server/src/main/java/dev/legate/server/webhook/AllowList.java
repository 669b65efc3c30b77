package dev.legate.server.webhook;

import static com.google.common.base.Strings.nullToEmpty;

import com.google.common.base.Ascii;
import com.google.common.net.HostAndPort;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.List;

/**
 * The destinations that an administrator permits, so that hooks cannot probe the internal network.
 */
final class AllowList {
  private static final int MAX_URL_LENGTH = 2000;
  private static final int MAX_PORT = 65535;

  private final List<HostAndPort> entries;

  AllowList(List<String> entries) {
    this.entries = entries.stream().map(AllowList::parseEntry).toList();
  }

  /** Returns {@code url} as a URI, or refuses it. */
  @CanIgnoreReturnValue
  URI requireAllowed(String url) {
    URI uri = parseUrl(url);
    int defaultPort = uri.getScheme().equalsIgnoreCase("https") ? 443 : 80;
    int port = uri.getPort() < 0 ? defaultPort : uri.getPort();
    String host = HostAndPort.fromString(Ascii.toLowerCase(uri.getHost())).getHost();
    if (entries.stream()
        .noneMatch(
            entry -> matchesHost(entry.getHost(), host) && entry.getPortOrDefault(port) == port)) {
      throw new RefusedException(
          Code.INVALID,
          "%s:%d is not in this site's catalog.webhookAllowList; ask an administrator"
              .formatted(host, port));
    }
    return uri;
  }

  private static boolean matchesHost(String pattern, String host) {
    return pattern.startsWith("*.") ? host.endsWith(pattern.substring(1)) : host.equals(pattern);
  }

  private static HostAndPort parseEntry(String entry) {
    String normalized = Ascii.toLowerCase(entry.strip());
    if (!normalized.matches("(\\*\\.)?[a-z0-9.:\\[\\]-]+")) {
      throw new IllegalArgumentException(
          "catalog.webhookAllowList: expected HOST[:PORT] or *.DOMAIN[:PORT], but found " + entry);
    }
    return HostAndPort.fromString(normalized);
  }

  private static URI parseUrl(String url) {
    RefusedException malformed =
        new RefusedException(
            Code.INVALID,
            "url must have the form http(s)://HOST[:PORT]/PATH, in at most %d characters"
                .formatted(MAX_URL_LENGTH));
    try {
      URI uri = new URI(url);
      if (url.length() > MAX_URL_LENGTH
          || uri.getHost() == null
          || uri.getPort() > MAX_PORT
          || uri.getUserInfo() != null
          || !nullToEmpty(uri.getScheme()).matches("(?i)https?")) {
        throw malformed;
      }
      return uri;
    } catch (URISyntaxException e) {
      throw malformed;
    }
  }
}
