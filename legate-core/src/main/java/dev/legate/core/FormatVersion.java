package dev.legate.core;

import dev.legate.core.proto.Command;

/**
 * The version of the store, snapshots, backups, records and the protocols inside a site. Raise it
 * with any change that makes the state machine produce other bytes from the same command.
 */
public final class FormatVersion {
  public static final int CURRENT = 3;

  private FormatVersion() {}

  /** Returns the version by whose rules {@code command} is evaluated. Version 1 did not set it. */
  public static int of(Command command) {
    return Math.max(1, command.getFormatVersion());
  }
}
