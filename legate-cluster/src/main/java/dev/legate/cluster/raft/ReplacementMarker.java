package dev.legate.cluster.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.legate.cluster.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file that says that the site was restored without this node. While it exists, no member
 * recovers. The data stays unchanged, so an operator can delete it after a mistaken restore.
 */
final class ReplacementMarker {
  private static final Logger logger = LoggerFactory.getLogger(ReplacementMarker.class);

  private final Path file;
  private volatile Optional<String> restoredNode;

  ReplacementMarker(Path dataDirectory) throws IOException {
    file = dataDirectory.toAbsolutePath().resolve("replaced-by-restore");
    restoredNode = Files.notExists(file) ? Optional.empty() : Optional.of(Files.readString(file));
  }

  /** Returns why this node must not serve, or empty without a marker. */
  Optional<String> findReason() {
    return restoredNode.map(this::describeReplacement);
  }

  /** Takes effect even if the write fails, which the next call repeats. Returns the reason. */
  synchronized String recordRestore(String node) {
    restoredNode = Optional.of(node);
    String reason = describeReplacement(node);
    if (!Files.exists(file)) {
      logger.error("This node stops serving: {}", reason);
      try {
        DurableFiles.write(file, node.getBytes(UTF_8));
      } catch (IOException e) {
        logger.warn("Cannot write {}: {}", file, e.toString());
      }
    }
    return reason;
  }

  private String describeReplacement(String node) {
    return "the site was restored on %s without this node; retire this node, or, if that restore was a mistake, stop the restored nodes, delete %s and restart this node"
        .formatted(node, file);
  }
}
