package dev.legate.server.diff;

import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/** The change from {@code base} to {@code head}. A null base is the empty tree. */
public record CommitRange(@Nullable ObjectId base, ObjectId head) {
  /** Returns the ID of the base, or the empty string. */
  public String formatBaseId() {
    return base == null ? "" : base.name();
  }
}
