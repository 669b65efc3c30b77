package dev.legate.server.diff;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.DeflaterInputStream;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectLoader;
import org.eclipse.jgit.lib.ObjectReader;

/** The hunks of a "GIT binary patch": deflated content in lines of base 85. */
final class BinaryHunks {
  private static final String LETTERS = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz";
  private static final String DIGITS = "0123456789" + LETTERS + "!#$%&()*+-;<=>?@^_`{|}~";
  private static final int DIGITS_PER_WORD = 5;

  private BinaryHunks() {}

  /** Streams the whole blob, which is empty for the zero ID. */
  static void writeLiteral(ObjectReader reader, ObjectId blobId, OutputStream output)
      throws IOException {
    ObjectLoader blob =
        blobId.equals(ObjectId.zeroId())
            ? new ObjectLoader.SmallObject(Constants.OBJ_BLOB, new byte[0])
            : reader.open(blobId);
    output.write(("literal " + blob.getSize() + "\n").getBytes(US_ASCII));
    try (InputStream deflated = new DeflaterInputStream(blob.openStream())) {
      for (byte[] chunk = deflated.readNBytes(LETTERS.length());
          chunk.length > 0;
          chunk = deflated.readNBytes(LETTERS.length())) {
        output.write(encodeLine(chunk));
      }
    }
    output.write('\n');
  }

  /** A line starts with a letter for its byte count, from A for 1 to z for 52. */
  private static byte[] encodeLine(byte[] chunk) {
    int wordCount = Math.ceilDiv(chunk.length, Integer.BYTES);
    ByteBuffer words = ByteBuffer.wrap(Arrays.copyOf(chunk, wordCount * Integer.BYTES));
    byte[] line = new byte[wordCount * DIGITS_PER_WORD + 2];
    line[0] = (byte) LETTERS.charAt(chunk.length - 1);
    for (int offset = 0; words.hasRemaining(); offset += DIGITS_PER_WORD) {
      long word = Integer.toUnsignedLong(words.getInt());
      for (int index = DIGITS_PER_WORD; index > 0; index--) {
        line[offset + index] = (byte) DIGITS.charAt((int) (word % DIGITS.length()));
        word /= DIGITS.length();
      }
    }
    line[line.length - 1] = '\n';
    return line;
  }
}
