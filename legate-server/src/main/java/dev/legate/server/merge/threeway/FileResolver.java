package dev.legate.server.merge.threeway;

import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/** Decides which file each path has after the merge, following renames. */
final class FileResolver {
  private final FileMerger merger;
  private final Consumer<MergePath> conflictHandler;
  private final Map<MergePath, RenameTarget> targetsByPath = new HashMap<>();

  /** What stays at the source of each rename. */
  private final Map<MergePath, TreeEntry> resultsBySource = new HashMap<>();

  /** The versions that meet at the destination of a rename, and the path that each came from. */
  private static final class RenameTarget {
    Versions<TreeEntry> files;
    Versions<String> paths;

    RenameTarget(MergePath path) {
      files = path.files;
      paths = Versions.repeat(path.fullName);
    }

    void copyBase(MergePath source) {
      files = files.withBase(source.files.base());
      paths = paths.withBase(source.fullName);
    }
  }

  FileResolver(FileMerger merger, Consumer<MergePath> conflictHandler) {
    this.merger = merger;
    this.conflictHandler = conflictHandler;
  }

  /** Moves the versions of each renamed file to its destination. The maps are keyed by source. */
  void applyRenames(Map<MergePath, MergePath> ours, Map<MergePath, MergePath> theirs)
      throws IOException {
    Set<MergePath> sources = new TreeSet<>(Comparator.comparing(path -> path.fullName));
    sources.addAll(ours.keySet());
    sources.addAll(theirs.keySet());
    for (MergePath source : sources) {
      resultsBySource.put(source, TreeEntry.ABSENT);
      MergePath ourPath = ours.get(source);
      MergePath theirPath = theirs.get(source);
      if (ourPath != null && theirPath != null) {
        applyRenameOnBothSides(source, ourPath, theirPath);
      } else if (ourPath != null) {
        applyRename(source, ourPath, Side.OURS);
      } else if (theirPath != null) {
        applyRename(source, theirPath, Side.THEIRS);
      }
    }
  }

  TreeEntry resolveFile(MergePath path) throws IOException {
    TreeEntry sourceResult = resultsBySource.get(path);
    if (sourceResult != null) {
      return sourceResult;
    }
    RenameTarget target = targetsByPath.get(path);
    if (target != null) {
      return path.files.ours().equals(path.files.theirs())
          ? target.files.ours()
          : mergeFile(path, target.files, target.paths);
    }
    Optional<TreeEntry> changed = path.files.chooseChanged();
    return changed.isPresent()
        ? changed.get()
        : mergeFile(path, path.files, Versions.repeat(path.fullName));
  }

  private void applyRenameOnBothSides(MergePath source, MergePath ourPath, MergePath theirPath)
      throws IOException {
    RenameTarget ours = getTarget(ourPath);
    if (ourPath == theirPath) {
      ours.files = ours.files.withBase(source.files.base());
      return;
    }
    conflictHandler.accept(source);
    RenameTarget theirs = getTarget(theirPath);
    TreeEntry merged =
        mergeFile(
            source,
            new Versions<>(source.files.base(), ours.files.ours(), theirs.files.theirs()),
            new Versions<>(source.fullName, ourPath.fullName, theirPath.fullName));
    ours.files = ours.files.with(Side.OURS, merged);
    theirs.files = theirs.files.with(Side.THEIRS, merged);
  }

  private void applyRename(MergePath source, MergePath destination, Side side) throws IOException {
    Side otherSide = side.getOpposite();
    RenameTarget target = getTarget(destination);
    TreeEntry renamed = target.files.get(side);
    TreeEntry unrenamed = source.files.get(otherSide);
    boolean isDestinationOccupied = target.files.get(otherSide).isPresent();
    if (!unrenamed.isPresent()) {
      conflictHandler.accept(source);
      if (!isDestinationOccupied) {
        target.copyBase(source);
      }
    } else if (unrenamed.isRegularFile() != renamed.isRegularFile()) {
      // The other side replaced the file with one of another type, which stays.
      target.copyBase(source);
      resultsBySource.put(source, unrenamed);
    } else if (isDestinationOccupied) {
      TreeEntry merged =
          mergeFile(
              source,
              source.files.with(side, renamed),
              Versions.repeat(source.fullName).with(side, destination.fullName));
      target.files = target.files.with(side, merged);
    } else {
      target.copyBase(source);
      target.files = target.files.with(otherSide, unrenamed);
      target.paths = target.paths.with(otherSide, source.fullName);
    }
  }

  private TreeEntry mergeFile(MergePath path, Versions<TreeEntry> files, Versions<String> paths)
      throws IOException {
    FileMerger.Result result = merger.mergeFile(path.fullName, files, paths);
    if (!result.isClean()) {
      conflictHandler.accept(path);
    }
    return result.entry();
  }

  private RenameTarget getTarget(MergePath destination) {
    return targetsByPath.computeIfAbsent(destination, RenameTarget::new);
  }
}
