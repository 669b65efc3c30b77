package dev.legate.storage.ingest;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import java.util.regex.Pattern;
import org.eclipse.jgit.lib.ObjectLoader;

/** The limits of {@code git fsck} on attribute files, whose excess crashes older clients. */
final class Gitattributes {
  private static final int MAX_FILE_BYTES = 100 << 20;
  private static final int MAX_LINE_BYTES = 2047;

  private static final Pattern HFS_IGNORED_CHARACTERS =
      Pattern.compile("[\\x{200c}-\\x{200f}\\x{202a}-\\x{202e}\\x{206a}-\\x{206f}\\x{feff}]");

  /** Includes the short names and the suffixes that NTFS resolves to the file. */
  private static final Pattern NAME =
      Pattern.compile(
          "(\\.gitattributes|gitatt~[1-4]|gi7d29~[1-9])[. ]*(:.*)?",
          Pattern.CASE_INSENSITIVE | Pattern.DOTALL);

  private Gitattributes() {}

  static boolean matchesName(String name) {
    return NAME.matcher(HFS_IGNORED_CHARACTERS.matcher(name).replaceAll("")).matches();
  }

  /** Describes the limit that {@code blob} exceeds. Git reads it only up to a NUL byte. */
  static Optional<String> findDanger(ObjectLoader blob) throws IOException {
    if (blob.getSize() > MAX_FILE_BYTES) {
      return Optional.of("larger than %d bytes".formatted(MAX_FILE_BYTES));
    }
    try (InputStream input = new BufferedInputStream(blob.openStream())) {
      int lineNumber = 1;
      int lineLength = 0;
      for (int value = input.read(); value > 0; value = input.read()) {
        if (value == '\n') {
          lineNumber++;
          lineLength = 0;
        } else if (++lineLength > MAX_LINE_BYTES) {
          return Optional.of(
              "line %d is longer than %d bytes".formatted(lineNumber, MAX_LINE_BYTES));
        }
      }
    }
    return Optional.empty();
  }
}
