package dev.legate.server.browse;

import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.lib.ObjectId;

/** An entry of a commit's tree. {@code path} is relative to the root, whose own path is empty. */
public record TreeEntry(String path, FileMode mode, ObjectId id) {
  /** What the entry's mode denotes. */
  public enum Kind {
    DIRECTORY,
    SUBMODULE,
    SYMLINK,
    FILE
  }

  public String name() {
    return path.substring(path.lastIndexOf('/') + 1);
  }

  public Kind kind() {
    return switch (mode.getBits() & FileMode.TYPE_MASK) {
      case FileMode.TYPE_TREE -> Kind.DIRECTORY;
      case FileMode.TYPE_GITLINK -> Kind.SUBMODULE;
      case FileMode.TYPE_SYMLINK -> Kind.SYMLINK;
      default -> Kind.FILE;
    };
  }

  /** Returns whether {@link #id} names a blob: a file's content or a symbolic link's target. */
  public boolean isBlob() {
    return kind() == Kind.FILE || kind() == Kind.SYMLINK;
  }
}
