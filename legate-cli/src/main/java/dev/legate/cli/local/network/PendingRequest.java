package dev.legate.cli.local.network;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.regex.Pattern;

/** What a client has sent since the last byte of a response, if that is small enough to repeat. */
final class PendingRequest {
  private static final int MAX_BYTES = 64 << 10;

  /** Reads, and the pushes whose copies a node recognizes, as in the example for HAProxy. */
  private static final Pattern REPEATABLE =
      Pattern.compile(
          "((GET|HEAD) \\S+|POST \\S+/git-upload-pack) HTTP/1.1\r\n"
              + "|POST \\S+/git-receive-pack HTTP/1.1"
              + "(?=.*\r\nUser-Agent: git/\\d+\\.\\d+\\.\\d)(?=.*report-status-v2)",
          Pattern.DOTALL);

  private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
  private boolean isTruncated;

  void appendBytes(ByteBuffer data) {
    isTruncated |= bytes.size() + data.remaining() > MAX_BYTES;
    if (!isTruncated) {
      byte[] copy = new byte[data.remaining()];
      data.get(data.position(), copy);
      bytes.writeBytes(copy);
    }
  }

  void clear() {
    bytes.reset();
    isTruncated = false;
  }

  boolean isRepeatable() {
    return !isTruncated && REPEATABLE.matcher(bytes.toString(ISO_8859_1)).lookingAt();
  }

  ByteBuffer copyBytes() {
    return ByteBuffer.wrap(bytes.toByteArray());
  }
}
