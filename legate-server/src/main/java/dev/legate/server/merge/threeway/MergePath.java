package dev.legate.server.merge.threeway;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One path in the three trees of a merge. It can be a file in some and a directory in others. */
final class MergePath {
  final @Nullable MergePath parent;

  /** Holds each byte as one character, as does {@link #fullName}. Both are empty for the root. */
  final String name;

  final String fullName;

  /** The versions that are regular files, symbolic links or submodules. */
  final Versions<TreeEntry> files;

  final Versions<TreeEntry> directories;

  /** Null unless the directories are merged entry by entry. */
  @Nullable List<MergePath> children;

  MergePath(@Nullable MergePath parent, String name, Versions<TreeEntry> entries) {
    this.parent = parent;
    this.name = name;
    this.fullName = parent == null || parent.parent == null ? name : parent.fullName + "/" + name;
    this.files = entries.map(entry -> entry.isDirectory() ? TreeEntry.ABSENT : entry);
    this.directories = entries.map(entry -> entry.isDirectory() ? entry : TreeEntry.ABSENT);
  }

  /** Returns the enclosing directories, from the parent to the root. */
  List<MergePath> listAncestors() {
    return Stream.iterate(parent, Objects::nonNull, directory -> directory.parent).toList();
  }

  /** Must not be called on the root. */
  MergePath getParent() {
    return Objects.requireNonNull(parent);
  }

  boolean isFileAdded(Side side) {
    return !files.base().isPresent() && files.get(side).isPresent();
  }

  boolean isFileDeleted(Side side) {
    return files.base().isPresent() && !files.get(side).isPresent();
  }

  boolean isDirectoryDeleted(Side side) {
    return directories.base().isPresent() && !directories.get(side).isPresent();
  }
}
