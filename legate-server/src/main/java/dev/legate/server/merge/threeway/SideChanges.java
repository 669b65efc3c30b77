package dev.legate.server.merge.threeway;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** What one side added and deleted, in the order that breaks ties between possible renames. */
final class SideChanges {
  final Side side;
  final List<MergePath> addedFiles = new ArrayList<>();
  final List<MergePath> deletedFiles = new ArrayList<>();

  /** Directories that this side deleted, and directly in which the other side added a file. */
  final Set<MergePath> contestedDirectories = new HashSet<>();

  /** Directories that only this side changed. They are read only to search for renames. */
  final List<MergePath> deferredDirectories = new ArrayList<>();

  SideChanges(Side side) {
    this.side = side;
  }

  void recordFile(MergePath path) {
    if (path.isFileAdded(side)) {
      addedFiles.add(path);
    } else if (path.isFileDeleted(side)) {
      deletedFiles.add(path);
    }
  }

  void recordDirectory(MergePath directory, List<MergePath> children) {
    if (directory.isDirectoryDeleted(side)
        && children.stream().anyMatch(child -> child.isFileAdded(side.getOpposite()))) {
      contestedDirectories.add(directory);
    }
  }

  /** Returns whether the result of the merge depends on where {@code deletedFile} went. */
  boolean isRelevant(MergePath deletedFile) {
    return isChangedByOtherSide(deletedFile) || isInContestedDirectory(deletedFile);
  }

  boolean needsRenameDetection() {
    return deletedFiles.stream().anyMatch(this::isRelevant);
  }

  boolean isChangedByOtherSide(MergePath file) {
    return !file.files.isUnchanged(side.getOpposite());
  }

  boolean isInContestedDirectory(MergePath path) {
    return path.listAncestors().stream().anyMatch(contestedDirectories::contains);
  }
}
