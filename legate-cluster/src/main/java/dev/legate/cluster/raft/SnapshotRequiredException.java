package dev.legate.cluster.raft;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A member cannot apply a committed entry, and must copy the state of one that has. */
public final class SnapshotRequiredException extends IOException {
  private static final long serialVersionUID = 1L;

  public SnapshotRequiredException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
