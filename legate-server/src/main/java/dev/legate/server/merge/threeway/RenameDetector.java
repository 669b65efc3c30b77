package dev.legate.server.merge.threeway;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimap;
import com.google.common.collect.Multimaps;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.eclipse.jgit.lib.Constants;

/**
 * Pairs the files that one side deleted with those that it added, in three passes: identical
 * content, then the same name with similar content, then the most similar content.
 */
final class RenameDetector {
  private static final int MIN_SCORE = FileSimilarity.MAX_SCORE / 2;
  private static final int MIN_SAME_NAME_SCORE = FileSimilarity.MAX_SCORE * 3 / 4;
  private static final int MAX_IDENTICAL_CANDIDATE_COUNT = 100;
  private static final int MAX_SIMILAR_CANDIDATE_COUNT = 4;

  /** Git's {@code merge.renameLimit}, whose square bounds the pairs of the last pass. */
  private static final long RENAME_LIMIT = 7000;

  /**
   * The destinations of one side's renames, by source.
   *
   * @param directories see {@link DirectoryRenames#findRelevantMoves}
   */
  record Renames(
      Map<MergePath, MergePath> files, Map<MergePath, Optional<MergePath>> directories) {}

  private record Candidate(MergePath source, MergePath destination, int score) {
    static final Comparator<Candidate> WORST_FIRST =
        Comparator.comparingInt(Candidate::score)
            .thenComparing(candidate -> candidate.source.name.equals(candidate.destination.name));
  }

  private final SideChanges changes;
  private final FileSimilarity similarity;
  private final DirectoryRenames directories;
  private final Set<MergePath> unmatchedSources;
  private final Set<MergePath> unmatchedDestinations;
  private final Map<MergePath, MergePath> destinationsBySource = new LinkedHashMap<>();

  private RenameDetector(SideChanges changes, FileSimilarity similarity) {
    this.changes = changes;
    this.similarity = similarity;
    this.directories = new DirectoryRenames(changes);
    this.unmatchedSources = selectNonEmpty(changes.deletedFiles);
    this.unmatchedDestinations = selectNonEmpty(changes.addedFiles);
  }

  static Renames detectRenames(SideChanges changes, FileSimilarity similarity) throws IOException {
    RenameDetector detector = new RenameDetector(changes, similarity);
    if (changes.needsRenameDetection()) {
      detector.matchIdenticalFiles();
      detector.matchFilesByName();
      detector.matchSimilarFiles();
    }
    return new Renames(
        Maps.filterKeys(detector.destinationsBySource, changes::isRelevant),
        detector.directories.findRelevantMoves());
  }

  private void matchIdenticalFiles() {
    Multimap<TreeEntry, MergePath> sourcesByContent = LinkedHashMultimap.create();
    unmatchedSources.forEach(source -> sourcesByContent.put(getContent(source), source));
    for (MergePath destination : List.copyOf(unmatchedDestinations)) {
      TreeEntry content = getContent(destination);
      List<MergePath> sources =
          sourcesByContent.get(content).stream().limit(MAX_IDENTICAL_CANDIDATE_COUNT).toList();
      if (!sources.isEmpty()) {
        MergePath source =
            sources.stream()
                .filter(candidate -> candidate.name.equals(destination.name))
                .findFirst()
                .orElse(sources.getFirst());
        sourcesByContent.remove(content, source);
        recordRename(source, destination);
      }
    }
  }

  /**
   * A name that several files have is looked up where the identical files of its directory went.
   */
  private void matchFilesByName() throws IOException {
    Map<MergePath, MergePath> directoryGuesses = directories.inferDestinations();
    ListMultimap<String, MergePath> sourcesByName =
        Multimaps.index(unmatchedSources, path -> path.name);
    ListMultimap<String, MergePath> destinationsByName =
        Multimaps.index(unmatchedDestinations, path -> path.name);
    Map<String, MergePath> destinationsByFullName =
        Maps.uniqueIndex(unmatchedDestinations, path -> path.fullName);
    for (MergePath source : unmatchedSources.stream().filter(changes::isRelevant).toList()) {
      List<MergePath> sameNamed = destinationsByName.get(source.name);
      MergePath directory = directoryGuesses.get(source.getParent());
      MergePath destination = null;
      if (sameNamed.size() == 1 && sourcesByName.get(source.name).size() == 1) {
        destination = sameNamed.getFirst();
      } else if (directory != null) {
        destination = destinationsByFullName.get(directory.fullName + "/" + source.name);
      }
      if (destination != null
          && unmatchedDestinations.contains(destination)
          && similarity.computeScore(source, destination, MIN_SAME_NAME_SCORE)
              >= MIN_SAME_NAME_SCORE) {
        recordRename(source, destination);
      }
    }
  }

  private void matchSimilarFiles() throws IOException {
    directories.decideDirectories(unmatchedSources);
    unmatchedSources.removeIf(source ->
        !changes.isChangedByOtherSide(source) && !directories.isInUndecidedDirectory(source));
    if ((long) unmatchedSources.size() * unmatchedDestinations.size()
        > RENAME_LIMIT * RENAME_LIMIT) {
      throw new MergeLimitException(
          "%d deleted and %d added files may be renames, and the limit is %d of each"
              .formatted(unmatchedSources.size(), unmatchedDestinations.size(), RENAME_LIMIT));
    }
    List<Candidate> candidates = new ArrayList<>();
    for (MergePath destination : unmatchedDestinations) {
      candidates.addAll(findBestSources(destination));
    }
    candidates.sort(Candidate.WORST_FIRST.reversed());
    for (Candidate candidate : candidates) {
      if (unmatchedSources.contains(candidate.source())
          && unmatchedDestinations.contains(candidate.destination())) {
        recordRename(candidate.source(), candidate.destination());
      }
    }
  }

  /** A better candidate takes the index of the worst, and the indexes break ties later. */
  private List<Candidate> findBestSources(MergePath destination) throws IOException {
    List<Candidate> best = new ArrayList<>();
    for (MergePath source : unmatchedSources) {
      Candidate candidate =
          new Candidate(
              source, destination, similarity.computeScore(source, destination, MIN_SCORE));
      if (best.size() < MAX_SIMILAR_CANDIDATE_COUNT) {
        best.add(candidate);
      } else {
        Candidate worst = Collections.min(best, Candidate.WORST_FIRST);
        if (Candidate.WORST_FIRST.compare(worst, candidate) < 0) {
          best.set(best.indexOf(worst), candidate);
        }
      }
    }
    best.removeIf(candidate -> candidate.score() < MIN_SCORE);
    return best;
  }

  private void recordRename(MergePath source, MergePath destination) {
    unmatchedSources.remove(source);
    unmatchedDestinations.remove(destination);
    destinationsBySource.put(source, destination);
    directories.countRename(source, destination);
  }

  /** All empty files are equal, so none of them counts as renamed. */
  private Set<MergePath> selectNonEmpty(List<MergePath> files) {
    return files.stream()
        .filter(file -> !getContent(file).id().equals(Constants.EMPTY_BLOB_ID))
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  /** Returns the deleted or added version of {@code file}, without its permissions. */
  private TreeEntry getContent(MergePath file) {
    TreeEntry entry =
        file.isFileAdded(changes.side) ? file.files.get(changes.side) : file.files.base();
    return new TreeEntry(entry.getType(), entry.id());
  }
}
