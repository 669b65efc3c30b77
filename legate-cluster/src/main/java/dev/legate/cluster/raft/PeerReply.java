package dev.legate.cluster.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;

/** The answer to a {@link PeerRequest}: the handler's result, or the message of its failure. */
@SuppressWarnings("ArrayRecordComponent") // Replies are never compared, and a copy would be wasted.
record PeerReply(boolean succeeded, byte[] content) {
  static PeerReply ofFailure(Throwable failure) {
    return new PeerReply(
        /* succeeded= */ false, String.valueOf(failure.getMessage()).getBytes(UTF_8));
  }

  static PeerReply readFrom(DataInputStream input) throws IOException {
    return new PeerReply(input.readBoolean(), PeerRequest.readContent(input));
  }

  static <T> T parseContent(Parser<T> parser, byte[] content) {
    try {
      return parser.parseFrom(content);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  void writeTo(DataOutputStream output) throws IOException {
    output.writeBoolean(succeeded);
    output.writeInt(content.length);
    output.write(content);
    output.flush();
  }
}
