package dev.legate.server.merge.threeway;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.ObjectReader;

/**
 * Reads the directories that both sides changed. Those that one side changed are read only if it
 * may have renamed a file that matters, so the cost does not depend on the repository's size.
 */
final class TreeScan {
  private static final int MAX_DIRECTORY_DEPTH = 512;
  private static final int BYTES_PER_PATH = 400;

  /** Git starts over, with the renames known, if the search multiplied its paths by this much. */
  private static final int RESTART_GROWTH_FACTOR = 3;

  private final ObjectReader reader;
  private final MergeBudget budget;
  private final SideChanges ourChanges = new SideChanges(Side.OURS);
  private final SideChanges theirChanges = new SideChanges(Side.THEIRS);
  private final int initialPathCount;
  private int pathCount;

  TreeScan(ObjectReader reader, MergeBudget budget, MergePath root) throws IOException {
    this.reader = reader;
    this.budget = budget;
    scanDirectory(root, /* mayDefer= */ true);
    initialPathCount = pathCount;
    for (SideChanges changes : List.of(ourChanges, theirChanges)) {
      if (changes.needsRenameDetection()) {
        for (MergePath directory : GitHashOrder.sortPaths(changes.deferredDirectories)) {
          scanDirectory(directory, /* mayDefer= */ false);
        }
      }
    }
  }

  SideChanges getChanges(Side side) {
    return side == Side.OURS ? ourChanges : theirChanges;
  }

  /**
   * Takes the deferred directories without any of {@code renameDestinations} whole, where Git does.
   * Their legacy file modes and empty subdirectories then stay.
   */
  void collapseDeferredDirectories(Collection<MergePath> renameDestinations) {
    if (pathCount >= RESTART_GROWTH_FACTOR * initialPathCount) {
      Set<MergePath> retained =
          renameDestinations.stream()
              .flatMap(destination -> destination.listAncestors().stream())
              .collect(Collectors.toSet());
      collapseDirectories(ourChanges.deferredDirectories, retained);
      collapseDirectories(theirChanges.deferredDirectories, retained);
    }
  }

  private static void collapseDirectories(List<MergePath> directories, Set<MergePath> retained) {
    for (MergePath directory : directories) {
      if (directory.children != null && retained.contains(directory)) {
        collapseDirectories(directory.children, retained);
      } else {
        directory.children = null;
      }
    }
  }

  private void scanDirectory(MergePath directory, boolean mayDefer) throws IOException {
    if (directory.listAncestors().size() > MAX_DIRECTORY_DEPTH) {
      throw new MergeLimitException(
          "directories are nested more than %d deep".formatted(MAX_DIRECTORY_DEPTH));
    }
    List<MergePath> children = readChildren(directory);
    directory.children = children;
    ourChanges.recordDirectory(directory, children);
    theirChanges.recordDirectory(directory, children);
    boolean mayDeferChildren =
        mayDefer
            && !ourChanges.contestedDirectories.contains(directory)
            && !theirChanges.contestedDirectories.contains(directory);
    for (MergePath child : children) {
      ourChanges.recordFile(child);
      theirChanges.recordFile(child);
      if (child.directories.isUnchanged(Side.OURS) && child.directories.isUnchanged(Side.THEIRS)) {
        continue;
      }
      Optional<Side> changedSide = findOnlyChangedSide(child);
      if (mayDeferChildren && changedSide.isPresent()) {
        getChanges(changedSide.get()).deferredDirectories.add(child);
      } else {
        scanDirectory(child, mayDeferChildren);
      }
    }
  }

  private static Optional<Side> findOnlyChangedSide(MergePath path) {
    return Stream.of(Side.values())
        .filter(side -> path.files.isUnchanged(side) && path.directories.isUnchanged(side))
        .findFirst()
        .map(Side::getOpposite);
  }

  private List<MergePath> readChildren(MergePath directory) throws IOException {
    Versions<SequencedMap<String, TreeEntry>> remaining =
        new Versions<>(
            directory.directories.base().readChildren(reader),
            directory.directories.ours().readChildren(reader),
            directory.directories.theirs().readChildren(reader));
    List<MergePath> children = new ArrayList<>();
    for (Optional<String> next = findNextName(remaining);
        next.isPresent();
        next = findNextName(remaining)) {
      String name = next.get();
      MergePath child =
          new MergePath(
              directory, name, remaining.map(tree -> tree.getOrDefault(name, TreeEntry.ABSENT)));
      remaining.toList().forEach(tree -> tree.remove(name));
      budget.addRetainedBytes(BYTES_PER_PATH + 2L * child.fullName.length());
      children.add(child);
    }
    pathCount += children.size();
    return children;
  }

  private static Optional<String> findNextName(Versions<SequencedMap<String, TreeEntry>> trees) {
    return trees.toList().stream()
        .filter(tree -> !tree.isEmpty())
        .map(tree -> tree.firstEntry().getKey())
        .min(Comparator.naturalOrder());
  }
}
