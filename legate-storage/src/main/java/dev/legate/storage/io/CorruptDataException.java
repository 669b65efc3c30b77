package dev.legate.storage.io;

import com.google.errorprone.annotations.FormatMethod;
import java.io.IOException;

/** Data is malformed or does not match its checksum. */
public final class CorruptDataException extends IOException {
  private static final long serialVersionUID = 1L;

  @FormatMethod
  public CorruptDataException(String format, Object... arguments) {
    super(String.format(format, arguments));
  }
}
