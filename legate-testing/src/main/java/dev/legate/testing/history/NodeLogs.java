package dev.legate.testing.history;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.legate.testing.cluster.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * Finds failures of the state machine, which no client sees if a background task sent the command.
 */
final class NodeLogs {
  private NodeLogs() {}

  static List<Violation> findDefects(TestCluster cluster) {
    return cluster.nodes().stream()
        .map(node -> cluster.process(node).getLogFile())
        .filter(Files::exists)
        .flatMap(file -> findDefects(file).stream())
        .toList();
  }

  private static List<Violation> findDefects(Path logFile) {
    // A killed node can leave an incomplete UTF-8 sequence.
    try (Stream<String> lines = Files.lines(logFile, ISO_8859_1)) {
      return lines
          .filter(line -> line.contains("internal error in the command"))
          .map(line ->
              Violation.of(
                  Promise.RECOVERY, "A command failed with an internal error", logFile, line))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
