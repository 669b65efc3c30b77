package dev.legate.server.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import dev.legate.server.archive.TextLayout.Wrapping;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.util.Optional;

/** Holds the expansion of a keyword whose placeholders wrap, pad or shorten other output. */
final class FormatBuffer extends OutputStream {
  private static final int MAX_INPUT_BYTES = 64 << 10;

  private final ByteArrayOutputStream wrapped = new ByteArrayOutputStream();
  private byte[] pending = new byte[0];
  private int pendingLength;
  private long inputByteCount;
  private Wrapping wrapping = Wrapping.NONE;
  private boolean isExact = true;

  @Override
  public void write(int value) {
    if (++inputByteCount > MAX_INPUT_BYTES) {
      isExact = false;
    } else {
      pending = Bytes.ensureCapacity(pending, pendingLength + 1, pendingLength);
      pending[pendingLength++] = (byte) value;
    }
  }

  /** Applies {@code next} to the output that follows. */
  void setWrapping(Wrapping next) {
    if (next.equals(wrapping)) {
      return;
    }
    if (wrapping.equals(Wrapping.NONE)) {
      wrapped.write(pending, 0, pendingLength);
    } else {
      String text = new String(pending, 0, pendingLength, UTF_8);
      wrapped.writeBytes(encodeResult(TextLayout.wrapText(text, wrapping)));
    }
    pendingLength = 0;
    wrapping = next;
  }

  byte[] padValue(byte[] value, String alignment, int width, String truncation) {
    return encodeResult(TextLayout.padText(new String(value, UTF_8), alignment, width, truncation));
  }

  void removeTrailingNewlines() {
    while (pendingLength > 0 && pending[pendingLength - 1] == '\n') {
      pendingLength--;
    }
    // Git would go on to remove those of the earlier output, which may have been sent.
    isExact &= pendingLength > 0;
  }

  /** Returns the expansion, or empty if it could differ from Git's. */
  Optional<byte[]> finishExpansion() {
    setWrapping(Wrapping.NONE);
    wrapped.write(pending, 0, pendingLength);
    return isExact ? Optional.of(wrapped.toByteArray()) : Optional.empty();
  }

  private byte[] encodeResult(Optional<String> result) {
    isExact &= result.isPresent();
    return result.orElse("").getBytes(UTF_8);
  }
}
