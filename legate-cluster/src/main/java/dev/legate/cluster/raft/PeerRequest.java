package dev.legate.cluster.raft;

import com.google.common.collect.ImmutableList;
import com.google.common.util.concurrent.RateLimiter;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.legate.core.FormatVersion;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One request on the Raft port. The frame is the negated format version, the operation, the group
 * ID, a length and content.
 */
record PeerRequest(Operation operation, int groupId, ByteString content) {
  /** The codes are part of the wire format. */
  enum Operation {
    APPEND_ENTRIES(1),
    REQUEST_VOTE(2),
    START_ELECTION(3),
    REQUIRE_SNAPSHOT(4),
    GET_STATUS(5),
    PROPOSE(6),
    PING(7),
    RELAY(8);

    private static final ImmutableList<Operation> ALL = ImmutableList.copyOf(values());

    private final int code;

    Operation(int code) {
      this.code = code;
    }

    int getCode() {
      return code;
    }

    static Operation fromCode(int code) throws IOException {
      for (Operation operation : ALL) {
        if (operation.code == code) {
          return operation;
        }
      }
      throw new IOException("Unknown operation: code=" + code);
    }
  }

  private static final Logger logger = LoggerFactory.getLogger(PeerRequest.class);
  private static final RateLimiter MISMATCH_LOG_LIMITER = RateLimiter.create(0.1);
  private static final int MAX_CONTENT_BYTES = 64 << 20;

  PeerRequest(Operation operation, int groupId) {
    this(operation, groupId, ByteString.EMPTY);
  }

  /** Takes ownership of {@code content}. */
  PeerRequest(Operation operation, int groupId, byte[] content) {
    this(operation, groupId, UnsafeByteOperations.unsafeWrap(content));
  }

  static PeerRequest readFrom(DataInputStream input) throws IOException {
    int formatVersion = -input.readByte();
    if (formatVersion != FormatVersion.PROTOCOL) {
      String message =
          "Refusing a node with format version %d, because this node has version %d; upgrade all nodes of the site"
              .formatted(formatVersion, FormatVersion.PROTOCOL);
      if (MISMATCH_LOG_LIMITER.tryAcquire()) {
        logger.error(message);
      }
      throw new IOException(message);
    }
    return new PeerRequest(
        Operation.fromCode(input.readByte()), input.readInt(), readContent(input));
  }

  static byte[] readContent(DataInputStream input) throws IOException {
    int length = input.readInt();
    if (length < 0 || length > MAX_CONTENT_BYTES) {
      throw new IOException("Invalid frame: length=" + length);
    }
    byte[] content = new byte[length];
    input.readFully(content);
    return content;
  }

  void writeTo(DataOutputStream output) throws IOException {
    output.writeByte(-FormatVersion.PROTOCOL);
    output.writeByte(operation.code);
    output.writeInt(groupId);
    output.writeInt(content.size());
    content.writeTo(output);
    output.flush();
  }
}
