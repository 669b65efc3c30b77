package dev.legate.core;

import java.io.IOException;

/**
 * The versions of the store, snapshots, backups, records and the state machine's rules that this
 * release knows. A site writes one of them, which its {@code FormatLevels} name. See
 * journal/format-levels.md.
 */
public final class FormatVersion {
  /**
   * The newest version. Raise it with any change that makes the state machine produce other bytes
   * from the same command, and apply that change only to commands of the new version.
   */
  public static final int CURRENT;

  /**
   * The oldest version whose commands this release evaluates exactly. A site that writes at least
   * this one can install the release one node at a time.
   */
  public static final int OLDEST_ACTIVE;

  /**
   * Nodes talk only if this is equal, so an upgrade that raises it stops each site and its links.
   */
  public static final int PROTOCOL = 7;

  /** The first released version. */
  private static final int OLDEST = 3;

  static {
    // Not constants, which callers would inline: RollingUpgradeTest replaces only this class.
    CURRENT = 7;
    OLDEST_ACTIVE = 7;
  }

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
