package dev.legate.storage.ingest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.eclipse.jgit.lib.ObjectId;

/** A blob that names the Git LFS object {@code oid}. As for git-lfs, its path does not matter. */
public record LfsPointer(ObjectId blobId, String oid) {
  static final int MAX_BYTES = 1023;

  /** The size 0 names no object. */
  private static final Pattern CONTENT =
      Pattern.compile(
          "\\s*+version https?://(?:(?:git-lfs|hawser)\\.github\\.com/spec/v1|git-media\\.io/v/2)\\s++"
              + "(?:ext-.++\\s++)*+oid sha256:([0-9a-f]{64})\\s++size [1-9]\\d*+\\s*+");

  static Optional<LfsPointer> parse(ObjectId blobId, byte[] content) {
    return content.length > MAX_BYTES
        ? Optional.empty()
        : Optional.of(CONTENT.matcher(new String(content, ISO_8859_1)))
            .filter(Matcher::matches)
            .map(matcher -> new LfsPointer(blobId, matcher.group(1)));
  }
}
