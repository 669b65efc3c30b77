package dev.legate.server.http;

import dev.legate.cluster.concurrent.Deadline;
import io.javalin.http.Context;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import org.eclipse.jetty.ee10.servlet.ServletContextRequest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Discards what a handler left unread of a request's body. Closing a connection with unread input
 * resets it, and a client that is still sending then never sees the response.
 */
final class UnreadBodies {
  private static final Logger logger = LoggerFactory.getLogger(UnreadBodies.class);

  private static final Duration DISCARD_TIMEOUT = Duration.ofSeconds(60);
  private static final int BUFFER_BYTES = 16 << 10;

  /** These requests have no memory reservation, so their number is limited instead. */
  private final Semaphore permits = new Semaphore(256);

  /** Completes the response first, because a client may wait for it before it sends more. */
  void respondAndDiscard(Context http) {
    if (!hasUnreadBody(http) || !permits.tryAcquire()) {
      return;
    }
    try {
      InputStream content = http.resultInputStream();
      try (OutputStream response = http.outputStream()) {
        if (content != null) {
          content.transferTo(response);
        }
      }
      InputStream body = http.req().getInputStream();
      Deadline deadline = Deadline.after(DISCARD_TIMEOUT);
      byte[] buffer = new byte[BUFFER_BYTES];
      while (!deadline.isExpired() && body.read(buffer) >= 0) {}
    } catch (IOException e) {
      logger.debug("The client disconnected before the end of its request body", e);
    } finally {
      permits.release();
    }
  }

  static boolean hasUnreadBody(Context http) {
    // getInputStream would ask a client that sent "Expect: 100-continue" for its body.
    ServletContextRequest request = ServletContextRequest.getServletContextRequest(http.req());
    long length = request.getLength();
    return (length > 0 || http.header("Transfer-Encoding") != null)
        && !request.getHttpInput().isFinished()
        && request.getHttpInput().getContentReceived() != length;
  }
}
