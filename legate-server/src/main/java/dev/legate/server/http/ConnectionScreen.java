package dev.legate.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.Optional;
import org.eclipse.jetty.http.HttpField;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpParser;
import org.eclipse.jetty.http.HttpVersion;
import org.eclipse.jetty.server.Request;

/**
 * Makes {@link EarlyRefusals} on the thread that accepts a connection without TLS, if its request
 * has already arrived. Such a refusal takes four system calls, and does not wait in the queue of
 * the virtual threads, where it would delay every step of the admitted requests.
 */
final class ConnectionScreen {
  /** Git's first request has about 250 bytes. A longer one is left to Jetty. */
  private static final int MAX_REQUEST_BYTES = 1024;

  private static final byte[] REFUSAL =
      ("HTTP/1.1 429 Too Many Requests\r\nRetry-After: 1\r\nContent-Type: text/plain\r\n"
              + "Content-Length: %d\r\nConnection: close\r\n\r\n%s")
          .formatted(EarlyRefusals.MESSAGE.length(), EarlyRefusals.MESSAGE)
          .getBytes(US_ASCII);

  private final HttpConfig config;
  private final EarlyRefusals refusals;

  ConnectionScreen(HttpConfig config, EarlyRefusals refusals) {
    this.config = config;
    this.refusals = refusals;
  }

  /**
   * Returns the bytes that were read from {@code channel}, or empty if it was refused and closed.
   * Does not block.
   */
  Optional<ByteBuffer> screenConnection(SocketChannel channel) throws IOException {
    if (!refusals.hasBacklog()) {
      return Optional.of(ByteBuffer.allocate(0));
    }
    ByteBuffer input = ByteBuffer.allocate(MAX_REQUEST_BYTES);
    channel.configureBlocking(false);
    channel.read(input);
    input.flip();
    if (!isRefused(input.duplicate(), (InetSocketAddress) channel.getRemoteAddress())) {
      return Optional.of(input);
    }
    try (channel) {
      // The send buffer of a new connection is empty, so this write is complete.
      channel.write(ByteBuffer.wrap(REFUSAL));
    }
    return Optional.empty();
  }

  private boolean isRefused(ByteBuffer input, InetSocketAddress client) {
    if (!input.hasRemaining()) {
      return false;
    }
    RequestHead head = new RequestHead();
    HttpParser parser = new HttpParser(head);
    parser.setHeaderCacheSize(0);
    parser.parseNext(input);
    // Closing a socket with unread input would reset the connection.
    return head.isComplete
        && !input.hasRemaining()
        && input.limit() < MAX_REQUEST_BYTES
        && refusals.decideRefusal(
            head.query,
            head.headers,
            () ->
                RequestOrigin.findForwardedAddress(head.headers, config)
                    .orElseGet(() -> Request.getHostName(client)));
  }

  private static final class RequestHead implements HttpParser.RequestHandler {
    final HttpFields.Mutable headers = HttpFields.build();
    String query = "";
    boolean isComplete;

    @Override
    public void startRequest(String method, String uri, HttpVersion version) {
      query = method.equals("GET") ? uri.substring(uri.indexOf('?') + 1) : "";
    }

    @Override
    public void parsedHeader(HttpField field) {
      headers.add(field);
    }

    @Override
    public boolean headerComplete() {
      return false;
    }

    @Override
    public boolean content(ByteBuffer content) {
      return true;
    }

    @Override
    public boolean contentComplete() {
      return false;
    }

    @Override
    public boolean messageComplete() {
      isComplete = true;
      return true;
    }

    @Override
    public void earlyEOF() {}
  }
}
