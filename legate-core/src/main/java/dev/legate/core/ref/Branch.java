package dev.legate.core.ref;

import dev.legate.core.proto.BranchIdentity;
import dev.legate.core.proto.RefHistoryEntry;

/**
 * The present state of a branch that has a {@link BranchIdentity}.
 *
 * @param ref its current name, or its last one if it is deleted
 * @param tipId its current tip, or its last one if it is deleted
 * @param lastDeletion the update that last renamed or deleted it, or the default instance
 */
public record Branch(
    BranchIdentity identity,
    String ref,
    boolean exists,
    String tipId,
    RefHistoryEntry lastDeletion) {
  public String getName() {
    return RefNames.shortenBranch(ref);
  }

  public boolean hasIdentity(BranchIdentity other) {
    return identity.getRef().equals(other.getRef()) && identity.getVersion() == other.getVersion();
  }
}
