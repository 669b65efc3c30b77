package dev.legate.server.http;

import dev.legate.cluster.concurrent.Deadline;
import java.time.Duration;
import org.eclipse.jetty.ee10.servlet.ServletContextRequest;
import org.eclipse.jetty.util.Attributes;

/**
 * Remembers on a connection that this node has just advertised a project's refs for a push. The
 * local copy then has every object that the push can depend on, so it needs no second lag check.
 */
final class AdvertisedConnections {
  private static final String ATTRIBUTE = AdvertisedConnections.class.getName();
  private static final Duration VALIDITY = Duration.ofSeconds(1);

  private record Advertisement(long projectId, Deadline expiry) {}

  private AdvertisedConnections() {}

  static void recordAdvertisement(RequestContext request) {
    getAttributes(request)
        .setAttribute(
            ATTRIBUTE, new Advertisement(request.access().projectId(), Deadline.after(VALIDITY)));
  }

  /** Returns true at most once for each advertisement. */
  static boolean takeAdvertisement(RequestContext request) {
    return getAttributes(request).removeAttribute(ATTRIBUTE) instanceof Advertisement advertisement
        && advertisement.projectId() == request.access().projectId()
        && !advertisement.expiry().isExpired();
  }

  private static Attributes getAttributes(RequestContext request) {
    return ServletContextRequest.getServletContextRequest(request.http().req())
        .getConnectionMetaData();
  }
}
