package dev.legate.server.ruleset;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.re2j.Pattern;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;

/** Finds private keys in the PEM, OpenSSH, OpenPGP and PuTTY formats, in constant memory. */
final class PrivateKeyScanner {
  private static final int CHUNK_BYTES = 64 << 10;

  /** Covers a marker, the headers of an encrypted key, and the first line of its data. */
  private static final int MAX_MATCH_BYTES = 1024;

  private static final List<String> MARKERS = List.of("PRIVATE KEY", "Private-Lines: ");

  /**
   * A marker that no Base64 data follows is only code or documentation about keys. Between them can
   * be headers, and line breaks that are escaped or quoted, as in JSON or source code.
   */
  private static final Pattern KEY =
      Pattern.compile(
          "(?:-----BEGIN [A-Z0-9 ]*PRIVATE KEY(?: BLOCK)?-----|Private-Lines: \\d+)"
              + "(?:[\\s\"'+,#>*]|\\\\+[rn]?|[\\w-]+: [^\\n\\\\]*)*"
              + "[A-Za-z0-9+/]{40}");

  /** The longest text between the start of a match and its marker. */
  private static final int MAX_PREFIX_BYTES = 32;

  private PrivateKeyScanner() {}

  static boolean containsKey(InputStream content) throws IOException {
    String tail = "";
    for (byte[] chunk = content.readNBytes(CHUNK_BYTES);
        chunk.length > 0;
        chunk = content.readNBytes(CHUNK_BYTES)) {
      // Without its NUL bytes, ASCII text in UTF-16 reads the same. PowerShell writes such files.
      String window = tail + new String(chunk, ISO_8859_1).replace("\0", "");
      if (MARKERS.stream().anyMatch(marker -> hasKeyAtMarker(window, marker))) {
        return true;
      }
      tail = window.substring(Math.max(0, window.length() - MAX_MATCH_BYTES));
    }
    return false;
  }

  /** The expression is far slower than {@code indexOf}, so it reads only the text at a marker. */
  private static boolean hasKeyAtMarker(String window, String marker) {
    for (int index = window.indexOf(marker);
        index >= 0;
        index = window.indexOf(marker, index + MAX_MATCH_BYTES / 2)) {
      int start = Math.max(0, index - MAX_PREFIX_BYTES);
      String text = window.substring(start, Math.min(window.length(), start + MAX_MATCH_BYTES));
      if (KEY.matcher(text).find()) {
        return true;
      }
    }
    return false;
  }
}
