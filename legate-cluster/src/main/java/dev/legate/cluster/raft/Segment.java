package dev.legate.cluster.raft;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A file of a Raft log, as its name describes it.
 *
 * @param endIndex empty for the last segment, while it takes entries
 */
record Segment(Path path, long startIndex, Optional<Long> endIndex) {
  private static final Pattern NAME = Pattern.compile("log_(?:inprogress_)?(\\d+)(?:-(\\d+))?");

  static Segment ofOpen(Path directory, long startIndex) {
    return new Segment(
        directory.resolve("log_inprogress_" + startIndex), startIndex, Optional.empty());
  }

  static Optional<Segment> parse(Path path) {
    Matcher name = NAME.matcher(path.getFileName().toString());
    return name.matches()
        ? Optional.of(
            new Segment(
                path,
                Long.parseLong(name.group(1)),
                Optional.ofNullable(name.group(2)).map(Long::valueOf)))
        : Optional.empty();
  }

  Segment withEndIndex(long index) {
    return new Segment(
        path.resolveSibling("log_" + startIndex + "-" + index), startIndex, Optional.of(index));
  }

  boolean isOpen() {
    return endIndex.isEmpty();
  }

  SegmentFormat.Contents readContents() throws IOException {
    try {
      return SegmentFormat.decodeFile(
          Files.readAllBytes(path), startIndex, endIndex.orElse(Long.MAX_VALUE));
    } catch (IOException e) {
      // An interrupt or a failure to open the file says nothing about its content.
      if (Thread.currentThread().isInterrupted() || e instanceof FileSystemException) {
        throw e;
      }
      return new SegmentFormat.Contents(List.of(), /* damaged= */ true);
    }
  }
}
