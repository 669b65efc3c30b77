package dev.legate.cluster.admin;

import dev.legate.cluster.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * A file that says that a shard continues from this node's copy, which may lack acknowledged
 * writes. It lasts until the node has acted on it.
 */
public final class DataLossMarker {
  private final Path dataDirectory;
  private final Path file;
  private volatile boolean present;

  /** Opens the marker that lasts until the site's recovery has begun. */
  public DataLossMarker(Path dataDirectory) {
    this(dataDirectory, "accepted-data-loss");
  }

  private DataLossMarker(Path dataDirectory, String fileName) {
    this.dataDirectory = dataDirectory;
    file = dataDirectory.resolve(fileName);
    present = Files.exists(file);
  }

  public boolean isPresent() {
    return present;
  }

  /** Returns the nodes that may have acknowledged the lost writes, or none if they are unknown. */
  public List<String> listWriters() {
    try {
      return present ? Files.readAllLines(file) : List.of();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public void delete() {
    try {
      Files.deleteIfExists(file);
      DurableFiles.syncDirectory(dataDirectory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    present = false;
  }
}
