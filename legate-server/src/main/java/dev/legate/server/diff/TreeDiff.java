package dev.legate.server.diff;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The files that differ between two commits, ordered by path.
 *
 * @param omittedFileCount the number of files past {@link DiffService#MAX_FILE_COUNT}. Counting
 *     stops at 200,000 paths.
 */
public record TreeDiff(List<FileDiff> files, int omittedFileCount) {
  public boolean truncated() {
    return omittedFileCount > 0;
  }

  /** Returns whether {@link #additions} and {@link #deletions} omit a file beyond the limits. */
  public boolean hasUncountedLines() {
    return truncated()
        || files.stream().anyMatch(file -> file.content() == FileDiff.Content.TOO_LARGE);
  }

  public int fileCount() {
    return (int) streamWithoutSupplements().count() + omittedFileCount;
  }

  public int additions() {
    return streamWithoutSupplements().mapToInt(FileDiff::additions).sum();
  }

  public int deletions() {
    return streamWithoutSupplements().mapToInt(FileDiff::deletions).sum();
  }

  public Optional<FileDiff> findFile(String path) {
    return files.stream().filter(file -> file.path().equals(path)).findFirst();
  }

  public Optional<FileDiff> findSupplement(String path) {
    return files.stream().filter(file -> file.isSupplement() && file.path().equals(path)).findAny();
  }

  /** Returns a new, mutable map of the files by path. */
  Map<String, FileDiff> indexByPath() {
    Map<String, FileDiff> filesByPath = new HashMap<>();
    files.forEach(file -> filesByPath.put(file.path(), file));
    return filesByPath;
  }

  private Stream<FileDiff> streamWithoutSupplements() {
    return files.stream().filter(file -> !file.isSupplement());
  }
}
