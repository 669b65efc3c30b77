package dev.legate.server.git;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/**
 * A ref as it is advertised.
 *
 * @param name UTF-8, because Git orders refs by their bytes
 * @param peeledId the object that an annotated tag finally points to
 */
record ListedRef(ByteString name, ObjectId id, @Nullable ObjectId peeledId) {
  private static final int LENGTH_BYTES = 4;
  private static final int NAME_OFFSET = LENGTH_BYTES + Constants.OBJECT_ID_STRING_LENGTH + 1;

  int countLineBytes() {
    return NAME_OFFSET + name.size() + 1;
  }

  /** Writes the packet line {@code ID NAME} without a string, as a push rewrites a whole chunk. */
  void writeLine(ByteBuffer output) {
    for (int shift = 4 * (LENGTH_BYTES - 1); shift >= 0; shift -= 4) {
      output.put((byte) HexFormat.of().toLowHexDigit(countLineBytes() >> shift));
    }
    id.copyTo(output);
    name.copyTo(output.put((byte) ' '));
    output.put((byte) '\n');
  }

  /** Returns {@code ID NAME}, with which the ref's line starts in every protocol version. */
  String formatIdAndName() {
    return id.name() + " " + name.toStringUtf8();
  }
}
