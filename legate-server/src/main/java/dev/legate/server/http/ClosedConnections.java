package dev.legate.server.http;

import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import io.javalin.http.Context;
import java.io.IOException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import org.eclipse.jetty.ee10.servlet.ServletContextRequest;
import org.eclipse.jetty.io.EndPoint;

/** Notices a client that left while its request waited. Jetty does so only at the next write. */
final class ClosedConnections {
  private ClosedConnections() {}

  /**
   * Input after a complete request is the end of the stream, or TLS's notice of it. It can also be
   * a pipelined request, whose client then gets a refusal that it can repeat.
   */
  static void refuseIfClosed(Context http) throws IOException {
    EndPoint endPoint =
        ServletContextRequest.getServletContextRequest(http.req())
            .getConnectionMetaData()
            .getConnection()
            .getEndPoint();
    while (endPoint instanceof EndPoint.Wrapper wrapper) {
      endPoint = wrapper.unwrap();
    }
    if (UnreadBodies.hasUnreadBody(http)
        || !(endPoint.getTransport() instanceof SocketChannel channel)) {
      return;
    }
    try (Selector selector = Selector.open()) {
      channel.register(selector, SelectionKey.OP_READ);
      if (selector.selectNow() > 0) {
        throw new RefusedException(
            Code.OVERLOADED, "the connection was closed while the request waited; try again");
      }
    }
  }
}
