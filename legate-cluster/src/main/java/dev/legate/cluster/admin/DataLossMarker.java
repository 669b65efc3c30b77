package dev.legate.cluster.admin;

import dev.legate.cluster.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A file that says that a shard continues from this node's copy, which may lack acknowledged
 * writes. It lasts until the node has told its site.
 */
public final class DataLossMarker {
  private final Path dataDirectory;
  private final Path file;
  private volatile boolean present;

  public DataLossMarker(Path dataDirectory) {
    this.dataDirectory = dataDirectory;
    file = dataDirectory.resolve("accepted-data-loss");
    present = Files.exists(file);
  }

  public boolean isPresent() {
    return present;
  }

  void create() throws IOException {
    DurableFiles.write(file, new byte[0]);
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
