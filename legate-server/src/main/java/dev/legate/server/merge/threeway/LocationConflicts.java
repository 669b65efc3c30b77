package dev.legate.server.merge.threeway;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the files that one side added to a directory that the other side moved. Only a person can
 * tell whether they should move too.
 */
final class LocationConflicts {
  /** Where an added {@code file} would be if it followed {@code source}. */
  private record Relocation(MergePath file, MergePath source, MergePath destination) {
    String getNewFullName() {
      String suffix = file.fullName.substring(source.fullName.length());
      return destination.parent == null ? suffix.substring(1) : destination.fullName + suffix;
    }
  }

  private final Map<MergePath, Optional<MergePath>> ownMoves;
  private final List<Relocation> relocations = new ArrayList<>();

  private LocationConflicts(
      SideChanges changes,
      Map<MergePath, Optional<MergePath>> ownMoves,
      Map<MergePath, Optional<MergePath>> otherMoves) {
    this.ownMoves = ownMoves;
    for (MergePath file : changes.addedFiles) {
      for (MergePath directory : file.listAncestors()) {
        Optional<MergePath> destination = otherMoves.getOrDefault(directory, Optional.empty());
        if (destination.isPresent() && !ownMoves.containsKey(directory)) {
          relocations.add(new Relocation(file, directory, destination.get()));
          break;
        }
      }
    }
  }

  /** The maps are those of {@link DirectoryRenames#findRelevantMoves}. */
  static List<MergePath> listConflicts(
      TreeScan scan,
      Map<MergePath, Optional<MergePath>> ourMoves,
      Map<MergePath, Optional<MergePath>> theirMoves) {
    var ours = new LocationConflicts(scan.getChanges(Side.OURS), ourMoves, theirMoves);
    var theirs = new LocationConflicts(scan.getChanges(Side.THEIRS), theirMoves, ourMoves);
    return Stream.concat(ours.findConflicts(theirs), theirs.findConflicts(ours)).toList();
  }

  /** A file stays if its destination moved as well, or if a file of the other side is due at it. */
  private Stream<MergePath> findConflicts(LocationConflicts other) {
    Set<String> otherNewNames =
        other.relocations.stream().map(Relocation::getNewFullName).collect(Collectors.toSet());
    Stream<MergePath> splitDirectories =
        ownMoves.entrySet().stream()
            .filter(move -> move.getValue().isEmpty())
            .map(Map.Entry::getKey);
    return Stream.concat(
        splitDirectories,
        relocations.stream()
            .filter(relocation -> !ownMoves.containsKey(relocation.destination()))
            .map(Relocation::file)
            .filter(file -> !otherNewNames.contains(file.fullName)));
  }
}
