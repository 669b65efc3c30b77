package dev.legate.server.archive;

import com.google.common.base.Ascii;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import org.eclipse.jgit.lib.ObjectLoader;

/** Turns LF into CRLF. JGit's stream detects binary files by other rules than Git. */
final class CrlfOutputStream extends OutputStream {
  private static final int PRINTABLE_BYTES_PER_CONTROL_BYTE = 128;

  private final OutputStream output;
  private int previous;

  CrlfOutputStream(OutputStream output) {
    this.output = output;
  }

  /** Returns whether {@code text=auto} converts {@code blob}: it is text, and has no CR. */
  static boolean isLfText(ObjectLoader blob) throws IOException {
    long printableCount = 0;
    long controlCount = 0;
    int last = 0;
    try (InputStream input = blob.openStream()) {
      byte[] buffer = new byte[8192];
      for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
        for (int index = 0; index < count; index++) {
          last = buffer[index] & 0xff;
          if (last == 0 || last == '\r') {
            return false;
          }
          if (last == Ascii.DEL || (last < ' ' && "\b\t\n\f\033".indexOf(last) < 0)) {
            controlCount++;
          } else if (last != '\n') {
            printableCount++;
          }
        }
      }
    }
    // DOS ends a text file with SUB.
    return controlCount - (last == Ascii.SUB ? 1 : 0)
        <= printableCount / PRINTABLE_BYTES_PER_CONTROL_BYTE;
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value});
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    int start = offset;
    for (int index = offset; index < offset + length; index++) {
      if (bytes[index] == '\n' && previous != '\r') {
        output.write(bytes, start, index - start);
        output.write('\r');
        start = index;
      }
      previous = bytes[index];
    }
    output.write(bytes, start, offset + length - start);
  }

  @Override
  public void close() throws IOException {
    output.close();
  }
}
