package dev.legate.server.merge.threeway;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Infers where one side moved the directories that it deleted, from where it moved their files. */
final class DirectoryRenames {
  private final SideChanges changes;

  /** For each deleted directory, its possible new directories, once for each supporting file. */
  private final Map<MergePath, Multiset<MergePath>> destinationsBySource = new HashMap<>();

  /** The contested directories whose destination can still change. */
  private final Set<MergePath> undecidedDirectories;

  DirectoryRenames(SideChanges changes) {
    this.changes = changes;
    this.undecidedDirectories = new HashSet<>(changes.contestedDirectories);
  }

  /** Moving a/b/c/f to x/c/f suggests that a/b/c became x/c, and that a/b became x. */
  void countRename(MergePath sourceFile, MergePath destinationFile) {
    MergePath source = sourceFile.getParent();
    MergePath destination = destinationFile.getParent();
    while (source.isDirectoryDeleted(changes.side)) {
      if (source == sourceFile.parent || undecidedDirectories.contains(source)) {
        destinationsBySource
            .computeIfAbsent(source, _ -> LinkedHashMultiset.create())
            .add(destination);
      }
      if (!source.name.equals(destination.name)) {
        return;
      }
      source = source.getParent();
      destination = destination.getParent();
    }
  }

  /** Returns the most frequent destination so far of each deleted directory. */
  Map<MergePath, MergePath> inferDestinations() {
    Map<MergePath, MergePath> guesses = new HashMap<>();
    destinationsBySource.forEach(
        (source, destinations) -> guesses.put(source, selectMostFrequent(destinations)));
    return guesses;
  }

  /** Decides the directories whose destination {@code unmatchedFiles} cannot change any more. */
  void decideDirectories(Collection<MergePath> unmatchedFiles) {
    Multiset<MergePath> unmatchedCounts = HashMultiset.create();
    unmatchedFiles.forEach(file -> unmatchedCounts.addAll(file.listAncestors()));
    undecidedDirectories.removeIf(source -> computeLead(source) > unmatchedCounts.count(source));
  }

  boolean isInUndecidedDirectory(MergePath file) {
    return file.listAncestors().stream().anyMatch(undecidedDirectories::contains);
  }

  /**
   * Returns the destination of each moved directory in or below a contested one. It is empty if
   * several destinations have the most files.
   */
  Map<MergePath, Optional<MergePath>> findRelevantMoves() {
    return destinationsBySource.entrySet().stream()
        .filter(entry ->
            changes.contestedDirectories.contains(entry.getKey())
                || changes.isInContestedDirectory(entry.getKey()))
        .collect(
            Collectors.toMap(
                Map.Entry::getKey,
                entry ->
                    computeLead(entry.getKey()) == 0
                        ? Optional.empty()
                        : Optional.of(selectMostFrequent(entry.getValue()))));
  }

  /** Returns by how many files the first destination of {@code source} exceeds the second. */
  private int computeLead(MergePath source) {
    List<Integer> counts =
        destinationsBySource.getOrDefault(source, ImmutableMultiset.of()).entrySet().stream()
            .map(Multiset.Entry::getCount)
            .sorted(Comparator.reverseOrder())
            .toList();
    return counts.isEmpty() ? 0 : counts.getFirst() - (counts.size() > 1 ? counts.get(1) : 0);
  }

  private static MergePath selectMostFrequent(Multiset<MergePath> destinations) {
    return GitHashOrder.sortPaths(destinations.elementSet()).stream()
        .reduce((best, next) -> destinations.count(next) > destinations.count(best) ? next : best)
        .orElseThrow();
  }
}
