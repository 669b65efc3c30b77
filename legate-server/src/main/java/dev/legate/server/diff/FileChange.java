package dev.legate.server.diff;

import org.eclipse.jgit.diff.DiffEntry;
import org.eclipse.jgit.diff.DiffEntry.ChangeType;
import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.lib.ObjectId;

/**
 * A tree entry that differs between two commits. The paths are equal except for a rename or a copy.
 * The absent side of an addition or a deletion has the zero ID and {@link FileMode#MISSING}.
 */
public record FileChange(
    ChangeType type,
    String oldPath,
    String newPath,
    ObjectId oldId,
    ObjectId newId,
    FileMode oldMode,
    FileMode newMode) {

  static FileChange from(DiffEntry entry) {
    ChangeType type = entry.getChangeType();
    return new FileChange(
        type,
        type == ChangeType.ADD ? entry.getNewPath() : entry.getOldPath(),
        type == ChangeType.DELETE ? entry.getOldPath() : entry.getNewPath(),
        entry.getOldId().toObjectId(),
        entry.getNewId().toObjectId(),
        entry.getOldMode(),
        entry.getNewMode());
  }

  public boolean hasBothSides() {
    return type != ChangeType.ADD && type != ChangeType.DELETE;
  }

  /** Returns whether the file exists on both sides with different modes. */
  public boolean changesMode() {
    return hasBothSides() && oldMode.getBits() != newMode.getBits();
  }
}
