package dev.legate.cluster.admin;

import dev.legate.cluster.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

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

  /** Opens the marker that lasts until the shards agree on where each project is. */
  public static DataLossMarker ofPlacements(Path dataDirectory) {
    return new DataLossMarker(dataDirectory, "unverified-placements");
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

  void create() throws IOException {
    create(List.of());
  }

  void create(Collection<String> writers) throws IOException {
    Set<String> names = new TreeSet<>(listWriters());
    if (!present || !names.isEmpty()) {
      names.addAll(writers);
    }
    DurableFiles.write(file, String.join("\n", names).getBytes(StandardCharsets.UTF_8));
    present = true;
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
