package dev.legate.server.git;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import java.io.IOException;
import java.io.OutputStream;
import org.eclipse.jgit.transport.PacketLineOut;
import org.eclipse.jgit.transport.SideBandOutputStream;

/** Conventions of Git's packet lines that pushes and fetches share. */
final class PacketLines {
  static final String AGENT = "agent=legate";
  static final String OBJECT_FORMAT = "object-format=sha1";

  /** Three UTF-8 bytes for each character still fit a packet. */
  private static final int MAX_MESSAGE_LENGTH = 8000;

  private PacketLines() {}

  /** Returns a writer that leaves flushing to its caller, so that a response is one TCP write. */
  static PacketLineOut newWriter(OutputStream output) {
    PacketLineOut writer = new PacketLineOut(output, /* enableLogging= */ false);
    writer.setFlushOnEnd(false);
    return writer;
  }

  /** Sends empty side-band data, as Git does while it computes for longer than proxies wait. */
  static void sendKeepalive(OutputStream output) throws IOException {
    newWriter(output).writePacket(new byte[] {SideBandOutputStream.CH_DATA});
    output.flush();
  }

  static void sendFatalError(OutputStream output, String message) throws IOException {
    newWriter(output)
        .writeString((char) SideBandOutputStream.CH_ERROR + "error: " + sanitize(message) + "\n");
  }

  /** Makes {@code text} one line that cannot control the user's terminal. */
  static String sanitize(String text) {
    return CharMatcher.javaIsoControl().replaceFrom(truncateText(text), ' ');
  }

  static String truncateText(String text) {
    return Ascii.truncate(text, MAX_MESSAGE_LENGTH, "...");
  }

  /** Refuses a client whose repository does not use SHA-1. */
  static void checkObjectFormat(String capability) {
    if (capability.startsWith("object-format=") && !capability.equals(OBJECT_FORMAT)) {
      throw createProtocolError(
          "%s is not supported; Legate stores SHA-1 repositories only".formatted(capability));
    }
  }

  static RefusedException createProtocolError(String message) {
    return new RefusedException(Code.INVALID, sanitize(message));
  }
}
