package dev.legate.core;

import java.io.IOException;

/**
 * The version of the store, snapshots, backups, records and the protocols inside a site. Raise it
 * with any change that makes the state machine produce other bytes from the same command.
 */
public final class FormatVersion {
  public static final int CURRENT = 6;

  /** The first released version. */
  private static final int OLDEST = 3;

  private FormatVersion() {}

  /** Throws unless this release reads {@code version}, which {@code subject} has. */
  public static void requireReadable(String subject, int version) throws IOException {
    if (version < OLDEST || version > CURRENT) {
      throw new IOException(
          "%s has format version %d, and this release of Legate reads versions %d to %d"
              .formatted(subject, version, OLDEST, CURRENT));
    }
  }
}
