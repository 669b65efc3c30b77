package dev.legate.server.browse;

import java.util.List;

/** The content of a blob, as far as it can be displayed. */
public sealed interface FileContent {
  long sizeBytes();

  /** Text, split into lines without their terminators or a byte-order mark. */
  record Text(long sizeBytes, List<String> lines) implements FileContent {}

  /** A blob that Git treats as binary. */
  record Binary(long sizeBytes) implements FileContent {}

  /** A blob above {@link BrowseService#MAX_TEXT_BYTES}. */
  record TooLarge(long sizeBytes) implements FileContent {}
}
